/** The gateway's part of limiting a token to some records and fields. */
@NullMarked
package io.curie.shard.access;

import org.jspecify.annotations.NullMarked;

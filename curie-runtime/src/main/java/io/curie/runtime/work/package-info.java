/** The division of a shard's time between requests and background work. */
@NullMarked
package io.curie.runtime.work;

import org.jspecify.annotations.NullMarked;

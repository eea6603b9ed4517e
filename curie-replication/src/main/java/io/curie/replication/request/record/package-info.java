/** Reads and writes of records by key. */
@NullMarked
package io.curie.replication.request.record;

import org.jspecify.annotations.NullMarked;

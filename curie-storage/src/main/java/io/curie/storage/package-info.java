/** A shard's ordered key-value store: a write-back buffer over RocksDB or memory. */
@NullMarked
package io.curie.storage;

import org.jspecify.annotations.NullMarked;

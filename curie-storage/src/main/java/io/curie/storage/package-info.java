/** A shard's ordered key-value store: a write-back buffer over RocksDB or memory. */
package io.curie.storage;

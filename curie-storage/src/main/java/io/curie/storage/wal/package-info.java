/** The write-ahead log that all Raft groups of a shard share, and the files under it. */
package io.curie.storage.wal;

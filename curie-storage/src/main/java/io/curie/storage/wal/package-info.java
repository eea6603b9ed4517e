/** The write-ahead log that all Raft groups of a shard share, and the files under it. */
@NullMarked
package io.curie.storage.wal;

import org.jspecify.annotations.NullMarked;

package io.curie.raft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The data of a no-op entry, in which the leader {@code node} states that it knows every commit.
 * Its commit index stays {@code commitIndex} until it has synced a later entry. If this is its last
 * entry after a restart, the entries after {@code commitIndex} were therefore not committed.
 */
record CommitBound(int node, long commitIndex) {
  Entry toEntry(long term) {
    byte[] data = new ByteWriter().writeVarInt(node).writeVarLong(commitIndex).toByteArray();
    return new Entry(term, Entry.Type.NO_OP, data);
  }

  /** Returns the bound of {@code node} with which {@code log} ends, if any. */
  static @Nullable CommitBound findLast(RaftLog log, int node) {
    if (log.getLastIndex() == log.getBaseIndex()) {
      return null;
    }
    Entry entry = log.getEntry(log.getLastIndex());
    if (entry.type() != Entry.Type.NO_OP || entry.data().length == 0) {
      return null;
    }
    var reader = new ByteReader(entry.data());
    return reader.readVarInt() == node ? new CommitBound(node, reader.readVarLong()) : null;
  }
}

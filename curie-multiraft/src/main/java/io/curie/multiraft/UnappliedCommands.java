package io.curie.multiraft;

import io.curie.raft.Entry;
import io.curie.raft.RaftLog;
import org.jspecify.annotations.Nullable;

/** The committed entries in ({@code appliedIndex}, {@code lastIndex}] of a replica's log. */
public record UnappliedCommands(RaftLog log, long appliedIndex, long lastIndex) {
  /** Returns the command at {@code index}, or null if that entry has none. */
  public byte @Nullable [] getCommand(long index) {
    Entry entry = log.getEntry(index);
    return entry.type() == Entry.Type.COMMAND ? entry.data() : null;
  }
}

package io.curie.raft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.List;

/**
 * What a replica keeps across restarts. The host encodes it in each checkpoint, and after a restart
 * replays the later {@link LogUpdate}s onto it.
 */
public final class ReplicaState {
  final RaftLog log;
  HardState hardState;
  long commitIndex;

  /** Whether the state machine is valid. If not, only a snapshot can advance this replica. */
  boolean hasState;

  private ReplicaState(HardState hardState, LogPrefix prefix, boolean hasState) {
    this.hardState = hardState;
    this.hasState = hasState;
    log = new RaftLog(prefix);
    commitIndex = prefix.index();
  }

  /** Returns the state of a founder of a new group. */
  public static ReplicaState createInitial(List<Integer> voters, int incarnation) {
    var prefix = new LogPrefix(0, 0, new Membership(0, voters, List.of()));
    return new ReplicaState(
        new HardState(0, Raft.NO_NODE, incarnation, Integrity.INTACT), prefix, true);
  }

  /** Returns the state of a replica that joins a group, or returns to it without its data. */
  public static ReplicaState createEmpty(int incarnation) {
    var prefix = new LogPrefix(0, 0, Membership.EMPTY);
    return new ReplicaState(
        new HardState(0, Raft.NO_NODE, incarnation, Integrity.RECOVERING), prefix, false);
  }

  public void replay(LogUpdate update) {
    if (update.hardState() != null) {
      hardState = update.hardState();
    }
    if (!update.entries().isEmpty()) {
      log.truncate(update.firstIndex() - 1);
      update.entries().forEach(log::append);
      commitIndex = Math.max(commitIndex, update.commitIndex());
    }
  }

  /** Writes the state as if the log were compacted up to {@code baseIndex}. */
  public void encode(ByteWriter writer, long baseIndex) {
    HardStateCodec.encode(hardState, writer);
    LogPrefixCodec.encode(log.getPrefix(baseIndex), writer);
    writer.writeBoolean(hasState).writeVarLong(commitIndex);
    writer.writeList(log.getEntries(baseIndex, log.getLastIndex()), EntryCodec::encode);
  }

  public static ReplicaState decode(ByteReader reader) {
    var state =
        new ReplicaState(
            HardStateCodec.decode(reader), LogPrefixCodec.decode(reader), reader.readBoolean());
    state.commitIndex = reader.readVarLong();
    reader.readList(EntryCodec::decode).forEach(state.log::append);
    return state;
  }
}

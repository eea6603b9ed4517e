package io.curie.raft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica keeps across restarts. The host encodes it in each checkpoint, and after a restart
 * replays the later {@link LogUpdate}s onto it.
 */
public final class ReplicaState {
  private static final int STATE_FLAG = 1;
  private static final int DETACHED_LOG_FLAG = 2;

  final RaftLog log;
  HardState hardState;
  long commitIndex;

  /** Whether the state machine is valid. If not, only a snapshot can advance this replica. */
  boolean hasState;

  /**
   * An empty log at the true end, if damage has detached later entries from {@link #log}. The
   * replica may have acknowledged all of them, so it votes by this end until its log reaches it.
   */
  @Nullable RaftLog detachedLog;

  /** A state that is encoded with only the entries after {@code baseIndex}. */
  public record Suffix(ReplicaState state, long baseIndex) {
    public void encode(ByteWriter writer) {
      state.encode(writer, baseIndex);
    }

    public static Suffix decode(ByteReader reader) {
      ReplicaState state = ReplicaState.decode(reader);
      return new Suffix(state, state.log.getBaseIndex());
    }
  }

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
      // The refill after a transient read error repeats entries, and must not drop the later ones.
      if (!log.contains(update.getLastIndex(), update.entries().getLast().term())) {
        log.truncate(update.firstIndex() - 1);
        update.entries().forEach(log::append);
      }
      commitIndex = Math.max(commitIndex, update.commitIndex());
      releaseDetachedLog();
    }
  }

  /**
   * Returns whether {@code update}, which follows an entry of {@code previousTerm}, fits the log.
   */
  public boolean canReplay(LogUpdate update, long previousTerm) {
    return log.contains(update.firstIndex() - 1, previousTerm);
  }

  /** Notes the end of an update that follows lost entries. The host keeps its entries. */
  public void replayDetached(LogUpdate update, long previousTerm) {
    if (update.hardState() != null) {
      hardState = update.hardState();
    }
    long lastTerm = update.getLastTerm(previousTerm);
    if (!getVotingLog().endsAfter(update.getLastIndex(), lastTerm)) {
      detachedLog = new RaftLog(new LogPrefix(update.getLastIndex(), lastTerm, Membership.EMPTY));
    }
  }

  /** Returns whether the log still ends before the entries that followed a gap. */
  public boolean hasDetachedLog() {
    return detachedLog != null;
  }

  public RaftLog getLog() {
    return log;
  }

  public boolean hasState() {
    return hasState;
  }

  /** Gives up the state machine of a replica that is not running. The votes and the log remain. */
  public void discardState() {
    hasState = false;
  }

  public Membership getLatestMembership() {
    return log.getLatestMembership();
  }

  /** Adopts the {@code term} of an entry, if the update that started that term is lost. */
  public void raiseTerm(long term) {
    if (term > hardState.term()) {
      hardState = hardState.withVote(term, Raft.NO_NODE);
    }
  }

  /** Returns the log whose end a candidate must have reached. */
  RaftLog getVotingLog() {
    releaseDetachedLog();
    return detachedLog == null ? log : detachedLog;
  }

  /** Drops the detached log once the log is as up to date. */
  void releaseDetachedLog() {
    if (detachedLog != null && !detachedLog.endsAfter(log.getLastIndex(), log.getLastTerm())) {
      detachedLog = null;
    }
  }

  /** Writes the state as if the log were compacted up to {@code baseIndex}. */
  public void encode(ByteWriter writer, long baseIndex) {
    HardStateCodec.encode(hardState, writer);
    LogPrefixCodec.encode(log.getPrefix(baseIndex), writer);
    writer.writeByte((hasState ? STATE_FLAG : 0) | (detachedLog == null ? 0 : DETACHED_LOG_FLAG));
    writer.writeVarLong(commitIndex);
    writer.writeList(log.getEntries(baseIndex, log.getLastIndex()), EntryCodec::encode);
    if (detachedLog != null) {
      LogPrefixCodec.encode(detachedLog.getPrefix(detachedLog.getLastIndex()), writer);
    }
  }

  public static ReplicaState decode(ByteReader reader) {
    HardState hardState = HardStateCodec.decode(reader);
    LogPrefix prefix = LogPrefixCodec.decode(reader);
    int flags = reader.readByte();
    var state = new ReplicaState(hardState, prefix, (flags & STATE_FLAG) != 0);
    state.commitIndex = reader.readVarLong();
    reader.readList(EntryCodec::decode).forEach(state.log::append);
    if ((flags & DETACHED_LOG_FLAG) != 0) {
      state.detachedLog = new RaftLog(LogPrefixCodec.decode(reader));
    }
    return state;
  }
}

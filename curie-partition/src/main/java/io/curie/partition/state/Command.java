package io.curie.partition.state;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochCodec;
import io.curie.control.migration.Version3Epoch;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.ChangeIndex;
import io.curie.partition.catchup.PlannedChunk;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.history.DroppedHistory;
import io.curie.partition.history.HistoryGap;
import io.curie.partition.history.HistoryLog;
import io.curie.partition.history.HistoryMessage;
import io.curie.partition.history.JobSet;
import io.curie.partition.stream.BranchTip;
import io.curie.partition.stream.DeltaLogView;
import io.curie.partition.stream.DeltaRun;
import io.curie.partition.stream.DeltaRunCodec;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Signed;
import io.curie.protocol.Encoded.Tag;
import io.curie.protocol.FormatVersion;
import io.curie.runtime.work.WorkClass;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An entry of a partition's Raft log: a tag byte, then the components in order. */
@Encoded
public sealed interface Command {
  /** Evaluates a client's write. The timestamp only chooses which concurrent value is displayed. */
  @Tag(0)
  record Write(WriteCommand write, @Signed long timestampMillis) implements Command {
    static boolean isEncodedIn(byte[] bytes) {
      return bytes[0] == CommandCodec.WRITE_TAG;
    }

    /** Returns the key of an encoded write, without decoding its mutation. */
    static RecordKey readKey(byte[] bytes) {
      return RecordKey.decode(new ByteReader(bytes, 1, bytes.length - 1));
    }
  }

  /**
   * Moves the partition to {@code epoch}, through every admission and pin on the way.
   *
   * @param isVersion1 whether the change feed gets an entry per delta that changes its record, as
   *     in format version 1, instead of one per admitted key
   */
  @Tag({11, Advance.VERSION_1_TAG, Advance.VERSION_2_TAG})
  record Advance(Epoch epoch, boolean isVersion1) implements Command {
    private static final int VERSION_1_TAG = 1;
    private static final int VERSION_2_TAG = 10;

    static Advance decodeFields(ByteReader reader, int tag) {
      return tag == CommandCodec.ADVANCE_TAG
          ? new Advance(EpochCodec.decode(reader), reader.readBoolean())
          : new Advance(Version3Epoch.decode(reader), tag == VERSION_1_TAG);
    }
  }

  /** Stages deltas of another site's stream. {@code branchId} is known only beyond a gap. */
  @Tag({2, StageDeltas.BEYOND_GAP_TAG})
  record StageDeltas(DeltaRun run, long branchId) implements Command {
    private static final int BEYOND_GAP_TAG = 20;

    static boolean isEncodedIn(byte[] bytes) {
      return bytes[0] == CommandCodec.STAGE_DELTAS_TAG || bytes[0] == BEYOND_GAP_TAG;
    }

    /** Returns the keys of an encoded command, without copying its deltas. */
    static DeltaRun.Keys readKeys(byte[] bytes) {
      return DeltaRun.readKeys(new ByteReader(bytes, 1, bytes.length - 1));
    }

    int getTag() {
      return branchId == BranchTip.UNKNOWN_BRANCH ? CommandCodec.STAGE_DELTAS_TAG : BEYOND_GAP_TAG;
    }

    void encodeFields(ByteWriter writer) {
      DeltaRunCodec.encode(run, writer);
      if (getTag() == BEYOND_GAP_TAG) {
        writer.writeLong(branchId);
      }
    }

    static StageDeltas decodeFields(ByteReader reader, int tag) {
      return new StageDeltas(
          DeltaRunCodec.decode(reader),
          tag == BEYOND_GAP_TAG ? reader.readLong() : BranchTip.UNKNOWN_BRANCH);
    }
  }

  /** Stages rows of a catch-up. */
  @Tag(8)
  record StageRows(PlannedChunk chunk) implements Command {}

  /** Like {@link StageRows}, as format version 1 proposed it. */
  @Tag(3)
  record StageVersion1Rows(RowChunk chunk) implements Command {}

  /**
   * Runs {@link StagedRows#runStep}.
   *
   * @param isUrgent whether an admission may be waiting for it
   */
  @Tag({4, ApplyRows.URGENT_TAG})
  record ApplyRows(int keyCount, boolean isUrgent) implements Command {
    private static final int URGENT_TAG = 9;

    int getTag() {
      return isUrgent ? URGENT_TAG : CommandCodec.APPLY_ROWS_TAG;
    }

    void encodeFields(ByteWriter writer) {
      writer.writeVarInt(keyCount);
    }

    static ApplyRows decodeFields(ByteReader reader, int tag) {
      return new ApplyRows(reader.readVarInt(), tag == URGENT_TAG);
    }
  }

  /** Prunes the backlog and the change index; see {@link ChangeIndex#prune}. */
  @Tag(5)
  record PruneBacklog(VersionVector acknowledged, VersionVector delivered) implements Command {}

  /**
   * Prunes, in {@code keys}, the floors of {@code owner}'s runs that {@code seenByOwner} covers.
   *
   * @param minRunSequence the floors of runs that began before this sequence stay
   */
  @Tag({PruneFloors.RECENT_RUNS_TAG, PruneFloors.ALL_RUNS_TAG})
  record PruneFloors(
      int owner, VersionVector seenByOwner, long minRunSequence, List<RecordKey> keys)
      implements Command {
    /** As the {@code owner}, it selects all floors and tombstones. No actor has it. */
    public static final int ANY_OWNER = -2;

    private static final int ALL_RUNS_TAG = 6;
    private static final int RECENT_RUNS_TAG = 60;

    CrdtRecord prune(CrdtRecord record) {
      return record.pruneFloors(
          (runOwner, floor) ->
              (owner == ANY_OWNER || runOwner == owner) && floor.isCoveredBy(seenByOwner),
          run -> run.sequence() >= minRunSequence);
    }

    int getTag() {
      return minRunSequence == 0 ? ALL_RUNS_TAG : RECENT_RUNS_TAG;
    }

    void encodeFields(ByteWriter writer) {
      seenByOwner.encode(writer.writeInt(owner));
      if (minRunSequence != 0) {
        writer.writeVarLong(minRunSequence);
      }
      writer.writeList(keys, RecordKey::encode);
    }

    static PruneFloors decodeFields(ByteReader reader, int tag) {
      return new PruneFloors(
          reader.readInt(),
          VersionVector.decode(reader),
          tag == ALL_RUNS_TAG ? 0 : reader.readVarLong(),
          reader.readList(RecordKey::decode));
    }
  }

  /** Starts a new period of idempotency records, and drops the one before the last. */
  @Tag(7)
  record RotateIdempotency() implements Command {}

  /** Makes each replica hash the records that follow {@code after}; see {@code ReplicaScrub}. */
  @Tag(16)
  record Scrub(@Fixed long stepId, int leaderNode, @Nullable RecordKey after) implements Command {}

  /** Makes the replica on {@code node}, which differs from the others, discard its state. */
  @Tag(17)
  record Discard(int node) implements Command {}

  /**
   * Precedes a leader's first write; see {@link BranchHistory}.
   *
   * @param mayFollowRollback whether all replicas may have restarted since the last write
   * @param isSinglePage whether a full first page drops a branch, as before format version 3
   */
  @Tag({30, StartBranch.SINGLE_PAGE_TAG})
  record StartBranch(long id, boolean mayFollowRollback, boolean isSinglePage) implements Command {
    private static final int SINGLE_PAGE_TAG = 18;

    int getTag() {
      return isSinglePage ? SINGLE_PAGE_TAG : CommandCodec.START_BRANCH_TAG;
    }

    void encodeFields(ByteWriter writer) {
      writer.writeLong(id).writeBoolean(mayFollowRollback);
    }

    static StartBranch decodeFields(ByteReader reader, int tag) {
      return new StartBranch(reader.readLong(), reader.readBoolean(), tag == SINGLE_PAGE_TAG);
    }
  }

  /** Is a leader's first command; see {@link FeedLineage}. */
  @Tag(19)
  record StartFeedBranch(@Fixed long id) implements Command {}

  /** Adds one of the {@link FeedMarks}, at least {@code elapsedMillis} after the previous one. */
  @Tag(40)
  record MarkFeed(long elapsedMillis) implements Command {}

  /** Runs a step of an atomic batch. */
  @Tag(50)
  record Batch(BatchCommand command) implements Command {}

  /** Runs {@link HistoryLog#addItems}. Only format version 4 has a {@code filledGap}. */
  @Tag(120)
  record AddHistory(List<HistoryMessage.Item> items, @Nullable HistoryGap filledGap)
      implements Command {
    List<RecordKey> listKeys() {
      return items.stream().map(HistoryMessage.Item::key).distinct().toList();
    }
  }

  /** Runs {@link HistoryLog#endPull}. */
  @Tag(122)
  record EndHistoryPull(
      HistoryGap gap,
      @Nullable HistoryGap remaining,
      JobSet remainingJobs,
      boolean isFinal,
      @Nullable Integer drainedActor,
      int day)
      implements Command {
    void applyTo(HistoryLog history) {
      history.endPull(gap, remaining, remainingJobs, isFinal, drainedActor, day);
    }
  }

  /** Runs {@link HistoryLog#removeExpired}. */
  @Tag(121)
  record ExpireHistory(int day) implements Command {}

  /** Runs {@link HistoryLog#removeHiddenRows}. */
  @Tag(123)
  record RemoveHiddenHistory(int day) implements Command {
    void applyTo(HistoryLog history, @Nullable Epoch epoch, DeltaLogView deltas) {
      if (epoch == null || epoch.catchUp() == null) {
        history.removeHiddenRows(day, deltas.getAppliedSequences());
      }
    }
  }

  /** Runs {@link HistoryLog#removeDropped}. */
  @Tag(124)
  @Encoded.Since(FormatVersion.V6)
  record RemoveDroppedHistory(DroppedHistory.Step step) implements Command {}

  default byte[] toBytes() {
    var writer =
        new ByteWriter(
            this instanceof StageDeltas stage ? stage.run().getByteCount() * 9 / 8 + 32 : 256);
    return CommandCodec.encode(this, writer).toByteArray();
  }

  /** Returns the class of the encoded command. */
  static WorkClass getWorkClass(byte[] bytes) {
    return switch (bytes[0]) {
      case Advance.VERSION_1_TAG,
          Advance.VERSION_2_TAG,
          CommandCodec.STAGE_DELTAS_TAG,
          StageDeltas.BEYOND_GAP_TAG,
          CommandCodec.ADVANCE_TAG ->
          WorkClass.REMOTE_APPLY;
      case CommandCodec.STAGE_VERSION1_ROWS_TAG,
          CommandCodec.STAGE_ROWS_TAG,
          ApplyRows.URGENT_TAG ->
          WorkClass.CATCH_UP_RECEIVE;
      case CommandCodec.APPLY_ROWS_TAG, CommandCodec.ADD_HISTORY_TAG -> WorkClass.WRITE_BACK;
      case PruneFloors.ALL_RUNS_TAG,
          PruneFloors.RECENT_RUNS_TAG,
          CommandCodec.EXPIRE_HISTORY_TAG,
          CommandCodec.REMOVE_DROPPED_HISTORY_TAG,
          CommandCodec.REMOVE_HIDDEN_HISTORY_TAG ->
          WorkClass.CLEANUP;
      case CommandCodec.SCRUB_TAG -> WorkClass.SCRUB;
      default -> WorkClass.LOG_APPLY;
    };
  }

  /** Returns whether the encoded command, which is no {@link Write}, needs no merged admission. */
  static boolean mayOvertakeAdmission(byte[] bytes, Predicate<Epoch> needsAdvance) {
    return StageDeltas.isEncodedIn(bytes)
        || switch (fromBytes(bytes)) {
          case StartBranch _, Batch _, PruneBacklog _, MarkFeed _ -> true;
          case Advance(Epoch next, boolean isVersion1) -> !isVersion1 && !needsAdvance.test(next);
          default -> false;
        };
  }

  static Command fromBytes(byte[] bytes) {
    return CommandCodec.decode(new ByteReader(bytes));
  }
}

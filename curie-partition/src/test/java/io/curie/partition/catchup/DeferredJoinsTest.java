package io.curie.partition.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.state.Command;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.partition.stream.DeltaRun;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replicas that run their joins at different times must agree after each command. */
final class DeferredJoinsTest {
  private static final int ACTOR = 16;
  private static final int REMOTE_ACTOR = 17;
  private static final long CATCH_UP_ID = 7;
  private static final int KEY_COUNT = 24;
  private static final int STREAMED_DELTA_COUNT = 12;

  /** It gets no plans, and so defers nothing. */
  private final CatchUpReplica reference = new CatchUpReplica(1);

  /** It plans the chunks, and runs a join only when a command needs that. */
  private final CatchUpReplica leader = new CatchUpReplica(1);

  private final CatchUpReplica follower = new CatchUpReplica(1);
  private final SortedMap<RecordKey, CrdtRecord> remoteRecords = new TreeMap<>();
  private final Random random = new Random(0);
  private CatchUp catchUp;
  private long epochNumber;
  private int remoteSequence;
  private int admittedSequence;
  private int writeCount;

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replicasAgreeWheneverTheyRunTheirJoins(int seed) {
    random.setSeed(seed);
    advanceEpoch();
    for (int count = 0; count < STREAMED_DELTA_COUNT; count++) {
      applyCommand(writeRemotely(drawKey()));
      writeLocally();
    }
    for (int round = 0; round <= seed % 3; round++) {
      transferRound(round, /* isFullSync= */ round == 0 && seed % 4 == 0);
    }

    VersionVector before = createVector(epochNumber);
    if (seed % 5 == 0) {
      catchUp = null;
    } else {
      admittedSequence = remoteSequence;
      VersionVector after = createVector(epochNumber + 1);
      catchUp = new CatchUp(CATCH_UP_ID, 1, epochNumber + 1, before, after, catchUp.round());
    }
    advanceEpoch();
    runSteps();

    assertThat(leader.getRows().getPhase()).isEqualTo(StagedRows.Phase.IDLE);
    assertThat(leader.getRows().hasDeferredWork()).isFalse();
  }

  @Test
  void entryLeavesItsJoinsToATaskThatEndsWithThem() {
    List<RowChunk> chunks = createChunks(20, 10);
    leader.stageChunk(chunks.getFirst());
    var task = leader.getState().createDeferredTask(() -> false);
    leader.stageChunk(chunks.getLast());

    assertThat(leader.countStoredKeys()).isZero();
    assertThat(task.getAsBoolean()).isFalse();
    assertThat(leader.countStoredKeys()).isOne();
    assertThat(IntStream.range(0, 10).anyMatch(_ -> task.getAsBoolean())).isTrue();
    assertThat(leader.countStoredKeys()).isEqualTo(10);
  }

  @Test
  void onlyTheLastStepOfADiscardRunsWithItsEntry() {
    leader.stageChunk(createChunks(20, 20).getFirst());
    catchUp = null;
    epochNumber++;
    leader.applyCommand(createAdvance());

    leader.applyCommand(new Command.ApplyRows(8, true));
    assertThat(leader.countStoredKeys()).isEqualTo(20);
    assertThat(leader.getState().createDeferredTask(() -> true).getAsBoolean()).isTrue();
    leader.applyCommand(new Command.ApplyRows(8, true));
    assertThat(leader.countStoredKeys()).isEqualTo(12);
    leader.applyCommand(new Command.ApplyRows(8, true));
    assertThat(leader.countStoredKeys()).isZero();
  }

  @Test
  void replicaWithAFullQueueJoinsAtOnce() {
    var replica = new CatchUpReplica(/* partitionCount= */ 4096);
    createChunks(2000, 100)
        .forEach(
            chunk -> {
              replica.applyCommand(createAdvance());
              replica.stageChunk(chunk);
            });

    assertThat(replica.countStoredKeys()).isBetween(1000, 1999);
  }

  private List<RowChunk> createChunks(int keyCount, int chunkRowCount) {
    for (int id = 0; id < keyCount; id++) {
      writeRemotely(RecordKey.of("cases", "case-" + id));
    }
    return startRound(0, chunkRowCount, /* isFullSync= */ false);
  }

  private List<RowChunk> startRound(int round, int chunkRowCount, boolean isFullSync) {
    VersionVector empty = VersionVector.EMPTY;
    long pinId = CATCH_UP_ID + round;
    catchUp =
        new CatchUp(CATCH_UP_ID, 1, 0, empty, empty, new CatchUp.Round(round + 1, pinId, empty));
    advanceEpoch();

    List<RowChunk> chunks = new ArrayList<>();
    Position start = Position.START;
    for (List<RecordKey> keys : Iterables.partition(remoteRecords.keySet(), chunkRowCount)) {
      boolean isEnd = keys.getLast().equals(remoteRecords.lastKey());
      var end = new Position(start.rowCount() + keys.size(), keys.getLast(), isFullSync, isEnd);
      List<Row> rows =
          keys.stream().map(key -> new Row(key, remoteRecords.get(key).diff(empty))).toList();
      VersionVector sequences = empty.with(REMOTE_ACTOR, remoteSequence);
      chunks.add(
          new RowChunk(
              0, CATCH_UP_ID, pinId, 0, sequences, start.lastKey(), end, 0, Row.encodeAll(rows)));
      start = end;
    }
    return chunks;
  }

  private void transferRound(int round, boolean isFullSync) {
    for (int count = 0; count < KEY_COUNT; count++) {
      writeRemotely(drawKey());
    }
    for (RowChunk chunk : startRound(round, 5, isFullSync)) {
      PlannedChunk planned = leader.planChunk(chunk);
      changeRecords();
      applyCommand(new Command.StageRows(planned));
      changeRecords();
    }
    runSteps();
  }

  private void runSteps() {
    while (reference.getRows().hasSteps()) {
      applyCommand(new Command.ApplyRows(2, false));
      writeLocally();
    }
  }

  private void changeRecords() {
    for (int count = random.nextInt(4); count > 0; count--) {
      if (random.nextBoolean() && admittedSequence < STREAMED_DELTA_COUNT) {
        admittedSequence++;
        advanceEpoch();
      } else {
        writeLocally();
      }
    }
  }

  private void applyCommand(Command command) {
    reference.applyCommand(
        command instanceof Command.StageRows(PlannedChunk planned)
            ? new Command.StageRows(PlannedChunk.withoutPlans(planned.chunk()))
            : command);
    leader.applyCommand(command);
    follower.applyCommand(command);
    switch (random.nextInt(6)) {
      case 0 -> follower.restart();
      case 1 -> follower.installSnapshot(leader);
      default -> follower.getState().createDeferredTask(random::nextBoolean).getAsBoolean();
    }

    assertThat(leader.describeState()).isEqualTo(reference.describeState());
    assertThat(follower.describeState()).isEqualTo(reference.describeState());
  }

  private void advanceEpoch() {
    epochNumber++;
    applyCommand(createAdvance());
  }

  private Command createAdvance() {
    VersionVector vector = createVector(epochNumber);
    return new Command.Advance(
        new Epoch(epochNumber, ACTOR, vector, List.of(), catchUp, List.of(), List.of(), 0), false);
  }

  /** Each remote delta has its own epoch. */
  private VersionVector createVector(long localEpoch) {
    return VersionVector.EMPTY.with(ACTOR, localEpoch).with(REMOTE_ACTOR, admittedSequence);
  }

  private void writeLocally() {
    var id = new WriteId(new WriteId.Group(0, 0, writeCount++), 0, 0);
    applyCommand(new Command.Write(new WriteCommand(drawKey(), drawMutation(), null, id), 0));
  }

  /** Returns the command that would stage the write's delta. */
  private Command writeRemotely(RecordKey key) {
    CrdtRecord before = remoteRecords.getOrDefault(key, CrdtRecord.EMPTY);
    Delta delta = before.evaluate(drawMutation(), null, new Dot(REMOTE_ACTOR, ++remoteSequence), 0);
    remoteRecords.put(key, before.apply(delta));
    var entry = new ByteWriter().writeVarLong(remoteSequence).writeVarLong(remoteSequence);
    key.encode(entry);
    delta.encode(entry);
    return new Command.StageDeltas(
        new DeltaRun(REMOTE_ACTOR, remoteSequence, List.of(entry.toByteArray())), 0);
  }

  private RecordKey drawKey() {
    return RecordKey.of("cases", "case-" + random.nextInt(KEY_COUNT));
  }

  private Mutation drawMutation() {
    int status = random.nextInt(CatchUpReplica.STATUS_COUNT);
    return Mutation.of(Update.builder().set("status", status).increment("count", 1).build());
  }
}

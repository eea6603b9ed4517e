package io.curie.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpSource;
import io.curie.partition.catchup.PinnedState;
import io.curie.partition.stream.DeltaRun;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Update;
import io.curie.records.RecordStore;
import io.curie.runtime.Environment;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The heap that pins keep, through the write buffers of their store snapshots. */
final class PinMemoryTest implements ReplicaListener {
  private static final int ACTOR = 16;
  private static final int REMOTE_ACTOR = 17;
  private static final int PARTITION_COUNT = 8;
  private static final Tuning TUNING =
      new Tuning(
          1 << 20,
          1 << 20,
          256 << 10,
          1 << 20,
          1 << 20,
          64 << 10,
          2000,
          10 << 20,
          Duration.ofDays(1));

  private final Store store = new MemoryStorage().openStore(Runnable::run);
  private final RecordStore records = new RecordStore(store, 1 << 16);
  private final Environment environment =
      new Environment(null, null, TUNING, null, null, null, null);
  private final List<CatchUpSource> sources = new ArrayList<>();
  private boolean isLeader;

  /** Makes each pin the only holder of its keys, which the checkpoint then does not write. */
  private boolean deletesChangeIndex;

  @Test
  void followersKeepOnlyThePinsThatFitTheWriteBuffers() {
    deletesChangeIndex = true;
    verifyPinsOfLargeBacklogs();

    assertThat(store.getRetainedBytes()).isLessThan(2 * TUNING.getMemory().getWriteBufferBytes());
    assertThat(sources.getFirst().findFeedPosition(1)).isNotNegative();
    assertThat(sources.getLast().findFeedPosition(1)).isNegative();
  }

  @Test
  void pinsOfLeadersFitTheWriteBuffers() {
    isLeader = true;
    verifyPinsOfLargeBacklogs();
  }

  private void verifyPinsOfLargeBacklogs() {
    List<PartitionState> states =
        IntStream.range(0, PARTITION_COUNT).mapToObj(this::createState).toList();
    store.checkpoint(() -> {});

    var pin = new Pin(1, 1, 2, createVector(2));
    for (PartitionState state : states) {
      advance(state, 3, List.of(pin));
      if (deletesChangeIndex) {
        store.deleteRange(StoreTable.CHANGES, new byte[0], null);
      }
      store.checkpoint(() -> {});
    }

    assertThat(sources).hasSize(PARTITION_COUNT);
    assertThat(store.getRetainedBytes()).isLessThan(4 * TUNING.getMemory().getWriteBufferBytes());
  }

  @Override
  public void onPinReached(long pinId, PinnedState pinnedState) {
    sources.add(new CatchUpSource(environment, null, null));
    sources.getLast().addPinnedState(pinId, pinnedState, isLeader);
  }

  @Override
  public void onPinsChanged(List<Pin> pins) {}

  @Override
  public void onErasedData() {}

  /** Returns a partition whose backlog has 800 KB of keys. */
  private PartitionState createState(int partition) {
    var state = new PartitionState(records, partition, PARTITION_COUNT, TUNING, this);
    advance(state, 1, List.of());
    Mutation mutation = Mutation.of(Update.builder().set("status", "open").build());
    List<byte[]> entries = new ArrayList<>();
    for (int sequence = 1; sequence <= 800; sequence++) {
      var entry = new ByteWriter().writeVarLong(2).writeVarLong(2);
      RecordKey.of("cases", partition + "-" + sequence + "x".repeat(990)).encode(entry);
      CrdtRecord.EMPTY.evaluate(mutation, null, new Dot(REMOTE_ACTOR, sequence), 0).encode(entry);
      entries.add(entry.toByteArray());
    }
    state.getApplier().apply(new Command.StageDeltas(new DeltaRun(REMOTE_ACTOR, 1, entries), 0));
    advance(state, 2, List.of());
    return state;
  }

  private static VersionVector createVector(long number) {
    return VersionVector.EMPTY.with(ACTOR, number).with(REMOTE_ACTOR, number);
  }

  private static void advance(PartitionState state, long number, List<Pin> pins) {
    var epoch = new Epoch(number, ACTOR, createVector(number), pins, null, List.of(), List.of(), 0);
    state.getApplier().apply(new Command.Advance(epoch, false));
    state.getApplier().continueCommand(() -> true);
  }
}

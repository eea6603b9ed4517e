package io.curie.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.protocol.Update;
import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import io.curie.runtime.Scheduler;
import io.curie.runtime.Tuning;
import io.curie.shard.rpc.ReplicaReply;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RenderQueueTest implements Clock {
  /** Four of these use up one budget. */
  private static final CrdtRecord RECORD = createRecord(Tuning.DEFAULT.chunkBytes() / 2);

  private final Scheduler scheduler = new Scheduler(this);
  private final RenderQueue queue =
      new RenderQueue(
          new Environment(
              null, null, Tuning.DEFAULT, this, scheduler, new SplittableRandom(1), null));
  private long nowNanos;
  private int replyCount;

  @ParameterizedTest(name = "iterationMillis={0}")
  @CsvSource({"1, 4", "7, 4", "20, 20", "500, 32"})
  void readsPerIterationFollowItsLength(int iterationMillis, int expectedCount) {
    for (int count = 0; count < 200; count++) {
      submitRead();
    }
    assertThat(replyCount).isEqualTo(4);

    for (int iteration = 0; iteration < 3; iteration++) {
      replyCount = 0;
      nowNanos += Duration.ofMillis(iterationMillis).toNanos();
      scheduler.runTasks();

      assertThat(replyCount).isEqualTo(expectedCount);
    }
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos++;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  private void submitRead() {
    queue.submitRead(
        new RenderQueue.Read(Object.class, List.of(), () -> false, _ -> replyCount++),
        _ -> null,
        () -> {
          queue.chargeRecord(RECORD);
          return new ReplicaReply.Deferred();
        });
  }

  private static CrdtRecord createRecord(int textLength) {
    var mutation = Mutation.of(Update.builder().set("notes", "x".repeat(textLength)).build());
    return CrdtRecord.EMPTY.apply(CrdtRecord.EMPTY.evaluate(mutation, null, new Dot(16, 1), 1));
  }
}

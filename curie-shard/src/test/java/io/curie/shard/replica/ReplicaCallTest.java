package io.curie.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.ErrorCode;
import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import io.curie.runtime.Scheduler;
import io.curie.runtime.Tuning;
import io.curie.runtime.work.WorkScheduler;
import io.curie.shard.replica.ReadQueue.Demand;
import io.curie.shard.rpc.CallClient;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplyBudget;
import io.curie.storage.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplicaCallTest implements Clock {
  private static final long CAPACITY_BYTES = Tuning.DEFAULT.getMemory().getReplicaReadBytes();
  private static final Demand SCAN = new Demand(String.class, CAPACITY_BYTES);
  private static final Demand FEED = new Demand(Integer.class, CAPACITY_BYTES);
  private static final ReplicaReply DONE = new ReplicaReply.Confirmed();

  private final Scheduler scheduler = new Scheduler(this);
  private final ReadQueue queue =
      new ReadQueue(
          new Environment(null, null, Tuning.DEFAULT, this, scheduler, null, null),
          new WorkScheduler(this, scheduler, () -> false),
          new MemoryStorage().openStore(Runnable::run));
  private final List<ReplicaReply> replies = new ArrayList<>();
  private final List<ReplicaCall> startedCalls = new ArrayList<>();
  private boolean isCancelled;
  private long nowNanos;

  @Test
  void readsBeyondTheCapacityWaitAndTheirKindsTakeTurns() {
    ReplicaCall running = startCall(SCAN);
    ReplicaCall second = startCall(SCAN);
    ReplicaCall third = startCall(SCAN);
    ReplicaCall feed = startCall(FEED);
    assertThat(startedCalls).containsExactly(running);

    for (int index = 0; index < 3; index++) {
      startedCalls.getLast().accept(DONE);
      runFor(Duration.ofMillis(1));
    }

    assertThat(startedCalls).containsExactly(running, second, feed, third);
  }

  @Test
  void stalledQueueRefusesNewReadsAndThenItsOwn() {
    startCall(SCAN);
    startCall(SCAN);
    runFor(Duration.ofSeconds(2));
    startCall(SCAN);
    assertThat(replies).containsExactly(new ReplicaReply.Failed(ReplyBudget.OVERLOADED));

    runFor(Duration.ofSeconds(10));

    assertThat(replies).hasSize(2).containsOnly(new ReplicaReply.Failed(ReplyBudget.OVERLOADED));
    assertThat(startedCalls).hasSize(1);
  }

  @Test
  void cancelledReadsTakeNoFurtherStepAndFreeTheirMemory() {
    startCall(SCAN).submitStep(() -> replies.add(DONE));
    startCall(SCAN);
    isCancelled = true;
    runFor(Duration.ofSeconds(1));
    isCancelled = false;

    assertThat(replies).hasSize(2).containsOnly(new ReplicaReply.Failed(CallClient.CANCELLED));
    assertThat(startCall(SCAN)).isIn(startedCalls);
  }

  @ParameterizedTest(name = "isOnReaderThread={0}")
  @ValueSource(booleans = {false, true})
  void exceptionFailsOnlyItsReadAndQuotesNothing(boolean isOnReaderThread) {
    ReplicaCall call = startCall(SCAN);
    ReplicaCall next = startCall(SCAN);
    Supplier<ReplicaReply> faulty =
        () -> {
          throw new IllegalStateException("patient");
        };

    if (isOnReaderThread) {
      call.readOffThread(faulty, call);
    } else {
      call.computeReply(Long.MAX_VALUE, faulty);
    }
    runFor(Duration.ofSeconds(1));

    var failure = ((ReplicaReply.Failed) replies.getFirst()).failure();
    assertThat(failure.code()).isEqualTo(ErrorCode.INTERNAL);
    assertThat(failure.message()).doesNotContain("patient");
    assertThat(startedCalls).containsExactly(call, next);
  }

  @Test
  void stepWithoutAReservationIsABug() {
    var call = new ReplicaCall(queue, SCAN, () -> false, replies::add);

    assertThatThrownBy(() -> call.readOffThread(() -> DONE, call))
        .isInstanceOf(IllegalStateException.class);
  }

  private ReplicaCall startCall(Demand demand) {
    var call = new ReplicaCall(queue, demand, () -> isCancelled, replies::add);
    call.awaitMemory(() -> startedCalls.add(call));
    return call;
  }

  private void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (nowNanos < endNanos) {
      nowNanos = Math.clamp(scheduler.runTasks(), nowNanos, endNanos);
    }
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }
}

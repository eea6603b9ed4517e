package io.curie.partition.leader;

import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.EncodedWrite;
import io.curie.partition.state.Version2Outcomes;
import io.curie.partition.state.WriteId;
import io.curie.protocol.ErrorCode;
import io.curie.runtime.Clock;
import io.curie.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * After an upgrade, refuses a write that may repeat an operation of an earlier release's bulk. Its
 * searches of the {@link Version2Outcomes} alternate with the shard's other requests.
 */
public final class Version2RetryFilter {
  /** An outcome from before this leadership need not be found after this time. */
  private static final long RETRY_PERIOD_NANOS = Duration.ofSeconds(630).toNanos();

  /** Leaves a write the time to commit before its gateway gives up. */
  private static final long QUEUE_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();

  private record PendingWrite(
      Version2Outcomes.Search search,
      long startNanos,
      Runnable onAccepted,
      Consumer<ApplyResult> onRefused) {}

  private final Clock clock;
  private final Scheduler scheduler;
  private final long startNanos;
  private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();
  private @Nullable Version2Outcomes outcomes;

  public Version2RetryFilter(Clock clock, Scheduler scheduler, Version2Outcomes outcomes) {
    this.clock = clock;
    this.scheduler = scheduler;
    this.outcomes = outcomes;
    startNanos = clock.getMonotonicNanos();
  }

  /** Calls one of the callbacks, at once unless {@code command} needs a search. */
  public void checkWrite(
      EncodedWrite command, Runnable onAccepted, Consumer<ApplyResult> onRefused) {
    if (outcomes != null
        && (outcomes.isEmpty() || clock.getMonotonicNanos() - startNanos > RETRY_PERIOD_NANOS)) {
      outcomes = null;
    }
    WriteId id = command.namedId();
    if (outcomes == null || id == null) {
      onAccepted.run();
      return;
    }
    pendingWrites.add(
        new PendingWrite(
            outcomes.startSearch(id, command.readKey()),
            clock.getMonotonicNanos(),
            onAccepted,
            onRefused));
    if (pendingWrites.size() == 1) {
      scheduler.scheduleAfterOutput(clock.getMonotonicNanos(), this::runSlice);
    }
  }

  private void runSlice() {
    long sliceEndNanos = clock.getMonotonicNanos() + SLICE_NANOS;
    PendingWrite write = pendingWrites.element();
    boolean hasEnded;
    boolean isLate = clock.getMonotonicNanos() - write.startNanos > QUEUE_TIMEOUT_NANOS;
    do {
      hasEnded = write.search.runStep();
    } while (!hasEnded && !isLate && clock.getMonotonicNanos() < sliceEndNanos);
    if (hasEnded || isLate) {
      pendingWrites.remove();
    }
    if (!pendingWrites.isEmpty()) {
      scheduler.scheduleAfterOutput(clock.getMonotonicNanos(), this::runSlice);
    }
    if (write.search.isKeyReused()) {
      write.onRefused.accept(
          ApplyResult.reject(
              ErrorCode.IDEMPOTENCY_KEY_REUSED,
              "Idempotency-Key was used for this record in a bulk before the upgrade; resend that whole bulk to get its results"));
    } else if (hasEnded) {
      write.onAccepted.run();
    } else if (isLate) {
      write.onRefused.accept(
          ApplyResult.reject(
              ErrorCode.OVERLOADED,
              "too many writes wait for the comparison of their Idempotency-Key with those from before the upgrade"));
    }
  }
}

package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.runtime.Clock;
import io.curie.runtime.Scheduler;
import io.curie.storage.wal.MemoryDisk;
import io.curie.storage.wal.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CommitPacerTest implements Clock {
  private static final long STEP_NANOS = 100_000;

  private final Scheduler scheduler = new Scheduler(this);
  private final Queue<Runnable> completions = new ArrayDeque<>();
  private final WriteAheadLog log =
      new WriteAheadLog(new MemoryDisk(completions::add), 1 << 20, new SplittableRandom(1));
  private long nowNanos;

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a half-idle shard commits at once, 50, 10, 0",
    "a busy shard waits in proportion, 70, 10, 2",
    "a saturated shard waits for the whole interval, 100, 10, 4",
    "a large frame does not wait, 100, 300000, 0"
  })
  void secondCommitStartsWithoutAnotherEvent(
      String scenario, int busyPercent, int recordBytes, long expectedDelayMillis) {
    log.recover(0, _ -> {});
    var pacer = new CommitPacer(log, this, scheduler);
    pacer.setFlushRequester(pacer::flush);
    for (int step = 0; step < 10_000; step++) {
      scheduler.recordBatch(STEP_NANOS * busyPercent / 100);
      scheduler.recordIdleTime(STEP_NANOS * (100 - busyPercent) / 100);
    }
    runCompletions();
    log.append(writer -> writer.writeByte(1));
    pacer.flush();
    runCompletions();
    assertThat(log.getDurablePosition()).isEqualTo(1);

    log.append(writer -> writer.writeRaw(new byte[recordBytes]));
    pacer.flush();
    while (!log.isWriting() && nowNanos < 100 * STEP_NANOS) {
      nowNanos += STEP_NANOS;
      scheduler.runTasks();
    }

    assertThat(Math.round(nowNanos / 1e6)).isEqualTo(expectedDelayMillis);
  }

  private void runCompletions() {
    while (!completions.isEmpty()) {
      completions.remove().run();
    }
  }
}

package io.curie.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.CurieException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class WorkerTest implements Clock {
  private long nowNanos;

  @Test
  void requestThatWaitedLongIsRefused() {
    Queue<Runnable> tasks = new ArrayDeque<>();
    var worker = new Worker(this, 1, tasks::add, Runnable::run);
    List<Supplier<String>> results = new ArrayList<>();
    worker.computeResult(1, () -> 0, _ -> {});
    worker.decodeRequest(1, () -> "old", results::add);
    nowNanos += Duration.ofMinutes(1).toNanos();
    worker.decodeRequest(1, () -> "new", results::add);

    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }

    assertThatThrownBy(results.getFirst()::get).isInstanceOf(CurieException.class);
    assertThat(results.getLast().get()).isEqualTo("new");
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

package io.curie.server.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class ShardLoopTest {
  private final CompletableFuture<List<String>> result = new CompletableFuture<>();
  private final ShardLoop loop = new ShardLoop(0, result::completeExceptionally);
  private final List<String> events = new ArrayList<>();
  private final Runnable flushTrigger = loop.createFlushTrigger(() -> events.add("flush"));

  @AfterEach
  void stopLoop() {
    loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
  }

  @Test
  void servesSocketsBetweenTheTasksOfAChain() throws Exception {
    submitChain(3);

    assertThat(result.get(30, SECONDS)).containsExactly("task", "flush", "task", "flush", "task");
  }

  private void submitChain(int taskCount) {
    loop.getGuardedExecutor()
        .execute(
            () -> {
              events.add("task");
              flushTrigger.run();
              if (taskCount > 1) {
                submitChain(taskCount - 1);
              } else {
                result.complete(List.copyOf(events));
              }
            });
  }
}

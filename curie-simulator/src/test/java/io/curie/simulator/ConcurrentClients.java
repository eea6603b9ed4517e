package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.time.Duration;
import java.util.function.IntFunction;

/** Clients of one site that each send their next write when the last one has succeeded. */
final class ConcurrentClients {
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final SimulatedCluster cluster;
  private final int site;
  private final IntFunction<Request> writeFactory;
  private int writeCount;
  private int activeCount;
  private boolean isStopped;

  /** Starts the clients. Writes are numbered from 0, and need an idempotency key. */
  ConcurrentClients(
      SimulatedCluster cluster, int site, int clientCount, IntFunction<Request> writeFactory) {
    this.cluster = cluster;
    this.site = site;
    this.writeFactory = writeFactory;
    for (activeCount = 0; activeCount < clientCount; activeCount++) {
      startWrite();
    }
  }

  /** Waits until every write has succeeded, and returns their number. */
  int stopClients() {
    isStopped = true;
    assertThat(cluster.getEvents().runUntil(() -> activeCount == 0, Duration.ofMinutes(1)))
        .isTrue();
    return writeCount;
  }

  private void startWrite() {
    if (isStopped) {
      activeCount--;
    } else {
      startAttempt(writeFactory.apply(writeCount++));
    }
  }

  private void startAttempt(Request write) {
    cluster.submit(
        site,
        write,
        response ->
            cluster
                .getEvents()
                .schedule(
                    PAUSE,
                    response instanceof Response.Written
                        ? this::startWrite
                        : () -> startAttempt(write)));
  }
}

package io.curie.client;

import io.curie.protocol.GetQuerySchedule;
import io.curie.protocol.QueryRotation;
import io.curie.protocol.QuerySchedule;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;

/** Follows the turns of a large site while the application sends queries to it. */
final class QueryTurns {
  /** A smaller site has no turns. */
  static final int MIN_NODE_COUNT = 7;

  private final QueryRotation rotation =
      new QueryRotation(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - getNowMicros());
  private final long requestTimeoutNanos;
  private final Consumer<Call> sender;

  /** {@code sender} sends a call to any node of the site. */
  QueryTurns(long requestTimeoutNanos, Consumer<Call> sender) {
    this.requestTimeoutNanos = requestTimeoutNanos;
    this.sender = sender;
  }

  /** Returns a partition whose leader collects a query that is sent now, or -1 if any may. */
  int selectPartition() {
    long nowMicros = getNowMicros();
    if (rotation.startRefreshIfDue(nowMicros)) {
      sender.accept(
          new Call(
              new GetQuerySchedule(),
              System.nanoTime() + requestTimeoutNanos,
              response -> {
                // Releases before 0.4.0 refuse the request.
                if (response instanceof QuerySchedule schedule) {
                  rotation.updateSchedule(schedule, nowMicros, getNowMicros());
                }
              }));
    }
    return rotation.selectPartition(nowMicros);
  }

  private static long getNowMicros() {
    return System.nanoTime() / 1000;
  }
}

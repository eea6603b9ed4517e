package io.curie.simulator;

import io.curie.partition.catchup.BackupPage;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Blocking administrative requests, which run the simulation until they are answered. */
record AdminCalls(SimulatedCluster cluster) {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** Returns the members of the result, or null if the request fails. */
  @Nullable Map<String, Value> tryCall(int site, String operation, Map<String, ?> arguments) {
    Response response = cluster.call(site, new Request.Admin(operation, Value.from(arguments)));
    cluster.log(() -> "site%d %s -> %.300s".formatted(site, operation, response));
    return response instanceof Response.Admin(Value result) ? result.asMap() : null;
  }

  /** Returns null if the request fails. */
  @Nullable BackupPage tryReadPage(int site, String operation, Map<String, ?> arguments) {
    return cluster.call(site, new Request.Admin(operation, Value.from(arguments)))
            instanceof Response.Binary(byte[] page)
        ? BackupPage.fromBytes(page)
        : null;
  }

  boolean tryWriteChunk(int site, RowChunk chunk) {
    var payload = new ByteWriter();
    chunk.encode(payload);
    var request = new Request.Admin("backup.write", Value.from(Map.of()), payload.toByteArray());
    return cluster.call(site, request) instanceof Response.Admin;
  }

  /** Repeats the request until it succeeds. */
  Map<String, Value> call(int site, String operation, Map<String, ?> arguments) {
    return repeat(operation + " in site=" + site, () -> tryCall(site, operation, arguments));
  }

  /** Repeats the request until its result passes {@code condition}. */
  Map<String, Value> callUntil(
      int site,
      String operation,
      Map<String, ?> arguments,
      Predicate<Map<String, Value>> condition) {
    return repeat(
        operation + " in site=" + site,
        () -> {
          Map<String, Value> result = tryCall(site, operation, arguments);
          return result != null && condition.test(result) ? result : null;
        });
  }

  /** Returns the first result of {@code attempt} that is not null. */
  <T> T repeat(String description, Supplier<@Nullable T> attempt) {
    long deadlineNanos = cluster.getEvents().getNowNanos() + TIMEOUT.toNanos();
    while (cluster.getEvents().getNowNanos() < deadlineNanos) {
      T result = attempt.get();
      if (result != null) {
        return result;
      }
      cluster.getEvents().runFor(RETRY_DELAY);
    }
    throw new Violation("liveness", description + " did not complete");
  }

  static Value getMember(Map<String, Value> result, String name) {
    return Objects.requireNonNull(result.get(name), name);
  }
}

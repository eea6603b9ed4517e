package io.curie.bench.run;

import io.curie.bench.driver.Driver;
import io.curie.bench.measure.Clock;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The barriers of the processes that run one benchmark together. They are records in one site of
 * the cluster under test, so no process listens on a port.
 */
final class ProcessGroup {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final String MESSAGE_FIELD = "message";

  private final Run.Settings settings;
  private final Driver.Connection connection;
  private final String table;
  private int barrierNumber;

  /** The last read of {@link #pollArrival} at this barrier. */
  private @Nullable CompletableFuture<Response> arrivalRead;

  ProcessGroup(Run.Settings settings, String table, Driver.Connection connection) {
    this.settings = settings;
    this.connection = connection;
    this.table = table;
  }

  /** Waits for all processes; throws {@link IllegalArgumentException} if their options differ. */
  void join() {
    if (settings.process().isAlone()) {
      return;
    }
    connection.call(new Request.PutTable(table, false));
    int index = settings.process().index();
    if (!readMessages(List.of(getKey(index))).isEmpty()) {
      throw new IllegalArgumentException(
          "--process-index %d has already been used with table %s"
              .formatted(index, settings.table()));
    }
    List<String> options = exchange(settings.sharedOptions()).stream().distinct().toList();
    if (options.size() > 1) {
      throw new IllegalArgumentException("the processes have different options: " + options);
    }
  }

  /**
   * Passes the next barrier, and returns the {@code message} of each process, by index.
   *
   * @throws UncheckedIOException if a process has exited, or does not arrive within the timeout
   */
  List<String> exchange(String message) {
    ProcessSlot process = settings.process();
    if (process.isAlone()) {
      return List.of(message);
    }
    List<String> keys = listKeys();
    long deadlineNanos = Clock.getNanos() + settings.timeout().toNanos();
    Map<String, String> messagesByKey = new HashMap<>();
    List<String> missingKeys = new ArrayList<>(keys);
    while (!missingKeys.isEmpty()) {
      if (Clock.getNanos() > deadlineNanos || !readMessages(List.of(getExitKey())).isEmpty()) {
        String fault = "another process has failed, or did not write " + missingKeys;
        throw new UncheckedIOException(fault, new IOException(fault));
      }
      if (missingKeys.contains(getKey(process.index()))) {
        tryWriteMessage(getKey(process.index()), message);
      }
      Clock.sleepUntil(Clock.getNanos() + POLL_INTERVAL.toNanos());
      messagesByKey.putAll(readMessages(List.copyOf(missingKeys)));
      missingKeys.removeAll(messagesByKey.keySet());
    }
    barrierNumber++;
    arrivalRead = null;
    return keys.stream().map(messagesByKey::get).toList();
  }

  /** Returns whether another process is known to wait at the next barrier, without blocking. */
  boolean pollArrival() {
    if (settings.process().isAlone() || (arrivalRead != null && !arrivalRead.isDone())) {
      return false;
    }
    boolean hasArrived =
        arrivalRead != null
            && arrivalRead.join() instanceof Response.Records records
            && records.records().stream().anyMatch(Objects::nonNull);
    arrivalRead = connection.send(new Request.MultiGet(table, listKeys(), null));
    return hasArrived;
  }

  /** Makes the other processes fail at the next barrier, which this one will not reach. */
  void exit() {
    if (barrierNumber > 0) {
      tryWriteMessage(getExitKey(), "");
    }
  }

  private void tryWriteMessage(String key, String message) {
    Update update = Update.builder().set(MESSAGE_FIELD, message).build();
    connection.send(new Request.UpdateRecord(table, key, update, null)).join();
  }

  private Map<String, String> readMessages(List<String> keys) {
    Map<String, String> messagesByKey = new HashMap<>();
    if (connection.send(new Request.MultiGet(table, keys, null)).join()
        instanceof Response.Records records) {
      for (RecordData record : records.records()) {
        if (record != null
            && record.decodeBody().fields().get(MESSAGE_FIELD)
                instanceof Value.StringValue(String message)) {
          messagesByKey.put(record.key(), message);
        }
      }
    }
    return messagesByKey;
  }

  private List<String> listKeys() {
    return IntStream.range(0, settings.process().count()).mapToObj(this::getKey).toList();
  }

  private String getKey(int processIndex) {
    return "barrier%d-process%d".formatted(barrierNumber, processIndex);
  }

  private String getExitKey() {
    return "barrier%d-exit".formatted(barrierNumber);
  }
}

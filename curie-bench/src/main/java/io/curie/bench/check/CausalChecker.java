package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks {@link CausalWorkload} with vector clocks. A client's clock has the highest sequence
 * number of each writer in its causal past, and a write carries its client's clock. A read must
 * return at least the last acknowledged write to its key that the reader's clock covers.
 */
final class CausalChecker {
  private record Write(Operation operation, long sequence, long[] clock) {}

  private record Event(long micros, Operation operation) {}

  private final Findings findings;
  private final int clientCount;
  private final Map<String, NavigableMap<Long, Write>> writesByKey = new HashMap<>();
  private final Map<Integer, long[]> clocksByClient = new HashMap<>();

  /** Per client and key, the last write that it read. That write may have an unknown outcome. */
  private final Map<Integer, Map<String, Write>> lastReadWrites = new HashMap<>();

  private CausalChecker(Findings findings, int clientCount) {
    this.findings = findings;
    this.clientCount = clientCount;
  }

  static void check(History history, Findings findings) {
    List<Operation> operations = history.listOperations(Table.CAUSAL);
    var checker =
        new CausalChecker(
            findings, operations.stream().mapToInt(Operation::client).max().orElse(0) + 1);
    // A write can be visible from its start, and a read's result is known at its end.
    operations.stream()
        .filter(operation -> !operation.isFinal())
        .map(
            operation ->
                new Event(
                    operation.kind().isWrite() ? operation.startMicros() : operation.endMicros(),
                    operation))
        .sorted(Comparator.comparingLong(Event::micros))
        .forEach(event -> checker.process(event.operation()));
  }

  private void process(Operation operation) {
    long[] clock = clocksByClient.computeIfAbsent(operation.client(), _ -> new long[clientCount]);
    if (operation.kind().isWrite()) {
      long sequence = operation.parseRequest().at("/set/sequence").asLong();
      clock[operation.client()] = sequence;
      getWrites(operation.target()).put(sequence, new Write(operation, sequence, clock.clone()));
    } else if (operation.isOk() && operation.kind() == Call.Kind.MULTI_GET) {
      List<String> keys = Json.listTexts(operation.parseRequest().path("keys"));
      JsonNode records = operation.parseResponse().path("records");
      records.forEach(record -> observe(operation, record, clock));
      for (int index = 0; index < keys.size(); index++) {
        checkRead(Guarantee.MULTI_GET, operation, keys.get(index), records.path(index), clock);
      }
    } else if (operation.isOk() && operation.isAfter()) {
      // The client returns to its home site, which need not have what it saw here.
      checkRead(
          Guarantee.CURIE_AFTER, operation, operation.target(), operation.parseResponse(), clock);
    } else if (operation.isOk()) {
      JsonNode record = operation.parseResponse();
      checkRead(Guarantee.CAUSAL_ORDER, operation, operation.target(), record, clock);
      observe(operation, record, clock);
    }
  }

  /** Adds the causal past of the write that {@code record} shows to {@code clock}. */
  private void observe(Operation read, JsonNode record, long[] clock) {
    if (record.isNull()) {
      return;
    }
    String key = record.path("key").asText();
    Write write = getWrites(key).get(getSequence(record));
    findings.check(
        Guarantee.REFUSAL,
        write != null && write.operation().mayAffect(read),
        () -> "key " + key + " shows a write that was refused or never sent",
        read);
    if (write != null) {
      Arrays.setAll(clock, writer -> Math.max(clock[writer], write.clock()[writer]));
      getLastReadWrites(read).merge(key, write, CausalChecker::selectLater);
    }
  }

  private void checkRead(
      Guarantee promise, Operation read, String key, JsonNode record, long[] clock) {
    Write cause = getLastReadWrites(read).get(key);
    NavigableMap<Long, Write> writes = getWrites(key);
    if (!writes.isEmpty()) {
      int writer = writes.firstEntry().getValue().operation().client();
      for (Write write : writes.headMap(clock[writer], true).descendingMap().values()) {
        if (write.operation().isOk()) {
          cause = cause == null ? write : selectLater(cause, write);
          break;
        }
      }
    }
    if (cause != null) {
      findings.check(
          promise,
          getSequence(record) >= cause.sequence(),
          () -> "key " + key + " lacks a write in the reader's causal past",
          cause.operation(),
          read);
    }
  }

  private NavigableMap<Long, Write> getWrites(String key) {
    return writesByKey.computeIfAbsent(key, _ -> new TreeMap<>());
  }

  private Map<String, Write> getLastReadWrites(Operation read) {
    return lastReadWrites.computeIfAbsent(read.client(), _ -> new HashMap<>());
  }

  private static Write selectLater(Write first, Write second) {
    return first.sequence() > second.sequence() ? first : second;
  }

  private static long getSequence(JsonNode record) {
    return record.at("/fields/sequence").asLong();
  }
}

package io.curie.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

public final class AuditLogTest {
  @TempDir private Path directory;

  /** Returns the lines of all files in {@code auditDirectory}, oldest first. */
  public static List<String> readLines(Path auditDirectory) throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(auditDirectory)) {
      for (Path file : files.sorted().toList()) {
        try (var input = new ZstdInputStream(Files.newInputStream(file))) {
          lines.addAll(new String(input.readAllBytes(), UTF_8).lines().toList());
        }
      }
    }
    return lines;
  }

  private static List<AuditEvent> createBatch(String key) {
    return createBatch(key, false);
  }

  private static List<AuditEvent> createBatch(String key, boolean isTransfer) {
    return List.of(
        new AuditEvent(
            0,
            "clinic",
            null,
            "127.0.0.1",
            "get",
            "cases",
            null,
            "ok",
            List.of(key),
            0,
            isTransfer));
  }

  @Test
  void writesOneLinePerEventAcrossRestarts() throws IOException {
    for (String key : List.of("a", "b\n")) {
      try (var log = new AuditLog(directory, 1 << 20, new PrometheusRegistry())) {
        log.append(createBatch(key), 2);
      }
    }

    String prefix =
        "{\"time\":\"1970-01-01T00:00:00.000Z\",\"credential\":\"clinic\",\"client\":\"127.0.0.1\",\"operation\":\"get\",\"table\":\"cases\",\"result\":\"ok\",";
    assertThat(readLines(directory))
        .containsExactly(prefix + "\"keys\":[\"a\"]}", prefix + "\"keys\":[\"b\\n\"]}");
  }

  @Test
  void eventsOfOneBatchKeepTheirOwnEscapedMembers() throws IOException {
    var first =
        new AuditEvent(1, "clinic", null, "::1", "admin", null, "\"é\n", "ok", List.of(), 2, false);
    var second =
        new AuditEvent(
            2, "clinic", null, "::1", "admin", null, "x", "ok", List.of("a", "b"), 0, false);
    try (var log = new AuditLog(directory, 1 << 20, new PrometheusRegistry())) {
      log.append(List.of(first, second, first), 5);
    }

    String format =
        """
        {"time":"1970-01-01T00:00:00.00%dZ","credential":"clinic","client":"::1","operation":"admin",\
        "target":"%s","result":"ok","keys":%s}""";
    String firstLine = format.formatted(1, "\\\"é\\n", "[],\"omitted_key_count\":2");
    assertThat(readLines(directory))
        .containsExactly(firstLine, format.formatted(2, "x", "[\"a\",\"b\"]"), firstLine);
  }

  @Test
  void deletesTheOldestFilesBeyondItsBudget() throws IOException {
    try (var log = new AuditLog(directory, 16_000, new PrometheusRegistry())) {
      for (int i = 0; i < 500; i++) {
        log.append(createBatch("key-" + i), 2);
      }
    }

    List<String> lines = readLines(directory);
    assertThat(lines).hasSizeBetween(80, 160);
    assertThat(lines.getFirst()).contains("key-" + (500 - lines.size()));
    assertThat(lines.getLast()).contains("key-499");
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 60", "500, 70, 8"})
  void keysOfBackupsUseFreeSpaceAndAtMostAQuarterOfAFullLog(
      int eventCount, int minEventCount, int minTransferCount) throws IOException {
    var random = new Random(1);
    try (var log = new AuditLog(directory, 160_000, new PrometheusRegistry())) {
      for (int index = 0; index < eventCount + 150; index++) {
        log.append(createBatch(new BigInteger(8_000, random).toString(36), index >= eventCount), 2);
      }
    }

    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum()).isLessThan(165_000);
    }
    long totalCount = countLinesWithKeys();
    try (var transferFiles = Files.newDirectoryStream(directory, "admin-keys-*")) {
      for (Path file : transferFiles) {
        Files.delete(file);
      }
    }
    assertThat(countLinesWithKeys()).isBetween((long) minEventCount, totalCount - minTransferCount);
  }

  private long countLinesWithKeys() throws IOException {
    return readLines(directory).stream()
        .filter(line -> !line.contains("omitted_key_count"))
        .count();
  }

  @Test
  void recordsOnlyTheRunningWritesThatSpanAWholePeriod() throws IOException {
    try (var log = new AuditLog(directory, 1 << 20, new PrometheusRegistry())) {
      var buffer = new AuditBuffer(log);
      AuditBuffer.RunningWrite fastWrite = buffer.startWrite(() -> createBatch("fast"));
      buffer.startWrite(() -> createBatch("slow"));
      buffer.flush();
      fastWrite.markEnded();
      buffer.flush();
    }

    assertThat(readLines(directory)).singleElement().asString().contains("slow");
  }

  @Test
  @ExpectedToFail(
      value = "an event stays in memory until the next period",
      withExceptions = AssertionError.class)
  void eventOfAnAnsweredRequestSurvivesACrash() throws IOException {
    try (var log = new AuditLog(directory, 1 << 20, new PrometheusRegistry())) {
      // The log does not know this buffer, so its close flushes no more than a crash does.
      new AuditBuffer(log).add(createBatch("a").getFirst());
    }

    assertThat(readLines(directory)).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "requests are served while their events are dropped",
      withExceptions = AssertionError.class)
  void unwritableLogRefusesRequests() {
    var log = new AuditLog(directory.resolve("missing"), 1 << 20, new PrometheusRegistry());
    try (log) {
      log.append(createBatch("a"), 2);
    }

    assertThat(log.isFull()).isTrue();
  }

  @Test
  @ExpectedToFail(value = "all tokens share one budget", withExceptions = AssertionError.class)
  void oneTokenEvictsNoEventOfAnother() throws IOException {
    var event =
        new AuditEvent(0, "other", null, "::1", "get", "cases", null, "ok", List.of("a"), 0, false);
    try (var log = new AuditLog(directory, 16_000, new PrometheusRegistry())) {
      log.append(List.of(event), 2);
      for (int index = 0; index < 500; index++) {
        log.append(createBatch("key-" + index), 2);
      }
    }

    assertThat(readLines(directory)).filteredOn(line -> line.contains("other")).hasSize(1);
  }

  @Test
  void countsEventsThatItCannotWrite() {
    var registry = new PrometheusRegistry();
    try (var log = new AuditLog(directory.resolve("missing"), 1 << 20, registry)) {
      log.append(createBatch("a"), 2);
    }

    assertThat(((CounterSnapshot) registry.scrape().get(0)).getDataPoints().getFirst().getValue())
        .isEqualTo(1);
  }
}

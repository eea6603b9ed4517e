package io.curie.server.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import com.google.common.util.concurrent.Uninterruptibles;
import io.curie.support.Polling;
import io.netty.buffer.Unpooled;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

public final class AuditLogTest {
  @TempDir private Path directory;
  @TempDir private Path journalDirectory;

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

  private static void append(AuditLog log, List<AuditEvent> events) {
    log.append(new AuditLog.Batch(null, 0, events, 2), _ -> {});
  }

  @Test
  void writesOneLinePerEventAcrossRestarts() throws IOException {
    for (String key : List.of("a", "b\n")) {
      try (var log =
          new AuditLog(
              directory, journalDirectory.resolve("journal"), 1 << 20, new PrometheusRegistry())) {
        append(log, createBatch(key));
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
    try (var log =
        new AuditLog(
            directory, journalDirectory.resolve("journal"), 1 << 20, new PrometheusRegistry())) {
      append(log, List.of(first, second, first));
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
    try (var log =
        new AuditLog(
            directory, journalDirectory.resolve("journal"), 16_000, new PrometheusRegistry())) {
      for (int i = 0; i < 500; i++) {
        append(log, createBatch("key-" + i));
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
    try (var log =
        new AuditLog(
            directory, journalDirectory.resolve("journal"), 160_000, new PrometheusRegistry())) {
      for (int index = 0; index < eventCount + 150; index++) {
        append(log, createBatch(new BigInteger(8_000, random).toString(36), index >= eventCount));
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

  private static AuditBuffer createBuffer(AuditLog log, Executor executor) throws IOException {
    AuditBuffer buffer = log.createBuffer(_ -> () -> {}, executor);
    Polling.waitUntil("the journal exists", Duration.ofSeconds(30), buffer::hasJournal);
    return buffer;
  }

  private static AuditEvent createEvent(String key) {
    return createBatch(key).getFirst();
  }

  @Test
  void recordsOnlyTheRunningWritesThatSpanAWholePeriod() throws Exception {
    try (var log = openLog(directory)) {
      AuditBuffer buffer = createBuffer(log, _ -> {});
      AuditBuffer.RunningWrite fastWrite = buffer.startWrite(createEvent("fast"));
      AuditBuffer.RunningWrite slowWrite = buffer.startWrite(createEvent("slow"));
      buffer.flush();
      buffer.endWrite(fastWrite);
      buffer.flush();
      buffer.endWrite(slowWrite);
    }

    assertThat(readLines(directory)).singleElement().asString().contains("slow");
  }

  private AuditLog openLog(Path auditDirectory) {
    return new AuditLog(
        auditDirectory,
        journalDirectory.resolve("journal"),
        AuditLog.computeRetainedBytes(1 << 20),
        new PrometheusRegistry());
  }

  /** Returns whether the log has written the event. */
  private static boolean appendAndWait(AuditLog log, String key) {
    var isWritten = new CompletableFuture<Boolean>();
    log.append(new AuditLog.Batch(null, 0, createBatch(key), 2), isWritten::complete);
    return isWritten.join();
  }

  /** Returns the events after a crash now, and two restarts. The log's thread must be idle. */
  private List<String> readLinesAfterCrash() throws IOException {
    Path target = Files.createTempDirectory(journalDirectory, "audit");
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
    Files.copy(journalDirectory.resolve("journal-shard0"), journalDirectory.resolve("copy-shard7"));
    for (int run = 0; run < 2; run++) {
      new AuditLog(target, journalDirectory.resolve("copy"), 1 << 20, new PrometheusRegistry())
          .close();
    }
    return readLines(target);
  }

  private static String getKey(String line) {
    return line.substring(line.indexOf('[') + 2, line.length() - 3);
  }

  @Test
  void eventOfAnAnsweredRequestSurvivesACrash() throws Exception {
    var completions = new LinkedBlockingQueue<Runnable>();
    var random = new Random(1);
    List<String> answeredKeys = new ArrayList<>();
    try (var log = openLog(directory)) {
      AuditBuffer buffer = createBuffer(log, completions::add);
      // The journal has 58 KiB, so it wraps, and some events do not fit.
      for (int round = 0; round < 12; round++) {
        buffer.flush();
        if (buffer.hasWaitingCallbacks()) {
          completions.take().run();
        }
        for (int index = 0; index < 5; index++) {
          String key = round + "-" + index + "k".repeat(random.nextInt(20_000));
          buffer.add(createEvent(key));
          buffer.awaitWrite(_ -> answeredKeys.add(key));
        }

        assertThat(readLinesAfterCrash())
            .map(AuditLogTest::getKey)
            .containsExactlyInAnyOrderElementsOf(answeredKeys);
      }
    }
    assertThat(readLines(directory)).hasSize(60);
  }

  @Test
  void startOfAWriteSurvivesACrashUntilItsResultDoes() throws Exception {
    try (var log = openLog(directory)) {
      AuditBuffer buffer = createBuffer(log, _ -> {});
      buffer.startWrite(createEvent("running"));
      AuditBuffer.RunningWrite ended = buffer.startWrite(createEvent("ended"));
      AuditBuffer.RunningWrite large = buffer.startWrite(createEvent("large"));
      buffer.add(createEvent("result"));
      buffer.endWrite(ended);
      buffer.add(createEvent("k".repeat(100_000)));
      buffer.endWrite(large);

      assertThat(buffer.isWritten()).isFalse();
      assertThat(readLinesAfterCrash())
          .map(AuditLogTest::getKey)
          .containsExactly("running", "large", "result");
    }
  }

  @Test
  void recoveryStopsAtATornRecord() throws Exception {
    try (var log = openLog(directory)) {
      AuditBuffer buffer = createBuffer(log, _ -> {});
      buffer.add(createEvent("whole"));
      buffer.add(createEvent("torn"));
      Path path = journalDirectory.resolve("journal-shard0");
      try (var file = FileChannel.open(path, WRITE)) {
        file.write(ByteBuffer.allocate(1), Files.readString(path, ISO_8859_1).indexOf("torn"));
      }

      assertThat(readLinesAfterCrash()).map(AuditLogTest::getKey).containsExactly("whole");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{\"time\":", "{\"time\":\0\0}\n"})
  void recoversTheJournalOfFormatVersion5(String tornTail) throws IOException {
    Files.writeString(journalDirectory.resolve("journal-0"), "+1 {1}\n+2 {2}\n" + tornTail);
    Files.writeString(journalDirectory.resolve("journal-1"), "+1 {1}\n{3}\n-2\n" + tornTail);
    openLog(directory).close();
    openLog(directory).close();

    assertThat(readLines(directory)).containsExactly("{1}", "{3}");
  }

  @Test
  void journaledEventSurvivesAStopWhileTheLogIsUnwritable() throws Exception {
    Path missingDirectory = directory.resolve("missing");
    try (var log = openLog(missingDirectory)) {
      AuditBuffer buffer = createBuffer(log, _ -> {});
      assertThat(appendAndWait(log, "a")).isFalse();
      buffer.add(createEvent("repair"));
    }
    openLog(Files.createDirectory(missingDirectory)).close();

    assertThat(readLines(missingDirectory))
        .map(AuditLogTest::getKey)
        .containsExactlyInAnyOrder("a", "repair");
  }

  @Test
  void unwritableLogRefusesRequestsAndKeepsItsEvents() throws Exception {
    Path missingDirectory = directory.resolve("missing");
    try (var log = openLog(missingDirectory)) {
      var buffer = new AuditBuffer(log, _ -> () -> {}, _ -> {});
      assertThat(appendAndWait(log, "a")).isFalse();
      assertThat(buffer.isUnwritable()).isTrue();
      assertThat(appendAndWait(log, "b")).isFalse();

      Files.createDirectory(missingDirectory);
      Polling.waitUntil("the log resumes", Duration.ofSeconds(30), () -> !buffer.isUnwritable());
      assertThat(appendAndWait(log, "c")).isTrue();
    }

    assertThat(readLines(missingDirectory))
        .map(line -> line.charAt(line.length() - 4))
        .containsExactly('a', 'b', 'c');
  }

  @Test
  void hangingLogFailsItsCallbacksAndKeepsTheirEvents() throws IOException {
    var resumption = new CountDownLatch(1);
    List<Boolean> results = new ArrayList<>();
    try (var log = openLog(directory)) {
      log.append(
          new AuditLog.Batch(null, 0, createBatch("a"), 2),
          _ -> Uninterruptibles.awaitUninterruptibly(resumption));
      var buffer = new AuditBuffer(log, _ -> () -> {}, _ -> {});
      buffer.add(createBatch("b").getFirst());
      buffer.awaitWrite(results::add);
      for (int period = 0; period < 20; period++) {
        buffer.flush();
      }
      resumption.countDown();
      assertThat(buffer.isUnwritable()).isTrue();
    }

    assertThat(results).containsExactly(false);
    assertThat(readLines(directory)).hasSize(2);
  }

  @Test
  void slowLogAnswersEachCallbackWithinTwoBatches() throws InterruptedException {
    var completions = new LinkedBlockingQueue<Runnable>();
    var answeredCount = new AtomicInteger();
    try (var log = openLog(directory)) {
      var buffer = new AuditBuffer(log, _ -> () -> {}, completions::add);
      for (int period = 1; period <= 100; period++) {
        buffer.add(createBatch("a").getFirst());
        buffer.awaitWrite(_ -> answeredCount.incrementAndGet());
        buffer.flush();
        if (period % 4 == 0) {
          completions.take().run();
        }
        assertThat(period - answeredCount.get()).isLessThanOrEqualTo(8);
      }
    }
  }

  @Test
  void hangingLogFailsTheCallbacksBehindItsBatch() {
    List<Boolean> results = new ArrayList<>();
    try (var log = openLog(directory)) {
      var buffer = new AuditBuffer(log, _ -> () -> {}, _ -> {});
      for (int period = 0; period < 20; period++) {
        buffer.add(createBatch("a").getFirst());
        buffer.awaitWrite(results::add);
        buffer.flush();
      }
    }

    assertThat(results).hasSize(20).containsOnly(false);
  }

  private static String createRandomKey(Random random) {
    var bytes = new byte[4 << 10];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private long getDirectoryBytes() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  @Test
  void blockedCleanupRefusesRequestsWithinTheBudget() throws Exception {
    // The cleanup blocks when it opens this oldest file, until the pipe has a writer.
    Path pipe = directory.resolve("audit-0000000000.jsonl.zst");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var random = new Random(1);
    try (var log = openLog(directory)) {
      var buffer = new AuditBuffer(log, _ -> () -> {}, _ -> {});
      long sizeBytes;
      try (var _ = FileChannel.open(pipe, READ, WRITE)) {
        for (int index = 0; index < 500; index++) {
          if (getDirectoryBytes() < 3 << 18 || !buffer.isCleanupLate()) {
            appendAndWait(log, createRandomKey(random));
          }
        }
        sizeBytes = getDirectoryBytes();
        Files.move(Files.createFile(directory.resolve("empty")), pipe, ATOMIC_MOVE);
      }
      assertThat(sizeBytes).isLessThanOrEqualTo(1 << 20);
      Polling.waitUntil("the cleanup ends", Duration.ofSeconds(30), () -> !buffer.isCleanupLate());
    }
  }

  @Test
  void eachCleanupArchivesAtMostTwoFiles() throws IOException {
    var random = new Random(1);
    List<Path> paths = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      var lines = new StringBuilder();
      for (int event = 0; event < 14; event++) {
        lines.append("{\"credential\":\"c" + event + "\",\"keys\":[\"");
        lines.append(createRandomKey(random)).append("\"]}\n");
      }
      Path path = directory.resolve("audit-" + (1_000_000_000 + index) + ".jsonl.zst");
      paths.add(Files.write(path, AuditFiles.compressFrame(Unpooled.copiedBuffer(lines, UTF_8))));
      // The first event starts a file, and close() waits for that file's cleanup.
      try (var log = openLog(directory)) {
        appendAndWait(log, "a");
      }
      Files.delete(directory.resolve("audit-" + (1_000_000_001 + index) + ".jsonl.zst"));

      List<Path> archivedPaths = paths.stream().filter(Files::notExists).toList();
      assertThat(archivedPaths).hasSizeLessThanOrEqualTo(2);
      paths.removeAll(archivedPaths);
    }

    assertThat(getDirectoryBytes()).isBetween(3L << 18, 1L << 20);
  }

  @Test
  void failingArchiveKeepsTheLogWithinTheBudget() throws IOException {
    Files.createDirectories(directory.resolve(".archive-undeletable/child"));
    var random = new Random(1);
    try (var log = openLog(directory)) {
      for (int index = 0; index < 500; index++) {
        appendAndWait(log, createRandomKey(random));
      }
    }

    assertThat(getDirectoryBytes()).isBetween(3L << 18, 1L << 20);
  }

  @Test
  @ExpectedToFail("the archive has a quarter of the budget, which its credentials share")
  void floodEvictsNoEventOfATokenWithAThirdOfTheBudget() throws IOException {
    var random = new Random(1);
    try (var log = openLog(directory)) {
      for (int index = 0; index < 480; index++) {
        String credential = index < 80 ? "clinic" : "flood";
        List<String> keys = List.of(createRandomKey(random));
        var event =
            new AuditEvent(0, credential, null, "::1", "get", "t", null, "ok", keys, 0, false);
        append(log, List.of(event));
      }
    }

    assertThat(readLines(directory).stream().filter(line -> line.contains("clinic")).count())
        .isEqualTo(80);
  }

  @Test
  void eventOfARepairSurvivesAStopWhileTheLogIsUnwritable() throws Exception {
    Path missingDirectory = directory.resolve("missing");
    try (var log = openLog(missingDirectory)) {
      appendAndWait(log, "a");
      Polling.waitUntil("the log fails", Duration.ofSeconds(30), log::isFailing);
      appendAndWait(log, "repair");
    }
    try (var log = openLog(missingDirectory)) {
      appendAndWait(log, "second stop");
    }
    openLog(Files.createDirectory(missingDirectory)).close();
    openLog(missingDirectory).close();

    assertThat(readLines(missingDirectory)).filteredOn(line -> line.contains("repair")).hasSize(1);
    assertThat(readLines(missingDirectory)).anyMatch(line -> line.contains("second stop"));
  }

  @Test
  @ExpectedToFail("the events that a journal cannot take are in memory until the stop")
  void eventOfARepairSurvivesACrashWhileTheLogIsUnwritable() throws Exception {
    try (var log = openLog(directory.resolve("missing"))) {
      appendAndWait(log, "a");
      Polling.waitUntil("the log fails", Duration.ofSeconds(30), log::isFailing);
      appendAndWait(log, "repair");

      // This log finds what a crash of the other one would leave.
      openLog(directory).close();
      assertThat(readLines(directory)).anyMatch(line -> line.contains("repair"));
    }
  }

  @Test
  void openFileIsSyncedPeriodically() throws Exception {
    var isSynced = new AtomicBoolean();
    try (var recording = new RecordingStream();
        var log = openLog(directory)) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.onEvent(
          event -> {
            String path = event.getString("path");
            if (path != null && path.startsWith(directory.resolve("audit-").toString())) {
              isSynced.set(true);
            }
          });
      recording.startAsync();

      Polling.waitUntil(
          "the file is synced",
          Duration.ofSeconds(60),
          () -> isSynced.get() || !appendAndWait(log, "a"));

      assertThat(isSynced).isTrue();
    }
  }

  @Test
  @ExpectedToFail("the log does not sync its journal, so a power failure loses answered events")
  void eventIsSyncedBeforeItsAnswer(@TempDir Path recordingDirectory) throws IOException {
    Path recordingFile = recordingDirectory.resolve("syncs.jfr");
    try (var log = openLog(directory);
        var recording = new Recording()) {
      AuditBuffer buffer = createBuffer(log, _ -> {});
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      buffer.add(createEvent("a"));
      recording.stop();
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .map(event -> event.getString("path"))
        .anyMatch(path -> path != null && path.startsWith(journalDirectory.toString()));
  }

  /** Returns the log after a transfer of {@code pageCount} pages of 1,000 keys during a failure. */
  private List<String> transferWhileUnwritable(int pageCount) throws Exception {
    Path missingDirectory = directory.resolve("missing");
    List<String> keys = Collections.nCopies(1000, "k");
    try (var log = openLog(missingDirectory)) {
      var buffer = new AuditBuffer(log, _ -> () -> {}, _ -> {});
      appendAndWait(log, "a");
      Polling.waitUntil("the log fails", Duration.ofSeconds(30), log::isFailing);
      for (int page = 0; page < pageCount && !buffer.isFull(); page++) {
        buffer.add(new AuditEvent(0, "root", null, "::1", "admin", "t", null, "ok", keys, 0, true));
      }
      buffer.flushAll();
      Files.createDirectory(missingDirectory);
    }
    return readLines(missingDirectory);
  }

  @Test
  void largeSalvageDoesNotFillTheQueueOfAnUnwritableLog() throws Exception {
    assertThat(transferWhileUnwritable(1000))
        .filteredOn(line -> line.endsWith("\"omitted_key_count\":1000}"))
        .hasSizeGreaterThanOrEqualTo(1000);
  }

  @Test
  @ExpectedToFail("an unwritable log holds at most 250,000 keys of a salvage in memory")
  void largeSalvageListsEachKeyAfterTheLogResumes() throws Exception {
    assertThat(transferWhileUnwritable(300).stream().filter(line -> line.contains("\"k\"")).count())
        .isEqualTo(300);
  }

  @Test
  void oneTokenEvictsNoEventOfAnother() throws IOException {
    var event =
        new AuditEvent(0, "other", null, "::1", "get", "cases", null, "ok", List.of("a"), 0, false);
    try (var log =
        new AuditLog(
            directory, journalDirectory.resolve("journal"), 16_000, new PrometheusRegistry())) {
      append(log, List.of(event));
      for (int index = 0; index < 500; index++) {
        append(log, createBatch("key-" + index));
      }
    }

    assertThat(readLines(directory)).filteredOn(line -> line.contains("other")).hasSize(1);
  }

  @Test
  void floodAcrossRestartsKeepsEachEventOfSmallerTokensOnce() throws IOException {
    var random = new Random(1);
    int budgetBytes = 4 << 20;
    List<String> expectedKeys = new ArrayList<>();
    for (int run = 0; run < 4; run++) {
      try (var log =
          new AuditLog(
              directory,
              journalDirectory.resolve("journal"),
              budgetBytes,
              new PrometheusRegistry())) {
        for (int index = 0; index < 300; index++) {
          var key = new byte[16 << 10];
          random.nextBytes(key);
          append(log, createBatch(HexFormat.of().formatHex(key)));
          expectedKeys.add("é" + expectedKeys.size());
          List<String> keys = List.of(expectedKeys.getLast());
          String credential = "other" + index % 7;
          var event =
              new AuditEvent(0, credential, null, "::1", "get", "t", null, "ok", keys, 0, false);
          append(log, List.of(event));
        }
      }
      // A crash has torn the last frame.
      try (Stream<Path> files = Files.list(directory)) {
        Path newest = files.max(Path::compareTo).orElseThrow();
        if (run == 0) {
          Files.write(newest, Arrays.copyOf(Files.readAllBytes(newest), 20), APPEND);
        }
      }
    }

    assertThat(readLines(directory))
        .filteredOn(line -> line.contains("other"))
        .map(AuditLogTest::getKey)
        .containsExactlyInAnyOrderElementsOf(expectedKeys);
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum())
          .isBetween(budgetBytes * 3L / 4, budgetBytes + (32L << 10));
    }
  }

  @Test
  void countsEventsThatItCannotWrite() {
    var registry = new PrometheusRegistry();
    Path missingDirectory = directory.resolve("missing");
    try (var log =
        new AuditLog(missingDirectory, missingDirectory.resolve("journal"), 1 << 20, registry)) {
      append(log, createBatch("a"));
    }

    assertThat(((CounterSnapshot) registry.scrape().get(0)).getDataPoints().getFirst().getValue())
        .isEqualTo(1);
  }
}

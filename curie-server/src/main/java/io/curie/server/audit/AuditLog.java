package io.curie.server.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Lists;
import io.curie.server.json.JsonValues;
import io.curie.server.net.ShardLoop;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes events as JSON Lines on its own thread: at once to the {@link AuditJournal}, and from
 * there to the files in complete zstd frames, so {@code zstdcat} reads a file that is still open.
 * Events that it cannot write stay in memory for the next attempt. Thread-safe.
 */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

  /** A running write is recorded within two periods. */
  private static final Duration FLUSH_PERIOD = Duration.ofMillis(125);

  private static final int FILES_PER_BUDGET = 16;

  /** The keys of backups and restores displace at most one of this many parts of the budget. */
  private static final int TRANSFER_BUDGET_DIVISOR = 4;

  /** The {@link AuditArchive} of a full log has one of this many parts of the budget. */
  private static final int ARCHIVE_BUDGET_DIVISOR = 4;

  /** The archive merges the files below one of this many parts of the budget. */
  private static final int ARCHIVE_FILE_DIVISOR = 16_384;

  private static final int MAX_JOURNAL_BYTES = 1 << 20;
  private static final int MIN_FRAMES_PER_FILE = 64;
  private static final long MAX_QUEUED_ITEM_COUNT = 500_000;

  /** The start of a write, or its end if {@code event} is null. */
  record WriteMark(long id, @Nullable AuditEvent event) {}

  private final Path directory;
  private final AuditFiles eventFiles;
  private final AuditFiles transferFiles;
  private final long retainedBytes;
  private final long maxCleanupLagBytes;
  private final Counter lostEvents;
  private final AuditJournal journal;
  private final long maxJournalBytes;

  /** Requests wait for this thread, so its name must not mark it as a background thread. */
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("log-audit").daemon().factory());

  /** Syncs, archives and deletes files. Requests are refused while it is late. */
  private final ExecutorService maintainer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log-archive").daemon().factory());

  private final AtomicLong lastWriteId = new AtomicLong();
  private final AtomicLong queuedItemCount = new AtomicLong();
  private final List<AuditBuffer> buffers = new CopyOnWriteArrayList<>();
  private final AtomicLong writtenBytes = new AtomicLong();

  /** The value of {@link #writtenBytes} at the request of each unfinished cleanup. */
  private final Queue<Long> cleanupOffsets = new ConcurrentLinkedQueue<>();

  private volatile boolean isFailing;

  // The log's thread owns the remaining fields.
  private final List<AuditEvent> pendingTransfers = new ArrayList<>();

  /** The lines that no frame has yet. The journal has them too, unless the log is failing. */
  private ByteArrayOutputStream pendingLines = new ByteArrayOutputStream();

  private boolean isJournalRead;
  private long unwrittenEventCount;
  private long unwrittenItemCount;

  /**
   * Uses the existing {@code directory}, and deletes old events above {@code retainedBytes}. It
   * adds the events that a crash has left in the files that start with {@code journalPrefix}.
   */
  public AuditLog(
      Path directory, Path journalPrefix, long retainedBytes, PrometheusRegistry registry) {
    long maxFileBytes = retainedBytes / FILES_PER_BUDGET;
    eventFiles = new AuditFiles(directory, "audit", maxFileBytes, maintainer);
    transferFiles = new AuditFiles(directory, "admin-keys", maxFileBytes, maintainer);
    journal = new AuditJournal(journalPrefix);
    maxJournalBytes = Math.min(MAX_JOURNAL_BYTES, maxFileBytes / MIN_FRAMES_PER_FILE);
    this.directory = directory;
    maxCleanupLagBytes = maxFileBytes / 2;
    this.retainedBytes = retainedBytes;
    lostEvents =
        Counter.builder()
            .name("curie_audit_lost_events_total")
            .help("Audit events that could not be written")
            .withoutExemplars()
            .register(registry);
    GaugeWithCallback.builder()
        .name("curie_audit_unwritable")
        .help("1 while the node refuses requests because it cannot write its audit log")
        .callback(
            gauge ->
                gauge.call(
                    isFailing || buffers.stream().anyMatch(AuditBuffer::isUnwritable) ? 1 : 0))
        .register(registry);
    writer.execute(this::flushJournal);
    long periodMillis = FLUSH_PERIOD.toMillis();
    var _ =
        writer.scheduleWithFixedDelay(this::flushJournal, periodMillis, periodMillis, MILLISECONDS);
  }

  /** Leaves space for the growth during a cleanup, and for the file that it copies. */
  public static long computeRetainedBytes(long budgetBytes) {
    return budgetBytes - budgetBytes / FILES_PER_BUDGET * 3 / 2;
  }

  /** Returns a buffer for {@code loop}, on whose thread this must run. */
  public AuditBuffer createBuffer(ShardLoop loop) {
    var buffer = new AuditBuffer(this, loop::createFlushTrigger, loop.getGuardedExecutor());
    buffers.add(buffer);
    loop.getScheduler().repeat(FLUSH_PERIOD, buffer::flush);
    return buffer;
  }

  boolean isFull(int bufferedItemCount) {
    return queuedItemCount.get() + bufferedItemCount > MAX_QUEUED_ITEM_COUNT;
  }

  boolean isHalfFull(int bufferedItemCount) {
    return queuedItemCount.get() + bufferedItemCount > MAX_QUEUED_ITEM_COUNT / 2;
  }

  boolean isCleanupLate() {
    Long offset = cleanupOffsets.peek();
    return offset != null && writtenBytes.get() - offset > maxCleanupLagBytes;
  }

  /** Returns whether the last attempt to write has failed. */
  boolean isFailing() {
    return isFailing;
  }

  long createWriteId() {
    return lastWriteId.incrementAndGet();
  }

  void countLostEvent() {
    lostEvents.inc();
  }

  /**
   * Queues {@code events}, which hold {@code itemCount} events and keys in total. {@code callback}
   * runs on the log's thread, and learns whether they would now survive a crash of the process.
   */
  void append(
      List<AuditEvent> events, List<WriteMark> marks, int itemCount, Consumer<Boolean> callback) {
    queuedItemCount.addAndGet(itemCount);
    writer.execute(
        () -> {
          unwrittenEventCount += events.size();
          unwrittenItemCount += itemCount;
          writeBatch(events, marks);
          callback.accept(!isFailing);
          if (!isFailing && pendingLines.size() >= maxJournalBytes) {
            flushJournal();
          }
        });
  }

  private void writeBatch(List<AuditEvent> events, List<WriteMark> marks) {
    try {
      byte[] lines =
          encodeLines(
              Lists.transform(
                  events, event -> event.isTransfer() ? event.retainKeys(List.of()) : event));
      pendingLines.writeBytes(lines);
      events.stream().filter(AuditEvent::isTransfer).forEach(pendingTransfers::add);
      for (WriteMark mark : marks) {
        if (mark.event() == null) {
          journal.addEnd(mark.id());
        } else {
          journal.addStart(mark.id(), encodeLines(List.of(mark.event())));
        }
      }
      if (!isFailing) {
        writeTransfers();
        journal.appendLines(lines);
        markWritten();
      }
    } catch (IOException | RuntimeException e) {
      markFailing(e);
    }
  }

  /** Moves the journal's lines into a frame, which also ends a failure. */
  private void flushJournal() {
    if (!isFailing && journal.isCompact()) {
      return;
    }
    try {
      if (!isJournalRead) {
        var lines = new ByteArrayOutputStream();
        lines.writeBytes(journal.readEvents());
        pendingLines.writeTo(lines);
        pendingLines = lines;
        isJournalRead = true;
      }
      writeTransfers();
      if (pendingLines.size() > 0) {
        writeFrame(eventFiles, pendingLines.toByteArray());
        pendingLines = new ByteArrayOutputStream();
      }
      markWritten();
      journal.compact();
      if (isFailing) {
        LOG.info("the audit log can be written again");
        isFailing = false;
      }
    } catch (IOException | RuntimeException e) {
      markFailing(e);
    }
  }

  private void writeTransfers() throws IOException {
    if (!pendingTransfers.isEmpty()) {
      writeFrame(transferFiles, encodeLines(pendingTransfers));
      pendingTransfers.clear();
    }
  }

  private void markWritten() {
    queuedItemCount.addAndGet(-unwrittenItemCount);
    unwrittenItemCount = 0;
    unwrittenEventCount = 0;
  }

  private void markFailing(Exception cause) {
    if (!isFailing) {
      LOG.error("requests are refused until the audit log can be written: {}", cause.toString());
    }
    isFailing = true;
  }

  private void writeFrame(AuditFiles files, byte[] lines) throws IOException {
    if (files.needsNewFile()) {
      files.startNextFile();
      long maxBytes =
          retainedBytes
              - eventFiles.getRemainingFileBytes()
              - transferFiles.getRemainingFileBytes();
      cleanupOffsets.add(writtenBytes.get());
      maintainer.execute(() -> freeSpace(maxBytes));
    }
    writtenBytes.addAndGet(files.writeFrame(lines));
  }

  private static byte[] encodeLines(List<AuditEvent> events) throws IOException {
    var lines = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonValues.createGenerator(lines)) {
      json.setRootValueSeparator(null);
      long timeMillis = Long.MIN_VALUE;
      String time = "";
      for (AuditEvent event : events) {
        if (event.timeMillis() != timeMillis) {
          timeMillis = event.timeMillis();
          time = JsonValues.formatTime(timeMillis);
        }
        event.writeTo(json, time);
      }
    }
    return lines.toByteArray();
  }

  private void freeSpace(long maxBytes) {
    try {
      var archive = new AuditArchive(directory, retainedBytes / ARCHIVE_FILE_DIVISOR);
      long eventBytes = eventFiles.getTotalBytes();
      long maxTransferBytes =
          maxBytes
              - Math.min(
                  eventBytes + archive.getTotalBytes(),
                  retainedBytes - retainedBytes / TRANSFER_BUDGET_DIVISOR);
      transferFiles.deleteOldFiles(maxTransferBytes);
      // The log's thread keeps writing, and the next cleanup deletes what it adds meanwhile.
      long maxEventBytes = maxBytes - Math.min(maxTransferBytes, transferFiles.getTotalBytes());
      var paths = new ArrayDeque<>(eventFiles.listNewestFirst());
      long maxArchiveBytes = retainedBytes / ARCHIVE_BUDGET_DIVISOR;
      // An import frees no space, so the archive fills by one file per cleanup before the log is
      // full. A single cleanup that filled all of it would be late.
      if (eventBytes + maxArchiveBytes > maxEventBytes
          && archive.getTotalBytes() <= maxArchiveBytes
          && paths.size() > 1) {
        eventBytes -= Files.size(paths.getLast());
        archive.importFile(paths.removeLast());
      }
      while (eventBytes + archive.getTotalBytes() > maxEventBytes) {
        if (archive.getTotalBytes() > maxArchiveBytes) {
          archive.evictFile();
        } else if (paths.size() > 1) {
          eventBytes -= Files.size(paths.getLast());
          archive.importFile(paths.removeLast());
        } else {
          break;
        }
      }
    } catch (IOException e) {
      LOG.error("old audit files are deleted without being archived: {}", e.toString());
      deleteUnarchivedFiles(maxBytes);
    } finally {
      cleanupOffsets.remove();
    }
  }

  private void deleteUnarchivedFiles(long maxBytes) {
    try (var archivePaths = Files.newDirectoryStream(directory, "archive-*.jsonl.zst")) {
      long otherBytes = transferFiles.getTotalBytes();
      for (Path path : archivePaths) {
        otherBytes += Files.size(path);
      }
      eventFiles.deleteOldFiles(maxBytes - otherBytes);
    } catch (IOException e) {
      LOG.error("the audit log keeps its old files until its next file starts: {}", e.toString());
    }
  }

  private void closeFiles() {
    flushJournal();
    if (unwrittenEventCount > 0) {
      lostEvents.inc(unwrittenEventCount);
      LOG.error("{} audit events are lost, because the log cannot be written", unwrittenEventCount);
    }
    try {
      journal.closeFiles();
    } catch (IOException e) {
      LOG.error("closing the audit journal failed: {}", e.toString());
    }
    eventFiles.closeFile();
    transferFiles.closeFile();
  }

  /** Writes and syncs all events. The threads of all buffers must have stopped. */
  @Override
  public void close() {
    buffers.forEach(AuditBuffer::flushAll);
    writer.execute(this::closeFiles);
    writer.close();
    maintainer.close();
  }
}

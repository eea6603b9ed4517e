package io.curie.server.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import io.curie.server.migration.TextAuditJournal;
import io.curie.server.net.ShardLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves events from the shards' {@link AuditJournal}s to the files, on its own thread. It writes
 * JSON Lines in complete zstd frames, so {@code zstdcat} reads a file that is still open. Batches
 * that it cannot write wait for the next attempt. Thread-safe.
 */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

  /** A running write is recorded within two periods. */
  private static final Duration FLUSH_PERIOD = Duration.ofMillis(125);

  /** Bounds what a power failure loses. No request waits for a sync. */
  private static final Duration SYNC_PERIOD = Duration.ofSeconds(1);

  private static final int FILES_PER_BUDGET = 16;

  /** The keys of backups and restores displace at most one of this many parts of the budget. */
  private static final int TRANSFER_BUDGET_DIVISOR = 4;

  /** The {@link AuditArchive} of a full log has one of this many parts of the budget. */
  private static final int ARCHIVE_BUDGET_DIVISOR = 4;

  /** The archive merges the files below one of this many parts of the budget. */
  private static final int ARCHIVE_FILE_DIVISOR = 16_384;

  private static final int MAX_FRAME_BYTES = 256 << 10;

  /** Holds the events of two periods at 50,000 requests a second. */
  private static final int MAX_JOURNAL_BYTES = 4 << 20;

  private static final String JOURNAL_INFIX = "-shard";
  private static final int MIN_FRAMES_PER_FILE = 64;
  private static final long MAX_QUEUED_ITEM_COUNT = 500_000;

  /**
   * The records of {@code journal} before {@code endOffset}, and then {@code events}, which hold
   * {@code itemCount} events and keys in total.
   */
  record Batch(
      @Nullable AuditJournal journal, long endOffset, List<AuditEvent> events, int itemCount) {}

  private final Path directory;
  private final AuditFiles eventFiles;
  private final AuditFiles transferFiles;
  private final SpillFile spilledEvents;
  private final SpillFile spilledTransfers;
  private final long retainedBytes;
  private final long maxCleanupLagBytes;
  private final Counter lostEvents;
  private final Path journalPrefix;
  private final int journalBytes;
  private final long targetFrameBytes;

  /** Requests can wait for this thread, so its name must not mark it as a background thread. */
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("log-audit").daemon().factory());

  /** Syncs, archives and deletes files. Requests are refused while it is late. */
  private final ExecutorService maintainer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log-archive").daemon().factory());

  private final AtomicLong queuedItemCount = new AtomicLong();
  private final List<AuditBuffer> buffers = new CopyOnWriteArrayList<>();
  private final AtomicLong writtenBytes = new AtomicLong();

  /** The value of {@link #writtenBytes} at the request of each unfinished cleanup. */
  private final Queue<Long> cleanupOffsets = new ConcurrentLinkedQueue<>();

  private volatile boolean isFailing;

  // The log's thread owns the remaining fields.
  private final Queue<Batch> unwrittenBatches = new ArrayDeque<>();
  private final EventEncoder encoder = new EventEncoder();
  private final ByteBuf journalLines = Unpooled.buffer();
  private boolean isRecovered;

  /** Whether an earlier attempt has written the transfers of the oldest unwritten batch. */
  private boolean areTransfersWritten;

  /**
   * Uses the existing {@code directory}, and deletes old events above {@code retainedBytes}. It
   * adds the events that a crash has left in the files that start with {@code journalPrefix}.
   */
  public AuditLog(
      Path directory, Path journalPrefix, long retainedBytes, PrometheusRegistry registry) {
    long maxFileBytes = retainedBytes / FILES_PER_BUDGET;
    eventFiles = new AuditFiles(directory, "audit", maxFileBytes, maintainer);
    transferFiles = new AuditFiles(directory, "admin-keys", maxFileBytes, maintainer);
    this.journalPrefix = journalPrefix;
    spilledEvents = new SpillFile(Path.of(journalPrefix + "-unwritten"));
    spilledTransfers = new SpillFile(Path.of(journalPrefix + "-unwritten-keys"));
    journalBytes = Math.clamp(maxFileBytes, 1, MAX_JOURNAL_BYTES);
    targetFrameBytes = Math.min(MAX_FRAME_BYTES, maxFileBytes / MIN_FRAMES_PER_FILE);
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
    var _ =
        writer.scheduleWithFixedDelay(this::retryWrites, 0, FLUSH_PERIOD.toMillis(), MILLISECONDS);
    var _ =
        writer.scheduleWithFixedDelay(this::requestSyncs, 0, SYNC_PERIOD.toMillis(), MILLISECONDS);
  }

  private void requestSyncs() {
    eventFiles.requestSync();
    transferFiles.requestSync();
  }

  /** Leaves space for the growth during a cleanup, and for the file that it copies. */
  public static long computeRetainedBytes(long budgetBytes) {
    return budgetBytes - budgetBytes / FILES_PER_BUDGET * 3 / 2;
  }

  /** Returns a buffer for {@code loop}, on whose thread this must run. */
  public AuditBuffer createBuffer(ShardLoop loop) {
    AuditBuffer buffer = createBuffer(loop::createFlushTrigger, loop.getGuardedExecutor());
    loop.getScheduler().repeat(FLUSH_PERIOD, buffer::flush);
    return buffer;
  }

  AuditBuffer createBuffer(UnaryOperator<Runnable> triggerFactory, Executor executor) {
    var buffer = new AuditBuffer(this, triggerFactory, executor);
    buffers.add(buffer);
    writer.execute(this::retryWrites);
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

  void countLostEvent() {
    lostEvents.inc();
  }

  /**
   * {@code callback} runs on the log's thread, and learns whether the events of {@code batch} would
   * now survive a crash of the process.
   */
  void append(Batch batch, Consumer<Boolean> callback) {
    queuedItemCount.addAndGet(batch.itemCount());
    writer.execute(
        () -> {
          unwrittenBatches.add(batch);
          if (!isFailing) {
            retryWrites();
          }
          callback.accept(!isFailing);
        });
  }

  /** Does whatever is unfinished, which also ends a failure. */
  private void retryWrites() {
    try {
      if (!isRecovered) {
        recoverJournals();
        isRecovered = true;
      }
      for (int index = 0; index < buffers.size(); index++) {
        if (!buffers.get(index).hasJournal()) {
          Path path = Path.of(journalPrefix + JOURNAL_INFIX + index);
          buffers.get(index).setJournal(AuditJournal.create(path, journalBytes));
        }
      }
      for (; !unwrittenBatches.isEmpty(); unwrittenBatches.remove()) {
        writeBatch(unwrittenBatches.element());
      }
      if (isFailing) {
        LOG.info("the audit log can be written again");
        isFailing = false;
      }
    } catch (IOException | RuntimeException e) {
      markFailing(e);
    }
  }

  /** Moves the events that an earlier process has left to the files. */
  private void recoverJournals() throws IOException {
    var textJournal = new TextAuditJournal(journalPrefix);
    writeFrame(eventFiles, Unpooled.wrappedBuffer(textJournal.readEvents()));
    textJournal.deleteFiles();
    String namePrefix = journalPrefix.getFileName() + JOURNAL_INFIX;
    try (var paths =
        Files.newDirectoryStream(
            Objects.requireNonNull(journalPrefix.toAbsolutePath().getParent()),
            path -> path.getFileName().toString().startsWith(namePrefix))) {
      for (Path path : paths) {
        ByteBuf lines = Unpooled.buffer();
        AuditJournal.recoverLines(path, lines);
        writeFrame(eventFiles, lines);
        Files.delete(path);
      }
    }
    writeFrame(transferFiles, spilledTransfers.readLines());
    Files.deleteIfExists(spilledTransfers.path());
    writeFrame(eventFiles, spilledEvents.readLines());
    Files.deleteIfExists(spilledEvents.path());
  }

  private void writeBatch(Batch batch) throws IOException {
    AuditJournal journal = batch.journal();
    while (journal != null && journal.getStartOffset() < batch.endOffset()) {
      long offset = journal.readLines(batch.endOffset(), targetFrameBytes, journalLines.clear());
      writeFrame(eventFiles, journalLines);
      journal.releaseRecords(offset);
    }
    List<AuditEvent> events = batch.events();
    if (!events.isEmpty()) {
      if (!areTransfersWritten) {
        writeFrame(transferFiles, encodeTransfers(events));
        areTransfersWritten = true;
      }
      writeFrame(eventFiles, encodeEvents(events));
    }
    areTransfersWritten = false;
    queuedItemCount.addAndGet(-batch.itemCount());
  }

  private ByteBuf encodeTransfers(List<AuditEvent> events) {
    return encoder.encodeLines(events.stream().filter(AuditEvent::isTransfer).toList());
  }

  /** Only counts the keys of transfers. */
  private ByteBuf encodeEvents(List<AuditEvent> events) {
    return encoder.encodeLines(
        Lists.transform(events, event -> event.isTransfer() ? event.retainKeys(List.of()) : event));
  }

  private void markFailing(Exception cause) {
    if (!isFailing) {
      LOG.error("requests are refused until the audit log can be written: {}", cause.toString());
    }
    isFailing = true;
  }

  private void writeFrame(AuditFiles files, ByteBuf lines) throws IOException {
    if (!lines.isReadable()) {
      return;
    }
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
    retryWrites();
    List<AuditEvent> events =
        unwrittenBatches.stream().flatMap(batch -> batch.events().stream()).toList();
    try {
      spilledEvents.appendLines(encodeEvents(events));
      spilledTransfers.appendLines(encodeTransfers(events));
    } catch (IOException e) {
      lostEvents.inc(events.size());
      LOG.error(
          "up to {} audit events are lost, because the log cannot be written: {}",
          events.size(),
          e.toString());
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

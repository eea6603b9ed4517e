package io.curie.server.audit;

import com.fasterxml.jackson.core.JsonGenerator;
import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.google.common.collect.Lists;
import io.curie.runtime.Scheduler;
import io.curie.server.json.JsonValues;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes events as JSON Lines on its own thread. Each batch is a complete zstd frame, so {@code
 * zstdcat} reads a file that is still open or was cut short by a crash. Thread-safe.
 */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

  /** A running write is recorded within two periods. */
  private static final Duration FLUSH_PERIOD = Duration.ofMillis(125);

  private static final int ZSTD_LEVEL = 1;
  private static final int FILES_PER_BUDGET = 16;

  /** The keys of backups and restores displace at most one of this many parts of the budget. */
  private static final int TRANSFER_BUDGET_DIVISOR = 4;

  private static final long MAX_QUEUED_ITEM_COUNT = 500_000;

  private final AuditFiles eventFiles;
  private final AuditFiles transferFiles;
  private final long retainedBytes;
  private final Counter lostEvents;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("audit").daemon().factory());
  private final AtomicLong queuedItemCount = new AtomicLong();
  private final List<AuditBuffer> buffers = new CopyOnWriteArrayList<>();
  private boolean isFailing;

  /**
   * Uses the existing {@code directory}, and deletes its oldest files above {@code retainedBytes}.
   */
  public AuditLog(Path directory, long retainedBytes, PrometheusRegistry registry) {
    eventFiles = new AuditFiles(directory, "audit", retainedBytes / FILES_PER_BUDGET);
    transferFiles = new AuditFiles(directory, "admin-keys", retainedBytes / FILES_PER_BUDGET);
    this.retainedBytes = retainedBytes;
    lostEvents =
        Counter.builder()
            .name("curie_audit_lost_events_total")
            .help("Audit events that could not be written")
            .withoutExemplars()
            .register(registry);
  }

  /** Returns a buffer for the thread that runs {@code scheduler}. */
  public AuditBuffer createBuffer(Scheduler scheduler) {
    var buffer = new AuditBuffer(this);
    buffers.add(buffer);
    scheduler.repeat(FLUSH_PERIOD, buffer::flush);
    return buffer;
  }

  boolean isFull() {
    return queuedItemCount.get() > MAX_QUEUED_ITEM_COUNT;
  }

  /** Queues {@code events}, which hold {@code itemCount} events and keys in total. */
  void append(List<AuditEvent> events, int itemCount) {
    queuedItemCount.addAndGet(itemCount);
    writer.execute(
        () -> {
          writeBatch(events);
          queuedItemCount.addAndGet(-itemCount);
        });
  }

  private void writeBatch(List<AuditEvent> events) {
    try {
      writeEvents(
          eventFiles,
          Lists.transform(
              events, event -> event.isTransfer() ? event.retainKeys(List.of()) : event));
      writeEvents(transferFiles, events.stream().filter(AuditEvent::isTransfer).toList());
      isFailing = false;
    } catch (IOException e) {
      lostEvents.inc(events.size());
      if (!isFailing) {
        LOG.error("audit events are being lost: {}", e.toString());
      }
      isFailing = true;
      // A torn frame would hide every later frame of the same file.
      closeFiles();
    }
  }

  private void writeEvents(AuditFiles files, List<AuditEvent> events) throws IOException {
    if (events.isEmpty()) {
      return;
    }
    if (files.needsNewFile()) {
      freeSpaceForNewFile();
    }
    files.writeFrame(encodeBatch(events));
  }

  private static ByteBuffer encodeBatch(List<AuditEvent> events) throws IOException {
    var frame = new ByteArrayOutputStream();
    try (JsonGenerator json =
        JsonValues.createGenerator(
            new ZstdOutputStreamNoFinalizer(frame, RecyclingBufferPool.INSTANCE, ZSTD_LEVEL))) {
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
    return ByteBuffer.wrap(frame.toByteArray());
  }

  private void freeSpaceForNewFile() throws IOException {
    long maxBytes =
        retainedBytes
            - retainedBytes / FILES_PER_BUDGET
            - eventFiles.getRemainingFileBytes()
            - transferFiles.getRemainingFileBytes();
    transferFiles.deleteOldFiles(
        maxBytes
            - Math.min(
                eventFiles.getTotalBytes(),
                retainedBytes - retainedBytes / TRANSFER_BUDGET_DIVISOR));
    eventFiles.deleteOldFiles(maxBytes - transferFiles.getTotalBytes());
  }

  private void closeFiles() {
    eventFiles.closeFile();
    transferFiles.closeFile();
  }

  /** Writes and syncs all events. The threads of all buffers must have stopped. */
  @Override
  public void close() {
    buffers.forEach(AuditBuffer::flushAll);
    writer.execute(this::closeFiles);
    writer.close();
  }
}

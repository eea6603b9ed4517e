package io.curie.server.audit;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonGenerator;
import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.curie.runtime.Scheduler;
import io.curie.server.json.JsonValues;
import io.curie.storage.FileSync;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes events as JSON Lines on its own thread. Each batch is a complete zstd frame, so {@code
 * zstdcat} reads a file that is still open or was cut short by a crash. Thread-safe.
 */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final String FILE_PATTERN = "audit-[0-9]{10}\\.jsonl\\.zst";
  private static final Duration FLUSH_PERIOD = Duration.ofMillis(250);
  private static final int ZSTD_LEVEL = 1;
  private static final int FILES_PER_BUDGET = 16;
  private static final long MAX_QUEUED_ITEM_COUNT = 500_000;

  private final Path directory;
  private final long retainedBytes;
  private final Counter lostEvents;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("audit").daemon().factory());
  private final AtomicLong queuedItemCount = new AtomicLong();
  private final List<AuditBuffer> buffers = new CopyOnWriteArrayList<>();
  private @Nullable FileChannel file;
  private boolean isFailing;

  /**
   * Uses the existing {@code directory}, and deletes its oldest files above {@code retainedBytes}.
   */
  public AuditLog(Path directory, long retainedBytes, PrometheusRegistry registry) {
    this.directory = directory;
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
      ByteBuffer frame = encodeBatch(events);
      if (file == null || file.size() >= retainedBytes / FILES_PER_BUDGET) {
        closeFile();
        file = createNextFile();
        FileSync.syncPath(directory);
      }
      while (frame.hasRemaining()) {
        file.write(frame);
      }
      isFailing = false;
    } catch (IOException e) {
      lostEvents.inc(events.size());
      if (!isFailing) {
        LOG.error("audit events are being lost: {}", e.toString());
      }
      isFailing = true;
      // A torn frame would hide every later frame of the same file.
      closeFile();
    }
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

  private FileChannel createNextFile() throws IOException {
    List<Path> newestFirst;
    try (Stream<Path> paths = Files.list(directory)) {
      newestFirst =
          paths
              .filter(path -> path.getFileName().toString().matches(FILE_PATTERN))
              .sorted(Comparator.reverseOrder())
              .toList();
    }
    long usedBytes = retainedBytes / FILES_PER_BUDGET;
    for (Path path : newestFirst) {
      long fileBytes = Files.size(path);
      usedBytes += fileBytes;
      if (usedBytes > retainedBytes || fileBytes == 0) {
        Files.delete(path);
      }
    }
    long number =
        newestFirst.isEmpty()
            ? 0
            : Long.parseLong(
                newestFirst.getFirst().getFileName().toString().replaceAll("[^0-9]", ""));
    return FileChannel.open(
        directory.resolve("audit-%010d.jsonl.zst".formatted(number + 1)), CREATE_NEW, WRITE);
  }

  private void closeFile() {
    try (FileChannel closing = file) {
      file = null;
      if (closing != null) {
        closing.force(false);
      }
    } catch (IOException e) {
      LOG.error("closing an audit file failed: {}", e.toString());
    }
  }

  /** Writes and syncs all events. The threads of all buffers must have stopped. */
  @Override
  public void close() {
    buffers.forEach(AuditBuffer::flush);
    writer.execute(this::closeFile);
    writer.close();
  }
}

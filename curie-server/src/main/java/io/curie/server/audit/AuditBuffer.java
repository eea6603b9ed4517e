package io.curie.server.audit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Collects one shard's events, and hands them to the log's thread once that has written the
 * previous batch, so batches grow with the load.
 */
public final class AuditBuffer {
  /**
   * A key counts as one more item for each multiple of this length, which bounds a queue's bytes.
   */
  private static final int ITEM_CHAR_COUNT = KeyQuota.FREE_CHAR_COUNT;

  /** Periods are counted instead of time, so that a pause of the process is no stall. */
  private static final int MAX_STALLED_PERIOD_COUNT = 16;

  /** A write whose start is recorded unless it ends soon. */
  public static final class RunningWrite {
    private final long id;

    /** Is null once the log has another event of the write. */
    private @Nullable Supplier<List<AuditEvent>> startEvents;

    private RunningWrite(long id, Supplier<List<AuditEvent>> startEvents) {
      this.id = id;
      this.startEvents = startEvents;
    }
  }

  private final KeyQuota keyQuota = new KeyQuota();
  private final AuditLog log;
  private final Runnable flushTrigger;
  private final Executor executor;

  /** The callbacks that wait for each batch that the log has not answered, oldest first. */
  private final Queue<List<Consumer<Boolean>>> batchCallbacks = new ArrayDeque<>();

  private List<Consumer<Boolean>> callbacks = new ArrayList<>();
  private int stalledPeriodCount;
  private volatile boolean isStalled;
  private List<AuditEvent> events = new ArrayList<>();
  private List<AuditLog.WriteMark> writeMarks = new ArrayList<>();
  private int itemCount;

  /** The writes that have started since the last period. */
  private List<RunningWrite> recentWrites = new ArrayList<>();

  /** Those of the period before. */
  private List<RunningWrite> olderWrites = List.of();

  /**
   * @param triggerFactory returns a trigger that runs its argument after the shard's current tasks
   * @param executor runs a task on the shard's thread
   */
  AuditBuffer(AuditLog log, UnaryOperator<Runnable> triggerFactory, Executor executor) {
    this.log = log;
    this.executor = executor;
    flushTrigger = triggerFactory.apply(this::appendBatchIfIdle);
  }

  /** Returns whether the log's writes fail or hang. Thread-safe. */
  public boolean isUnwritable() {
    return isStalled || log.isFailing();
  }

  /** Returns whether a callback of {@link #awaitWrite} may not have run. */
  public boolean hasWaitingCallbacks() {
    return !callbacks.isEmpty() || !batchCallbacks.isEmpty();
  }

  /**
   * Tells {@code callback}, possibly during this call, whether the events of the preceding {@link
   * #add} or {@link #startWrite} calls would survive a crash. If not, the log writes them later.
   */
  public void awaitWrite(Consumer<Boolean> callback) {
    if (isUnwritable()) {
      callback.accept(false);
    } else {
      callbacks.add(callback);
      flushTrigger.run();
    }
  }

  /** Adds the event of a request that had no effect, unless the log's queue must not grow. */
  public void addOrDrop(AuditEvent event) {
    if (isFull() || isCleanupLate() || isUnwritable()) {
      log.countLostEvent();
    } else {
      add(event);
      flushTrigger.run();
    }
  }

  /** Returns whether new requests must be refused until the log has caught up. */
  public boolean isFull() {
    return log.isFull(itemCount);
  }

  /** Returns whether the log would exceed its budget unless requests wait for its cleanup. */
  public boolean isCleanupLate() {
    return log.isCleanupLate();
  }

  public void add(AuditEvent event) {
    add(event, _ -> false);
  }

  /** {@code isUnreadIndex} selects the keys of a read that returned no record. */
  public void add(AuditEvent event, IntPredicate isUnreadIndex) {
    int keyItemCount = countKeyItems(event);
    AuditEvent bounded = event;
    if (event.isForbidden() || keyItemCount > event.keys().size()) {
      bounded = keyQuota.limitKeys(event, isUnreadIndex);
      keyItemCount = countKeyItems(bounded);
    }
    if (event.isTransfer() && isUnwritable() && log.isHalfFull(itemCount + keyItemCount)) {
      // A salvage continues, so its keys must not fill the queue.
      bounded = event.retainKeys(List.of());
      keyItemCount = 0;
    }
    events.add(bounded);
    itemCount += 1 + keyItemCount;
  }

  /**
   * Records the one event of {@code startEvents} at the second flush from now or after a crash,
   * unless the write has ended.
   */
  public RunningWrite startWrite(Supplier<List<AuditEvent>> startEvents) {
    var write = new RunningWrite(log.createWriteId(), startEvents);
    recentWrites.add(write);
    AuditEvent event = startEvents.get().getFirst();
    writeMarks.add(new AuditLog.WriteMark(write.id, event));
    itemCount += 1 + countKeyItems(event);
    return write;
  }

  /** The same task must add the write's event, unless the write had no effect. */
  public void endWrite(RunningWrite write) {
    if (write.startEvents != null) {
      write.startEvents = null;
      writeMarks.add(new AuditLog.WriteMark(write.id, null));
      itemCount++;
    }
  }

  /** The shard's thread must have stopped. */
  void flushAll() {
    recordOlderWrites();
    recordOlderWrites();
    appendBatch();
  }

  /** Runs once per period. */
  void flush() {
    if (!batchCallbacks.isEmpty() && !isStalled) {
      isStalled = ++stalledPeriodCount >= MAX_STALLED_PERIOD_COUNT;
    }
    recordOlderWrites();
    appendBatchIfIdle();
    if (isStalled) {
      batchCallbacks.forEach(waiting -> runCallbacks(waiting, /* isWritten= */ false));
      runCallbacks(callbacks, /* isWritten= */ false);
    }
  }

  private void recordOlderWrites() {
    for (RunningWrite write : olderWrites) {
      if (write.startEvents != null) {
        write.startEvents.get().forEach(this::add);
        endWrite(write);
      }
    }
    olderWrites = recentWrites;
    recentWrites = new ArrayList<>();
  }

  private static int countKeyItems(AuditEvent event) {
    int count = 0;
    for (String key : event.keys()) {
      count += 1 + key.length() / ITEM_CHAR_COUNT;
    }
    return count;
  }

  /** With one batch at a time, a callback waits for at most two, each within the stall limit. */
  private void appendBatchIfIdle() {
    if (batchCallbacks.isEmpty()) {
      appendBatch();
    }
  }

  private void finishBatch(boolean isWritten) {
    stalledPeriodCount = 0;
    isStalled = false;
    runCallbacks(batchCallbacks.remove(), isWritten);
    flushTrigger.run();
  }

  private static void runCallbacks(List<Consumer<Boolean>> waiting, boolean isWritten) {
    waiting.forEach(callback -> callback.accept(isWritten));
    waiting.clear();
  }

  private void appendBatch() {
    if (itemCount > 0) {
      batchCallbacks.add(callbacks);
      callbacks = new ArrayList<>();
      log.append(
          events,
          writeMarks,
          itemCount,
          isWritten -> executor.execute(() -> finishBatch(isWritten)));
      events = new ArrayList<>();
      writeMarks = new ArrayList<>();
      itemCount = 0;
    }
  }
}

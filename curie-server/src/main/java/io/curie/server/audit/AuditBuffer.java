package io.curie.server.audit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes one shard's events to its {@link AuditJournal}, so that no request waits for another
 * thread. Once per period it hands a batch over to the log's thread: the journal's new records, and
 * the events that the journal could not take. Only the requests of the latter wait for that batch.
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
    private final long journalOffset;

    /** Whether the journal has the start, and has not handed it over. */
    private boolean isCancelable;

    private RunningWrite(long journalOffset) {
      this.journalOffset = journalOffset;
    }
  }

  private final KeyQuota keyQuota = new KeyQuota();
  private final EventEncoder encoder = new EventEncoder();
  private final AuditLog log;
  private final Runnable flushTrigger;
  private final Executor executor;
  private final Queue<RunningWrite> runningWrites = new ArrayDeque<>();

  /** Is null until the log's thread has recovered the events of the previous process. */
  private volatile @Nullable AuditJournal journal;

  /** The callbacks that wait for the batch that the log has not answered, or null without one. */
  private @Nullable List<Consumer<Boolean>> batchCallbacks;

  private List<Consumer<Boolean>> callbacks = new ArrayList<>();
  private int stalledPeriodCount;
  private volatile boolean isStalled;

  /** The events of the next batch, which are not in the journal. */
  private List<AuditEvent> queuedEvents = new ArrayList<>();

  private int itemCount;
  private long handedOverOffset;

  /** The journal's end at the last period. */
  private long periodOffset;

  /** Its end at the period before. Writes that started before it have run for a whole period. */
  private long previousPeriodOffset;

  /**
   * @param triggerFactory returns a trigger that runs its argument after the shard's current tasks
   * @param executor runs a task on the shard's thread
   */
  AuditBuffer(AuditLog log, UnaryOperator<Runnable> triggerFactory, Executor executor) {
    this.log = log;
    this.executor = executor;
    flushTrigger = triggerFactory.apply(this::appendBatchIfIdle);
  }

  public boolean hasJournal() {
    return journal != null;
  }

  /** Thread-safe. */
  void setJournal(AuditJournal emptyJournal) {
    journal = emptyJournal;
  }

  /** Returns whether the log's writes fail or hang. Thread-safe. */
  public boolean isUnwritable() {
    return isStalled || log.isFailing();
  }

  /** Returns whether a callback of {@link #awaitWrite} may not have run. */
  public boolean hasWaitingCallbacks() {
    return !callbacks.isEmpty() || batchCallbacks != null;
  }

  /** Returns whether {@link #awaitWrite} would pass true to its callback at once. */
  public boolean isWritten() {
    return queuedEvents.isEmpty() && !isUnwritable();
  }

  /**
   * Tells {@code callback}, possibly during this call, whether the events of this task's {@link
   * #add} or {@link #startWrite} calls would survive a crash. If not, the log writes them later.
   */
  public void awaitWrite(Consumer<Boolean> callback) {
    if (isUnwritable()) {
      callback.accept(false);
    } else if (queuedEvents.isEmpty()) {
      callback.accept(true);
    } else {
      callbacks.add(callback);
    }
  }

  /** Adds the event of a request that had no effect, unless the log's queue must not grow. */
  public void addOrDrop(AuditEvent event) {
    if (isFull() || isCleanupLate() || isUnwritable()) {
      log.countLostEvent();
    } else {
      add(event);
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
    AuditEvent bounded = keyQuota.limitKeys(event, isUnreadIndex);
    if (!event.isTransfer()) {
      if (!tryJournal(bounded)) {
        queueEvent(bounded);
      }
    } else if (isUnwritable() && log.isHalfFull(itemCount + countKeyItems(bounded))) {
      // A salvage continues, so its keys must not fill the queue.
      queueEvent(event.retainKeys(List.of()));
    } else {
      queueEvent(bounded);
    }
  }

  /**
   * Records {@code startEvent} at the second flush from now or after a crash, unless the write has
   * ended. If the journal cannot take it, it is recorded in any case.
   */
  public RunningWrite startWrite(AuditEvent startEvent) {
    var write = new RunningWrite(getJournalEndOffset());
    if (tryJournal(startEvent)) {
      write.isCancelable = true;
      runningWrites.add(write);
    } else {
      queueEvent(startEvent);
    }
    return write;
  }

  /** The same task must have added the write's event, unless the write had no effect. */
  public void endWrite(RunningWrite write) {
    if (queuedEvents.isEmpty()) {
      cancelStart(write);
    } else {
      callbacks.add(
          isWritten -> {
            if (isWritten) {
              cancelStart(write);
            }
          });
    }
  }

  private void cancelStart(RunningWrite write) {
    AuditJournal current = journal;
    if (write.isCancelable && current != null) {
      write.isCancelable = false;
      current.cancelRecord(write.journalOffset);
    }
  }

  private boolean tryJournal(AuditEvent event) {
    AuditJournal current = journal;
    if (current == null || !current.tryAppend(encoder.encodeLines(List.of(event)))) {
      return false;
    }
    if (isHalfFull(current)) {
      flushTrigger.run();
    }
    return true;
  }

  private static boolean isHalfFull(AuditJournal current) {
    return current.getEndOffset() - current.getStartOffset() > current.getCapacityBytes() / 2;
  }

  private void queueEvent(AuditEvent event) {
    queuedEvents.add(event);
    itemCount += 1 + countKeyItems(event);
    flushTrigger.run();
  }

  private static int countKeyItems(AuditEvent event) {
    int count = 0;
    for (String key : event.keys()) {
      count += 1 + key.length() / ITEM_CHAR_COUNT;
    }
    return count;
  }

  private long getJournalEndOffset() {
    AuditJournal current = journal;
    return current == null ? 0 : current.getEndOffset();
  }

  /** The shard's thread must have stopped. */
  void flushAll() {
    previousPeriodOffset = Long.MAX_VALUE;
    appendBatch();
  }

  /** Runs once per period. */
  void flush() {
    List<Consumer<Boolean>> waiting = batchCallbacks;
    if (waiting != null && !isStalled) {
      isStalled = ++stalledPeriodCount >= MAX_STALLED_PERIOD_COUNT;
    }
    previousPeriodOffset = periodOffset;
    periodOffset = getJournalEndOffset();
    appendBatchIfIdle();
    if (waiting != null && isStalled) {
      runCallbacks(waiting, /* isWritten= */ false);
      runCallbacks(callbacks, /* isWritten= */ false);
    }
  }

  /** With one batch at a time, a callback waits for at most two, each within the stall limit. */
  private void appendBatchIfIdle() {
    if (batchCallbacks == null) {
      appendBatch();
    }
  }

  private void appendBatch() {
    long endOffset = expireStarts();
    if (itemCount > 0 || endOffset > handedOverOffset) {
      List<Consumer<Boolean>> waiting = callbacks;
      batchCallbacks = waiting;
      callbacks = new ArrayList<>();
      log.append(
          new AuditLog.Batch(journal, endOffset, queuedEvents, itemCount),
          isWritten -> executor.execute(() -> finishBatch(waiting, isWritten)));
      handedOverOffset = endOffset;
      queuedEvents = new ArrayList<>();
      itemCount = 0;
    }
  }

  /** Returns the offset of the first start that may still be canceled, or the journal's end. */
  private long expireStarts() {
    for (; !runningWrites.isEmpty(); runningWrites.remove()) {
      RunningWrite write = runningWrites.element();
      if (write.isCancelable && write.journalOffset >= previousPeriodOffset) {
        return write.journalOffset;
      }
      write.isCancelable = false;
    }
    return getJournalEndOffset();
  }

  private void finishBatch(List<Consumer<Boolean>> waiting, boolean isWritten) {
    stalledPeriodCount = 0;
    isStalled = false;
    batchCallbacks = null;
    runCallbacks(waiting, isWritten);
    if (!queuedEvents.isEmpty()) {
      flushTrigger.run();
    }
  }

  private static void runCallbacks(List<Consumer<Boolean>> waiting, boolean isWritten) {
    // A callback may end a write, which adds another callback.
    List<Consumer<Boolean>> due = List.copyOf(waiting);
    waiting.clear();
    due.forEach(callback -> callback.accept(isWritten));
  }
}

package io.curie.server.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Collects one shard's events, so that the hand-off to the log's thread is rare. */
public final class AuditBuffer {
  private static final int MAX_BATCH_ITEM_COUNT = 32_768;

  /**
   * A key counts as one more item for each multiple of this length, which bounds a queue's bytes.
   */
  private static final int ITEM_CHAR_COUNT = KeyQuota.FREE_CHAR_COUNT;

  /** A write whose start is recorded unless it ends soon. */
  public static final class RunningWrite {
    private Supplier<List<AuditEvent>> startEvents;

    private RunningWrite(Supplier<List<AuditEvent>> startEvents) {
      this.startEvents = startEvents;
    }

    public void markEnded() {
      startEvents = List::of;
    }
  }

  private final KeyQuota keyQuota = new KeyQuota();
  private final AuditLog log;
  private List<AuditEvent> events = new ArrayList<>();
  private int itemCount;

  /** The writes that have started since the last period. */
  private List<RunningWrite> recentWrites = new ArrayList<>();

  /** Those of the period before. */
  private List<RunningWrite> olderWrites = List.of();

  AuditBuffer(AuditLog log) {
    this.log = log;
  }

  /** Returns whether new requests must be refused until the log has caught up. */
  public boolean isFull() {
    return log.isFull();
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
    events.add(bounded);
    itemCount += 1 + keyItemCount;
    if (itemCount >= MAX_BATCH_ITEM_COUNT) {
      appendBatch();
    }
  }

  /**
   * Records {@code startEvents} at the second flush from now, unless the write has ended. A crash
   * may leave such a write applied.
   */
  public RunningWrite startWrite(Supplier<List<AuditEvent>> startEvents) {
    var write = new RunningWrite(startEvents);
    recentWrites.add(write);
    return write;
  }

  void flushAll() {
    flush();
    flush();
  }

  void flush() {
    olderWrites.forEach(write -> write.startEvents.get().forEach(this::add));
    olderWrites = recentWrites;
    recentWrites = new ArrayList<>();
    appendBatch();
  }

  private static int countKeyItems(AuditEvent event) {
    int count = 0;
    for (String key : event.keys()) {
      count += 1 + key.length() / ITEM_CHAR_COUNT;
    }
    return count;
  }

  private void appendBatch() {
    if (itemCount > 0) {
      log.append(events, itemCount);
      events = new ArrayList<>();
      itemCount = 0;
    }
  }
}

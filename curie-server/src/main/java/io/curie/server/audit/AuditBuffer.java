package io.curie.server.audit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Collects one shard's events, so that the hand-off to the log's thread is rare. */
public final class AuditBuffer {
  private static final int MAX_BATCH_ITEM_COUNT = 32_768;

  /**
   * A key counts as one more item for each multiple of this length, which bounds a queue's bytes.
   */
  private static final int ITEM_CHAR_COUNT = 64;

  private final KeyQuota keyQuota = new KeyQuota();
  private final AuditLog log;
  private List<AuditEvent> events = new ArrayList<>();
  private int itemCount;

  /** The events of the writes that have started since the last period, and are still running. */
  private final Map<Object, Supplier<List<AuditEvent>>> runningWrites = new LinkedHashMap<>();

  /** Those of the period before. */
  private final Map<Object, Supplier<List<AuditEvent>>> slowWrites = new LinkedHashMap<>();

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
    AuditEvent bounded = keyQuota.limitKeys(event, isUnreadIndex);
    events.add(bounded);
    itemCount++;
    for (String key : bounded.keys()) {
      itemCount += 1 + key.length() / ITEM_CHAR_COUNT;
    }
    if (itemCount >= MAX_BATCH_ITEM_COUNT) {
      appendBatch();
    }
  }

  /**
   * Records {@code startEvents} at the second flush from now, unless {@link #endWrite} comes first.
   * A crash may leave such a write applied.
   */
  public void startWrite(Object write, Supplier<List<AuditEvent>> startEvents) {
    runningWrites.put(write, startEvents);
  }

  public void endWrite(Object write) {
    runningWrites.remove(write);
    slowWrites.remove(write);
  }

  void flushAll() {
    flush();
    flush();
  }

  void flush() {
    slowWrites.values().forEach(startEvents -> startEvents.get().forEach(this::add));
    slowWrites.clear();
    slowWrites.putAll(runningWrites);
    runningWrites.clear();
    appendBatch();
  }

  private void appendBatch() {
    if (itemCount > 0) {
      log.append(events, itemCount);
      events = new ArrayList<>();
      itemCount = 0;
    }
  }
}

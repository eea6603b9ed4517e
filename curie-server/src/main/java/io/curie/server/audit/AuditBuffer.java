package io.curie.server.audit;

import java.util.ArrayList;
import java.util.List;

/** Collects one shard's events, so that the hand-off to the log's thread is rare. */
public final class AuditBuffer {
  private static final int MAX_BATCH_ITEM_COUNT = 32_768;

  private final AuditLog log;
  private List<AuditEvent> events = new ArrayList<>();
  private int itemCount;

  AuditBuffer(AuditLog log) {
    this.log = log;
  }

  /** Returns whether new requests must be refused until the log has caught up. */
  public boolean isFull() {
    return log.isFull();
  }

  public void add(AuditEvent event) {
    events.add(event);
    itemCount += 1 + event.keys().size();
    if (itemCount >= MAX_BATCH_ITEM_COUNT) {
      flush();
    }
  }

  void flush() {
    if (itemCount > 0) {
      log.append(events, itemCount);
      events = new ArrayList<>();
      itemCount = 0;
    }
  }
}

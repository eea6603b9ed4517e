package io.curie.server.peer;

import io.curie.runtime.Address;
import io.curie.runtime.Message;
import io.curie.runtime.memory.MemoryLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Passes messages, unencoded and once per iteration, to another shard of the same node. */
final class SiblingLink {
  private static final int MAX_QUEUED_MESSAGE_COUNT = 65_536;

  private record Delivery(Address sender, Message message) {}

  private final ShardNetwork destination;
  private final Runnable flushTrigger;
  private final AtomicInteger queuedMessageCount = new AtomicInteger();
  private final MemoryLimit limit;

  /** The sum over all of the source's sibling links. Their destinations subtract from it. */
  private final AtomicLong queuedBytes;

  private List<Delivery> batch = new ArrayList<>();
  private long batchBytes;

  SiblingLink(
      ShardNetwork source, ShardNetwork destination, MemoryLimit limit, AtomicLong queuedBytes) {
    this.destination = destination;
    this.limit = limit;
    this.queuedBytes = queuedBytes;
    flushTrigger = source.getLoop().getScheduler().createTrigger(this::flush);
  }

  void send(Address sender, Message message, long heldBytes) {
    if (queuedMessageCount.get() + batch.size() < MAX_QUEUED_MESSAGE_COUNT
        && limit.admits(0, queuedBytes.get() + batchBytes, heldBytes)) {
      batch.add(new Delivery(sender, message));
      batchBytes += heldBytes;
      flushTrigger.run();
    }
  }

  private void flush() {
    List<Delivery> messages = batch;
    batch = new ArrayList<>();
    long byteCount = batchBytes;
    batchBytes = 0;
    queuedMessageCount.addAndGet(messages.size());
    queuedBytes.addAndGet(byteCount);
    destination
        .getLoop()
        .getGuardedExecutor()
        .execute(
            () -> {
              queuedMessageCount.addAndGet(-messages.size());
              messages.forEach(delivery -> destination.deliver(delivery.sender, delivery.message));
              queuedBytes.addAndGet(-byteCount);
            });
  }
}

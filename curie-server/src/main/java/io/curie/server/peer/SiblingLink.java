package io.curie.server.peer;

import io.curie.replication.runtime.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Passes messages, unencoded and once per iteration, to another shard of the same node. */
final class SiblingLink {
  private static final int MAX_QUEUED_MESSAGE_COUNT = 65_536;

  private final ShardNetwork source;
  private final ShardNetwork destination;
  private final Runnable flushTrigger;
  private final AtomicInteger queuedMessageCount = new AtomicInteger();
  private List<Message> batch = new ArrayList<>();

  SiblingLink(ShardNetwork source, ShardNetwork destination) {
    this.source = source;
    this.destination = destination;
    flushTrigger = source.getLoop().createFlushTrigger(this::flush);
  }

  void send(Message message) {
    if (queuedMessageCount.get() < MAX_QUEUED_MESSAGE_COUNT) {
      batch.add(message);
      flushTrigger.run();
    }
  }

  private void flush() {
    List<Message> messages = batch;
    batch = new ArrayList<>();
    queuedMessageCount.addAndGet(messages.size());
    destination
        .getLoop()
        .getGuardedExecutor()
        .execute(
            () -> {
              queuedMessageCount.addAndGet(-messages.size());
              destination.deliver(source.getAddress(), messages);
            });
  }
}

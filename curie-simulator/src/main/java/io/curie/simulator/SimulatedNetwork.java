package io.curie.simulator;

import io.curie.protocol.ByteWriter;
import io.curie.replication.MessageCodec;
import io.curie.replication.runtime.Address;
import io.curie.replication.runtime.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;

/** Carries encoded messages between shards, with delay, cuts, loss, duplication and reordering. */
final class SimulatedNetwork {
  /** Receives the messages that arrive. */
  interface Receiver {
    void receive(Address source, Address destination, byte[] message);
  }

  private static final long LOCAL_DELAY_NANOS = 100_000;
  private static final long REMOTE_DELAY_NANOS = 40_000_000;

  private record Connection(Address source, Address destination, boolean isBulk) {}

  private final EventQueue events;
  private final SplittableRandom random;
  private final Receiver receiver;
  private final Map<Connection, Long> lastArrivalNanos = new HashMap<>();
  private final List<BiPredicate<Address, Address>> cuts = new ArrayList<>();
  private double faultProbability;
  private long remoteByteCount;

  SimulatedNetwork(EventQueue events, SplittableRandom random, Receiver receiver) {
    this.events = events;
    this.random = random;
    this.receiver = receiver;
  }

  /** Drops each message for whose source and destination {@code isCut} holds. Cuts add up. */
  void cut(BiPredicate<Address, Address> isCut) {
    cuts.add(isCut);
  }

  void heal() {
    cuts.clear();
  }

  /** Sets the probability with which a message is lost, with which it is late, and sent twice. */
  void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  /** Returns the bytes delivered between sites, before compression. */
  long getRemoteByteCount() {
    return remoteByteCount;
  }

  void send(Address source, Address destination, Message message) {
    var writer = new ByteWriter();
    MessageCodec.encode(message, writer);
    var connection = new Connection(source, destination, message.isBulk());
    byte[] bytes = writer.toByteArray();
    if (source.equals(destination)) {
      events.schedule(0, () -> receiver.receive(source, destination, bytes));
      return;
    }
    for (int copyCount = drawFault() ? 2 : 1; copyCount > 0; copyCount--) {
      if (!drawFault()) {
        events.schedule(drawDelayNanos(connection), () -> deliver(connection, bytes));
      }
    }
  }

  private long drawDelayNanos(Connection connection) {
    boolean isLocal = connection.source().site() == connection.destination().site();
    long delayNanos =
        (isLocal ? LOCAL_DELAY_NANOS : REMOTE_DELAY_NANOS) + random.nextLong(LOCAL_DELAY_NANOS);
    if (drawFault()) {
      return delayNanos + random.nextLong(4 * REMOTE_DELAY_NANOS);
    }
    long nowNanos = events.getNowNanos();
    return lastArrivalNanos.merge(connection, nowNanos + delayNanos, Math::max) - nowNanos;
  }

  private boolean drawFault() {
    return faultProbability > 0 && random.nextDouble() < faultProbability;
  }

  private void deliver(Connection connection, byte[] bytes) {
    for (BiPredicate<Address, Address> cut : cuts) {
      if (cut.test(connection.source(), connection.destination())) {
        return;
      }
    }
    if (connection.source().site() != connection.destination().site()) {
      remoteByteCount += bytes.length;
    }
    receiver.receive(connection.source(), connection.destination(), bytes);
  }
}

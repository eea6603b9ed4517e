package io.curie.simulator;

import io.curie.protocol.ByteWriter;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import io.curie.shard.LocalMessage;
import io.curie.shard.MessageCodec;
import io.curie.shard.RefillMessage;
import io.curie.shard.RelayMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;

/** Carries encoded messages between shards, with delay, cuts, loss, duplication and reordering. */
final class SimulatedNetwork {
  /** Receives the messages that arrive. */
  interface Receiver {
    void receive(Address source, Address destination, byte[] message);
  }

  /** Sees each message from one shard to another, before any fault affects it. */
  interface Observer {
    void observeMessage(Address source, Address destination, Message message);
  }

  /**
   * Affects the messages of {@code traffic} for whose source and destination {@code filter} holds.
   * A delayed message arrives up to {@code maxDelayNanos} late, and others may pass it.
   */
  record LinkFault(
      BiPredicate<Address, Address> filter,
      Predicate<Message> traffic,
      double lossProbability,
      double duplicationProbability,
      double delayProbability,
      long maxDelayNanos) {
    LinkFault(
        BiPredicate<Address, Address> filter,
        Traffic traffic,
        double lossProbability,
        double duplicationProbability,
        double delayProbability,
        long maxDelayNanos) {
      this(
          filter,
          traffic::includes,
          lossProbability,
          duplicationProbability,
          delayProbability,
          maxDelayNanos);
    }

    /** For a scenario about one message class, which no {@link Traffic} names. */
    LinkFault(
        BiPredicate<Address, Address> filter,
        Class<? extends Message> messageClass,
        double lossProbability,
        double duplicationProbability,
        double delayProbability,
        long maxDelayNanos) {
      this(
          filter,
          messageClass::isInstance,
          lossProbability,
          duplicationProbability,
          delayProbability,
          maxDelayNanos);
    }
  }

  private record Connection(Address source, Address destination, boolean isBulk) {}

  private final EventQueue events;
  private final RandomSource random;
  private final ClusterSettings settings;
  private final Receiver receiver;
  private final ByteWriter writer = new ByteWriter();
  private final Map<Connection, Long> lastArrivalNanos = new HashMap<>();
  private final Map<Address, Integer> actors = new HashMap<>();
  private final List<LinkFault> faults = new ArrayList<>();
  private final List<Bottleneck> bottlenecks = new ArrayList<>();

  /** Per site and origin, the origin's last instant from which a chain of messages has arrived. */
  private final long[][] heardNanos;

  private final List<Observer> observers = new ArrayList<>();
  private long traceHash;
  private long remoteNanosPerByte;
  private ToLongBiFunction<Address, Address> extraDelayNanos = (_, _) -> 0;

  SimulatedNetwork(
      EventQueue events, RandomSource random, ClusterSettings settings, Receiver receiver) {
    this.events = events;
    this.random = random;
    this.settings = settings;
    this.receiver = receiver;
    heardNanos = new long[settings.getMaxSiteCount()][settings.getMaxSiteCount()];
  }

  /** Adds {@code fault} to the present ones, and returns the action that removes it. */
  Runnable addFault(LinkFault fault) {
    faults.add(fault);
    return () -> faults.remove(fault);
  }

  /** Drops the messages that match {@code filter}; returns the action that heals the cut. */
  Runnable cut(BiPredicate<Address, Address> filter) {
    return drop(Traffic.ALL, filter);
  }

  /**
   * Drops {@code traffic} on the links that match {@code filter}, until the returned action runs.
   */
  Runnable drop(Traffic traffic, BiPredicate<Address, Address> filter) {
    return addFault(new LinkFault(filter, traffic, 1, 0, 0, 0));
  }

  /** Adds {@code bottleneck}, and returns the action that removes it. */
  Runnable addBottleneck(Bottleneck bottleneck) {
    bottlenecks.add(bottleneck);
    return () -> bottlenecks.remove(bottleneck);
  }

  /** Limits each connection between sites to {@code megabitsPerSecond}. */
  void limitBandwidth(int megabitsPerSecond) {
    remoteNanosPerByte = Byte.SIZE * 1000L / megabitsPerSecond;
  }

  /** Adds {@code delay} to the messages that match {@code filter}, and keeps their order. */
  void setExtraDelay(BiPredicate<Address, Address> filter, Duration delay) {
    extraDelayNanos =
        (source, destination) -> filter.test(source, destination) ? delay.toNanos() : 0;
  }

  void heal() {
    faults.clear();
    bottlenecks.clear();
  }

  /** Adds {@code observer}, and returns the action that removes it. */
  Runnable addObserver(Observer observer) {
    observers.add(observer);
    return () -> observers.remove(observer);
  }

  /** Returns a hash of the time and content of every message so far. */
  long getTraceHash() {
    return traceHash;
  }

  /** Returns, per site, the last instant of which {@code site} can possibly know anything. */
  long[] getHeardNanos(int site) {
    heardNanos[site][site] = events.getNowNanos();
    return heardNanos[site].clone();
  }

  /** Records that {@code site} may know what the site knew that had heard up to {@code carried}. */
  void recordHeard(int site, long[] carried) {
    long[] heard = heardNanos[site];
    Arrays.setAll(heard, origin -> Math.max(heard[origin], carried[origin]));
  }

  /** Returns an observed or scripted {@code message} as {@code source} would send it now. */
  Message addIncarnation(Address source, Address destination, Message message) {
    return source.site() != destination.site()
            || message instanceof LocalMessage
            || message instanceof RelayMessage
            || message instanceof RefillMessage
        ? message
        : new LocalMessage(actors.getOrDefault(source, LocalMessage.NO_ACTOR), message);
  }

  void send(Address source, Address destination, Message sent) {
    Message message = sent;
    if (sent instanceof LocalMessage local) {
      actors.put(source, local.actor());
      message = local.content();
    }
    writer.truncate(0);
    MessageCodec.encode(addIncarnation(source, destination, sent), writer);
    byte[] bytes = writer.toByteArray();
    traceHash = 31 * (31 * traceHash + events.getNowNanos()) + Arrays.hashCode(bytes);
    if (source.equals(destination)) {
      events.schedule(0, () -> receiver.receive(source, destination, bytes));
      return;
    }
    for (Observer observer : observers) {
      observer.observeMessage(source, destination, message);
    }
    long extraNanos = extraDelayNanos.applyAsLong(source, destination);
    for (LinkFault fault : faults) {
      if (fault.filter().test(source, destination) && fault.traffic().test(message)) {
        if (random.nextBoolean(fault.lossProbability())) {
          return;
        }
        if (random.nextBoolean(fault.duplicationProbability())) {
          deliver(random.nextLong(fault.maxDelayNanos()), source, destination, bytes);
        }
        if (random.nextBoolean(fault.delayProbability())) {
          extraNanos = random.nextLong(fault.maxDelayNanos());
        }
      }
    }
    long queueNanos = 0;
    for (Bottleneck bottleneck : bottlenecks) {
      OptionalLong delayNanos =
          bottleneck.enqueueMessage(source, destination, bytes.length, events.getNowNanos());
      if (delayNanos.isEmpty()) {
        return;
      }
      queueNanos = Math.max(queueNanos, delayNanos.getAsLong());
    }
    var connection = new Connection(source, destination, message.isBulk());
    deliver(
        drawDelayNanos(connection, bytes.length, queueNanos) + extraNanos,
        source,
        destination,
        bytes);
  }

  /** Returns a delay that keeps the messages of {@code connection} in order. */
  private long drawDelayNanos(Connection connection, int byteCount, long queueNanos) {
    boolean isLocal = connection.source().site() == connection.destination().site();
    long nowNanos = events.getNowNanos();
    long arrivalNanos =
        nowNanos
            + queueNanos
            + (isLocal ? settings.localDelayNanos() : settings.remoteDelayNanos())
            + random.nextLong(settings.localDelayNanos());
    long transmissionNanos = isLocal ? 0 : byteCount * remoteNanosPerByte;
    arrivalNanos =
        Math.max(arrivalNanos, lastArrivalNanos.getOrDefault(connection, 0L)) + transmissionNanos;
    lastArrivalNanos.put(connection, arrivalNanos);
    return arrivalNanos - nowNanos;
  }

  private void deliver(long delayNanos, Address source, Address destination, byte[] bytes) {
    if (source.site() == destination.site()) {
      events.schedule(delayNanos, () -> receiver.receive(source, destination, bytes));
      return;
    }
    long[] carried = getHeardNanos(source.site());
    events.schedule(
        delayNanos,
        () -> {
          recordHeard(destination.site(), carried);
          receiver.receive(source, destination, bytes);
        });
  }
}

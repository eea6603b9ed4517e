package io.curie.simulator;

import io.curie.protocol.ByteReader;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.replication.MessageCodec;
import io.curie.replication.Shard;
import io.curie.replication.runtime.Address;
import io.curie.replication.runtime.Clock;
import io.curie.replication.runtime.Environment;
import io.curie.replication.runtime.Message;
import io.curie.replication.runtime.Network;
import io.curie.replication.runtime.Scheduler;
import io.curie.storage.MemoryStorage;
import io.curie.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One run of a shard, from its start to its crash. It is the shard's clock, network and thread. */
final class ShardProcess implements Clock, Network {
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final long RECORD_CACHE_BYTES = 16 << 10;
  private static final long WALL_START_MILLIS = 1_800_000_000_000L;

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final Address address;
  private final SplittableRandom random;
  private final long startNanos;
  private final Scheduler scheduler = new Scheduler(this);
  private final Queue<Runnable> inbox = new ArrayDeque<>();
  private final Shard shard;
  private long wakeUpNanos = Long.MAX_VALUE;
  private boolean isPaused;
  private boolean hasCrashed;

  ShardProcess(
      SimulatedCluster cluster, Address address, SimulatedDisk disk, MemoryStorage storage) {
    this.cluster = cluster;
    this.address = address;
    events = cluster.getEvents();
    random = cluster.splitRandom();
    startNanos = events.getNowNanos();
    disk.attach(this::completeDiskOperation);
    var environment =
        new Environment(
            address, cluster.getConfig(), cluster.getTuning(), this, scheduler, random, this);
    shard =
        new Shard(
            environment,
            new WriteAheadLog(disk, SEGMENT_BYTES, random),
            storage.openStore(this::completeDiskOperation),
            RECORD_CACHE_BYTES);
    execute(shard::start);
  }

  boolean isReady() {
    return !hasCrashed && inbox.isEmpty() && shard.isReady();
  }

  void receive(Address source, byte[] message) {
    execute(() -> shard.receive(source, MessageCodec.decode(new ByteReader(message))));
  }

  void submit(Request request, Consumer<Response> callback) {
    execute(() -> shard.submit(request, callback));
  }

  void crash() {
    hasCrashed = true;
    inbox.clear();
  }

  void setPaused(boolean paused) {
    isPaused = paused;
    wakeUpAt(events.getNowNanos());
  }

  @Override
  public long getMonotonicNanos() {
    return events.getNowNanos() - startNanos;
  }

  @Override
  public long getWallMillis() {
    return WALL_START_MILLIS + Duration.ofNanos(events.getNowNanos()).toMillis();
  }

  @Override
  public void send(Address destination, Message message) {
    cluster.getNetwork().send(address, destination, message);
  }

  @Override
  public void setEndpoint(int site, int node, String endpoint) {
    // The simulated network routes by address.
  }

  private void completeDiskOperation(Runnable completion) {
    events.schedule(random.nextLong(200_000, 1_500_000), () -> execute(completion));
  }

  private void execute(Runnable task) {
    if (!hasCrashed) {
      inbox.add(task);
      wakeUpAt(events.getNowNanos() + random.nextLong(50_000));
    }
  }

  private void wakeUpAt(long dueNanos) {
    if (dueNanos < wakeUpNanos) {
      wakeUpNanos = dueNanos;
      events.schedule(dueNanos - events.getNowNanos(), () -> runBatch(dueNanos));
    }
  }

  private void runBatch(long dueNanos) {
    if (dueNanos != wakeUpNanos) {
      return;
    }
    wakeUpNanos = Long.MAX_VALUE;
    if (!isPaused && !hasCrashed) {
      while (!inbox.isEmpty()) {
        inbox.remove().run();
      }
      wakeUpAt(startNanos + scheduler.runTasks());
    }
  }
}

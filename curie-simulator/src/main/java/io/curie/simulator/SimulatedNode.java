package io.curie.simulator;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.replication.runtime.Address;
import io.curie.storage.MemoryStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One machine: the disks of its shards, and their processes while it runs. */
final class SimulatedNode {
  private final SimulatedCluster cluster;
  private final int site;
  private final int id;
  private final List<SimulatedDisk> disks = new ArrayList<>();
  private final List<MemoryStorage> storages = new ArrayList<>();
  private final List<ShardProcess> processes = new ArrayList<>();

  SimulatedNode(SimulatedCluster cluster, int site, int id) {
    this.cluster = cluster;
    this.site = site;
    this.id = id;
    wipe();
  }

  boolean isRunning() {
    return !processes.isEmpty();
  }

  boolean isReady() {
    return isRunning() && processes.stream().allMatch(ShardProcess::isReady);
  }

  /** Starts the node unless it runs. */
  void start() {
    for (int shard = processes.size(); shard < disks.size(); shard++) {
      processes.add(
          new ShardProcess(
              cluster, new Address(site, id, shard), disks.get(shard), storages.get(shard)));
    }
  }

  /** Cuts the power, so that unsynced writes are lost or torn. */
  void crash() {
    processes.forEach(ShardProcess::crash);
    processes.clear();
    disks.forEach(SimulatedDisk::crash);
  }

  /** Crashes the node and replaces its disks with empty ones. */
  void wipe() {
    crash();
    disks.clear();
    storages.clear();
    for (int shard = 0; shard < cluster.getConfig().shardCount(); shard++) {
      disks.add(new SimulatedDisk(cluster.splitRandom()));
      storages.add(new MemoryStorage());
    }
  }

  /** Returns a stopped node with a backup of this one's disks. */
  SimulatedNode copy() {
    var copy = new SimulatedNode(cluster, site, id);
    for (int shard = 0; shard < disks.size(); shard++) {
      copy.disks.set(shard, disks.get(shard).copy());
      copy.storages.set(shard, storages.get(shard).copy());
    }
    return copy;
  }

  void setPaused(boolean isPaused) {
    processes.forEach(process -> process.setPaused(isPaused));
  }

  /** Submits {@code request}. The callback never runs if the node is down or crashes first. */
  void submit(int shard, Request request, Consumer<Response> callback) {
    if (isRunning()) {
      processes.get(shard).submit(request, callback);
    }
  }

  void receive(Address source, int shard, byte[] message) {
    if (isRunning()) {
      processes.get(shard).receive(source, message);
    }
  }
}

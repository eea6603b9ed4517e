package io.curie.server;

import com.google.common.io.Closer;
import io.curie.multiraft.LogRun;
import io.curie.runtime.ClusterConfig;
import io.curie.server.net.ShardLoop;
import io.curie.server.peer.ShardNetwork;
import io.curie.shard.RefillCheck;
import io.curie.shard.RefillCheck.PeerState;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Starts each shard of a node once its files are open. The intact ones run while the others wait,
 * because another node may need them to repair a shard of its own.
 */
final class ShardStarter implements AutoCloseable {
  private record WaitingShard(int index, ShardOpener opener, RefillCheck check) {}

  private final List<Integer> founderIds;
  private final List<ShardLoop> loops;
  private final BiFunction<Integer, ShardStorage, ShardHost> hostFactory;
  private final Closer storages = Closer.create();
  private final Map<Integer, Future<ShardHost>> hosts = new TreeMap<>();
  private final List<WaitingShard> waitingShards = new ArrayList<>();

  /** {@code hostFactory} runs on the loop of the shard whose index it receives. */
  ShardStarter(
      NodeConfig config,
      List<ShardLoop> loops,
      BiFunction<Integer, ShardStorage, ShardHost> hostFactory) {
    founderIds =
        config.cluster().sites().get(config.site()).nodes().stream()
            .map(ClusterConfig.Node::id)
            .toList();
    this.loops = loops;
    this.hostFactory = hostFactory;
  }

  /** Starts the shard of {@code network}, or else leaves it to {@link #awaitAllShards}. */
  void tryStartShard(ShardOpener opener, ShardNetwork network) throws IOException {
    int index = network.getAddress().shard();
    ShardStorage storage = opener.tryOpen(Duration.ZERO, PeerState.UNKNOWN);
    if (storage != null) {
      startShard(index, storage);
      return;
    }
    var check = new RefillCheck(network.getAddress(), founderIds, network);
    loops.get(index).getGuardedExecutor().execute(() -> network.start(check::receive));
    waitingShards.add(new WaitingShard(index, opener, check));
  }

  void startShard(int index, ShardStorage storage) {
    storages.register(storage);
    hosts.put(index, loops.get(index).submitGuarded(() -> hostFactory.apply(index, storage)));
  }

  /** Returns the started shards in order of index, once they have recovered. */
  List<ShardHost> awaitStartedShards() {
    return hosts.values().stream().map(host -> host.syncUninterruptibly().getNow()).toList();
  }

  /** Retries the waiting shards without a time limit. The peer listener must be open. */
  List<ShardHost> awaitAllShards() throws IOException {
    long startNanos = System.nanoTime();
    while (!waitingShards.isEmpty()) {
      // A failing read can outlast the reports, so each attempt gets its own.
      WaitingShard shard = waitingShards.removeFirst();
      PeerState peers = askPeers(shard);
      ShardStorage storage =
          shard.opener().tryOpen(Duration.ofNanos(System.nanoTime() - startNanos), peers);
      if (storage == null) {
        waitingShards.add(shard);
      } else {
        startShard(shard.index(), storage);
      }
    }
    return awaitStartedShards();
  }

  private PeerState askPeers(WaitingShard shard) throws InterruptedIOException {
    ShardLoop loop = loops.get(shard.index());
    List<LogRun> readableRuns = shard.opener().getReadableRuns();
    loop.getGuardedExecutor()
        .execute(
            () -> {
              shard.check().setReadableRuns(readableRuns);
              shard.check().sendQueries(loop.getMonotonicNanos());
            });
    try {
      Thread.sleep(ShardOpener.RETRY_INTERVAL);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for shard=" + shard.index());
    }
    return loop.submitGuarded(() -> shard.check().getPeerState(loop.getMonotonicNanos()))
        .syncUninterruptibly()
        .getNow();
  }

  /** Closes the files. The loops must have stopped. */
  @Override
  public void close() throws IOException {
    storages.close();
  }
}

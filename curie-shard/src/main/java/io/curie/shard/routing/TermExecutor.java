package io.curie.shard.routing;

import io.curie.control.api.EpochService;
import io.curie.records.IndexStore;
import io.curie.records.TermEntry;
import io.curie.records.TermLog;
import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import io.curie.shard.replica.ReadBatcher;
import io.curie.shard.replica.ReadBatcher.Replicas;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest.ReadTerms;
import io.curie.shard.rpc.ReplicaRequest.ReadTerms.Scan;
import io.curie.shard.rpc.SiteClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Serves the polls of the {@link TermDirectory}s that subscribe to this shard. */
public final class TermExecutor {
  /** Polls within this time share a barrier, so their messages hardly grow with the site. */
  private static final long MAX_BARRIER_AGE_NANOS = SiteClient.MAX_STALENESS.toNanos() / 9;

  private record Barrier(
      Replicas replicas, long startNanos, List<Long> asOfMillis, long catchUpEpoch) {}

  private final Clock clock;
  private final EpochService epochs;
  private final ReadBatcher readBatcher;
  private final IndexStore indexes;
  private final int partitionCount;

  /** Added to log positions, so that those of an earlier process count as expired. */
  private final long positionOffset;

  private @Nullable Barrier lastBarrier;

  public TermExecutor(
      Environment environment, EpochService epochs, ReadBatcher readBatcher, IndexStore indexes) {
    this.readBatcher = readBatcher;
    this.indexes = indexes;
    this.epochs = epochs;
    clock = environment.clock();
    partitionCount = environment.cluster().partitionCount();
    positionOffset = environment.random().nextLong(1, 1L << 62);
  }

  public void readTerms(ReadTerms request, Consumer<ReplicaReply> callback) {
    Runnable read = () -> readAfterBarrier(request, callback);
    Scan scan = request.scan();
    if (scan == null) {
      read.run();
    } else {
      indexes.loadTerms(scan.prefix(), scan.position(), read);
    }
  }

  private void readAfterBarrier(ReadTerms request, Consumer<ReplicaReply> callback) {
    long nowNanos = clock.getMonotonicNanos();
    Barrier last = lastBarrier;
    if (last != null
        && last.catchUpEpoch() >= request.catchUpEpoch()
        && nowNanos - last.startNanos() < MAX_BARRIER_AGE_NANOS
        && last.replicas().findUnreadable(request.partitions()).isEmpty()) {
      callback.accept(collectTerms(request, nowNanos - last.startNanos(), last.asOfMillis()));
      return;
    }
    List<Long> asOfMillis = epochs.getAsOfMillis();
    readBatcher.await(
        request.partitions(),
        callback,
        replicas -> {
          lastBarrier = new Barrier(replicas, nowNanos, asOfMillis, request.catchUpEpoch());
          callback.accept(collectTerms(request, /* ageNanos= */ 0, asOfMillis));
        });
  }

  private ReplicaReply collectTerms(ReadTerms request, long ageNanos, List<Long> asOfMillis) {
    List<Long> entries = new ArrayList<>();
    LongConsumer collector =
        entry -> {
          long hash = TermEntry.getHash(entry);
          if (request.partitions().get(TermEntry.getPartition(entry))
              && (hash == TermEntry.ANY_TERM_HASH
                  || request.slices().get(TermFilter.getSlice(hash, partitionCount)))) {
            entries.add(entry);
          }
        };
    TermLog log = indexes.getTermLog();
    boolean hasGap = !log.read(request.logPosition() - positionOffset, collector);
    Scan scan = request.scan();
    byte[] scanPosition = null;
    if (scan != null && !hasGap) {
      if (indexes.isReady(scan.prefix().index())) {
        scanPosition = indexes.scanTerms(scan.prefix(), scan.position(), collector);
      } else {
        hasGap = true; // The index was dropped or is being built, so the scan cannot go on.
      }
    }
    return new ReplicaReply.Terms(
        entries, log.getEndPosition() + positionOffset, hasGap, scanPosition, ageNanos, asOfMillis);
  }
}

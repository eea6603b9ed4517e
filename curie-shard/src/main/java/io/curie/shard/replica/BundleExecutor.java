package io.curie.shard.replica;

import io.curie.protocol.ByteReader;
import io.curie.records.TermFilters;
import io.curie.runtime.Environment;
import io.curie.shard.replica.ReadBatcher.Replicas;
import io.curie.shard.rpc.IndexRead;
import io.curie.shard.rpc.ItemReply;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.ReadBundle;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Executes this shard's part of a bundle. After one barrier, the {@link TermFilters} drop the items
 * whose terms the shard lacks, without decoding them. The {@link QueryExecutor} runs the others
 * like ordinary calls, but defers any that would make the bundle wait for more than the disk.
 */
public final class BundleExecutor {
  /** After this long, the remaining items wait until the shard has polled its network. */
  private static final long MAX_TASK_NANOS = Duration.ofMillis(2).toNanos();

  private static final int MAX_REPLY_BYTES = 2 << 20;

  private final Environment environment;
  private final ReadBatcher readBatcher;
  private final QueryExecutor queries;
  private final TermFilters termFilters;

  public BundleExecutor(
      Environment environment,
      ReadBatcher readBatcher,
      QueryExecutor queries,
      TermFilters termFilters) {
    this.environment = environment;
    this.readBatcher = readBatcher;
    this.queries = queries;
    this.termFilters = termFilters;
  }

  /** {@code renderer} has no restriction; each item carries its own. */
  public void readBundle(ReadBundle bundle, RecordRenderer renderer, ReplicaCall call) {
    // A probe before the barrier would miss the terms of the writes that the barrier waits for.
    readBatcher.await(
        bundle.partitions(),
        bundle.minEpoch(),
        call,
        replicas -> new Run(bundle, probeItems(bundle), replicas, renderer, call).startItems());
  }

  /** Returns the indexes of the items that may have a match. */
  private BitSet probeItems(ReadBundle bundle) {
    List<LongPredicate> probes = bundle.prefixes().stream().map(termFilters::openProbe).toList();
    var selected = new BitSet(bundle.items().size());
    for (int index = 0; index < bundle.items().size(); index++) {
      ReadBundle.Item item = bundle.items().get(index);
      if (item.prefixIndex() == ReadBundle.NO_PREFIX
          || probes.get(item.prefixIndex()).test(item.termHash())) {
        selected.set(index);
      }
    }
    return selected;
  }

  private static boolean isEmpty(ReplicaReply reply) {
    return switch (reply) {
      case ReplicaReply.Page page ->
          page.rows().isEmpty() && page.end() == null && page.savepoints().isEmpty();
      case ReplicaReply.Counts counts -> counts.total() == 0;
      default -> false;
    };
  }

  private final class Run {
    final ReadBundle bundle;
    final BitSet unstarted;
    final Replicas replicas;
    final RecordRenderer renderer;
    final ReplicaCall call;
    final Reservation reservation = queries.createReservation();
    final List<ItemReply> replies = new ArrayList<>();
    long replyBytes;

    /** The running items, and 1 until all have started. */
    int pendingCount = 1;

    Run(
        ReadBundle bundle,
        BitSet selected,
        Replicas replicas,
        RecordRenderer renderer,
        ReplicaCall call) {
      this.bundle = bundle;
      this.replicas = replicas;
      this.renderer = renderer;
      this.call = call;
      unstarted = selected;
      call.addCleanup(reservation::release);
    }

    void startItems() {
      long endNanos = environment.clock().getMonotonicNanos() + MAX_TASK_NANOS;
      for (int index = unstarted.nextSetBit(0); index >= 0; index = unstarted.nextSetBit(index)) {
        if (environment.clock().getMonotonicNanos() >= endNanos) {
          environment.scheduler().schedule(Duration.ZERO, this::startItems);
          return;
        }
        unstarted.clear(index);
        startItem(index);
      }
      finishStep();
    }

    void startItem(int index) {
      pendingCount++;
      ReplicaCall itemCall = call.createItemCall(replicas, reply -> addReply(index, reply));
      IndexRead read = IndexRead.decode(new ByteReader(bundle.items().get(index).read()));
      if (replyBytes >= MAX_REPLY_BYTES || call.isCancelled()) {
        itemCall.accept(new ReplicaReply.Deferred());
        return;
      }
      if (read.getPartitions().isEmpty()) {
        var all = new BitSet();
        all.set(0, environment.cluster().partitionCount());
        read = read.withPartitions(all);
      }
      var subset = (BitSet) bundle.partitions().clone();
      subset.and(read.getPartitions());
      RecordRenderer itemRenderer =
          read.restriction().isEmpty() ? renderer : renderer.withRestriction(read.restriction());
      ReplicaRequest request = read.narrowTo(subset).request();
      if (request instanceof ReplicaRequest.ReadPage page) {
        queries.readPage(page, itemRenderer, itemCall);
      } else {
        queries.countMatches((ReplicaRequest.CountMatches) request, itemRenderer, itemCall);
      }
    }

    void addReply(int index, ReplicaReply reply) {
      long sizeBytes = reply.getSizeBytes();
      if (replyBytes + sizeBytes > MAX_REPLY_BYTES || reservation.tryAdd(sizeBytes) != null) {
        replies.add(new ItemReply(index, new ReplicaReply.Deferred()));
      } else if (!isEmpty(reply)) {
        replyBytes += sizeBytes;
        replies.add(new ItemReply(index, reply));
      }
      finishStep();
    }

    void finishStep() {
      if (--pendingCount == 0) {
        call.accept(new ReplicaReply.BundleReplies(replies));
      }
    }
  }
}

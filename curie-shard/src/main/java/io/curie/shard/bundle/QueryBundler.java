package io.curie.shard.bundle;

import io.curie.partition.Partition;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.QuerySchedule;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.shard.rpc.IndexRead;
import io.curie.shard.rpc.PartReply;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaSelector;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.Scatter.PartConsumer;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a gateway's index reads. In a large site, it holds those that need other shards until its
 * turn ends, and sends them as one {@link Bundle}. Outside its turn it passes them to the shard
 * whose turn it is, so that clients which ignore the schedule share the same bundles.
 */
public final class QueryBundler {
  /** Counts since the process started. */
  public record Statistics(
      long bundleCount,
      long bundledReadCount,
      long forwardedReadCount,
      long deferredPartCount,
      long hedgedCallCount) {}

  /** A longer read, as with a long {@code in} list, would delay the others. */
  static final int MAX_READ_BYTES = 16 << 10;

  /** A busy shard may read a turn's requests this many turns late. */
  private static final int MAX_LATE_TURN_COUNT = 3;

  /** A bundle waits this part of a turn beyond its end, for requests that are on their way. */
  private static final int TURNS_PER_GRACE_PERIOD = 4;

  /** Without turns, reads wait this long at most for the end of the previous bundle. */
  private static final Duration MAX_UNSCHEDULED_HOLD = Duration.ofMillis(8);

  private static final int CALLS_PER_HEDGE = 10;
  private static final int MAX_HEDGE_BURST = 16;

  private static final Duration FORWARDING_TIMEOUT = Duration.ofMinutes(10);

  /** The bundles of one kind of barrier. */
  private final class Collector implements Bundle.Observer {
    @Nullable Bundle openBundle;
    boolean awaitsRunningBundle;
    int runningCount;

    /** The end of the last turn for which a bundle was opened, on the schedule's clock. */
    long servedEndMicros = Long.MIN_VALUE;

    /** Returns false if this shard should pass the read on, because it is not its turn. */
    boolean tryAddRead(IndexRead read, Bundle.Listener listener) {
      if (openBundle == null) {
        QuerySchedule schedule = turns.getSchedule();
        if (!schedule.hasTurns()) {
          openUnscheduledBundle();
        } else if (!tryOpenTurn(schedule)) {
          return false;
        }
      }
      addRead(read, listener);
      return true;
    }

    /** Adds the read even outside a turn. Other reads that have strayed here may then join it. */
    void addRead(IndexRead read, Bundle.Listener listener) {
      Bundle bundle = openBundle;
      if (bundle == null) {
        bundle = openBundle(turns.getSchedule().turnMicros() / 2);
      }
      bundle.addRead(read, listener);
      if (bundle.isFull()) {
        sendBundle(bundle);
        servedEndMicros = Long.MIN_VALUE;
      }
    }

    boolean tryOpenTurn(QuerySchedule schedule) {
      long graceMicros = schedule.turnMicros() / TURNS_PER_GRACE_PERIOD;
      long nextTurn = schedule.getTurn(schedule.siteMicros() + 2 * graceMicros);
      for (long turn = nextTurn; turn >= nextTurn - MAX_LATE_TURN_COUNT; turn--) {
        long endMicros = (turn + 1) * schedule.turnMicros();
        if (endMicros != servedEndMicros && turns.isOwnTurn(schedule, turn)) {
          servedEndMicros = endMicros;
          openBundle(Math.max(0, endMicros - schedule.siteMicros()) + graceMicros);
          return true;
        }
      }
      return false;
    }

    /** An idle shard adds no wait, and a sudden load has one bundle per gateway in flight. */
    void openUnscheduledBundle() {
      var bundle = new Bundle(siteClient, this);
      openBundle = bundle;
      awaitsRunningBundle = runningCount > 0;
      if (awaitsRunningBundle) {
        siteClient.schedule(MAX_UNSCHEDULED_HOLD, () -> sendBundle(bundle));
      } else {
        environment.scheduler().defer(() -> sendBundle(bundle));
      }
    }

    Bundle openBundle(long holdMicros) {
      var bundle = new Bundle(siteClient, this);
      openBundle = bundle;
      awaitsRunningBundle = false;
      siteClient.schedule(Duration.of(holdMicros, ChronoUnit.MICROS), () -> sendBundle(bundle));
      return bundle;
    }

    void sendBundle(Bundle bundle) {
      if (!bundle.equals(openBundle)) {
        return;
      }
      // A later read must not join it: its barriers could precede that read.
      openBundle = null;
      runningCount++;
      bundleCount++;
      bundledReadCount += bundle.getReadCount();
      bundle.send();
    }

    @Override
    public void recordMedianCall(int readCount, int callCount, long durationNanos) {
      turns.recordBundle(readCount, durationNanos / 1000);
      hedgeCredit = Math.min(hedgeCredit + callCount, MAX_HEDGE_BURST * CALLS_PER_HEDGE);
    }

    @Override
    public boolean tryStartHedge() {
      if (hedgeCredit < CALLS_PER_HEDGE || environment.scheduler().isCongested()) {
        return false;
      }
      hedgeCredit -= CALLS_PER_HEDGE;
      hedgedCallCount++;
      return true;
    }

    @Override
    public void recordEnd() {
      runningCount--;
      Bundle waiting = openBundle;
      if (waiting != null && awaitsRunningBundle) {
        environment.scheduler().defer(() -> sendBundle(waiting));
      }
    }
  }

  private final SiteClient siteClient;
  private final Environment environment;
  private final ReplicaSelector selector;
  private final TurnTracker turns;
  private final Collector recentCollector = new Collector();

  /** Its barriers wait for the merge of every admission, which the other reads do not need. */
  private final Collector currentCollector = new Collector();

  private long bundleCount;
  private long bundledReadCount;
  private long forwardedReadCount;
  private long deferredPartCount;
  private long hedgedCallCount;

  /** Each call earns 1, and a hedge costs {@link #CALLS_PER_HEDGE}. */
  private int hedgeCredit;

  /** {@code siteClient} has no restriction; each read carries its own. */
  public QueryBundler(SiteClient siteClient) {
    this.siteClient = siteClient;
    environment = siteClient.environment();
    selector = siteClient.selector();
    turns = new TurnTracker(siteClient);
  }

  /**
   * Reads like {@link Scatter#consume}, but the partitions without a match may have no part.
   *
   * @param client that of the request, with its restriction, snapshot and cancellation
   * @param request as in {@link IndexRead}, for all partitions that are to be read
   */
  public <R extends ReplicaReply> void consume(
      SiteClient client,
      ReplicaRequest request,
      Class<R> replyType,
      PartConsumer<R> onPart,
      Runnable onSuccess,
      Consumer<? super Failure> onFailure) {
    var read = new IndexRead(client.restriction(), request);
    if (client.snapshot() != null || !isEnabled() || !needsBundle(read)) {
      Scatter.consume(
          client,
          read.getPartitions(),
          replyType,
          subset -> read.narrowTo(subset).request(),
          onPart,
          onSuccess,
          onFailure);
      return;
    }
    var listener =
        new BundledRead<>(
            client, read, replyType, onPart, onSuccess, onFailure, () -> deferredPartCount++);
    if (!getCollector(read).tryAddRead(read, listener)) {
      forwardRead(read, listener);
    }
  }

  /** Counts a query or count of a client toward the load that sets the turn. */
  public void recordQuery() {
    if (isEnabled()) {
      turns.recordQuery();
    }
  }

  /** Returns the schedule for a client. */
  public QuerySchedule getSchedule() {
    return isEnabled() ? turns.getSchedule() : QuerySchedule.NO_TURNS;
  }

  /** Serves a report as the shard that plans the site's turns. */
  public ReplicaReply planTurns(ReplicaRequest.ReportQueryLoad report) {
    return new ReplicaReply.Schedule(turns.planTurns(report));
  }

  /** Adds another gateway's read to this shard's next bundle, and replies with all of its parts. */
  public void joinBundle(ReplicaRequest.JoinBundle request, Consumer<ReplicaReply> callback) {
    IndexRead read = request.read();
    BitSet partitions = read.getPartitions();
    if (!isEnabled()
        || partitions.isEmpty()
        || partitions.length() > environment.cluster().partitionCount()) {
      callback.accept(new ReplicaReply.Deferred());
      return;
    }
    var listener = new PartCollector(siteClient.replies().createReservation(), callback);
    if (!getCollector(read).tryAddRead(read, listener)) {
      getCollector(read).addRead(read, listener);
    }
  }

  public Statistics getStatistics() {
    return new Statistics(
        bundleCount, bundledReadCount, forwardedReadCount, deferredPartCount, hedgedCallCount);
  }

  private boolean isEnabled() {
    return selector.isLargeSite() && environment.isSiteAtLeast(FormatVersion.V6);
  }

  /** A read that must fail for want of a majority does so at once, by itself. */
  private boolean needsBundle(IndexRead read) {
    var remote = (BitSet) read.getPartitions().clone();
    remote.andNot(selector.getPartitions(environment.address()));
    if (remote.isEmpty() || selector.findUnavailablePartition(read.getPartitions()) >= 0) {
      return false;
    }
    var writer = new ByteWriter(256);
    read.encode(writer);
    return writer.size() <= MAX_READ_BYTES;
  }

  private Collector getCollector(IndexRead read) {
    return read.getMinEpoch() == Partition.CURRENT_EPOCH ? currentCollector : recentCollector;
  }

  /** The read keeps its own gateway, and runs there if the collector does not answer. */
  private void forwardRead(IndexRead read, Bundle.Listener listener) {
    Address collector = turns.findCollector();
    if (collector == null || collector.equals(environment.address())) {
      getCollector(read).addRead(read, listener);
      return;
    }
    forwardedReadCount++;
    siteClient
        .calls()
        .call(
            collector,
            new ReplicaRequest.JoinBundle(read),
            siteClient.getDeadlineNanos(FORWARDING_TIMEOUT),
            reply -> {
              switch (reply) {
                case ReplicaReply.BundleParts(List<PartReply> parts) -> {
                  parts.forEach(listener::addPart);
                  listener.finish(null);
                }
                case ReplicaReply.Failed(Failure failure) -> listener.finish(failure);
                default -> getCollector(read).addRead(read, listener);
              }
            });
  }

  /** Collects the parts of another gateway's read. That gateway repeats those that do not fit. */
  private static final class PartCollector implements Bundle.Listener {
    private static final int MAX_BYTES = 1 << 20;

    private final Reservation reservation;
    private final Consumer<ReplicaReply> callback;
    private final List<PartReply> parts = new ArrayList<>();
    private long sizeBytes;

    PartCollector(Reservation reservation, Consumer<ReplicaReply> callback) {
      this.reservation = reservation;
      this.callback = reservation.releaseBefore(callback);
    }

    @Override
    public void addPart(PartReply part) {
      long partBytes = part.reply().getSizeBytes();
      if (sizeBytes + partBytes <= MAX_BYTES && reservation.tryAdd(partBytes) == null) {
        sizeBytes += partBytes;
        parts.add(part);
      } else {
        parts.add(new PartReply(part.partitions(), new ReplicaReply.Deferred()));
      }
    }

    @Override
    public void finish(@Nullable Failure failure) {
      callback.accept(
          failure == null ? new ReplicaReply.BundleParts(parts) : new ReplicaReply.Failed(failure));
    }
  }
}

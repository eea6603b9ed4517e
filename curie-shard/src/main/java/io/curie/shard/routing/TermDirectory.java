package io.curie.shard.routing;

import io.curie.control.api.EpochService;
import io.curie.records.IndexPrefix;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaReply.Route;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.ReadTerms;
import io.curie.shard.rpc.ReplicaRequest.ReadTerms.Scan;
import io.curie.shard.rpc.ReplicaSelector;
import io.curie.shard.rpc.ReplicaSelector.Assignment;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This shard's slices of the site's terms. It subscribes to one replica of every partition: a
 * subscription scans each prefix once, and follows the source's {@link TermLog} from before the
 * scan. Lookups start polls and scans, and so does a restart for the {@link RoutedPrefixes}. An
 * unused directory costs nothing.
 */
public final class TermDirectory {
  /** Counts since the process started. Routes name few partitions once the directory is built. */
  public record Statistics(long routeCount, long routedPartitionCount) {}

  private static final Duration POLL_INTERVAL =
      SiteClient.MAX_STALENESS.multipliedBy(2).dividedBy(3);

  /**
   * A step of a scan takes its source about 0.5 ms, and a source has as many subscribers as a
   * directory has sources. So scans take a sixth of a shard's time at most.
   */
  private static final Duration SCAN_INTERVAL_PER_SOURCE = Duration.ofMillis(3);

  /**
   * A scan goes on for this long after a lookup. Lookups scatter until it ends, so a rate that is
   * high enough to trigger every step can overload a large site.
   */
  private static final Duration SCAN_IDLE_TIMEOUT = Duration.ofSeconds(10);

  /** Ends the scans after a restart, even if some partition has no source. */
  private static final Duration RESTORE_TIMEOUT = Duration.ofHours(1);

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  /** Another source needs a new scan, so a short outage is waited out. */
  private static final int MAX_FAILED_POLL_COUNT = 5;

  /** The filter forgets removed terms only by a rebuild, which is useless if it is too small. */
  private static final Duration MIN_REBUILD_INTERVAL = Duration.ofHours(1);

  private static final int MAX_PREFIX_COUNT = 1024;

  private static final class Subscription {
    final Assignment source;

    /** The prefixes whose postings in the source's partitions are all in the filter. */
    final BitSet scannedPrefixIds = new BitSet();

    /** The next step, or that of the poll in flight, until whose reply it must not change. */
    @Nullable Scan scan;

    long logPosition;
    long nextPollNanos;
    long nextScanNanos;
    boolean isPolling;
    int failedPollCount;
    long freshUntilNanos = Long.MIN_VALUE;
    List<Long> asOfMillis = List.of();

    /** That of the last successful poll. */
    long catchUpEpoch;

    Subscription(Assignment source, long nowNanos) {
      this.source = source;
      nextPollNanos = nowNanos;
      nextScanNanos = nowNanos;
    }

    boolean isFreshFor(Lookup lookup) {
      return lookup.startNanos() < freshUntilNanos && lookup.catchUpEpoch() <= catchUpEpoch;
    }
  }

  private record Lookup(
      IndexPrefix prefix,
      int prefixId,
      long hash,
      long startNanos,
      long catchUpEpoch,
      Consumer<ReplicaReply> callback) {}

  /** All that depends on one filter, so that a late reply cannot affect the next filter. */
  private final class SliceSet {
    final BitSet slices;
    final TermFilter filter;
    final long minRebuildNanos = siteClient.getDeadlineNanos(MIN_REBUILD_INTERVAL);
    final Map<IndexPrefix, Integer> prefixIds = new HashMap<>();
    final List<Subscription> subscriptions = new ArrayList<>();
    final BitSet unsubscribed = siteClient.getAllPartitions();
    final Deque<Lookup> waitingLookups = new ArrayDeque<>();
    long scanDeadlineNanos;

    SliceSet(BitSet slices) {
      this.slices = (BitSet) slices.clone();
      Environment environment = siteClient.environment();
      filter =
          new TermFilter(
              environment.cluster().partitionCount(), environment.tuning().getTermFilterBytes());
    }

    boolean canServe(int slice) {
      return slices.get(slice)
          && prefixIds.size() < MAX_PREFIX_COUNT
          && !(filter.isSaturated() && siteClient.hasPassed(minRebuildNanos));
    }

    int getPrefixId(IndexPrefix prefix) {
      return prefixIds.computeIfAbsent(prefix, _ -> prefixIds.size());
    }

    void findRoute(IndexPrefix prefix, long hash, Consumer<ReplicaReply> callback) {
      subscribe(Map.of());
      scanDeadlineNanos = siteClient.getDeadlineNanos(SCAN_IDLE_TIMEOUT);
      int prefixId = getPrefixId(prefix);
      long nowNanos = getNowNanos();
      waitingLookups.add(new Lookup(prefix, prefixId, hash, nowNanos, lastCatchUpEpoch, callback));
      // A local poll may end during the call, and change the list.
      List.copyOf(subscriptions)
          .forEach(subscription -> pollIfDue(subscription, prefix, prefixId, nowNanos));
      answerLookups();
    }

    /** Continues the scans of {@code prefixes}, and returns whether all of them have ended. */
    boolean continueScans(List<IndexPrefix> prefixes) {
      subscribe(Map.of());
      boolean isComplete = unsubscribed.isEmpty();
      for (Subscription subscription : List.copyOf(subscriptions)) {
        Optional<IndexPrefix> unscanned =
            prefixes.stream()
                .filter(prefix -> !subscription.scannedPrefixIds.get(getPrefixId(prefix)))
                .findFirst();
        isComplete &= unscanned.isEmpty();
        scanDeadlineNanos = siteClient.getDeadlineNanos(SCAN_IDLE_TIMEOUT);
        // A finished subscription is polled too, or its source's log could expire.
        IndexPrefix prefix = unscanned.orElse(prefixes.getFirst());
        pollIfDue(subscription, prefix, getPrefixId(prefix), getNowNanos());
      }
      return isComplete;
    }

    void answerLookups() {
      while (!waitingLookups.isEmpty()) {
        Lookup lookup = waitingLookups.element();
        List<Subscription> awaited =
            subscriptions.stream().filter(each -> awaitsPoll(lookup, each)).toList();
        if (!awaited.isEmpty()) {
          for (Subscription subscription : awaited) {
            if (!subscription.isPolling && awaitsPoll(lookup, subscription)) {
              startPoll(subscription, lookup.prefix(), lookup.prefixId(), getNowNanos());
            }
          }
          return;
        }
        waitingLookups.remove().callback().accept(createRoute(lookup));
      }
    }

    /**
     * One poll serves all lookups, whereas a call from each would keep a slow source overloaded.
     * But the calls for a source with a reduced weight go to other replicas, and need not wait.
     */
    boolean awaitsPoll(Lookup lookup, Subscription subscription) {
      return !subscription.isFreshFor(lookup)
          && subscription.failedPollCount == 0
          && subscription.scannedPrefixIds.get(lookup.prefixId())
          && siteClient.selector().hasFullWeight(subscription.source.shard());
    }

    Route createRoute(Lookup lookup) {
      BitSet partitions = filter.findPartitions(lookup.hash());
      partitions.or(unsubscribed);
      Subscription oldest = null;
      for (Subscription subscription : subscriptions) {
        if (subscription.scannedPrefixIds.get(lookup.prefixId())
            && subscription.isFreshFor(lookup)) {
          if (oldest == null || subscription.freshUntilNanos < oldest.freshUntilNanos) {
            oldest = subscription;
          }
        } else {
          partitions.or(subscription.source.partitions());
        }
      }
      routeCount++;
      routedPartitionCount += partitions.cardinality();
      return new Route(partitions, oldest == null ? epochs.getAsOfMillis() : oldest.asOfMillis);
    }

    void subscribe(Map<Address, BitSet> excluded) {
      if (!unsubscribed.isEmpty()) {
        for (Assignment source :
            siteClient.selector().selectReplicas(unsubscribed, excluded, Integer.MAX_VALUE)) {
          subscriptions.add(new Subscription(source, getNowNanos()));
          unsubscribed.andNot(source.partitions());
        }
      }
    }

    void pollIfDue(Subscription subscription, IndexPrefix prefix, int prefixId, long nowNanos) {
      if (subscription.isPolling) {
        return;
      }
      if (subscription.scan == null && !subscription.scannedPrefixIds.get(prefixId)) {
        subscription.scan = new Scan(prefix, new byte[0]);
      }
      long dueNanos =
          subscription.scan == null ? subscription.nextPollNanos : subscription.nextScanNanos;
      if (nowNanos >= dueNanos) {
        startPoll(subscription, prefix, prefixId, nowNanos);
      }
    }

    void startPoll(Subscription subscription, IndexPrefix prefix, int prefixId, long nowNanos) {
      subscription.isPolling = true;
      subscription.nextPollNanos = nowNanos + POLL_INTERVAL.toNanos();
      subscription.nextScanNanos =
          nowNanos + SCAN_INTERVAL_PER_SOURCE.toNanos() * subscriptions.size();
      Assignment source = subscription.source;
      long catchUpEpoch = lastCatchUpEpoch;
      siteClient
          .calls()
          .call(
              source.shard(),
              new ReadTerms(
                  source.partitions(),
                  slices,
                  subscription.logPosition,
                  subscription.scan,
                  catchUpEpoch),
              siteClient.getDeadlineNanos(POLL_TIMEOUT),
              reply -> {
                subscription.isPolling = false;
                if (reply instanceof ReplicaReply.Terms terms) {
                  addTerms(subscription, terms);
                  subscription.freshUntilNanos =
                      nowNanos + SiteClient.MAX_STALENESS.toNanos() - terms.ageNanos();
                  subscription.nextPollNanos =
                      nowNanos + computePollIntervalNanos(nowNanos) - terms.ageNanos();
                  subscription.catchUpEpoch = catchUpEpoch;
                  subscription.asOfMillis = terms.asOfMillis();
                  scheduleScanStep(subscription, prefix, prefixId);
                } else {
                  recordFailure(subscription);
                }
                answerLookups();
              });
    }

    /** A slow source is polled sooner, or lookups would call it until its next reply arrives. */
    long computePollIntervalNanos(long pollStartNanos) {
      long latencyNanos = getNowNanos() - pollStartNanos;
      return Math.min(
          POLL_INTERVAL.toNanos(), SiteClient.MAX_STALENESS.toNanos() - 2 * latencyNanos);
    }

    void scheduleScanStep(Subscription subscription, IndexPrefix prefix, int prefixId) {
      if (subscription.scan == null && subscription.scannedPrefixIds.get(prefixId)) {
        return;
      }
      siteClient.schedule(
          Duration.ofNanos(subscription.nextScanNanos - getNowNanos()),
          () -> {
            if (equals(sliceSet)
                && subscriptions.contains(subscription)
                && !siteClient.hasPassed(scanDeadlineNanos)) {
              pollIfDue(subscription, prefix, prefixId, getNowNanos());
            }
          });
    }

    void addTerms(Subscription subscription, ReplicaReply.Terms terms) {
      subscription.failedPollCount = 0;
      subscription.logPosition = terms.logPosition();
      terms.entries().forEach(filter::add);
      Scan scan = subscription.scan;
      byte[] scanPosition = terms.scanPosition();
      subscription.scan = null;
      if (terms.hasGap()) {
        subscription.scannedPrefixIds.clear();
      } else if (scan != null && scanPosition != null) {
        subscription.scan = new Scan(scan.prefix(), scanPosition);
      } else if (scan != null) {
        subscription.scannedPrefixIds.set(getPrefixId(scan.prefix()));
      }
    }

    void recordFailure(Subscription subscription) {
      subscription.nextScanNanos = subscription.nextPollNanos;
      if (++subscription.failedPollCount >= MAX_FAILED_POLL_COUNT && !areMostSourcesFailing()) {
        Assignment source = subscription.source;
        subscriptions.remove(subscription);
        unsubscribed.or(source.partitions());
        subscribe(Map.of(source.shard(), source.partitions()));
      }
    }

    /** The site is then overloaded or this shard is cut off, and new scans would help neither. */
    boolean areMostSourcesFailing() {
      long failingCount = subscriptions.stream().filter(each -> each.failedPollCount > 0).count();
      return failingCount > 1 && 2 * failingCount > subscriptions.size();
    }
  }

  private final SiteClient siteClient;
  private final EpochService epochs;
  private final RoutedPrefixes routedPrefixes;
  private @Nullable SliceSet sliceSet;
  private long lastCatchUpEpoch;
  private long routeCount;
  private long routedPartitionCount;

  public TermDirectory(SiteClient siteClient, EpochService epochs, RoutedPrefixes routedPrefixes) {
    this.siteClient = siteClient;
    this.epochs = epochs;
    this.routedPrefixes = routedPrefixes;
  }

  /** Starts to scan the prefixes that lookups used before the restart. */
  public void start() {
    restorePrefixes(siteClient.getDeadlineNanos(RESTORE_TIMEOUT));
  }

  /** Returns the prefixes that were selective when they were last looked up. */
  public List<IndexPrefix> listRoutedPrefixes() {
    return routedPrefixes.listPrefixes();
  }

  private void restorePrefixes(long deadlineNanos) {
    List<IndexPrefix> prefixes = listRoutedPrefixes();
    if (prefixes.isEmpty() || siteClient.hasPassed(deadlineNanos)) {
      return;
    }
    BitSet slices = getLocalSlices();
    if (sliceSet == null && !slices.isEmpty()) {
      sliceSet = new SliceSet(slices);
    }
    if (sliceSet == null || !sliceSet.continueScans(prefixes)) {
      siteClient.schedule(POLL_INTERVAL, () -> restorePrefixes(deadlineNanos));
    }
  }

  private BitSet getLocalSlices() {
    ReplicaSelector selector = siteClient.selector();
    return selector.hasLayout()
        ? selector.getPartitions(siteClient.environment().address())
        : new BitSet();
  }

  /**
   * Calls back with a {@link Route} that covers every match older than {@link
   * SiteClient#MAX_STALENESS}.
   */
  public void findRoute(ReplicaRequest.FindRoute request, Consumer<ReplicaReply> callback) {
    Environment environment = siteClient.environment();
    int slice = TermFilter.getSlice(request.hash(), environment.cluster().partitionCount());
    if (sliceSet == null || !sliceSet.canServe(slice)) {
      BitSet slices = getLocalSlices();
      if (!slices.get(slice)) {
        callback.accept(new Route(siteClient.getAllPartitions(), epochs.getAsOfMillis()));
        return;
      }
      sliceSet = new SliceSet(slices);
    }
    lastCatchUpEpoch = Math.max(lastCatchUpEpoch, request.catchUpEpoch());
    routedPrefixes.recordUse(request.prefix());
    sliceSet.findRoute(request.prefix(), request.hash(), callback);
  }

  public Statistics getStatistics() {
    return new Statistics(routeCount, routedPartitionCount);
  }

  private long getNowNanos() {
    return siteClient.environment().clock().getMonotonicNanos();
  }
}

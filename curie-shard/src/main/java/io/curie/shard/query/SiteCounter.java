package io.curie.shard.query;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.curie.control.api.EpochService;
import io.curie.crdt.NumberSummary;
import io.curie.crdt.Restriction;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Where;
import io.curie.records.GroupCounts;
import io.curie.shard.bundle.QueryBundler;
import io.curie.shard.query.QueryEpochs.Bound;
import io.curie.shard.rpc.CountQuery;
import io.curie.shard.rpc.CountQueryCodec;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaReply.Counts;
import io.curie.shard.rpc.ReplicaReply.SiteCounts;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sums the shards' counts. In a large site, gateways share the result of each count for up to
 * {@link SiteClient#MAX_STALENESS}: one shard, chosen by the count's hash, asks the others, and it
 * and the gateways cache the sum. Only requests with equal restrictions share a result.
 */
public final class SiteCounter {
  private static final int MAX_ENTRY_COUNT = 1024;
  private static final int MAX_ENTRY_BYTES = 8192;

  private static final int RECENT_SLOT_COUNT = 4096;

  /** A count that repeats at one gateway within this time is frequent enough to be shared. */
  private static final Duration REPETITION_INTERVAL = Duration.ofSeconds(5);

  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

  private record Waiter(BooleanSupplier isCancelled, Consumer<ReplicaReply> callback) {}

  /** A count that serves the requests that arrive before {@code expiryNanos}. */
  private static final class Entry {
    final long expiryNanos;
    final List<Waiter> waiters = new ArrayList<>();
    @Nullable SiteCounts result;

    Entry(long expiryNanos) {
      this.expiryNanos = expiryNanos;
    }
  }

  /** Adds each shard's counts on arrival, so that its size does not grow with the site. */
  private static final class Sum {
    final List<Long> asOfMillis;
    final Reservation reservation;
    final Consumer<ReplicaReply> callback;
    GroupCounts groups = new GroupCounts();
    long total;
    NumberSummary numbers = NumberSummary.EMPTY;

    Sum(List<Long> asOfMillis, Reservation reservation, Consumer<ReplicaReply> callback) {
      this.asOfMillis = asOfMillis;
      this.reservation = reservation;
      this.callback = callback;
    }

    @Nullable Failure add(Counts part) {
      total += part.total();
      try {
        numbers = numbers.add(part.numbers());
        for (ReplicaReply.Group group : part.groups()) {
          groups.add(group.term(), group.count());
          groups.addNumbers(group.term(), group.numbers());
        }
      } catch (CurieException e) {
        return Failure.of(e);
      }
      return reservation.tryResize(groups.getSizeBytes());
    }

    void complete() {
      respond(new SiteCounts(Counts.of(total, numbers, groups), asOfMillis, 0));
    }

    void respond(ReplicaReply reply) {
      groups = new GroupCounts(); // Pending calls still refer to this object.
      reservation.release();
      callback.accept(reply);
    }
  }

  private final SiteClient siteClient;
  private final EpochService epochs;
  private final QueryBundler bundler;

  /** The hashes of recent simple counts, direct-mapped, and the times at which they expire. */
  private final long[] recentHashes = new long[RECENT_SLOT_COUNT];

  private final long[] recentExpiryNanos = new long[RECENT_SLOT_COUNT];

  /** Roughly in the order of expiry. */
  private final SequencedMap<HashCode, Entry> entries = new LinkedHashMap<>();

  public SiteCounter(SiteClient siteClient, EpochService epochs, QueryBundler bundler) {
    this.bundler = bundler;
    this.siteClient = siteClient;
    this.epochs = epochs;
  }

  /** Counts through {@code client}; calls back with {@link SiteCounts} or a failure. */
  void count(SiteClient client, CountQuery query, Bound bound, Consumer<ReplicaReply> callback) {
    var sum = new Sum(bound.asOfMillis(), client.replies().createBoundedReservation(), callback);
    bundler.consume(
        client,
        new ReplicaRequest.CountMatches(client.getAllPartitions(), query, bound.minEpoch()),
        Counts.class,
        part -> sum.add(part.reply()),
        sum::complete,
        failure -> sum.respond(new ReplicaReply.Failed(failure)));
  }

  /**
   * Records a request for {@code query}, and returns whether to share its result. A simple count,
   * such as that of one patient, is cheaper in a bundle than a call for a result that nobody has.
   */
  boolean recordRequest(CountQuery query, Restriction restriction) {
    if (!restriction.isEmpty() && !siteClient.environment().isSiteAtLeast(FormatVersion.V6)) {
      return false;
    }
    Where where = query.where();
    int fixedFieldCount = where.countFixedFields(query.index().fields());
    if (fixedFieldCount == 0
        || fixedFieldCount < where.conditions().size()
        || where.hasFilter()
        || query.aggregatedField() != null) {
      return true;
    }
    var writer = new ByteWriter(128);
    CountQueryCodec.encode(query, writer);
    restriction.encode(writer);
    long hash =
        Hashing.farmHashFingerprint64().hashBytes(writer.array(), 0, writer.size()).asLong();
    int slot = Math.floorMod(hash, RECENT_SLOT_COUNT);
    boolean isRepeated =
        recentHashes[slot] == hash && !siteClient.hasPassed(recentExpiryNanos[slot]);
    recentHashes[slot] = hash;
    recentExpiryNanos[slot] = siteClient.getDeadlineNanos(REPETITION_INTERVAL);
    return isRepeated;
  }

  /** Like {@link #count}, but may share the result with other requests. */
  void countShared(
      ReplicaRequest.CountSite request,
      Restriction restriction,
      BooleanSupplier isCancelled,
      Consumer<ReplicaReply> callback) {
    HashCode key = computeKey(request, restriction);
    var waiter = new Waiter(isCancelled, callback);
    if (joinEntry(key, waiter)) {
      return;
    }
    int partition =
        Math.floorMod(key.asLong(), siteClient.environment().cluster().partitionCount());
    long startNanos = getNowNanos();
    siteClient
        .withRestriction(restriction)
        .call(
            siteClient.selector().selectLeader(partition),
            request,
            siteClient.getDeadlineNanos(CALL_TIMEOUT),
            isCancelled,
            reply -> {
              switch (reply) {
                case SiteCounts counts -> {
                  storeResult(key, counts, startNanos + counts.validNanos());
                  callback.accept(counts);
                }
                case ReplicaReply.Failed _ -> callback.accept(reply);
                default -> startOrJoin(key, request.query(), restriction, waiter);
              }
            });
  }

  public void countSite(
      ReplicaRequest.CountSite request,
      Restriction restriction,
      BooleanSupplier isCancelled,
      Consumer<ReplicaReply> callback) {
    if (siteClient.selector().hasLayout()) {
      startOrJoin(
          computeKey(request, restriction),
          request.query(),
          restriction,
          new Waiter(isCancelled, callback));
    } else {
      callback.accept(new ReplicaReply.Unreadable(siteClient.getAllPartitions()));
    }
  }

  /** Returns the route for a count or lookup of format version 5: all partitions. */
  public ReplicaReply createFullRoute() {
    return new ReplicaReply.Route(siteClient.getAllPartitions(), epochs.getAsOfMillis());
  }

  /** A count is cancelled once all of its requests are. */
  private void startOrJoin(HashCode key, CountQuery query, Restriction restriction, Waiter first) {
    if (joinEntry(key, first)) {
      return;
    }
    var entry = new Entry(siteClient.getDeadlineNanos(SiteClient.MAX_STALENESS));
    entry.waiters.add(first);
    putEntry(key, entry);
    count(
        siteClient
            .withRestriction(restriction)
            .withCancellation(
                () -> entry.waiters.stream().allMatch(each -> each.isCancelled().getAsBoolean())),
        query,
        Bound.createCurrent(epochs),
        reply -> {
          entries.remove(key, entry);
          ReplicaReply result = reply;
          if (reply instanceof SiteCounts counts) {
            storeResult(key, counts, entry.expiryNanos);
            result = counts.withValidNanos(entry.expiryNanos - getNowNanos());
          }
          for (Waiter waiter : entry.waiters) {
            waiter.callback().accept(result);
          }
        });
  }

  /** Returns false if no entry can serve a request that arrives now. */
  private boolean joinEntry(HashCode key, Waiter waiter) {
    Entry entry = entries.get(key);
    if (entry == null || siteClient.hasPassed(entry.expiryNanos)) {
      return false;
    }
    if (entry.result == null) {
      entry.waiters.add(waiter);
    } else {
      waiter.callback().accept(entry.result.withValidNanos(entry.expiryNanos - getNowNanos()));
    }
    return true;
  }

  private void storeResult(HashCode key, SiteCounts result, long expiryNanos) {
    Entry existing = entries.get(key);
    if (result.getSizeBytes() <= MAX_ENTRY_BYTES
        && (existing == null || existing.expiryNanos < expiryNanos)) {
      var entry = new Entry(expiryNanos);
      entry.result = result;
      putEntry(key, entry);
    }
  }

  private void putEntry(HashCode key, Entry entry) {
    entries.putLast(key, entry);
    while (entries.size() > MAX_ENTRY_COUNT
        || (entries.size() > 1
            && siteClient.hasPassed(entries.firstEntry().getValue().expiryNanos))) {
      entries.pollFirstEntry();
    }
  }

  private static HashCode computeKey(ReplicaRequest.CountSite request, Restriction restriction) {
    var writer = new ByteWriter(128).writeVarLong(request.catchUpEpoch());
    CountQueryCodec.encode(request.query(), writer);
    if (!restriction.isEmpty()) { // Other counts keep the key, and so the shard, of version 5.
      restriction.encode(writer);
    }
    return Hashing.sha256().hashBytes(writer.array(), 0, writer.size());
  }

  private long getNowNanos() {
    return siteClient.environment().clock().getMonotonicNanos();
  }
}

package io.curie.shard.query;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.partition.Partition;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the epoch that a query must include: one that the replicas have very likely applied, and
 * that was still current less than {@link SiteClient#MAX_STALENESS} ago. An announcement may be
 * late, so only a read of the register proves the latter. Queries start such reads, but never wait
 * for them.
 *
 * <p>The epoch is that of the last read but one. A busy shard takes about an epoch to merge an
 * admission, and a query that requires that admission waits for all of it.
 */
final class QueryEpochs {
  private static final Duration REFRESH_INTERVAL = SiteClient.MAX_STALENESS.dividedBy(4);

  /** The argument of {@link Partition#awaitEpoch}, and the times that an answer then includes. */
  record Bound(long minEpoch, List<Long> asOfMillis) {
    static Bound createCurrent(EpochService epochs) {
      return new Bound(Partition.CURRENT_EPOCH, epochs.getAsOfMillis());
    }
  }

  /** Until {@code expiryNanos}, an answer may lack the admissions after {@code epoch}. */
  private record Proof(Epoch epoch, long expiryNanos) {}

  private final SiteClient siteClient;
  private final EpochService epochs;
  private @Nullable Proof latestProof;
  private @Nullable Epoch required;
  private long nextRefreshNanos = Long.MIN_VALUE;
  private long expiryNanos = Long.MIN_VALUE;

  QueryEpochs(SiteClient siteClient, EpochService epochs) {
    this.siteClient = siteClient;
    this.epochs = epochs;
  }

  Bound selectBound(boolean allowsStaleness) {
    if (allowsStaleness && siteClient.hasPassed(nextRefreshNanos)) {
      startRefresh();
    }
    if (siteClient.hasPassed(expiryNanos)) {
      requireLatestProof();
    }
    return allowsStaleness && required != null && !siteClient.hasPassed(expiryNanos)
        ? new Bound(required.number(), required.asOfMillis())
        : Bound.createCurrent(epochs);
  }

  /**
   * Passes on the {@link Epoch#catalogEpoch} that a cached result must have reached to include
   * every visible catch-up, or null if the register does not answer. It follows {@link
   * #selectBound}.
   */
  void findCatchUpEpoch(Consumer<@Nullable Long> callback) {
    Proof proof = latestProof;
    // MAX_STALENESS is below CatchUp.MIN_NOTICE.
    if (proof != null
        && proof.epoch().catchUp() == null
        && !siteClient.hasPassed(proof.expiryNanos())) {
      callback.accept(proof.epoch().catalogEpoch());
    } else {
      epochs.readCurrentEpoch(
          epoch -> callback.accept(epoch == null ? null : epoch.catalogEpoch()));
    }
  }

  private void startRefresh() {
    nextRefreshNanos = siteClient.getDeadlineNanos(REFRESH_INTERVAL);
    long newExpiryNanos = siteClient.getDeadlineNanos(SiteClient.MAX_STALENESS);
    epochs.readCurrentEpoch(
        epoch -> {
          if (epoch != null) {
            requireLatestProof();
            latestProof = new Proof(epoch, newExpiryNanos);
          }
        });
  }

  private void requireLatestProof() {
    if (latestProof != null) {
      required = latestProof.epoch();
      expiryNanos = latestProof.expiryNanos();
    }
  }
}

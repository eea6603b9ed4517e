package io.curie.shard;

import io.curie.control.api.CoordinatorTermMark;
import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.Scheduler;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.replica.Version;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds requests until the site has everything that a version from any site saw. */
final class VersionWaiter {
  /** Spans an idle origin's epoch, its delivery and its admission. */
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Leaves time to ask for the terms of epochs that arrive just before {@link #TIMEOUT}. */
  private static final Duration MIN_TERM_TIMEOUT = Duration.ofMillis(1500);

  private static final Duration TERM_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Failure SITE_BEHIND =
      new Failure(ErrorCode.SITE_BEHIND, "this site does not have everything that the version saw");
  private static final Failure EPOCH_UNREADABLE =
      new Failure(ErrorCode.NO_QUORUM, "no majority of the control group answered");

  private static final Failure OTHER_BRANCH =
      new Failure(
          ErrorCode.SITE_BEHIND,
          "the version is from another branch of a rolled-back site; read the record again");

  private record Waiter(
      long id, VersionVector version, Runnable onCovered, Consumer<Response> onFailure) {}

  private final SiteClient siteClient;
  private final Scheduler scheduler;
  private final EpochService epochs;
  private final CatalogCache catalogs;
  private final Map<Long, Waiter> waiters = new LinkedHashMap<>();
  private long waiterCount;

  VersionWaiter(SiteClient siteClient, EpochService epochs, CatalogCache catalogs) {
    this.catalogs = catalogs;
    this.siteClient = siteClient;
    scheduler = siteClient.environment().scheduler();
    this.epochs = epochs;
    epochs.addListener(this::onEpoch);
  }

  /**
   * Runs {@code onCovered} once the site has all that {@code versions} saw, or else {@code
   * onFailure}.
   */
  void awaitVersions(List<Version> versions, Runnable onCovered, Consumer<Response> onFailure) {
    VersionVector required =
        versions.stream().map(Version::epochs).reduce(VersionVector.EMPTY, VersionVector::max);
    long deadlineNanos = siteClient.getDeadlineNanos(TIMEOUT);
    awaitEpochs(
        required,
        () ->
            checkTerms(
                versions,
                Math.max(deadlineNanos, siteClient.getDeadlineNanos(MIN_TERM_TIMEOUT)),
                () -> awaitDefinitions(onCovered, onFailure),
                onFailure),
        onFailure);
  }

  private void awaitDefinitions(Runnable onCovered, Consumer<Response> onFailure) {
    catalogs.awaitFreshCopy(
        isFresh -> {
          if (isFresh) {
            onCovered.run();
          } else {
            onFailure.accept(Scatter.createNoQuorumFailure(Partitioner.SYSTEM_PARTITION));
          }
        });
  }

  private void checkTerms(
      List<Version> versions,
      long deadlineNanos,
      Runnable onCovered,
      Consumer<Response> onFailure) {
    CoordinatorTermMark.Match match =
        versions.stream()
            .flatMap(version -> version.termMarks().stream())
            .map(epochs::matchTermMark)
            .max(Comparator.naturalOrder())
            .orElse(CoordinatorTermMark.Match.SAME_BRANCH);
    if (match == CoordinatorTermMark.Match.SAME_BRANCH) {
      checkTips(
          versions.stream().flatMap(Version::listTips).distinct().iterator(), onCovered, onFailure);
    } else if (match == CoordinatorTermMark.Match.OTHER_BRANCH) {
      onFailure.accept(OTHER_BRANCH);
    } else if (siteClient.getDeadlineNanos(TERM_POLL_INTERVAL) > deadlineNanos) {
      onFailure.accept(EPOCH_UNREADABLE);
    } else {
      scheduler.schedule(
          TERM_POLL_INTERVAL, () -> checkTerms(versions, deadlineNanos, onCovered, onFailure));
    }
  }

  /** With the epochs of a version admitted, only a rollback can make its tip absent. */
  private void checkTips(
      Iterator<Version.ObservedTip> tips, Runnable onCovered, Consumer<Response> onFailure) {
    if (!tips.hasNext()) {
      onCovered.run();
      return;
    }
    Version.ObservedTip observed = tips.next();
    Scatter.start(
        siteClient,
        observed.partition(),
        ReplicaReply.Checked.class,
        new ReplicaRequest.CheckTip(observed.partition(), observed.tip()),
        reply -> {
          if (reply.isUnchanged()) {
            scheduler.defer(() -> checkTips(tips, onCovered, onFailure));
          } else {
            onFailure.accept(OTHER_BRANCH);
          }
        },
        onFailure);
  }

  /** Runs {@code onCovered} once a published epoch covers {@code version}, or fails on timeout. */
  private void awaitEpochs(
      VersionVector version, Runnable onCovered, Consumer<Response> onFailure) {
    Epoch latest = epochs.getLatestEpoch();
    if (latest != null && latest.vector().covers(version)) {
      onCovered.run();
      return;
    }
    long id = ++waiterCount;
    waiters.put(id, new Waiter(id, version, onCovered, onFailure));
    var timeout =
        new Object() {
          Failure failure = EPOCH_UNREADABLE;
        };
    scheduler.schedule(TIMEOUT, () -> complete(id, timeout.failure));
    // Listeners learn the result, which makes up for a lost push of the epoch.
    epochs.readCurrentEpoch(
        epoch -> timeout.failure = epoch == null ? EPOCH_UNREADABLE : SITE_BEHIND);
  }

  private void onEpoch(Epoch epoch) {
    for (Waiter waiter : List.copyOf(waiters.values())) {
      if (epoch.vector().covers(waiter.version())) {
        // Deferred, so that the partitions, which also listen, learn the epoch first.
        scheduler.defer(() -> complete(waiter.id(), null));
      }
    }
  }

  private void complete(long id, @Nullable Failure failure) {
    Waiter waiter = waiters.remove(id);
    if (waiter != null && failure == null) {
      waiter.onCovered().run();
    } else if (waiter != null) {
      waiter.onFailure().accept(failure);
    }
  }
}

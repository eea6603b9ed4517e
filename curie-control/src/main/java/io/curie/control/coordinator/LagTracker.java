package io.curie.control.coordinator;

import com.google.common.collect.EvictingQueue;
import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.LagStage;
import io.curie.control.api.StageFrontier;
import io.curie.runtime.Address;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures how far the changes of each connected site have come, for the status. */
final class LagTracker {
  private static final long REPORT_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  /** A higher lag is a problem, unless it falls. */
  private static final long MAX_NORMAL_LAG_MILLIS = 5000;

  /** The samples of 10 s, over which a lag must fall by {@link #MIN_DECREASE_MILLIS}. */
  private static final int SAMPLE_COUNT = 21;

  private static final long MIN_DECREASE_MILLIS = 1000;

  /**
   * The age of the oldest write that has not passed {@code stage}, by its origin's clock.
   *
   * @param partition the slowest one, or null if the stage waits for no partition of this site
   */
  record StageLag(LagStage stage, long millis, @Nullable Integer partition) {}

  /**
   * The lag behind one site.
   *
   * @param stages one for each {@link LagStage}, in their order
   * @param isPersistent whether the lag is high and does not fall, although no catch-up explains it
   */
  record SiteLag(List<StageLag> stages, boolean isPersistent) {
    long getVisibleMillis() {
      return stages.stream()
          .filter(lag -> lag.stage() == LagStage.ADMITTED)
          .findFirst()
          .orElseThrow()
          .millis();
    }

    /** Returns the stage that adds the most to its predecessor's lag. */
    StageLag findSlowestStage() {
      StageLag slowest = stages.getFirst();
      long maxAddedMillis = slowest.millis();
      for (int index = 1; index < stages.size(); index++) {
        long addedMillis = stages.get(index).millis() - stages.get(index - 1).millis();
        if (addedMillis > maxAddedMillis) {
          maxAddedMillis = addedMillis;
          slowest = stages.get(index);
        }
      }
      return slowest;
    }
  }

  private record ActorStage(int actor, LagStage stage) {}

  /** The lags of one shard's leaders when its report arrived. */
  private record ShardLags(long arrivalNanos, Map<ActorStage, StageLag> lags) {}

  private final Clock clock;
  private final ControlState state;
  private final ReceivedHistory received;
  private final ProgressTable progress;
  private final List<SiteLink> links;
  private final Map<Address, ShardLags> lagsByShard =
      new TreeMap<>(Comparator.comparingInt(Address::node).thenComparingInt(Address::shard));
  private final Map<Integer, Queue<Long>> samplesBySite = new HashMap<>();

  LagTracker(
      Clock clock,
      ControlState state,
      ReceivedHistory received,
      ProgressTable progress,
      List<SiteLink> links) {
    this.clock = clock;
    this.state = state;
    this.received = received;
    this.progress = progress;
    this.links = links;
  }

  void recordFrontiers(Address shard, List<StageFrontier> frontiers) {
    Map<ActorStage, StageLag> lags = new HashMap<>();
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      for (StageFrontier frontier : frontiers) {
        Long millis =
            update == null || update.actor() != frontier.actor()
                ? null
                : findAgeMillis(link, update, frontier.epoch() + 1);
        if (millis != null) {
          lags.put(
              new ActorStage(frontier.actor(), frontier.stage()),
              new StageLag(frontier.stage(), millis, frontier.partition()));
        }
      }
    }
    lagsByShard.put(shard, new ShardLags(clock.getMonotonicNanos(), lags));
  }

  /** To be called twice a second. */
  void sampleLags() {
    long oldestNanos = clock.getMonotonicNanos() - REPORT_TIMEOUT_NANOS;
    lagsByShard.values().removeIf(shard -> shard.arrivalNanos() < oldestNanos);
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      Long millis =
          update == null || isAwaitingCatchUp(update.actor())
              ? null
              : findVisibleMillis(link, update);
      if (millis == null) {
        samplesBySite.remove(link.getSite());
      } else {
        samplesBySite
            .computeIfAbsent(link.getSite(), _ -> EvictingQueue.create(SAMPLE_COUNT))
            .add(millis);
      }
    }
  }

  /** Returns the lags behind the connected sites, by site index, as far as they are known. */
  Map<Integer, SiteLag> measureLags() {
    Map<Integer, SiteLag> lagsBySite = new TreeMap<>();
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      Long visibleMillis = update == null ? null : findVisibleMillis(link, update);
      if (update != null && visibleMillis != null) {
        List<StageLag> stages = listStages(link, update, visibleMillis);
        lagsBySite.put(link.getSite(), new SiteLag(stages, isPersistent(link.getSite())));
      }
    }
    return lagsBySite;
  }

  /**
   * Returns how long ago the oldest epoch of this site ended that a connected site has not
   * admitted. A site in a catch-up does not count, because a pause of the writes would not end that
   * sooner.
   */
  long measureOutboundMillis() {
    int actor = state.getEpoch().actor();
    long lagMillis = 0;
    for (SiteLink link : links) {
      PeerUpdate update = link.findSourceUpdate();
      EpochSummary successor =
          update == null || update.catchUp().rounds().isTransferring()
              ? null
              : findSummary(actor, update.vector().get(actor) + 2);
      if (successor != null) {
        lagMillis = Math.max(lagMillis, clock.getWallMillis() - successor.wallMillis());
      }
    }
    return lagMillis;
  }

  /** The shards' reports are up to a second old, so the stages' order bounds their lags. */
  private List<StageLag> listStages(SiteLink link, PeerUpdate update, long visibleMillis) {
    List<StageLag> stages = new ArrayList<>();
    long previousMillis = 0;
    for (LagStage stage : LagStage.values()) {
      StageLag lag =
          switch (stage) {
            case ENDED -> {
              Long millis = findAgeMillis(link, update, update.getEpoch());
              yield new StageLag(stage, millis == null ? 0 : millis, null);
            }
            case ADMITTED ->
                new StageLag(stage, visibleMillis, progress.findSlowestPartition(update.actor()));
            case SEALED, SENT, STAGED, MERGED -> findSlowestLeader(update.actor(), stage);
          };
      long millis = stage == LagStage.MERGED ? lag.millis() : Math.min(lag.millis(), visibleMillis);
      previousMillis = Math.max(previousMillis, millis);
      stages.add(new StageLag(stage, previousMillis, lag.partition()));
    }
    return stages;
  }

  private StageLag findSlowestLeader(int actor, LagStage stage) {
    var key = new ActorStage(actor, stage);
    var unknown = new StageLag(stage, 0, null);
    return lagsByShard.values().stream()
        .map(shard -> shard.lags().getOrDefault(key, unknown))
        .max(Comparator.comparingLong(StageLag::millis))
        .orElse(unknown);
  }

  private boolean isPersistent(int site) {
    Queue<Long> samples = samplesBySite.get(site);
    if (samples == null || samples.size() < SAMPLE_COUNT) {
      return false;
    }
    long millis = List.copyOf(samples).getLast();
    return millis > MAX_NORMAL_LAG_MILLIS && millis > samples.element() - MIN_DECREASE_MILLIS;
  }

  private boolean isAwaitingCatchUp(int actor) {
    Epoch epoch = state.getEpoch();
    CatchUp catchUp = epoch.catchUp();
    return catchUp != null && catchUp.vectorAfter().get(actor) > epoch.vector().get(actor);
  }

  private @Nullable Long findVisibleMillis(SiteLink link, PeerUpdate update) {
    return findAgeMillis(link, update, state.getEpoch().vector().get(update.actor()) + 1);
  }

  /** Returns the time since the site of {@code link} started {@code epoch}, or null if unknown. */
  private @Nullable Long findAgeMillis(SiteLink link, PeerUpdate update, long epoch) {
    EpochSummary summary = findSummary(update.actor(), Math.min(epoch, update.getEpoch()));
    Long offsetMillis = link.findMinClockOffsetMillis();
    if (summary == null || offsetMillis == null) {
      return null;
    }
    long originMillis = TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos()) + offsetMillis;
    return Math.max(0, originMillis - summary.wallMillis());
  }

  private @Nullable EpochSummary findSummary(int actor, long epoch) {
    if (received.getContiguousEnd(actor, epoch - 1) >= epoch) {
      return received.getSummary(actor, epoch);
    }
    List<byte[]> admitted = state.readSpan(actor, epoch, /* limit= */ 1).summaries();
    return admitted.isEmpty() ? null : EpochSummary.fromBytes(admitted.getFirst());
  }
}

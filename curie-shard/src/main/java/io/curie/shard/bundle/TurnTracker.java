package io.curie.shard.bundle;

import io.curie.protocol.QueryRotation;
import io.curie.protocol.QuerySchedule;
import io.curie.runtime.Address;
import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest.ReportQueryLoad;
import io.curie.shard.rpc.ReplicaSelector;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This shard's knowledge of the turns. While it has queries, it reports their load to the site's
 * {@link TurnPlanner}, whose reply is the schedule. An idle site sends nothing.
 */
final class TurnTracker {
  /** Its leader plans the turns. */
  private static final int PLANNING_PARTITION = 0;

  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);
  private static final long PARTITION_LIST_LIFETIME_MICROS = 500_000;

  private final SiteClient siteClient;
  private final Environment environment;
  private final ReplicaSelector selector;
  private final QueryRotation rotation;
  private final TurnPlanner planner = new TurnPlanner();

  /** It makes the planner's monotonic clock agree with clients' wall clocks, at least at first. */
  private final long wallOffsetMicros;

  private List<Integer> turnPartitions = List.of();
  private long turnPartitionsExpiryMicros = Long.MIN_VALUE;
  private long queryCount;
  private long readCount;
  private long bundleCount;
  private long callMicros;

  TurnTracker(SiteClient siteClient) {
    this.siteClient = siteClient;
    environment = siteClient.environment();
    selector = siteClient.selector();
    Clock clock = environment.clock();
    wallOffsetMicros = clock.getWallMillis() * 1000 + 500 - getNowMicros();
    rotation = new QueryRotation(wallOffsetMicros);
  }

  long getNowMicros() {
    return environment.clock().getMonotonicNanos() / 1000;
  }

  /** Counts a query or a count that a client has sent to this shard. */
  void recordQuery() {
    queryCount++;
    reportIfDue();
  }

  /** Counts a bundle that this shard has sent, and the duration of its median call. */
  void recordBundle(int bundledReadCount, long medianCallMicros) {
    readCount += bundledReadCount;
    bundleCount++;
    callMicros += medianCallMicros;
  }

  QuerySchedule getSchedule() {
    reportIfDue();
    return rotation.getSchedule(getNowMicros());
  }

  /** Returns the shard that collects a read that is sent now, or null without turns. */
  @Nullable Address findCollector() {
    int partition = rotation.selectPartition(getNowMicros());
    return partition < 0 ? null : selector.selectLeader(partition);
  }

  boolean isOwnTurn(QuerySchedule schedule, long turn) {
    return selector.selectLeader(schedule.getPartition(turn)).equals(environment.address());
  }

  /** Serves a report as the site's planner. */
  QuerySchedule planTurns(ReportQueryLoad report) {
    long nowMicros = getNowMicros();
    int turnMicros =
        planner.updateTurn(
            new TurnPlanner.Load(
                report.queryCount(), report.readCount(), report.bundleCount(), report.callMicros()),
            nowMicros);
    if (environment.tuning().queryTurnMicros() > 0) {
      turnMicros = environment.tuning().queryTurnMicros();
    }
    if (turnMicros == 0 || !selector.hasLayout()) {
      return QuerySchedule.NO_TURNS;
    }
    if (nowMicros >= turnPartitionsExpiryMicros) {
      turnPartitionsExpiryMicros = nowMicros + PARTITION_LIST_LIFETIME_MICROS;
      turnPartitions =
          TurnPlanner.listTurnPartitions(
              selector.getTopology(), environment.address().site(), selector::hasFullWeight);
    }
    return new QuerySchedule(turnMicros, nowMicros + wallOffsetMicros, turnPartitions);
  }

  private void reportIfDue() {
    long sentMicros = getNowMicros();
    if (!rotation.startRefreshIfDue(sentMicros)) {
      return;
    }
    var report = new ReportQueryLoad(queryCount, readCount, bundleCount, callMicros);
    queryCount = 0;
    readCount = 0;
    bundleCount = 0;
    callMicros = 0;
    siteClient
        .calls()
        .call(
            selector.selectLeader(PLANNING_PARTITION),
            report,
            siteClient.getDeadlineNanos(REPORT_TIMEOUT),
            reply -> {
              if (reply instanceof ReplicaReply.Schedule(QuerySchedule schedule)) {
                rotation.updateSchedule(schedule, sentMicros, getNowMicros());
              }
            });
  }
}

package io.curie.shard.admin;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.RecordKey;
import io.curie.partition.history.HistoryIndex;
import io.curie.partition.scrub.TableDigest;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.Limits;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import io.curie.shard.rpc.CallClient;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaReply.VerificationProgress;
import io.curie.shard.rpc.ReplicaReply.VerificationState;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.SiteClient;
import io.curie.shard.rpc.VerificationReport;
import io.curie.shard.rpc.VerificationReport.IndexMismatch;
import io.curie.shard.rpc.VerificationReport.ReplicaDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The {@code verify} operation: checks every replica in the site, not just those that reads use.
 */
public final class SiteVerification {
  private static final Duration TIMEOUT = Duration.ofHours(12);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(2);

  /** The shards of one verification report ages that differ by less than this. */
  private static final Duration MAX_START_SPREAD = Duration.ofSeconds(5);

  private static final VerificationProgress NO_REMAINDER = new VerificationProgress(0, 0);

  /** History that expires within this time is not compared, since the sites' clocks differ. */
  private static final Duration EXPIRY_MARGIN = Duration.ofHours(1);

  private SiteVerification() {}

  public static void execute(
      SiteClient siteClient,
      AdminOperation operation,
      AdminArguments arguments,
      Consumer<Response> callback) {
    if (operation == AdminOperation.VERIFY) {
      start(siteClient, arguments, callback);
      return;
    }
    arguments.checkNames();
    siteClient.broadcast(
        shard ->
            siteClient.environment().canSend(shard, FormatVersion.V6)
                ? new ReplicaRequest.ReadVerificationState()
                : new ReplicaRequest.ReadVerificationProgress(),
        PROGRESS_TIMEOUT,
        replies -> callback.accept(new Response.Admin(describeProgress(siteClient, replies))));
  }

  private static Value describeProgress(SiteClient siteClient, Map<Address, ReplicaReply> replies) {
    Map<Integer, VerificationProgress> remaindersByNode = new TreeMap<>();
    Set<Integer> silentNodes = new TreeSet<>();
    replies.forEach(
        (shard, reply) -> {
          VerificationProgress progress =
              switch (reply) {
                case VerificationProgress counts -> counts;
                case VerificationState state ->
                    new VerificationProgress(state.replicaCount(), state.indexCount());
                default -> null;
              };
          if (progress == null) {
            silentNodes.add(shard.node());
          } else if (!progress.equals(NO_REMAINDER)) {
            remaindersByNode.merge(shard.node(), progress, SiteVerification::addProgress);
          }
        });
    Map<String, Object> members =
        describeCounts(
            remaindersByNode.values().stream().reduce(NO_REMAINDER, SiteVerification::addProgress));
    List<Object> unfinishedNodes = new ArrayList<>();
    remaindersByNode.forEach(
        (node, progress) -> {
          Map<String, Object> counts = describeCounts(progress);
          counts.put("node", node);
          unfinishedNodes.add(counts);
        });
    members.put("unfinished_nodes", unfinishedNodes);
    members.put("silent_nodes", List.copyOf(silentNodes));
    Map<Address, ReplicaReply> reports = selectLatestReports(replies);
    if (!reports.isEmpty()) {
      members.put("partial_result", summarize(siteClient, reports));
    }
    return Value.from(members);
  }

  private static VerificationProgress addProgress(
      VerificationProgress first, VerificationProgress second) {
    return new VerificationProgress(
        first.replicaCount() + second.replicaCount(), first.indexCount() + second.indexCount());
  }

  private static Map<String, Object> describeCounts(VerificationProgress progress) {
    return new TreeMap<>(
        Map.of(
            "remaining_replica_count", progress.replicaCount(),
            "remaining_index_count", progress.indexCount()));
  }

  /** Leaves out the report of a shard that has missed the latest verification. */
  private static Map<Address, ReplicaReply> selectLatestReports(
      Map<Address, ReplicaReply> replies) {
    long minAgeMillis = Long.MAX_VALUE;
    for (ReplicaReply reply : replies.values()) {
      if (reply instanceof VerificationState state && state.report() != null) {
        minAgeMillis = Math.min(minAgeMillis, state.ageMillis());
      }
    }
    Map<Address, ReplicaReply> reports = new LinkedHashMap<>();
    for (Map.Entry<Address, ReplicaReply> reply : replies.entrySet()) {
      if (reply.getValue() instanceof VerificationState state
          && state.report() != null
          && state.ageMillis() - minAgeMillis <= MAX_START_SPREAD.toMillis()) {
        reports.put(reply.getKey(), state.report());
      }
    }
    return reports;
  }

  private static void start(
      SiteClient siteClient, AdminArguments arguments, Consumer<Response> callback) {
    arguments.checkNames("tables");
    List<String> tables =
        arguments.contains("tables")
            ? arguments.getStrings("tables").stream().distinct().toList()
            : List.of();
    tables.forEach(table -> Limits.checkName("element of tables", table));
    int firstHistoryDay =
        HistoryIndex.getDay(
            siteClient.environment().siteClock().getWallMillis() + EXPIRY_MARGIN.toMillis());
    siteClient.broadcast(
        shard ->
            new ReplicaRequest.VerifyShard(
                siteClient.selector().getPartitions(shard), tables, firstHistoryDay),
        TIMEOUT,
        replies -> {
          if (replies.containsValue(new ReplicaReply.Failed(CallClient.CANCELLED))) {
            callback.accept(CallClient.CANCELLED);
          } else if (replies.values().stream().anyMatch(SiteVerification::isOverloaded)) {
            callback.accept(
                new Response.Failure(
                    ErrorCode.OVERLOADED, "a shard is overloaded, or runs another verify"));
          } else {
            callback.accept(new Response.Admin(summarize(siteClient, replies)));
          }
        });
  }

  private static boolean isOverloaded(ReplicaReply reply) {
    return reply instanceof ReplicaReply.Failed failed
        && failed.failure().code() == ErrorCode.OVERLOADED;
  }

  private static Value summarize(SiteClient siteClient, Map<Address, ReplicaReply> replies) {
    int partitionCount = siteClient.environment().cluster().partitionCount();
    List<List<ReplicaDigest>> digestsByPartition = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      digestsByPartition.add(new ArrayList<>());
    }
    List<Object> indexMismatches = new ArrayList<>();
    Set<Object> buildingIndexes = new LinkedHashSet<>();
    replies.forEach(
        (shard, reply) -> {
          if (reply instanceof VerificationReport report) {
            report.digests().forEach(each -> digestsByPartition.get(each.partition()).add(each));
            report.mismatches().forEach(each -> indexMismatches.add(describe(shard, each)));
            report
                .buildingIndexes()
                .forEach(
                    index ->
                        buildingIndexes.add(Map.of("table", index.table(), "index", index.name())));
          }
        });
    List<Integer> diverged = new ArrayList<>();
    List<Integer> unverified = new ArrayList<>();
    long tombstoneCount = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      List<ReplicaDigest> digests = digestsByPartition.get(partition);
      long positionCount = digests.stream().map(ReplicaDigest::changePosition).distinct().count();
      long stateCount =
          digests.stream()
              .map(each -> List.of(each.changePosition(), each.tables()))
              .distinct()
              .count();
      tombstoneCount += digests.stream().mapToLong(ReplicaDigest::tombstoneCount).max().orElse(0);
      if (stateCount > positionCount) {
        diverged.add(partition);
      } else if (positionCount > 1
          || digests.size() < siteClient.selector().countReplicas(partition)) {
        unverified.add(partition);
      }
    }
    return Value.from(
        Map.of(
            "consistent",
            indexMismatches.isEmpty() && diverged.isEmpty(),
            "index_mismatches",
            indexMismatches,
            "diverged_partitions",
            diverged,
            "unverified_partitions",
            unverified,
            "building_indexes",
            List.copyOf(buildingIndexes),
            "partition_digests",
            digestsByPartition.stream().map(SiteVerification::describeNewest).toList(),
            "tombstone_count",
            tombstoneCount));
  }

  /** Returns the hashes of the newest replica by table, or a null value if none has answered. */
  private static Value describeNewest(List<ReplicaDigest> replicas) {
    if (replicas.isEmpty()) {
      return Value.NULL;
    }
    Map<String, Object> tables = new TreeMap<>();
    ReplicaDigest newest =
        Collections.max(replicas, Comparator.comparingLong(ReplicaDigest::changePosition));
    for (TableDigest table : newest.tables()) {
      tables.put(
          table.table(),
          Map.of("digest", Long.toHexString(table.digest()), "record_count", table.recordCount()));
    }
    return Value.from(tables);
  }

  private static Map<String, Object> describe(Address shard, IndexMismatch mismatch) {
    return Map.of(
        "node", shard.node(),
        "table", mismatch.index().table(),
        "index", mismatch.index().name(),
        "keys", mismatch.keys().stream().map(RecordKey::getKey).toList());
  }
}

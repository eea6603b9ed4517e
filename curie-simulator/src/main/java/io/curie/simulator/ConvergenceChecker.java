package io.curie.simulator;

import static java.util.Objects.requireNonNull;

import io.curie.crdt.CrdtRecord;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.records.RecordCursor;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that a cluster without faults or writes reaches one state, and then prunes metadata. */
final class ConvergenceChecker {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final long MIN_IDLE_EPOCH_NANOS = Duration.ofMillis(100).toNanos();
  private static final Value NO_ARGUMENTS = Value.from(Map.of());

  private final SimulatedCluster cluster;
  private final int siteCount;
  private final long[] lastEpochs;
  private final long[] lastStatusNanos;
  private final List<List<RecordData>> siteRecords = new ArrayList<>();

  ConvergenceChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    siteCount = cluster.getSiteCount();
    lastEpochs = new long[siteCount];
    lastStatusNanos = new long[siteCount];
  }

  /**
   * Runs the cluster until it has converged, and returns its records.
   *
   * @param extraCheck returns what else differs from the given records, or null
   */
  Map<String, RecordBody> awaitConvergence(
      Function<Map<String, RecordBody>, @Nullable String> extraCheck) {
    long deadlineNanos = cluster.getEvents().getNowNanos() + TIMEOUT.toNanos();
    while (true) {
      cluster.getEvents().runFor(POLL_INTERVAL);
      String difference = findDifference(extraCheck);
      if (difference == null) {
        return decodeRecords(siteRecords.getFirst());
      }
      cluster.log(() -> "not converged: " + difference);
      if (cluster.getEvents().getNowNanos() > deadlineNanos) {
        for (int site = 0; site < siteCount; site++) {
          Response status = cluster.call(site, new Request.Admin("status", NO_ARGUMENTS));
          cluster.log(status::toString);
        }
        throw new Violation("liveness", difference);
      }
    }
  }

  private @Nullable String findDifference(
      Function<Map<String, RecordBody>, @Nullable String> extraCheck) {
    siteRecords.clear();
    List<IntFunction<@Nullable String>> checks =
        List.of(
            this::checkStatus,
            this::checkStores,
            this::checkRecords,
            this::checkIndex,
            this::checkReplicas);
    for (IntFunction<@Nullable String> check : checks) {
      for (int site = 0; site < siteCount; site++) {
        String difference = check.apply(site);
        if (difference != null) {
          return difference + " in site=" + site;
        }
      }
    }
    return extraCheck.apply(decodeRecords(siteRecords.getFirst()));
  }

  private @Nullable String checkStatus(int site) {
    if (!(cluster.call(site, new Request.Admin("status", NO_ARGUMENTS))
        instanceof Response.Admin(Value.ObjectValue status))) {
      return "no status";
    }
    if (!getMember(status, "state").asString().equals("healthy")) {
      return "state=" + getMember(status, "state").asString();
    }
    if (getMember(status, "partitions.moving_count").asLong() != 0) {
      return "replicas are moving";
    }
    if (getMember(status, "partitions.backlog_bytes").asLong() != 0) {
      return "the backlog is not empty";
    }
    long epoch = getMember(status, "epoch").asLong();
    long nowNanos = cluster.getEvents().getNowNanos();
    boolean isIdle =
        (epoch - lastEpochs[site]) * MIN_IDLE_EPOCH_NANOS <= nowNanos - lastStatusNanos[site];
    lastEpochs[site] = epoch;
    lastStatusNanos[site] = nowNanos;
    if (!isIdle) {
      return "epochs start without work";
    }
    for (Value peer : getMember(status, "peers").asList()) {
      if (!getMember(peer, "link").asString().equals("up")
          || getMember(peer, "sending_catch_up").asBoolean()
          || !getMember(peer, "catch_up").equals(Value.NULL)) {
        return "a link is down or has a catch-up";
      }
    }
    return null;
  }

  private @Nullable String checkStores(int site) {

    for (SimulatedNode node : cluster.getNodes(site)) {
      if (!node.isReady()) {
        return "a node is not ready: " + node;
      }
      for (Store store : node.getStores()) {
        for (StoreTable table : List.of(StoreTable.STAGING, StoreTable.CHANGES)) {
          try (StoreCursor cursor = store.openCursor(table, new byte[0], null, false)) {
            if (cursor.next()) {
              return table + " is not empty on " + node;
            }
          }
        }
        if (hasOrphanFloors(store)) {
          return "floors remain on " + node;
        }
      }
    }
    return null;
  }

  private boolean hasOrphanFloors(Store store) {
    for (int partition = 0; partition < cluster.getSettings().partitionCount(); partition++) {
      try (var cursor = new RecordCursor(store, partition, null, null)) {
        while (cursor.next()) {
          CrdtRecord record = cursor.getRecord();
          if (!record.pruneFloors((_, _) -> true).equals(record)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private @Nullable String checkRecords(int site) {
    List<RecordData> records = new ArrayList<>();
    byte[] cursor = null;
    do {
      Response response = cluster.call(site, new Request.Scan(Schema.TABLE, 10_000, cursor, null));
      if (!(response instanceof Response.RecordPage page)) {
        return "the scan failed with " + response;
      }
      records.addAll(page.records());
      cursor = page.cursor();
    } while (cursor != null);
    siteRecords.add(records);
    Map<String, RecordBody> expected = decodeRecords(siteRecords.getFirst());
    Map<String, RecordBody> actual = decodeRecords(records);
    return Stream.concat(expected.keySet().stream(), actual.keySet().stream())
        .filter(key -> !Objects.equals(expected.get(key), actual.get(key)))
        .findFirst()
        .map(
            key ->
                "records differ: key="
                    + key
                    + " is "
                    + expected.get(key)
                    + " in site=0 and "
                    + actual.get(key))
        .orElse(null);
  }

  private @Nullable String checkIndex(int site) {
    Map<String, RecordBody> records = decodeRecords(siteRecords.get(site));
    for (Value status : Schema.STATUSES) {
      var query =
          new Request.Query(
              Schema.TABLE,
              Schema.INDEX,
              Where.equal("status", status),
              Order.ANY,
              10_000,
              null,
              null);
      Response response = cluster.call(site, query);
      List<String> expected = new ArrayList<>(records.keySet());
      expected.removeIf(
          key -> !status.equals(requireNonNull(records.get(key)).fields().get(Schema.STATUS)));
      if (!(response instanceof Response.QueryPage page)
          || page.indexing()
          || !page.keys().stream().sorted().toList().equals(expected)) {
        return "the index differs from the scan: " + response;
      }
    }
    return null;
  }

  private @Nullable String checkReplicas(int site) {
    Response response = cluster.call(site, new Request.Admin("verify", NO_ARGUMENTS));
    if (!(response instanceof Response.Admin(Value result))) {
      return "verify failed with " + response;
    }
    if (!getMember(result, "consistent").asBoolean()) {
      throw new Violation("replicas", "site=" + site + " " + result);
    }
    if (!getMember(result, "unverified_partitions").asList().isEmpty()) {
      return "replicas are unverified";
    }
    // The scrub may have repaired a divergence before verify could see it.
    if (cluster.call(site, new Request.Admin("status", NO_ARGUMENTS))
            instanceof Response.Admin(Value status)
        && getMember(status, "scrub") instanceof Value.ObjectValue scrub
        && getMember(scrub, "replica_mismatch_count").asLong()
                + getMember(scrub, "index_mismatch_count").asLong()
            > 0) {
      throw new Violation("replicas", "site=" + site + " scrub=" + scrub);
    }
    for (SimulatedNode node : cluster.getNodes(site)) {
      var request = new Request.Admin("node.ok_to_stop", Value.from(Map.of("id", node.getId())));
      if (!(cluster.call(site, request) instanceof Response.Admin(Value answer))
          || !getMember(answer, "ok").asBoolean()) {
        return "a replica lags, so that " + node + " cannot stop";
      }
    }
    return null;
  }

  private static Value getMember(Value object, String path) {
    return requireNonNull(((Value.ObjectValue) object).get(FieldPath.parse(path)), path);
  }

  private static Map<String, RecordBody> decodeRecords(List<RecordData> records) {
    Map<String, RecordBody> bodies = new TreeMap<>();
    records.forEach(record -> bodies.put(record.key(), record.decodeBody()));
    return bodies;
  }
}

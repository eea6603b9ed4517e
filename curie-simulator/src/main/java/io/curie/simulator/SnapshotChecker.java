package io.curie.simulator;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Order;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Opens snapshots in each site. A slow scan of one must be a causally consistent state with all
 * earlier writes, and each later read must agree with that scan, except for erasures.
 */
final class SnapshotChecker {
  private static final int READ_COUNT = 12;

  private final SimulatedCluster cluster;
  private final History history;
  private final List<String> keys;
  private final RandomSource random;

  private long endNanos;

  SnapshotChecker(
      SimulatedCluster cluster, History history, List<String> keys, RandomSource random) {
    this.cluster = cluster;
    this.history = history;
    this.keys = keys;
    this.random = random;
  }

  void start(Duration duration, IntFunction<SiteClient> clientFactory) {
    endNanos = cluster.getEvents().getNowNanos() + duration.toNanos();
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      scheduleSnapshot(site, clientFactory);
    }
  }

  /** The interval keeps the open and the abandoned snapshots below the site's limit. */
  private void scheduleSnapshot(int site, IntFunction<SiteClient> clientFactory) {
    cluster
        .getEvents()
        .schedule(
            Duration.ofSeconds(4).plus(random.nextMillis(1, 8000)),
            () -> {
              if (cluster.getEvents().getNowNanos() < endNanos) {
                new Reader(clientFactory.apply(site)).openSnapshot();
                scheduleSnapshot(site, clientFactory);
              }
            });
  }

  private final class Reader {
    final SiteClient client;
    final History.Read read;
    final Map<String, RecordData> scanned = new TreeMap<>();
    byte[] token = {};
    int remainingReadCount = READ_COUNT;

    Reader(SiteClient client) {
      this.client = client;
      read = history.startRead(client.getSite(), null);
    }

    void openSnapshot() {
      client.submit(
          new SnapshotRequest.Open(SnapshotRequest.MIN_LEASE_SECONDS),
          response -> {
            if (response instanceof Response.SnapshotInfo info) {
              token = info.snapshot();
              client.schedule(random.nextMillis(1, 2000), () -> scanPage(null));
            }
          });
    }

    /** After a failure, {@code onSuccess} does not run, and the lease ends the snapshot. */
    void submit(Request request, Consumer<Response> onSuccess) {
      if (cluster.getEvents().getNowNanos() >= endNanos) {
        return;
      }
      client.submit(
          new SnapshotRequest.Read(token, request),
          response -> {
            if (!(response instanceof Response.Failure failure)
                || failure.code() == ErrorCode.NOT_FOUND) {
              onSuccess.accept(response);
            } else if (failure.code() == ErrorCode.SNAPSHOT_EXPIRED) {
              boolean readsIndex =
                  request instanceof Request.Query || request instanceof Request.Count;
              if (readsIndex && history.mayPrecedeErasure(read)) {
                scheduleRead();
              } else if (!client.mayHaveLostSnapshot(read.startNanos())) {
                throw createViolation("expired, although two replicas had to have it: " + failure);
              }
            }
          });
    }

    void scanPage(byte @Nullable [] cursor) {
      submit(
          new Request.Scan(Schema.TABLE, drawLimit(), cursor, null),
          response -> {
            var page = (Response.RecordPage) response;
            for (RecordData record : page.records()) {
              if (scanned.put(record.key(), record) != null) {
                throw createViolation("returned key=" + record.key() + " twice");
              }
            }
            if (page.cursor() != null) {
              client.schedule(random.nextMillis(1, 100), () -> scanPage(page.cursor()));
              return;
            }
            List<String> checkedKeys =
                keys.stream()
                    .filter(key -> scanned.containsKey(key) || !history.mayBeErased(key))
                    .toList();
            List<@Nullable RecordData> records = new ArrayList<>();
            checkedKeys.forEach(key -> records.add(scanned.get(key)));
            history.checkBatches(read, checkedKeys, records);
            history.checkRecords(read, checkedKeys, records);
            scheduleRead();
          });
    }

    void scheduleRead() {
      if (remainingReadCount-- == 0) {
        client.submit(new SnapshotRequest.Close(token), _ -> {});
        return;
      }
      client.schedule(
          random.nextMillis(1, 2000),
          () -> {
            switch (random.nextInt(4)) {
              case 0 -> getRecord(random.chooseElement(keys));
              case 1 -> getRecords();
              case 2 -> countByStatus();
              default ->
                  queryPage(
                      random.chooseElement(List.of(Order.values())),
                      random.nextBoolean(),
                      null,
                      new ArrayList<>());
            }
          });
    }

    void getRecord(String key) {
      History.Read liveRead = history.startRead(client.getSite(), null);
      submit(
          new Request.Get(Schema.TABLE, key, null),
          response -> {
            checkRecord(
                liveRead, key, response instanceof Response.Found found ? found.record() : null);
            scheduleRead();
          });
    }

    void getRecords() {
      History.Read liveRead = history.startRead(client.getSite(), null);
      submit(
          new Request.MultiGet(Schema.TABLE, keys, null),
          response -> {
            for (int index = 0; index < keys.size(); index++) {
              checkRecord(
                  liveRead, keys.get(index), ((Response.Records) response).records().get(index));
            }
            scheduleRead();
          });
    }

    void checkRecord(History.Read liveRead, String key, @Nullable RecordData record) {
      RecordData expected = scanned.get(key);
      if (record != null && history.isErased(liveRead, key)) {
        throw createViolation("returned erased key=" + key);
      }
      boolean isValid =
          record == null
              ? expected == null || history.mayBeErased(key)
              : expected != null && Arrays.equals(record.body(), expected.body());
      if (!isValid) {
        throw createViolation("changed key=" + key);
      }
    }

    void countByStatus() {
      submit(
          new Request.Count(Schema.TABLE, Schema.INDEX, QueryChecker.ANY_STATUS, Schema.STATUS),
          response -> {
            Map<Value, Long> counts = new HashMap<>();
            ((Response.Counts) response)
                .groups()
                .forEach(group -> counts.put(group.value(), group.count()));
            Map<Value, Long> expected = new HashMap<>();
            listStatuses().values().forEach(status -> expected.merge(status, 1L, Long::sum));
            if (!counts.equals(expected)) {
              throw createViolation("has counts=" + counts + ", but its scan has " + expected);
            }
            scheduleRead();
          });
    }

    void queryPage(Order order, boolean hasRecords, byte @Nullable [] cursor, List<String> hits) {
      History.Read liveRead = history.startRead(client.getSite(), null);
      submit(
          new Request.Query(
              Schema.TABLE,
              Schema.INDEX,
              QueryChecker.ANY_STATUS,
              order,
              drawLimit(),
              cursor,
              hasRecords ? Schema.FIELDS : null),
          response -> {
            var page = (Response.QueryPage) response;
            hits.addAll(page.keys());
            if (page.keys().stream().anyMatch(key -> history.isErased(liveRead, key))) {
              throw createViolation("listed an erased key among " + page.keys());
            }
            for (RecordData record :
                Objects.requireNonNullElse(page.records(), List.<RecordData>of())) {
              if (!Objects.equals(findStatus(record), listStatuses().get(record.key()))) {
                throw createViolation("changed the status of key=" + record.key());
              }
            }
            if (page.cursor() != null) {
              queryPage(order, hasRecords, page.cursor(), hits);
            } else if (hits.stream()
                .sorted()
                .toList()
                .equals(List.copyOf(listStatuses().keySet()))) {
              scheduleRead();
            } else {
              throw createViolation("has hits=" + hits + ", but its scan has " + listStatuses());
            }
          });
    }

    Map<String, Value> listStatuses() {
      Map<String, Value> statuses = new TreeMap<>();
      scanned.forEach((key, record) -> statuses.compute(key, (_, _) -> findStatus(record)));
      return statuses;
    }

    int drawLimit() {
      return (int) random.nextLogUniform(1 + keys.size() / 10, 100);
    }

    Violation createViolation(String details) {
      return new Violation(
          "snapshot",
          "the snapshot of site=%d from %.3f s %s"
              .formatted(read.site(), read.startNanos() / 1e9, details));
    }
  }

  private static @Nullable Value findStatus(RecordData record) {
    return record.decodeBody().fields().get(Schema.STATUS);
  }
}

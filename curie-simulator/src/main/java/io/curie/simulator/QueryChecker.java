package io.curie.simulator;

import io.curie.protocol.Order;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs paged queries, paged scans and counts, and checks them against the {@link History}. */
final class QueryChecker {
  /** A query misses no change older than this, unless it reports {@code indexing}. */
  private static final long INDEX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final History history;
  private final List<String> keys;
  private final RandomSource random;

  QueryChecker(History history, List<String> keys, RandomSource random) {
    this.history = history;
    this.keys = keys;
    this.random = random;
  }

  void startQuery(SiteClient client) {
    var pages = new QueryPages(client, random.chooseElement(Schema.STATUSES));
    pages.requestPage(null);
  }

  void startScanOrCount(SiteClient client) {
    History.Read read = history.startRead(client.getSite(), null);
    if (random.nextBoolean(0.3)) {
      requestScanPage(client, read, null, new HashSet<>());
      return;
    }
    Value status = random.chooseElement(Schema.STATUSES);
    client.submit(
        new Request.Count(Schema.TABLE, Schema.INDEX, Where.equal("status", status), null),
        response -> {
          if (response instanceof Response.Counts counts && !counts.indexing()) {
            int min = listSettledKeys(read, status::equals).size();
            int max = keys.size() - listSettledKeys(read, other -> !status.equals(other)).size();
            if (counts.count() < min || counts.count() > max) {
              throw new Violation(
                  "index",
                  "site=%d count=%d of %s is outside [%d, %d]"
                      .formatted(read.site(), counts.count(), status, min, max));
            }
          }
        });
  }

  private void requestScanPage(
      SiteClient client, History.Read read, byte @Nullable [] cursor, Set<String> returnedKeys) {
    client.submit(
        new Request.Scan(Schema.TABLE, drawLimit(), cursor, null),
        response -> {
          if (!(response instanceof Response.RecordPage page)) {
            return;
          }
          for (RecordData record : page.records()) {
            history.checkRecord(read, record.key(), record);
            if (!returnedKeys.add(record.key())) {
              throw new Violation("scan", "key=" + record.key() + " was returned twice");
            }
          }
          if (page.cursor() != null) {
            requestScanPage(client, read, page.cursor(), returnedKeys);
          } else {
            keys.stream()
                .filter(key -> !returnedKeys.contains(key))
                .forEach(key -> history.checkRecord(read, key, null));
          }
        });
  }

  private int drawLimit() {
    return (int) random.nextLogUniform(2, 100);
  }

  /** Returns the keys whose status matches and was constant from a second before {@code read}. */
  private List<String> listSettledKeys(History.Read read, Predicate<@Nullable Value> filter) {
    List<String> settledKeys = new ArrayList<>();
    for (String key : keys) {
      History.SettledRead settled = history.findSettledRead(read.site(), key);
      if (settled != null
          && settled.endNanos() <= read.startNanos() - INDEX_DELAY_NANOS
          && filter.test(settled.status())) {
        settledKeys.add(key);
      }
    }
    return settledKeys;
  }

  private final class QueryPages {
    final SiteClient client;
    final Value status;
    final History.Read read;
    final Order order = random.chooseElement(List.of(Order.values()));
    final boolean hasRecords = random.nextBoolean();
    final List<String> hits = new ArrayList<>();
    boolean wasIndexing;

    QueryPages(SiteClient client, Value status) {
      this.client = client;
      this.status = status;
      read = history.startRead(client.getSite(), null);
    }

    void requestPage(byte @Nullable [] cursor) {
      var query =
          new Request.Query(
              Schema.TABLE,
              Schema.INDEX,
              Where.equal("status", status),
              order,
              drawLimit(),
              cursor,
              hasRecords ? Schema.FIELDS : null);
      client.submit(
          query,
          response -> {
            if (response instanceof Response.QueryPage page) {
              receivePage(page);
            }
          });
    }

    void receivePage(Response.QueryPage page) {
      hits.addAll(page.keys());
      wasIndexing |= page.indexing();
      for (RecordData record : Objects.requireNonNullElse(page.records(), List.<RecordData>of())) {
        history.checkRecord(read, record.key(), record);
        if (!status.equals(record.decodeBody().fields().get(Schema.STATUS))) {
          throw createViolation(record.key(), "has a record that does not match");
        }
      }
      for (String key : listSettledKeys(read, other -> !status.equals(other))) {
        if (hits.contains(key)) {
          throw createViolation(key, "does not match");
        }
      }
      if (page.cursor() != null) {
        requestPage(page.cursor());
      } else if (!wasIndexing) {
        for (String key : listSettledKeys(read, status::equals)) {
          if (Collections.frequency(hits, key) != 1) {
            throw createViolation(key, "is not returned exactly once");
          }
        }
      }
    }

    Violation createViolation(String key, String details) {
      return new Violation(
          "index",
          "key=%s %s; site=%d status=%s hits=%s"
              .formatted(key, details, read.site(), status, hits));
    }
  }
}

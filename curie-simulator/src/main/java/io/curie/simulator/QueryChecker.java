package io.curie.simulator;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.shard.gateway.Caller;
import io.curie.shard.gateway.LocalCaller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs paged queries, paged scans and counts, and checks them against the {@link History}. */
final class QueryChecker {
  static final Where ANY_STATUS = Where.ALL.andRange(Schema.STATUS.toString(), "", null);

  /** A query misses no change older than this. */
  static final long INDEX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** The size of one change in the term history, according to docs/queries.md. */
  private static final long CHANGE_BYTES = 80;

  /** One value of an indexed field, as {@link AccessChecker#READER} sees it if restricted. */
  private record Term(String index, FieldPath field, Value value, boolean isRestricted) {
    Caller getCaller() {
      return isRestricted
          ? LocalCaller.NODE.withRestriction(AccessChecker.READER)
          : LocalCaller.NODE;
    }

    boolean matches(History.SettledRead settled) {
      return value.equals(settled.findField(field))
          && (!isRestricted || AccessChecker.isOpen(settled.body()));
    }

    Where toWhere() {
      return Where.equal(field.toString(), value);
    }
  }

  private final History history;
  private final List<String> keys;
  private final RandomSource random;

  QueryChecker(History history, List<String> keys, RandomSource random) {
    this.history = history;
    this.keys = keys;
    this.random = random;
  }

  void startQuery(SiteClient client) {
    if (random.nextBoolean(0.3)) {
      var slowPages = new SlowPages(client);
      client.schedule(Duration.ofNanos(INDEX_DELAY_NANOS), () -> slowPages.requestPage(null));
    }
    startTermQuery(client);
  }

  void startTermQuery(SiteClient client) {
    new QueryPages(client, drawTerm(client)).requestPage(null);
  }

  void startScanOrCount(SiteClient client) {
    if (random.nextBoolean(0.3)) {
      requestScanPage(client, history.startRead(client.getSite(), null), null, new HashSet<>());
    } else {
      startCount(client);
    }
  }

  void startCount(SiteClient client) {
    History.Read read = history.startRead(client.getSite(), null);
    Term term = drawTerm(client);
    client.submit(
        new Request.Count(Schema.TABLE, term.index(), term.toWhere(), null),
        term.getCaller(),
        response -> {
          if (response instanceof Response.Counts counts) {
            int min = listSettledKeys(read, term, true).size();
            int max = keys.size() - listSettledKeys(read, term, false).size();
            if (counts.count() < min || counts.count() > max) {
              throw new Violation(
                  "index",
                  "site=%d count=%d of %s is outside [%d, %d]"
                      .formatted(read.site(), counts.count(), term, min, max));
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

  /** Returns a status, or the note that a key is known to have. */
  private Term drawTerm(SiteClient client) {
    History.SettledRead settled =
        history.findSettledRead(client.getSite(), random.chooseElement(keys));
    Value note = settled == null ? null : settled.findField(Schema.NOTE);
    boolean isRestricted = random.nextBoolean(0.3);
    return note != null && random.nextBoolean(0.7)
        ? new Term(Schema.NOTE_INDEX, Schema.NOTE, note, isRestricted)
        : new Term(
            Schema.INDEX, Schema.STATUS, random.chooseElement(Schema.STATUSES), isRestricted);
  }

  private int drawLimit() {
    return (int) random.nextLogUniform(2, 100);
  }

  /**
   * Returns the keys that match {@code term}, or that do not, since a second before {@code read}.
   */
  private List<String> listSettledKeys(History.Read read, Term term, boolean isMatch) {
    return listSettledKeys(read, term, isMatch, INDEX_DELAY_NANOS);
  }

  private List<String> listSettledKeys(
      History.Read read, Term term, boolean isMatch, long delayNanos) {
    List<String> settledKeys = new ArrayList<>();
    for (String key : keys) {
      History.SettledRead settled = history.findSettledRead(read.site(), key);
      if (settled != null
          && settled.endNanos() <= read.startNanos() - delayNanos
          && term.matches(settled) == isMatch) {
        settledKeys.add(key);
      }
    }
    return settledKeys;
  }

  /**
   * A query of all statuses, whose keys move between its pages. Only refills or a full history may
   * expire it.
   */
  private final class SlowPages {
    final SiteClient client;
    final History.Read read;
    final Order order = random.chooseElement(List.of(Order.values()));
    final List<String> hits = new ArrayList<>();

    SlowPages(SiteClient client) {
      this.client = client;
      read = history.startRead(client.getSite(), null);
    }

    void requestPage(byte @Nullable [] cursor) {
      int limit = 1 + hits.size();
      client.submit(
          new Request.Query(Schema.TABLE, Schema.INDEX, ANY_STATUS, order, limit, cursor, null),
          response -> {
            if (response instanceof Response.QueryPage page) {
              receivePage(page);
            } else if (((Response.Failure) response).code() == ErrorCode.CURSOR_EXPIRED
                && client.getTermHistoryBytes()
                    > CHANGE_BYTES * history.countPossibleStatusChanges(read)
                && !client.mayHaveRefilledPartition(read.startNanos())) {
              throw new Violation(
                  "index",
                  "the cursor of site=%d from %.3f s expired, although its terms had to be retained: %s"
                      .formatted(read.site(), read.startNanos() / 1e9, response));
            }
          });
    }

    void receivePage(Response.QueryPage page) {
      hits.addAll(page.keys());
      if (page.cursor() != null) {
        client.schedule(random.nextMillis(1, 1000), () -> requestPage(page.cursor()));
        return;
      }
      for (String key : keys) {
        if (Collections.frequency(hits, key) != 1 && history.keepsStatus(read, key)) {
          throw new Violation(
              "index",
              "key=%s had a status throughout, but is not returned exactly once; site=%d hits=%s"
                  .formatted(key, read.site(), hits));
        }
      }
    }
  }

  private final class QueryPages {
    final SiteClient client;
    final Term term;
    final History.Read read;
    final Order order =
        random.nextBoolean() ? Order.ANY : random.chooseElement(List.of(Order.values()));
    final boolean hasRecords = random.nextBoolean(0.3);
    final List<String> hits = new ArrayList<>();

    QueryPages(SiteClient client, Term term) {
      this.client = client;
      this.term = term;
      read = history.startRead(client.getSite(), null);
    }

    void requestPage(byte @Nullable [] cursor) {
      var query =
          new Request.Query(
              Schema.TABLE,
              term.index(),
              term.toWhere(),
              order,
              drawLimit(),
              cursor,
              hasRecords ? Schema.FIELDS : null);
      client.submit(
          query,
          term.getCaller(),
          response -> {
            if (response instanceof Response.QueryPage page) {
              receivePage(page);
            }
          });
    }

    void receivePage(Response.QueryPage page) {
      hits.addAll(page.keys());
      for (RecordData record : Objects.requireNonNullElse(page.records(), List.<RecordData>of())) {
        if (term.isRestricted()) {
          AccessChecker.checkDisclosure(read, record);
        } else {
          history.checkRecord(read, record.key(), record);
        }
        if (!term.value().equals(record.decodeBody().fields().get(term.field()))) {
          throw createViolation(record.key(), "has a record that does not match");
        }
      }
      for (String key : listSettledKeys(read, term, false, /* delayNanos= */ 0)) {
        if (hits.contains(key)) {
          throw createViolation(key, "does not match");
        }
      }
      if (page.cursor() != null) {
        requestPage(page.cursor());
      } else {
        for (String key : listSettledKeys(read, term, true)) {
          if (Collections.frequency(hits, key) != 1) {
            throw createViolation(key, "is not returned exactly once");
          }
        }
      }
    }

    Violation createViolation(String key, String details) {
      return new Violation(
          "index",
          "key=%s %s; site=%d term=%s hits=%s".formatted(key, details, read.site(), term, hits));
    }
  }
}

package io.curie.bench.check;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Looks up and counts terms that have just gained or lost a match. Each field has an index of the
 * same name. A term of {@code patient} or {@code phone} has one match at most, so a large site
 * routes its lookups; a term of {@code batch} has many, so it shares their counts.
 */
final class LookupWorkload {
  static final List<String> FIELDS = List.of("patient", "phone", "batch");

  private static final int BATCH_SIZE = 12;
  private static final int RECENT_RECORD_COUNT = 256;
  private static final int LOOKUPS_PER_WRITE = 6;

  /** The fields of the records that clients of any site have written last. */
  private final AtomicReferenceArray<Map<String, String>> recentRecords =
      new AtomicReferenceArray<>(RECENT_RECORD_COUNT);

  private final int siteCount;

  LookupWorkload(int siteCount) {
    this.siteCount = siteCount;
  }

  static Call createIndexDefinition(String field) {
    return Call.of(Call.Kind.PUT_INDEX, Table.LOOKUPS, field).with("/fields", List.of(field));
  }

  static Call createLookup(Call.Kind kind, String field, String term) {
    Call lookup = Call.of(kind, Table.LOOKUPS, field).with("/where/" + field, term);
    return kind == Call.Kind.QUERY ? lookup.with("/limit", 2 * BATCH_SIZE) : lookup;
  }

  /** Inserts a batch of records one by one, and deletes some of them. */
  void runStep(CheckSession session) throws InterruptedException {
    String batch = session.createUniqueValue();
    Deque<String> insertedKeys = new ArrayDeque<>();
    for (int index = 0; index < BATCH_SIZE; index++) {
      String key = session.createUniqueValue();
      Map<String, String> fields = Map.of("patient", "p" + key, "phone", "t" + key, "batch", batch);
      Call lookup = drawLookup(session, fields);
      // A site that remembers this answer for too long misses the insert.
      session.send(lookup);
      Reply insert =
          session.send(Call.of(Call.Kind.UPDATE, Table.LOOKUPS, key).with("/set", fields));
      if (!insert.isOk()) {
        return;
      }
      insertedKeys.add(key);
      recentRecords.set(session.draw(RECENT_RECORD_COUNT), fields);
      if (session.draw(2) == 0) {
        session.send(lookup);
      } else {
        // Another site makes the client wait, which would starve the lookups if it were frequent.
        int site = session.draw(BATCH_SIZE) == 0 ? session.draw(siteCount) : session.getSite();
        session.sendToSite(site, lookup.withAfter(insert.getText("/version")));
      }
      if (session.draw(3) == 0) {
        session.send(Call.of(Call.Kind.DELETE, Table.LOOKUPS, insertedKeys.remove()));
      }
      lookUpRecentRecords(session);
    }
  }

  private void lookUpRecentRecords(CheckSession session) throws InterruptedException {
    for (int index = 0; index < LOOKUPS_PER_WRITE; index++) {
      Map<String, String> fields = recentRecords.get(session.draw(RECENT_RECORD_COUNT));
      if (fields != null) {
        session.send(drawLookup(session, fields));
      }
    }
  }

  private static Call drawLookup(CheckSession session, Map<String, String> fields) {
    String field = session.drawElement(FIELDS);
    return createLookup(
        session.draw(2) == 0 ? Call.Kind.QUERY : Call.Kind.COUNT,
        field,
        fields.getOrDefault(field, ""));
  }
}

package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Moves records between the terms of an index on {@code status}, while clients page through those
 * terms and follow the change feed. A client's own keys only advance through the {@link Phase}s.
 * Shared keys move in any direction, from all sites.
 */
final class CaseWorkload {
  static final String INDEX = "by_status";

  /** An index of the same field that is defined, and built, under load and faults. */
  static final String LATE_INDEX = "by_status_late";

  static final List<String> STATUSES = List.of("open", "closed");
  static final String SHARED_KEY_PREFIX = "shared-";

  private static final int KEYS_PER_CLIENT = 4;
  private static final int PAGE_SIZE = 24;
  private static final int SCAN_INTERVAL = 32;
  private static final int MAX_SEGMENT_COUNT = 20;

  /** The states of a client's own key, in order. */
  enum Phase {
    ABSENT,
    OPEN,
    CLOSED,
    DELETED;

    static Phase ofStatus(JsonNode status) {
      return status.isMissingNode() ? DELETED : valueOf(status.asText().toUpperCase(Locale.ROOT));
    }

    Phase getNext() {
      return switch (this) {
        case ABSENT -> OPEN;
        case OPEN -> CLOSED;
        case CLOSED, DELETED -> DELETED;
      };
    }
  }

  private record OwnKey(String key, Phase phase) {}

  private final Map<Integer, OwnKey> keysBySlot = new ConcurrentHashMap<>();
  private final Map<Integer, String> cursorsByClient = new ConcurrentHashMap<>();

  static Call createQuery(String index, String status) {
    return Call.of(Call.Kind.QUERY, Table.CASES, index)
        .with("/where/status", status)
        .with("/limit", PAGE_SIZE);
  }

  static Call createIndexDefinition(String index) {
    return Call.of(Call.Kind.PUT_INDEX, Table.CASES, index).with("/fields", List.of("status"));
  }

  /** Returns a query that every record matches. */
  static Call createFullQuery() {
    return Call.of(Call.Kind.QUERY, Table.CASES, INDEX)
        .with("/where", Map.of())
        .with("/limit", PAGE_SIZE / 2);
  }

  /**
   * Writes a page of records with each status, which never change, and returns a get of the last. A
   * large site would treat a status with few matches as selective, and its queries could be stale.
   */
  static Call writeFixedRecords(CheckSession session) throws IOException, InterruptedException {
    String key = "";
    for (String status : STATUSES) {
      for (int index = 0; index < PAGE_SIZE; index++) {
        key = SHARED_KEY_PREFIX + status + index;
        session
            .send(Call.of(Call.Kind.UPDATE, Table.CASES, key).with("/set/status", status))
            .requireBody();
      }
    }
    return Call.of(Call.Kind.GET, Table.CASES, key);
  }

  void runStep(CheckSession session) throws InterruptedException {
    switch (session.draw(4)) {
      case 0 -> query(session);
      case 1 -> {
        String key = SHARED_KEY_PREFIX + session.drawKey(16, 2);
        session.send(
            session.draw(4) == 0
                ? Call.of(Call.Kind.DELETE, Table.CASES, key)
                : Call.of(Call.Kind.UPDATE, Table.CASES, key)
                    .with("/set/status", session.drawElement(STATUSES)));
      }
      default -> advanceOwnKey(session);
    }
    if (session.draw(SCAN_INTERVAL) == 0) {
      scan(session);
    }
  }

  /** Reads one page of the change feed, and returns whether it was an empty one. */
  boolean readChanges(CheckSession session) throws InterruptedException {
    Call call = Call.of(Call.Kind.CHANGES, Table.CASES, "").with("/limit", 200).with("/wait_s", 1);
    String cursor = cursorsByClient.get(session.getId());
    Reply page = session.send(cursor == null ? call : call.with("/cursor", cursor));
    if (page.isOk()) {
      cursorsByClient.put(session.getId(), page.getText("/cursor"));
    } else if (page.error().equals("cursor_expired")) {
      cursorsByClient.remove(session.getId());
    }
    return page.isOk() && page.body().path("changes").isEmpty();
  }

  private static void query(CheckSession session) throws InterruptedException {
    // Keys move across the cursor of a query without a condition.
    Call query =
        session.draw(8) == 0
            ? createFullQuery()
            : createQuery(INDEX, session.drawElement(STATUSES));
    if (session.draw(2) == 0) {
      query = query.with("/order", session.drawElement(List.of("asc", "desc")));
    }
    session.sendPaged(
        List.of(session.draw(4) == 0 ? query.with("/fields", List.of("status")) : query));
  }

  /** Scans the table in a random number of segments. */
  private static void scan(CheckSession session) throws InterruptedException {
    int segmentCount = 1 + session.draw(MAX_SEGMENT_COUNT);
    Call scan =
        Call.of(Call.Kind.SCAN, Table.CASES, "")
            .with("/limit", PAGE_SIZE)
            .with("/segment_count", segmentCount);
    session.sendPaged(
        IntStream.range(0, segmentCount).mapToObj(index -> scan.with("/segment", index)).toList());
  }

  private void advanceOwnKey(CheckSession session) throws InterruptedException {
    int slot = session.getId() * KEYS_PER_CLIENT + session.draw(KEYS_PER_CLIENT);
    OwnKey current =
        keysBySlot.computeIfAbsent(
            slot, _ -> new OwnKey(session.createUniqueValue(), Phase.ABSENT));
    Phase next = current.phase().getNext();
    Reply reply =
        session.send(
            next == Phase.DELETED
                ? Call.of(Call.Kind.DELETE, Table.CASES, current.key())
                : Call.of(Call.Kind.UPDATE, Table.CASES, current.key())
                    .with("/set/status", next.name().toLowerCase(Locale.ROOT)));
    if (reply.isOk() && next != Phase.DELETED) {
      keysBySlot.put(slot, new OwnKey(current.key(), next));
    } else if (reply.outcome() != Outcome.REFUSED) {
      // A write of unknown outcome could overwrite a later one, so the key gets no further write.
      keysBySlot.remove(slot);
    }
  }
}

package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one site holds after the writes have stopped.
 *
 * @param records the records by key, without their contexts and versions
 * @param conflictKeys the conflict list of each table
 * @param terms the answers for each index and status of {@link Table#CASES}
 * @param replicaReport the site's comparison of its own replicas
 */
record SiteSnapshot(
    Map<Table, Map<String, JsonNode>> records,
    Map<Table, List<String>> conflictKeys,
    List<Term> terms,
    JsonNode replicaReport) {
  private static final int PAGE_SIZE = 1000;

  /** The result of a query and of a count. */
  record Term(String index, String status, List<String> keys, long count) {}

  /** Reads the home site of {@code session}, and throws if a request fails. */
  static SiteSnapshot read(CheckSession session, HttpTransport http)
      throws IOException, InterruptedException {
    Map<Table, Map<String, JsonNode>> records = new EnumMap<>(Table.class);
    Map<Table, List<String>> conflictKeys = new EnumMap<>(Table.class);
    for (Table table : Table.values()) {
      Map<String, JsonNode> recordsByKey = new HashMap<>();
      for (JsonNode record : fetchAll(session, Call.of(Call.Kind.SCAN, table, ""), "records")) {
        String key = record.path("key").asText();
        if (recordsByKey.put(key, ((ObjectNode) record).remove(List.of("context", "version")))
            != null) {
          throw new IOException("a scan of " + table + " returned key " + key + " twice");
        }
      }
      records.put(table, recordsByKey);
      conflictKeys.put(
          table,
          Json.listTexts(fetchAll(session, Call.of(Call.Kind.CONFLICTS, table, ""), "keys")));
    }
    List<Term> terms = new ArrayList<>();
    for (String index : List.of(CaseWorkload.INDEX, CaseWorkload.LATE_INDEX)) {
      for (String status : CaseWorkload.STATUSES) {
        Call count = Call.of(Call.Kind.COUNT, Table.CASES, index).with("/where/status", status);
        terms.add(
            new Term(
                index,
                status,
                Json.listTexts(fetchAll(session, CaseWorkload.createQuery(index, status), "keys")),
                session.sendUnrecorded(count).requireBody().path("count").asLong()));
      }
    }
    return new SiteSnapshot(
        records, conflictKeys, terms, http.verifyReplicas(session.getSite()).requireBody());
  }

  Map<String, JsonNode> getRecords(Table table) {
    return records.getOrDefault(table, Map.of());
  }

  private static ArrayNode fetchAll(CheckSession session, Call call, String member)
      throws IOException, InterruptedException {
    ArrayNode elements = Json.MAPPER.createArrayNode();
    session
        .fetchPages(List.of(call.with("/limit", PAGE_SIZE)))
        .requireBody()
        .forEach(page -> page.path(member).forEach(elements::add));
    return elements;
  }
}

package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Compares a site's pages, counts, conflict list and change feed with its scan. */
final class ExactnessProbe {
  private static final int PAGE_SIZE = 50;

  private final ScriptedCluster sites;
  private final int site;
  private final Map<String, RecordBody> feedCopy = new TreeMap<>();
  private byte[] feedCursor;

  ExactnessProbe(ScriptedCluster sites, int site) {
    this.sites = sites;
    this.site = site;
  }

  /** Returns the site's records, which must not change during the call. */
  Map<String, RecordBody> verify() {
    Map<String, RecordBody> records = new TreeMap<>();
    call(new Request.Scan(TABLE, 10_000, null, null), Response.RecordPage.class)
        .records()
        .forEach(record -> records.put(record.key(), record.decodeBody()));
    Map<Value, List<String>> keysByStatus = new LinkedHashMap<>();
    records.forEach(
        (key, record) ->
            keysByStatus
                .computeIfAbsent(record.fields().get("status"), _ -> new ArrayList<>())
                .add(key));
    keysByStatus.remove(null);

    List<Response.Group> expectedGroups = new ArrayList<>();
    keysByStatus.forEach(
        (status, keys) -> {
          assertThat(queryKeys(status)).as("status=%s", status).isEqualTo(keys);
          expectedGroups.add(new Response.Group(status, keys.size()));
        });
    var count = new Request.Count(TABLE, INDEX, Where.ALL, FieldPath.of("status"));
    assertThat(call(count, Response.Counts.class).groups())
        .containsExactlyInAnyOrderElementsOf(expectedGroups);
    assertThat(call(new Request.ListConflicts(TABLE, 10_000, null), Response.KeyPage.class).keys())
        .containsExactlyInAnyOrderElementsOf(
            Maps.filterValues(records, ExactnessProbe::hasConflict).keySet());
    verifyConflictingValues(records);
    consumeFeed();
    assertThat(feedCopy).isEqualTo(records);
    return records;
  }

  private void verifyConflictingValues(Map<String, RecordBody> records) {
    FieldPath field = FieldPath.of("status");
    Map<Value, Long> expected = new LinkedHashMap<>();
    for (RecordBody record : records.values()) {
      expected.merge(record.fields().get("status"), 1L, Long::sum);
      record.conflicts().getOrDefault(field, List.of()).stream()
          .skip(1)
          .forEach(hidden -> expected.merge(hidden.value(), 1L, Long::sum));
    }
    expected.remove(null);
    var count = new Request.Count(TABLE, INDEX, Where.ALL.includeConflicts(), field);
    assertThat(call(count, Response.Counts.class).groups())
        .containsExactlyInAnyOrderElementsOf(
            Maps.transformEntries(expected, Response.Group::new).values());
  }

  private List<String> queryKeys(Value status) {
    List<String> keys = new ArrayList<>();
    byte[] cursor = null;
    do {
      var query =
          new Request.Query(
              TABLE,
              INDEX,
              Where.equal("status", status),
              Order.ASCENDING,
              PAGE_SIZE,
              cursor,
              null);
      Response.QueryPage page = call(query, Response.QueryPage.class);
      assertThat(page.indexing()).isFalse();
      keys.addAll(page.keys());
      cursor = page.cursor();
    } while (cursor != null);
    return keys;
  }

  private void consumeFeed() {
    Response.ChangePage page;
    do {
      page = call(new Request.ReadChanges(TABLE, 1000, feedCursor, 0), Response.ChangePage.class);
      for (Response.Change change : page.changes()) {
        feedCopy.compute(
            change.key(), (_, _) -> change.record() == null ? null : change.record().decodeBody());
      }
      feedCursor = page.cursor();
    } while (!page.changes().isEmpty());
  }

  /** Retries a failure for 10 s, as after a restart or during an index build. */
  private <R extends Response> R call(Request request, Class<R> responseType) {
    Response response = sites.call(site, request);
    for (int attempt = 0; attempt < 100 && response instanceof Response.Failure; attempt++) {
      sites.runSeconds(0.1);
      response = sites.call(site, request);
    }
    assertThat(response).isInstanceOf(responseType);
    return responseType.cast(response);
  }

  private static boolean hasConflict(RecordBody record) {
    return !record.conflicts().isEmpty() || record.deletedConcurrently();
  }
}

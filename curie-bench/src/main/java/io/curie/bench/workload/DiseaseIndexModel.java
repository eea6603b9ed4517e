package io.curie.bench.workload;

import io.curie.protocol.Condition;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The exact answers to the registry's range pages, ordered pages and grouped counts, derived from a
 * scan. They hold until the next write. Checks may run concurrently once all records are added.
 */
final class DiseaseIndexModel {
  /** Sorts before all dates, as null does in the index. */
  private static final String NO_DATE = "";

  private final Map<Value, Long> countsByDisease = new HashMap<>();

  /** The keys of the open cases, by disease and onset date. */
  private final Map<Value, NavigableMap<String, NavigableSet<String>>> openKeys = new HashMap<>();

  private long recordCount;

  synchronized void addRecord(String key, Value.ObjectValue fields) {
    recordCount++;
    Value disease = fields.get(Registry.DISEASE);
    if (disease == null) {
      return;
    }
    countsByDisease.merge(disease, 1L, Long::sum);
    if (Registry.OPEN.equals(fields.get(Registry.STATUS))) {
      Value date = fields.get(Registry.ONSET_DATE);
      openKeys
          .computeIfAbsent(disease, _ -> new TreeMap<>())
          .computeIfAbsent(date == null ? NO_DATE : date.asString(), _ -> new TreeSet<>())
          .add(key);
    }
  }

  synchronized long getRecordCount() {
    return recordCount;
  }

  /** Returns what is wrong with {@code response}, or null. */
  @Nullable String findFault(Request request, Response response) {
    if (request instanceof Request.Query query && response instanceof Response.QueryPage page) {
      return page.keys().equals(listKeys(query)) ? null : "an ordered page differs from the scan";
    }
    if (response instanceof Response.Counts counts) {
      Map<Value, Long> actual = new HashMap<>();
      counts.groups().forEach(group -> actual.put(group.value(), group.count()));
      actual.remove(Value.from(null));
      return actual.equals(countsByDisease) ? null : "the counts by disease differ from the scan";
    }
    return null;
  }

  private List<String> listKeys(Request.Query query) {
    var conditions = query.where().conditions();
    var disease = (Condition.Equal) Objects.requireNonNull(conditions.get(Registry.DISEASE));
    NavigableMap<String, NavigableSet<String>> keysByDate =
        openKeys.getOrDefault(disease.value(), Collections.emptyNavigableMap());
    if (conditions.get(Registry.ONSET_DATE) instanceof Condition.Range range) {
      keysByDate = keysByDate.subMap(getDate(range.lower()), true, getDate(range.upper()), false);
    }
    boolean isDescending = query.order() == Order.DESCENDING;
    List<String> keys = new ArrayList<>(query.limit());
    for (var dateKeys : (isDescending ? keysByDate.reversed() : keysByDate).values()) {
      for (String key : isDescending ? dateKeys.reversed() : dateKeys) {
        if (keys.size() == query.limit()) {
          return keys;
        }
        keys.add(key);
      }
    }
    return keys;
  }

  private static String getDate(Condition.@Nullable Bound bound) {
    return Objects.requireNonNull(bound).value().asString();
  }
}

package io.curie.shard.catalog;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.ValueTimes;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import io.curie.records.KeyedRecord;
import io.curie.records.RecordBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Reads definitions for a {@link Catalog} from the system table.
 *
 * <p>A dropped table's records are never deleted, because a restored backup of any age can write to
 * that table. The shards' copies omit them, and they are read when a request names the table.
 *
 * @param scanner returns a limited number of the system table's records after a key
 */
public record SystemTableReader(
    BiFunction<RecordKey, Integer, RecordBatch> scanner, List<String> siteNames) {
  private static final int SCAN_STEP_RECORD_COUNT = 256;
  private static final int TABLE_STEP_RECORD_COUNT = 4;
  private static final String COPY_KIND = "copy";
  private static final String FORMER_WRITES_KIND = "former_writes";

  /** The first parts of the keys whose second part names the table that they belong to. */
  private static final List<String> TABLE_KINDS =
      List.of(
          "table",
          "types",
          "history",
          "former",
          FORMER_WRITES_KIND,
          "retention",
          COPY_KIND,
          "drop",
          "index",
          ServingIndexes.KIND);

  /**
   * Returns what each shard holds. Of a dropped table that is only what the status of an erasure
   * needs: its marks as a copy, with those its former writes, and its name if an earlier release
   * declared it.
   */
  public Value readSharedDefinitions() {
    Set<String> droppedTables = new TreeSet<>();
    readPrefix(Catalog.getDropKey(""), _ -> true, SCAN_STEP_RECORD_COUNT)
        .forEach(
            (key, marker) -> {
              if (key.startsWith(Catalog.getDropKey("")) && !marker.equals(Catalog.RECREATED)) {
                droppedTables.add(key.split("/", -1)[1]);
              }
            });
    Set<String> copies = new HashSet<>();
    Predicate<String> isShared =
        key -> {
          String[] parts = key.split("/", -1);
          if (parts[0].equals(COPY_KIND)) {
            copies.add(parts[1]); // In key order, the marks precede the former writes.
            return true;
          }
          return !TABLE_KINDS.contains(parts[0])
              || key.equals(Catalog.getTableKey(parts[1]))
              || !droppedTables.contains(parts[1])
              || (parts[0].equals(FORMER_WRITES_KIND) && copies.contains(parts[1]));
        };
    Map<String, Value> definitions = readPrefix("", isShared, SCAN_STEP_RECORD_COUNT);
    List<String> earlierReleaseTables = new ArrayList<>();
    for (String table : droppedTables) {
      Value definition = definitions.remove(Catalog.getTableKey(table));
      if (definition != null && Catalog.isEarlierReleaseDefinition(definition.asList())) {
        earlierReleaseTables.add(table);
      }
    }
    if (!earlierReleaseTables.isEmpty()) {
      definitions.put(Catalog.OMITTED_EARLIER_TABLES_KEY, Value.from(earlierReleaseTables));
    }
    if (!droppedTables.isEmpty()) {
      definitions.put(Catalog.OMISSION_KEY, Value.from(List.of()));
    }
    return new Value.ObjectValue(definitions);
  }

  /** Returns all definitions of {@code table}, which may be dropped, and no others. */
  public Value readTableDefinitions(String table, Function<RecordKey, CrdtRecord> reader) {
    Map<String, Value> definitions = new HashMap<>();
    for (String kind : TABLE_KINDS) {
      String key = kind + "/" + table;
      CrdtRecord record = reader.apply(RecordKey.of(Limits.SYSTEM_TABLE, key));
      if (record.isPresent()) {
        definitions.putAll(listDefinitions(key, record));
      }
      definitions.putAll(readPrefix(key + "/", _ -> true, TABLE_STEP_RECORD_COUNT));
    }
    return new Value.ObjectValue(definitions);
  }

  private Map<String, Value> readPrefix(String prefix, Predicate<String> filter, int stepSize) {
    Map<String, Value> definitions = new HashMap<>();
    RecordKey after = RecordKey.of(Limits.SYSTEM_TABLE, prefix);
    RecordBatch step;
    do {
      step = scanner.apply(after, stepSize);
      for (KeyedRecord keyed : step.records()) {
        after = keyed.key();
        if (!after.getKey().startsWith(prefix)) {
          return definitions;
        }
        if (keyed.record().isPresent() && filter.test(after.getKey())) {
          definitions.putAll(listDefinitions(after.getKey(), keyed.record()));
        }
      }
    } while (!step.isLast());
    return definitions;
  }

  private Map<String, Value> listDefinitions(String key, CrdtRecord record) {
    Map<String, Value> definitions =
        Catalog.listDefinitions(key, RecordBody.fromBytes(record.render(null, siteNames)));
    String prefix = Catalog.getDropKey("");
    if (!key.startsWith(prefix) || !Catalog.RECREATED.equals(definitions.get(key))) {
      return definitions;
    }
    // The estimate counts as a concurrent definition, whose union with a recorded one ignores it.
    return Map.of(
        key,
        Catalog.RECREATED,
        Catalog.getFormerWritesKey(key.substring(prefix.length())) + Catalog.VALUE_SEPARATOR,
        FormerWrites.estimateDefinition(ValueTimes.findEarliestMillis(record)));
  }
}

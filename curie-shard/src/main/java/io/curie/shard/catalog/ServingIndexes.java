package io.curie.shard.catalog;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import io.curie.records.IndexDefinition;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The definition of each replaced index that answers new queries in each incarnation, from these
 * records of the system table:
 *
 * <pre>serving/TABLE/NAME/ACTOR  [field, ...]</pre>
 *
 * <p>The site that first replaces an index writes its former definition as the {@linkplain
 * Catalog#FALLBACK_FIELD fallback} of every incarnation. Each incarnation then writes the successor
 * once it has built it. Without a record, the latest definition serves.
 */
public final class ServingIndexes {
  static final String KIND = "serving";

  private final NavigableMap<String, IndexDefinition> indexesByKey = new TreeMap<>();

  ServingIndexes() {}

  void addDefinition(String key, List<Value> items) {
    String[] parts = key.split("/", -1);
    indexesByKey.put(
        key, new IndexDefinition(parts[1], parts[2], FieldPath.parseAll(Catalog.toStrings(items))));
  }

  /** Returns the definition that {@code actor} has recorded under the name of {@code index}. */
  public @Nullable IndexDefinition findServing(IndexDefinition index, int actor) {
    return indexesByKey.get(getKey(index, actor));
  }

  /** Returns the records of all incarnations under the name of {@code index}, by their keys. */
  public NavigableMap<String, IndexDefinition> selectRecords(IndexDefinition index) {
    String prefix = getKeyPrefix(index);
    return indexesByKey.subMap(prefix, true, prefix + Character.MAX_VALUE, false);
  }

  public static String getKey(IndexDefinition index, int actor) {
    return getKeyPrefix(index) + Integer.toHexString(actor);
  }

  private static String getKeyPrefix(IndexDefinition index) {
    return KIND + "/" + index.table() + "/" + index.name() + "/";
  }
}

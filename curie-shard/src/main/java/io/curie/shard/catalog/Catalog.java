package io.curie.shard.catalog;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldType;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import io.curie.records.IndexDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An immutable copy of the table, index and credential definitions, which any thread may read.
 *
 * <p>Each definition is a record of the system table with one register, so of two concurrent
 * definitions all sites choose the same one, whole (see {@link #listDefinitions}):
 *
 * <pre>
 * table/NAME        [requiresContext], and true if format version 5 or later first declared the name
 * origin/TABLE      [], once an operator has declared what an earlier release copied into the table
 * types/TABLE       [[field, ...], [type, ...]]
 * history/TABLE     [days]
 * former_writes/TABLE[/SOURCE] [{@link FormerWrites}], with SOURCE up to the end of that copy
 * former/TABLE      [actor, ...]
 * retention/TABLE/DAYS []
 * copy/TABLE/SOURCE[/BACKUP] [], or the name of another {@link CopyMark.State}
 * drop/TABLE        [], or {@link #RECREATED}
 * index/TABLE/NAME  [field, ...]
 * </pre>
 *
 * <p>{@link ServingIndexes} and {@link Credentials} describe the other records.
 */
public final class Catalog {
  /**
   * A table's definition.
   *
   * @param formerActors the incarnations that had been retired when the name was first declared
   * @param formerWrites those to the dropped tables of this name, whose history it does not inherit
   * @param maxHistoryDays the longest retention that an entry may have
   */
  public record Table(
      String name,
      boolean requiresContext,
      Map<FieldPath, FieldType> fieldTypes,
      int historyDays,
      List<Integer> formerActors,
      FormerWrites formerWrites,
      int maxHistoryDays) {
    public Table(String name, boolean requiresContext) {
      this(name, requiresContext, Map.of(), 0, List.of(), FormerWrites.NONE, 0);
    }

    public CurieException createHistoryError() {
      return CurieException.invalidRequest(
          "table " + name + " has no history; set its history_days");
    }
  }

  public static final String DEFINITION_FIELD = "definition";

  /** A copy of the definition, which survives a concurrent deletion but yields to a replacement. */
  public static final String FALLBACK_FIELD = "fallback";

  private static final Logger LOGGER = LoggerFactory.getLogger(Catalog.class);

  /** Replaces the marker of a drop when its table is created again. */
  public static final Value RECREATED = Value.from(List.of("recreated"));

  /**
   * Is defined if {@link SystemTableReader} has omitted a dropped table. No record has this key.
   */
  static final String OMISSION_KEY = "omits_dropped_tables";

  /**
   * Lists the omitted tables whose names an earlier release first declared. No record has this key.
   */
  static final String OMITTED_EARLIER_TABLES_KEY = "omitted_earlier_tables";

  /** Of one index. Every shard holds all definitions, and receives them in one message. */
  private static final int MAX_FIELD_NAMES_LENGTH = 4096;

  /** Separates a record's key from the index of one of its concurrent values. */
  static final String VALUE_SEPARATOR = "#";

  private final long digest;
  private final Map<String, Table> tables = new LinkedHashMap<>();
  private final Map<String, Map<String, IndexDefinition>> indexesByTable = new HashMap<>();
  private final List<IndexDefinition> indexes = new ArrayList<>();
  private final Map<String, Integer> historyDaysByTable = new HashMap<>();
  private final Map<String, List<Integer>> formerActorsByTable = new HashMap<>();
  private final Map<String, FormerWrites> formerWritesByKey = new HashMap<>();
  private final Map<String, Integer> maxHistoryDaysByTable = new HashMap<>();
  private final List<CopyMark> copyMarks = new ArrayList<>();
  private final List<String> droppedTables = new ArrayList<>();

  /** The names, dropped ones included, whose copy marks may be incomplete. */
  private final Set<String> earlierReleaseTables = new TreeSet<>();

  private final Set<String> declaredOriginTables = new TreeSet<>();
  private final ServingIndexes servingIndexes = new ServingIndexes();
  private final Credentials credentials = new Credentials();
  private boolean omitsDroppedTables;

  /** Parses {@code definitions}, the union of {@link #listDefinitions} of all records. */
  public Catalog(Value definitions) {
    digest = computeDigest(definitions);
    definitions
        .asMap()
        .forEach((key, value) -> addDefinition(key.split(VALUE_SEPARATOR, -1)[0], value.asList()));
    droppedTables.forEach(tables::remove);
  }

  /**
   * Returns the definitions in the record {@code key}. Of concurrent ones, all credentials and
   * former writes apply, a table requires contexts if any declaration does, a creation defeats a
   * drop, a copy has the greatest state, and otherwise the displayed one applies.
   */
  public static Map<String, Value> listDefinitions(String key, RecordBody body) {
    List<Value> candidates =
        body.conflicts().getOrDefault(FieldPath.of(DEFINITION_FIELD), List.of()).stream()
            .map(candidate -> candidate.value())
            .toList();
    Map<String, Value> definitions = new HashMap<>();
    for (Value candidate : candidates) {
      if (Credentials.isMultiValued(key) || key.startsWith(getFormerWritesKey(""))) {
        definitions.put(key + VALUE_SEPARATOR + candidates.indexOf(candidate), candidate);
      } else if (candidate.equals(RECREATED) && key.startsWith(getDropKey(""))) {
        definitions.put(key, candidate);
      } else if (key.startsWith("copy/")) {
        definitions.merge(
            key,
            candidate,
            BinaryOperator.maxBy(
                Comparator.comparing(value -> CopyMark.State.parse(value.asList()))));
      } else if (key.startsWith(getTableKey("")) && candidate.asList().getFirst().asBoolean()) {
        definitions.put(key, candidate);
      }
    }
    Value displayed =
        body.fields().members().getOrDefault(DEFINITION_FIELD, body.fields().get(FALLBACK_FIELD));
    return definitions.isEmpty() && displayed != null ? Map.of(key, displayed) : definitions;
  }

  private void addDefinition(String recordKey, List<Value> items) {
    String[] key = recordKey.split("/", -1);
    if (key[0].equals("table") && isEarlierReleaseDefinition(items)) {
      earlierReleaseTables.add(key[1]);
    }
    switch (key[0]) {
      // In key order, a table follows its other records, except for its types.
      case "former" ->
          formerActorsByTable.put(
              key[1], items.stream().map(item -> Math.toIntExact(item.asLong())).toList());
      case "former_writes" ->
          formerWritesByKey.merge(recordKey, FormerWrites.parse(items), FormerWrites::union);
      case "history" -> historyDaysByTable.put(key[1], Math.toIntExact(items.getFirst().asLong()));
      case "retention" -> maxHistoryDaysByTable.merge(key[1], Integer.valueOf(key[2]), Math::max);
      case "table" ->
          tables.put(
              key[1],
              new Table(
                  key[1],
                  items.getFirst().asBoolean(),
                  Map.of(),
                  historyDaysByTable.getOrDefault(key[1], 0),
                  formerActorsByTable.getOrDefault(key[1], List.of()),
                  getFormerWrites(key[1]),
                  Math.max(
                      historyDaysByTable.getOrDefault(key[1], 0),
                      maxHistoryDaysByTable.getOrDefault(key[1], 0))));
      case "types" ->
          tables.computeIfPresent(
              key[1],
              (name, table) ->
                  new Table(
                      name,
                      table.requiresContext(),
                      parseTypes(items),
                      table.historyDays(),
                      table.formerActors(),
                      table.formerWrites(),
                      table.maxHistoryDays()));
      case "origin" -> declaredOriginTables.add(key[1]);
      case "drop" -> {
        if (items.isEmpty()) {
          droppedTables.add(key[1]);
        }
      }
      case "copy" ->
          copyMarks.add(
              new CopyMark(
                  key[1], key[2], key.length > 3 ? key[3] : null, CopyMark.State.parse(items)));
      case OMISSION_KEY -> omitsDroppedTables = true;
      case OMITTED_EARLIER_TABLES_KEY -> earlierReleaseTables.addAll(toStrings(items));
      case "index" -> addIndex(key[1], key[2], toStrings(items));
      case ServingIndexes.KIND -> servingIndexes.addDefinition(recordKey, items);
      default -> credentials.addDefinition(recordKey, items);
    }
  }

  /** Returns whether {@code items} define a table whose name an earlier release first declared. */
  static boolean isEarlierReleaseDefinition(List<Value> items) {
    return items.size() == 1;
  }

  /** Returns whether an earlier release first declared {@code table}, which may be dropped. */
  public boolean isEarlierReleaseTable(String table) {
    return earlierReleaseTables.contains(table);
  }

  /** Ignores a definition with an empty field name, which earlier releases stored. */
  private void addIndex(String table, String name, List<String> fieldNames) {
    IndexDefinition index;
    try {
      index = new IndexDefinition(table, name, FieldPath.parseAll(fieldNames));
    } catch (CurieException e) {
      LOGGER.warn("Ignoring index={} of table={}: {}", name, table, e.getMessage());
      return;
    }
    indexes.add(index);
    indexesByTable.computeIfAbsent(table, _ -> new LinkedHashMap<>()).put(name, index);
  }

  private static Map<FieldPath, FieldType> parseTypes(List<Value> items) {
    List<FieldPath> fields = FieldPath.parseAll(toStrings(items.get(0).asList()));
    List<String> names = toStrings(items.get(1).asList());
    ImmutableSortedMap.Builder<FieldPath, FieldType> types = ImmutableSortedMap.naturalOrder();
    for (int index = 0; index < fields.size(); index++) {
      types.put(fields.get(index), FieldType.parse(names.get(index)));
    }
    return types.buildOrThrow();
  }

  public @Nullable Table findTable(String name) {
    return tables.get(name);
  }

  public Table getTable(String name) {
    Table table = findTable(name);
    if (table == null) {
      throw createTableError(name);
    }
    return table;
  }

  public static CurieException createTableError(String name) {
    return new CurieException(ErrorCode.UNKNOWN_TABLE, "table " + name + " is not declared");
  }

  /** Returns whether a name that this catalog lacks may be that of a dropped table. */
  public boolean omitsDroppedTables() {
    // A copy that an earlier release has stored lists them instead.
    return omitsDroppedTables || !droppedTables.isEmpty();
  }

  /** Returns false only if no table, dropped ones included, has {@link FormerWrites}. */
  public boolean mayHaveFormerWrites() {
    return omitsDroppedTables() || !formerWritesByKey.isEmpty();
  }

  /**
   * Returns the tables that are hidden while they are empty. Their indexes stay defined. A shard's
   * copy {@linkplain #omitsDroppedTables omits} them.
   */
  public List<String> getDroppedTables() {
    return Collections.unmodifiableList(droppedTables);
  }

  /** Returns the keys of a dropped table's records, with that of its marker last. */
  public List<String> listDroppedKeys(String table) {
    List<String> keys = new ArrayList<>();
    listIndexes(table).forEach(index -> keys.add(getIndexKey(table, index.name())));
    keys.addAll(listOptionKeys(table));
    listPresentCopyMarks(table).forEach(mark -> keys.add(mark.getKey()));
    keys.addAll(List.of(getFormerWritesKey(table), getTableKey(table), getDropKey(table)));
    return keys;
  }

  /** Returns the keys of the records that may hold the options of {@code table}. */
  public List<String> listOptionKeys(String table) {
    return List.of(getTypesKey(table), getHistoryKey(table));
  }

  /**
   * Returns the tables that have ever been copies of {@code table}, or of its copies. A drop or a
   * new use of the name leaves the copied values in histories and files, so no mark is deleted.
   */
  public List<String> listCopies(String table) {
    List<String> found = new ArrayList<>(List.of(table));
    for (int index = 0; index < found.size(); index++) {
      for (CopyMark mark : copyMarks) {
        if (mark.source().equals(found.get(index))
            && (index == 0 || inheritsOrigins(mark))
            && !found.contains(mark.table())) {
          found.add(mark.table());
        }
      }
    }
    return found.stream().skip(1).toList();
  }

  /** The origin of a source may have been declared after the backup that {@code mark} names. */
  private boolean inheritsOrigins(CopyMark mark) {
    return mark.omitsOrigins() || declaredOriginTables.contains(mark.source());
  }

  /**
   * Returns the tables beyond {@link #listCopies} that may be copies of {@code table}, each with
   * the table whose origin an operator must declare to decide that. Releases before 0.3.0 wrote no
   * marks, and 0.3.0 deleted those of a name that was used again.
   */
  public Map<String, String> listPossibleCopies(String table) {
    Map<String, String> undeclaredByCopy = new TreeMap<>();
    if (earlierReleaseTables.contains(table)) {
      for (String other : earlierReleaseTables) {
        if (!other.equals(table) && !declaredOriginTables.contains(other)) {
          undeclaredByCopy.put(other, other);
          listCopies(other).forEach(copy -> undeclaredByCopy.putIfAbsent(copy, other));
        }
      }
    }
    undeclaredByCopy.remove(table);
    listCopies(table).forEach(undeclaredByCopy::remove);
    return undeclaredByCopy;
  }

  /**
   * Returns the greatest state of the copies into {@code table} of {@code source} or its copies.
   * One of the {@link #listPossibleCopies} counts as finished.
   */
  public CopyMark.@Nullable State findCopyState(String table, String source) {
    return streamCopyMarks(table, source)
        .map(CopyMark::state)
        .max(Comparator.naturalOrder())
        .orElseGet(
            () -> listPossibleCopies(source).containsKey(table) ? CopyMark.State.FINISHED : null);
  }

  /** Returns the writes to {@code table} until it last ceased to be a copy of {@code source}. */
  public FormerWrites getCopiedWrites(String table, String source) {
    return streamCopyMarks(table, source)
        .map(mark -> formerWritesByKey.getOrDefault(mark.getWritesKey(), getFormerWrites(table)))
        .reduce(FormerWrites.NONE, FormerWrites::union);
  }

  private Stream<CopyMark> streamCopyMarks(String table, String source) {
    List<String> copies = listCopies(source);
    return copyMarks.stream()
        .filter(mark -> mark.table().equals(table))
        .filter(
            mark ->
                mark.source().equals(source)
                    || (inheritsOrigins(mark) && copies.contains(mark.source())));
  }

  /** Returns the tables whose records the present {@code table} has copied, also indirectly. */
  public Set<String> listOrigins(String table) {
    Set<String> origins = new TreeSet<>();
    for (CopyMark mark : listPresentCopyMarks(table)) {
      origins.add(mark.source());
      if (inheritsOrigins(mark)) {
        copyMarks.stream()
            .map(CopyMark::source)
            .filter(source -> listCopies(source).contains(mark.source()))
            .forEach(origins::add);
      }
    }
    return origins;
  }

  /** Returns {@link Table#formerWrites}, also of a dropped table. */
  public FormerWrites getFormerWrites(String table) {
    return formerWritesByKey.getOrDefault(getFormerWritesKey(table), FormerWrites.NONE);
  }

  /** Returns the marks of {@code table}, except those of its dropped predecessors. */
  public List<CopyMark> listPresentCopyMarks(String table) {
    return copyMarks.stream()
        .filter(mark -> mark.table().equals(table) && mark.state() != CopyMark.State.FORMER)
        .toList();
  }

  public List<IndexDefinition> listIndexes(String table) {
    return List.copyOf(indexesByTable.getOrDefault(table, Map.of()).values());
  }

  public @Nullable IndexDefinition findIndex(String table, String name) {
    Map<String, IndexDefinition> indexesByName = indexesByTable.get(table);
    return indexesByName == null ? null : indexesByName.get(name);
  }

  /** Returns the tables in name order. */
  public List<Table> getTables() {
    return List.copyOf(tables.values());
  }

  public List<IndexDefinition> getIndexes() {
    return Collections.unmodifiableList(indexes);
  }

  public ServingIndexes getServingIndexes() {
    return servingIndexes;
  }

  public Credentials getCredentials() {
    return credentials;
  }

  public long getDigest() {
    return digest;
  }

  public static long computeDigest(Value definitions) {
    return new ByteReader(Hashing.sha256().hashBytes(definitions.toBytes()).asBytes()).readLong();
  }

  public static String getTableKey(String name) {
    return "table/" + name;
  }

  public static String getTypesKey(String table) {
    return "types/" + table;
  }

  public static String getHistoryKey(String table) {
    return "history/" + table;
  }

  public static String getFormerActorsKey(String table) {
    return "former/" + table;
  }

  public static String getFormerWritesKey(String table) {
    return "former_writes/" + table;
  }

  public static String getRetentionKey(Table table, int days) {
    return "retention/" + table.name() + "/" + days;
  }

  public static String getOriginKey(String table) {
    return "origin/" + table;
  }

  public static String getDropKey(String table) {
    return "drop/" + table;
  }

  public static String getIndexKey(String table, String name) {
    return "index/" + table + "/" + name;
  }

  public static Value toDefinition(Map<FieldPath, FieldType> types) {
    return Value.from(
        List.of(
            toDefinition(List.copyOf(types.keySet())),
            types.values().stream().map(FieldType::getWireName).toList()));
  }

  /** Returns the definition of a {@code table} whose name an earlier release first declared. */
  public static Value toDefinition(Table table) {
    return Value.from(List.of(table.requiresContext()));
  }

  /** Returns the definition that declares {@code table}, or replaces its present definition. */
  public Value createDefinition(Table table) {
    return earlierReleaseTables.contains(table.name())
        ? toDefinition(table)
        : Value.from(List.of(table.requiresContext(), true));
  }

  /** Throws {@link CurieException} if the stored names of {@code fields} could not be parsed. */
  public static Value toDefinition(List<FieldPath> fields) {
    List<String> fieldNames = fields.stream().map(FieldPath::toString).toList();
    if (fieldNames.stream().mapToInt(String::length).sum() > MAX_FIELD_NAMES_LENGTH) {
      throw CurieException.tooLarge(
          "the names in fields have more than " + MAX_FIELD_NAMES_LENGTH + " characters");
    }
    if (!FieldPath.parseAll(fieldNames).equals(fields)) {
      throw CurieException.invalidRequest("fields has a path without a dotted name");
    }
    return Value.from(fieldNames);
  }

  public static List<String> toStrings(List<Value> values) {
    return values.stream().map(Value::asString).toList();
  }
}

package io.curie.cli.transfer;

import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Maps the columns of a CSV file to fields, and its rows to records. */
final class CsvHeader {
  /** The column for whatever the others cannot hold, in the form of {@link RecordJson}. */
  static final String EXTRA_NAME = "_extra";

  private static final Pattern SPACES = Pattern.compile("[\\s\\h]+");

  private static final Pattern TOTAL = Pattern.compile("(?i)(grand |sub)?totals?:?");

  private record Column(int index, FieldPath path, ColumnType type) {}

  private final List<String> titles;
  private final List<Column> columns = new ArrayList<>();
  private final List<Integer> untitledIndexes = new ArrayList<>();
  private int keyIndex = -1;
  private int extraIndex = -1;
  private int errorIndex = -1;

  /**
   * Interprets {@code titles}, one of which is the key column.
   *
   * @throws IllegalArgumentException if columns collide or a declared one is missing
   */
  CsvHeader(List<String> titles, String keyName, Map<String, ColumnType> declaredTypes) {
    this.titles = titles;
    Set<String> unusedNames = new TreeSet<>(declaredTypes.keySet());
    unusedNames.removeIf(name -> isSameName(name, keyName));
    for (int index = 0; index < titles.size(); index++) {
      String title = titles.get(index);
      if (title.isBlank()) {
        untitledIndexes.add(index);
      } else if (isSameName(title, keyName)) {
        keyIndex = checkFirstIndex(keyIndex, index);
      } else if (isSameName(title, EXTRA_NAME)) {
        extraIndex = checkFirstIndex(extraIndex, index);
      } else if (isSameName(title, RowReader.ERROR_NAME)) {
        errorIndex = checkFirstIndex(errorIndex, index);
      } else {
        columns.add(createColumn(index, title, declaredTypes, unusedNames));
      }
    }
    if (!unusedNames.isEmpty()) {
      throw new IllegalArgumentException(
          "--type declares %s, but the columns are %s; correct the name"
              .formatted(unusedNames, titles));
    }
    Set<FieldPath> paths = new HashSet<>();
    for (Column column : columns) {
      if (!paths.add(column.path())) {
        throw createDuplicateError(column.index());
      }
    }
  }

  /** Compares names without regard to letter case, and to spaces in place of underscores. */
  static boolean isSameName(String left, String right) {
    return normalizeName(left).equals(normalizeName(right));
  }

  List<String> getTitles() {
    return titles;
  }

  /** Returns the index of the column {@link RowReader#ERROR_NAME}, or -1. */
  int getErrorIndex() {
    return errorIndex;
  }

  /** Returns each field with its type. */
  String describeFields() {
    return columns.stream()
        .map(column -> column.path() + ":" + column.type().name())
        .collect(Collectors.joining(", "));
  }

  KeyedContent parseRecord(List<String> cells) {
    checkShape(cells);
    SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>();
    for (Column column : columns) {
      String cell = cells.get(column.index());
      if (!cell.isEmpty()) {
        try {
          RecordContent.addLeaves(column.path(), column.type().parser().apply(cell), fields);
        } catch (CurieException e) {
          throw createCellError(column.index(), e.getMessage());
        }
      }
    }
    fields.values().removeIf(ColumnType::isEmptySet);
    boolean isDeletedConcurrently = false;
    if (extraIndex >= 0 && !cells.get(extraIndex).isEmpty()) {
      RecordContent extra = parseExtra(cells.get(extraIndex));
      extra.fields().forEach((path, values) -> addExtraField(path, values, fields));
      isDeletedConcurrently = extra.deletedConcurrently();
    }
    checkNesting(fields);
    if (cells.get(keyIndex).isEmpty()) {
      throw createCellError(keyIndex, "the key is empty; fill it in, or remove the row");
    }
    if (extraIndex < 0 && TOTAL.matcher(cells.get(keyIndex)).matches()) {
      throw createCellError(
          keyIndex,
          "this looks like a row of totals; remove it, or if it is a record, add an empty column "
              + EXTRA_NAME);
    }
    return new KeyedContent(cells.get(keyIndex), new RecordContent(fields, isDeletedConcurrently));
  }

  private static Column createColumn(
      int index, String title, Map<String, ColumnType> declaredTypes, Set<String> unusedNames) {
    int colonIndex =
        title.lastIndexOf(':', title.endsWith(")") ? title.lastIndexOf('(') : title.length());
    ColumnType titleType = colonIndex < 0 ? null : ColumnType.find(title.substring(colonIndex + 1));
    String name = titleType == null ? normalizeName(title) : title.substring(0, colonIndex);
    try {
      for (Map.Entry<String, ColumnType> declared : declaredTypes.entrySet()) {
        if (isSameName(declared.getKey(), name)) {
          unusedNames.remove(declared.getKey());
          return new Column(index, FieldPath.parse(declared.getKey()), declared.getValue());
        }
      }
      return new Column(
          index, FieldPath.parse(name), titleType == null ? ColumnType.STRING : titleType);
    } catch (CurieException e) {
      throw new IllegalArgumentException(
          "column %s: %s; a dot separates nested fields, so remove it or write \\."
              .formatted(title, e.getMessage()),
          e);
    }
  }

  private static String normalizeName(String name) {
    String spaced = SPACES.matcher(name).replaceAll(" ").strip();
    return spaced.replace(' ', '_').toLowerCase(Locale.ROOT);
  }

  private int checkFirstIndex(int previousIndex, int index) {
    if (previousIndex >= 0) {
      throw createDuplicateError(index);
    }
    return index;
  }

  private IllegalArgumentException createDuplicateError(int index) {
    return new IllegalArgumentException(
        "column " + titles.get(index) + " appears twice; rename or remove one");
  }

  private void checkShape(List<String> cells) {
    int titledCount = titles.size();
    while (titles.get(titledCount - 1).isBlank()) {
      titledCount--;
    }
    if (cells.size() < titledCount) {
      throw CurieException.invalidRequest(
          "the row has %d cells, but the header has %d; add separators for empty cells, or remove the row"
              .formatted(cells.size(), titledCount));
    }
    for (int index = 0; index < cells.size(); index++) {
      if (!cells.get(index).isEmpty()
          && (index >= titles.size() || untitledIndexes.contains(index))) {
        throw CurieException.invalidRequest(
            "cell %d has no column name; name the column, or quote values that contain the separator"
                .formatted(index + 1));
      }
    }
  }

  private RecordContent parseExtra(String cell) {
    try {
      return RecordJson.parse(RecordJson.parseValue(cell));
    } catch (CurieException e) {
      throw createCellError(extraIndex, e.getMessage());
    }
  }

  /** A conflict's displayed value is both in its column and in the extra column. */
  private void addExtraField(
      FieldPath path, List<TypedValue> values, Map<FieldPath, List<TypedValue>> fields) {
    List<TypedValue> inColumn = fields.put(path, values);
    if (inColumn != null && !inColumn.getFirst().equals(values.getFirst())) {
      throw createCellError(
          extraIndex, "its value of " + path + " differs from that column; remove one of them");
    }
  }

  private static void checkNesting(SortedMap<FieldPath, List<TypedValue>> fields) {
    FieldPath leaf = null;
    for (Map.Entry<FieldPath, List<TypedValue>> field : fields.entrySet()) {
      if (leaf != null && field.getKey().startsWith(leaf)) {
        throw CurieException.invalidRequest(
            "both %s and its nested field %s have a value; remove one of them"
                .formatted(leaf, field.getKey()));
      }
      leaf = field.getValue().size() == 1 ? field.getKey() : null;
    }
  }

  private CurieException createCellError(int index, String message) {
    return CurieException.invalidRequest("column " + titles.get(index) + ": " + message);
  }
}

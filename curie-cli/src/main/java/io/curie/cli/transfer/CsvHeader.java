package io.curie.cli.transfer;

import static io.curie.cli.transfer.ColumnNames.getMatchKey;

import com.google.common.collect.Maps;
import io.curie.cli.transfer.KeyedContent.Absence;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPaths;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps the columns of a CSV file to its key and fields. Thread-safe. */
final class CsvHeader {
  /** The column for whatever the others cannot hold, in the form of {@link RecordJson}. */
  static final String EXTRA_NAME = "_extra";

  record Column(int index, FieldPath path, ColumnType type, Set<String> missingMarkers) {}

  private final List<String> titles;
  private final ColumnRules rules;
  private final List<Column> fieldColumns = new ArrayList<>();
  private final List<Column> keyColumns = new ArrayList<>();
  private final Map<String, Integer> reservedIndexes = new HashMap<>();
  private final Map<String, Column> columnsByName = new HashMap<>();
  private final Map<FieldPath, Column> columnsByPath = new HashMap<>();
  private final Map<FieldPath, FieldPath> originalPaths = new HashMap<>();
  private final List<Column> unconvertedColumns = new ArrayList<>();
  private final Set<FieldPath> skippedPaths = new HashSet<>();
  private final List<ColumnRules.NameMatch> nameMatches = new ArrayList<>();
  private final Set<String> matchKeys = new HashSet<>();

  /**
   * Interprets {@code titles}.
   *
   * @throws IllegalArgumentException if columns collide, or one that an option names is missing
   */
  CsvHeader(List<String> titles, ColumnRules rules) {
    this.titles = titles;
    this.rules = rules;
    List<Integer> dataIndexes = new ArrayList<>();
    for (int index = 0; index < titles.size(); index++) {
      String name = ColumnNames.normalizeName(titles.get(index));
      if (!isReserved(name)) {
        dataIndexes.add(index);
      } else if (!matchKeys.add(name)) {
        throw createDuplicateError(index);
      } else {
        reservedIndexes.put(name, index);
      }
    }
    if (reservedIndexes.containsKey(ExportBase.NAME) && !isExport()) {
      throw new IllegalArgumentException(
          "column %s is missing, so an empty cell could clear a value that it held; copy it from the export"
              .formatted(EXTRA_NAME));
    }
    dataIndexes.stream().filter(this::isTitled).forEach(this::addColumn);
    String ambiguity = rules.findAmbiguity(nameMatches);
    if (ambiguity != null) {
      throw new IllegalArgumentException(ambiguity);
    }
    rules
        .getOptionsByName()
        .forEach(
            (name, option) -> {
              if (!matchKeys.contains(getMatchKey(name))) {
                throw new IllegalArgumentException(
                    "%s names %s, but the columns are %s; correct the name"
                        .formatted(option, name, titles));
              }
            });
    for (String name : rules.getKeyNames()) {
      Column column = columnsByName.get(getMatchKey(name));
      if (column == null) {
        throw new IllegalArgumentException(
            "the key column " + name + " is skipped, renamed or reserved");
      }
      keyColumns.add(column);
    }
  }

  List<String> getTitles() {
    return titles;
  }

  boolean isTitled(int index) {
    return index < titles.size() && !CsvText.stripPadding(titles.get(index)).isEmpty();
  }

  /** Returns whether a row may end before the column {@code index}. */
  boolean isOptional(int index) {
    String title = titles.get(index);
    return !isTitled(index)
        || (title.startsWith(ColumnNames.UNTITLED_PREFIX) && rules.getRule(title).isSkipped());
  }

  boolean isExport() {
    return reservedIndexes.containsKey(EXTRA_NAME);
  }

  /** Returns false for the files that this program writes. */
  boolean mayHaveNonRecords() {
    return !isExport() && !reservedIndexes.containsKey(RowReader.ERROR_NAME);
  }

  /** Returns the index of a column that holds no field, such as {@link #EXTRA_NAME}, or -1. */
  int getReservedIndex(String name) {
    return reservedIndexes.getOrDefault(name, -1);
  }

  List<Column> getFieldColumns() {
    return fieldColumns;
  }

  /** Returns the exported columns that an option converts, as they would be without it. */
  List<Column> getUnconvertedColumns() {
    return unconvertedColumns;
  }

  /** Returns the exported path of each renamed column, by its new path. */
  Map<FieldPath, FieldPath> getOriginalPaths() {
    return originalPaths;
  }

  /** Returns a view of the row {@code cells} by field. */
  Map<FieldPath, String> mapCells(List<String> cells) {
    return Maps.transformValues(columnsByPath, column -> cells.get(column.index()));
  }

  @Nullable Column findColumn(FieldPath path) {
    return columnsByPath.get(path);
  }

  /** Returns no column if keys are generated. The columns of a composite key are fields too. */
  List<Column> getKeyColumns() {
    return keyColumns;
  }

  /** Returns the index of the column that names a row. */
  int getLabelIndex() {
    List<Column> columns = keyColumns.isEmpty() ? fieldColumns : keyColumns;
    return columns.isEmpty() ? 0 : columns.getFirst().index();
  }

  /** Returns each field with its type. */
  String describeFields() {
    return fieldColumns.stream()
        .map(column -> column.path() + ":" + column.type().name())
        .collect(Collectors.joining(", "));
  }

  Absence explainAbsence(FieldPath path) {
    if (FieldPaths.startsWithAny(path, skippedPaths)
        || (!columnsByPath.containsKey(path) && rules.isSkipped(path))) {
      return Absence.SKIPPED;
    }
    // In an export, a field below a column has a column of its own, which the user may have
    // removed.
    boolean hasColumn =
        isExport()
            ? columnsByPath.containsKey(path)
            : FieldPaths.startsWithAny(path, columnsByPath.keySet());
    return hasColumn ? Absence.EMPTY : Absence.UNMENTIONED;
  }

  /** Returns null if {@code text} is a marker of a missing value. */
  @Nullable TypedValue parseCell(Column column, String text) {
    try {
      return column.missingMarkers().contains(text) ? null : column.type().parser().apply(text);
    } catch (CurieException e) {
      throw createCellError(column.index(), e.getMessage());
    }
  }

  /** Returns the key of the row whose values {@code cellParser} returns. */
  String parseKey(Function<Column, @Nullable TypedValue> cellParser) {
    List<Value> parts = new ArrayList<>();
    for (Column column : keyColumns) {
      TypedValue part = cellParser.apply(column);
      if (part == null) {
        throw createCellError(column.index(), "the key is empty; fill it in, or remove the row");
      }
      parts.add(part.value());
    }
    return parts.size() == 1 ? parts.getFirst().asString() : ColumnRules.joinKeyParts(parts);
  }

  CurieException createCellError(int index, String message) {
    return CurieException.invalidRequest("column " + titles.get(index) + ": " + message);
  }

  /** The added cells come first, because a rejected row may have too many or too few cells. */
  List<String> addError(List<String> cells, @Nullable String generatedKey, String error) {
    List<String> result = new ArrayList<>(cells);
    int errorIndex = getReservedIndex(RowReader.ERROR_NAME);
    if (errorIndex >= 0 && errorIndex < result.size()) {
      result.remove(errorIndex);
    }
    if (generatedKey != null && getReservedIndex(ColumnRules.GENERATED_KEY_NAME) < 0) {
      result.addFirst(generatedKey);
    }
    result.addFirst(error);
    return result;
  }

  private boolean isReserved(String name) {
    return List.of(EXTRA_NAME, ExportBase.NAME, RowReader.ERROR_NAME).contains(name)
        || (name.equals(ColumnRules.GENERATED_KEY_NAME) && rules.getKeyNames().isEmpty());
  }

  private void addColumn(int index) {
    ColumnRules.Title title = rules.parseTitle(titles.get(index));
    ColumnType titleType = title.type();
    String name = title.name();
    ColumnRules.Rule rule = rules.getRule(name);
    matchKeys.add(getMatchKey(name));
    List<String> keyNames = rules.getKeyNames();
    if (keyNames.size() == 1
        && ColumnNames.isSameName(name, keyNames.getFirst())
        && (titleType == null || !isExport())) {
      var column = new Column(index, FieldPath.of(name), ColumnType.STRING, rule.missingMarkers());
      if (columnsByName.put(getMatchKey(name), column) != null) {
        throw createDuplicateError(index);
      }
    } else if (rule.isSkipped()) {
      skipColumn(name, titleType != null, rule);
    } else {
      FieldPath path = choosePath(name, titleType != null, rule);
      // Elsewhere, skipping a column is how a user makes room for the nested ones.
      if (isExport() && rule.renamedPath() == null && rules.isSkipped(path)) {
        matchSkippedObjects(path);
        return;
      }
      ColumnType type = rule.type();
      if (type == null && titleType != null) {
        boolean isExportedNumber = isExport() && titles.get(index).endsWith(":number(.)");
        type = isExportedNumber ? titleType.rejectCommas() : titleType;
      }
      var column =
          new Column(
              index,
              path,
              Objects.requireNonNullElse(type, ColumnType.STRING),
              rule.missingMarkers());
      if (columnsByPath.put(path, column) != null) {
        throw createDuplicateError(index);
      }
      fieldColumns.add(column);
      nameMatches.addAll(rules.listColumnMatches(name));
      if (isExport()
          && titleType != null
          && (rule.type() != null || !rule.missingMarkers().isEmpty())) {
        unconvertedColumns.add(new Column(index, path, titleType, Set.of()));
      }
      if (rule.renamedPath() != null) {
        matchKeys.add(getMatchKey(path.toString()));
        if (isExport() && titleType != null) {
          originalPaths.put(path, FieldPath.parse(name));
        }
      }
      if (keyNames.size() > 1
          && keyNames.stream().anyMatch(keyName -> ColumnNames.isSameName(keyName, name))) {
        nameMatches.add(new ColumnRules.NameMatch("--key", getMatchKey(name), name));
        columnsByName.put(getMatchKey(name), column);
      }
    }
  }

  private void skipColumn(String name, boolean isTyped, ColumnRules.Rule rule) {
    try {
      FieldPath path = choosePath(name, isTyped, rule);
      skippedPaths.add(path);
      if (isExport()) {
        matchSkippedObjects(path);
      }
    } catch (IllegalArgumentException _) {
      // The title names no field, so there is none to leave alone.
    }
  }

  /** In an export, {@code --skip} may name an object that has only its members' columns. */
  private void matchSkippedObjects(FieldPath member) {
    nameMatches.addAll(rules.listPathMatches(member));
    FieldPaths.listPrefixes(member).stream()
        .map(FieldPath::toString)
        .filter(name -> rules.getRule(name).isSkipped())
        .forEach(name -> matchKeys.add(getMatchKey(name)));
  }

  private FieldPath choosePath(String name, boolean isTyped, ColumnRules.Rule rule) {
    try {
      if (rule.renamedPath() != null) {
        return rule.renamedPath();
      }
      if (isTyped && isExport()) {
        return FieldPath.parse(name);
      }
      if (rule.declaredName() != null) {
        return ColumnNames.toPath(rule.declaredName(), /* keepsSpelling= */ true);
      }
      return ColumnNames.toPath(name, isTyped);
    } catch (CurieException e) {
      throw new IllegalArgumentException(
          "column %s: %s; name the field with --rename".formatted(name, e.getMessage()), e);
    }
  }

  private IllegalArgumentException createDuplicateError(int index) {
    return new IllegalArgumentException(
        "column " + titles.get(index) + " appears twice; rename or remove one");
  }
}

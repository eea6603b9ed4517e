package io.curie.cli.transfer;

import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The columns of an exported CSV file. What they cannot hold goes to the extra column. */
final class CsvLayout {
  /** Counts the types of each field, in order to choose the columns. Not thread-safe. */
  static final class Census {
    private static final int MAX_COLUMN_COUNT = 1000;

    private final SortedMap<FieldPath, SortedMap<String, Long>> typeCounts = new TreeMap<>();

    void addRecord(RecordContent content) {
      content
          .fields()
          .forEach(
              (path, values) -> {
                if ((typeCounts.size() < MAX_COLUMN_COUNT || typeCounts.containsKey(path))
                    && !path.segments().contains("")
                    && !isObjectConflict(values)) {
                  typeCounts
                      .computeIfAbsent(path, _ -> new TreeMap<>())
                      .merge(ColumnType.getName(values.getFirst()), 1L, Long::sum);
                }
              });
    }

    /** Returns the most frequent type of each field, by its dotted name. */
    Map<String, String> chooseTypes() {
      Map<String, String> types = new LinkedHashMap<>();
      typeCounts.forEach(
          (path, counts) ->
              types.put(
                  path.toString(),
                  Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey()));
      return types;
    }
  }

  private final SortedMap<FieldPath, String> types = new TreeMap<>();

  CsvLayout(Map<String, String> typesByName) {
    typesByName.forEach((name, type) -> types.put(FieldPath.parse(name), type));
  }

  boolean hasColumn(FieldPath path) {
    return types.containsKey(path);
  }

  /** Returns whether {@code path} has a column whose type cannot hold {@code values}. */
  boolean leavesCellEmpty(FieldPath path, List<TypedValue> values) {
    String type = types.get(path);
    return type != null && !ColumnType.getName(values.getFirst()).equals(type);
  }

  /** Starts with a byte order mark, without which Excel assumes a legacy encoding. */
  String formatHeader() {
    List<String> titles = new ArrayList<>(List.of(RecordJson.KEY));
    types.forEach(
        (path, type) -> titles.add(path + ":" + (type.equals("number") ? "number(.)" : type)));
    titles.add(ExportBase.NAME);
    titles.add(CsvHeader.EXTRA_NAME);
    return "\uFEFF" + CsvText.formatRow(titles);
  }

  String formatRecord(String key, RecordContent content, ExportBase base) {
    SortedMap<FieldPath, List<TypedValue>> extra = new TreeMap<>(content.fields());
    List<FieldPath> objectConflicts =
        extra.entrySet().stream()
            .filter(field -> isObjectConflict(field.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    List<String> cells = new ArrayList<>(List.of(key));
    types.forEach(
        (path, type) -> {
          List<TypedValue> values = content.fields().get(path);
          String cell =
              values == null || RecordContent.isHidden(content.fields(), path)
                  ? ""
                  : formatCell(values, type);
          cells.add(cell);
          if (values != null
              && !cell.isEmpty()
              && values.size() == 1
              && objectConflicts.stream().noneMatch(path::startsWith)) {
            extra.remove(path);
          }
        });
    cells.add(base.format());
    cells.add(
        extra.isEmpty() && !content.deletedConcurrently()
            ? ""
            : RecordJson.format(null, content.withFields(extra), null));
    return CsvText.formatRow(cells, cells.size() - 2);
  }

  /** Returns the displayed value, or an empty cell if the column cannot hold it. */
  static String formatCell(List<TypedValue> values, String type) {
    TypedValue displayed = values.getFirst();
    if (isObjectConflict(values) || !ColumnType.getName(displayed).equals(type)) {
      return "";
    }
    return switch (displayed.value()) {
      case Value.StringValue string -> string.value();
      case Value.NumberValue number -> number.text();
      default -> RecordJson.formatValue(displayed.value());
    };
  }

  private static boolean isObjectConflict(List<TypedValue> values) {
    return values.size() > 1 && values.getFirst().value() instanceof Value.ObjectValue;
  }
}

package io.curie.cli.transfer;

import static java.util.Objects.requireNonNull;

import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells a user's edit of an exported cell from what a spreadsheet does to it when it saves. */
final class EditedCells {
  static final String CONVERSION_ERROR = "a spreadsheet may have converted ";

  private static final int MAX_DROPPED_ZERO_COUNT = 15;

  private EditedCells() {}

  /** Returns whether {@link #interpretRow} depends on the stored record. */
  static boolean hasEditedCell(KeyedContent row, CellDigests.Matcher matcher) {
    Map<FieldPath, String> cells = row.cells();
    CellDigests.Matcher export = matcher.withExportedPaths(row.originalPaths());
    Map<FieldPath, List<TypedValue>> fields = row.content().fields();
    return cells != null
        && (fields.entrySet().stream()
                .anyMatch(field -> !export.hasValues(field.getKey(), field.getValue()))
            || cells.keySet().stream()
                .anyMatch(
                    path -> !fields.containsKey(path) && isLostCell(row, path, List.of(), export)));
  }

  /**
   * Returns what the user meant by {@code row}.
   *
   * @throws CurieException if a cell may have been converted instead of edited
   */
  static KeyedContent interpretRow(
      KeyedContent row, CellDigests.Matcher matcher, RecordContent stored) {
    CellDigests.Matcher export = matcher.withExportedPaths(row.originalPaths());
    Map<FieldPath, String> cells = row.cells();
    if (cells == null) {
      return row;
    }
    Map<FieldPath, List<TypedValue>> storedFields = stored.fields();
    SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>(row.content().fields());
    for (FieldPath path : cells.keySet()) {
      if (!fields.containsKey(path)
          && isLostCell(row, path, storedFields.getOrDefault(path, List.of()), export)) {
        throw createConversionError(row, path);
      }
    }
    checkSpellings(row, cells, storedFields, export);
    row.content()
        .fields()
        .forEach(
            (path, values) -> {
              List<TypedValue> storedValues = storedFields.getOrDefault(path, List.of());
              if (!storedFields.containsKey(path)
                  && export.getNameProbe() == EncodingLosses.Probe.DAMAGED
                  && !export.hasValues(path, values)) {
                throw CurieException.invalidRequest(
                    CONVERSION_ERROR
                        + "the name %s, because its row's names have lost non-ASCII characters; save the export as UTF-8"
                            .formatted(path));
              }
              // A user resolves a conflict, and has no reason to edit its values.
              if (values.size() > 1
                  && !values.equals(storedValues)
                  && export.hasConflict(path)
                  && !export.hasValues(path, values)) {
                throw createConversionError(row, path);
              }
              // If the cell has the exported text, only a declared type has changed its value.
              if (values.size() == 1
                  && !storedValues.contains(values.getFirst())
                  && !export.hasValues(path, values)
                  && !export.hasValues(path, toValues(Value.of(cells.getOrDefault(path, ""))))) {
                checkKeepsType(row, path, values.getFirst(), storedValues, export);
                fields.compute(
                    path,
                    (_, _) -> interpretCell(row, path, values.getFirst(), storedValues, export));
              }
            });
    return row.withContent(row.content().withFields(fields));
  }

  /**
   * Checks a row whose digests cannot be tested, because they need the secret of another cluster or
   * another key.
   *
   * @throws CurieException if a program has saved the row since its export
   */
  static void checkForeignRow(KeyedContent row) {
    ExportBase base = row.base();
    if (base != null && row.isResaved()) {
      throw CurieException.invalidRequest(
          "a spreadsheet may have converted this row, and its cells can be checked only in the exporting cluster and under the exported key; import the file as it was exported, or use JSON Lines"
              // Without its base, --replace would remove the fields that the export lacks.
              + (base.isPartial()
                  ? ""
                  : ". If the cells are right, empty the row's " + ExportBase.NAME));
    }
  }

  /** Refuses a new field whose title is that of an exported one, which has no column left. */
  private static void checkSpellings(
      KeyedContent row,
      Map<FieldPath, String> cells,
      Map<FieldPath, List<TypedValue>> storedFields,
      CellDigests.Matcher export) {
    Map<String, FieldPath> lostPaths = new HashMap<>();
    storedFields.forEach(
        (path, values) -> {
          if (!cells.containsKey(path)
              && row.absences().apply(path) != KeyedContent.Absence.SKIPPED
              && !row.content().fields().containsKey(path)
              && !row.originalPaths().containsValue(path)
              && export.hasValues(path, values)) {
            lostPaths.put(ColumnNames.getMatchKey(path.toString()), path);
          }
        });
    for (FieldPath path :
        lostPaths.isEmpty() ? Set.<FieldPath>of() : row.content().fields().keySet()) {
      FieldPath lostPath = lostPaths.get(ColumnNames.getMatchKey(path.toString()));
      if (lostPath != null && !storedFields.containsKey(path)) {
        throw CurieException.invalidRequest(
            "the new field %s is another spelling of %s; copy its title from the export, with its type"
                .formatted(path, lostPath));
      }
    }
  }

  /** Refuses the text of a number, boolean or array whose column has lost its type. */
  private static void checkKeepsType(
      KeyedContent row,
      FieldPath path,
      TypedValue cell,
      List<TypedValue> stored,
      CellDigests.Matcher export) {
    if (!(cell.value() instanceof Value.StringValue(String text))
        || row.unconvertedFields().containsKey(path)
        || export.wasCellEmpty(path)) {
      return;
    }
    List<TypedValue> readings = listTypedReadings(text);
    boolean isUnedited =
        readings.stream().anyMatch(value -> export.hasValues(path, List.of(value)));
    boolean fitsExportedType =
        stored.size() == 1
            && export.hasValues(path, stored)
            && readings.stream()
                .map(ColumnType::getName)
                .anyMatch(ColumnType.getName(stored.getFirst())::equals);
    if (isUnedited || fitsExportedType) {
      throw CurieException.invalidRequest(
          "the column of %s has lost its type, so its value would become a string; copy its title from the export, or declare it with --type"
              .formatted(row.originalPaths().getOrDefault(path, path)));
    }
  }

  /** Returns the values other than strings that an export writes as {@code text}. */
  private static List<TypedValue> listTypedReadings(String text) {
    List<TypedValue> readings = new ArrayList<>();
    try {
      Value value = RecordJson.parseValue(text);
      if (!(value instanceof Value.StringValue)) {
        readings.add(TypedValue.plain(value));
        readings.add(
            new TypedValue(
                value instanceof Value.ArrayValue ? TypedValue.Type.SET : TypedValue.Type.COUNTER,
                value));
      }
    } catch (CurieException _) {
      // The text has no further reading.
    }
    return readings;
  }

  /** Returns null for no value. */
  private static @Nullable List<TypedValue> interpretCell(
      KeyedContent row,
      FieldPath path,
      TypedValue cell,
      List<TypedValue> stored,
      CellDigests.Matcher export) {
    String text = CsvText.stripPadding(formatText(cell));
    List<TypedValue> values =
        cell.value() instanceof Value.StringValue ? toValues(Value.of(text)) : List.of(cell);
    if (export.hasValues(path, values)) {
      return values;
    }
    if (cell.value() instanceof Value.NumberValue && text.matches("[-0-9.]{1,20}")) {
      for (int count = 1; count <= MAX_DROPPED_ZERO_COUNT; count++) {
        String padded = text + (text.contains(".") ? "" : ".") + "0".repeat(count);
        if (export.hasValues(path, toValues(new Value.NumberValue(padded)))) {
          return toValues(new Value.NumberValue(padded));
        }
      }
    }
    if (mayBeConverted(row, path, text, stored, export)) {
      throw createConversionError(row, path);
    }
    return text.isEmpty() ? null : values;
  }

  /** Tests the cell of {@code path}, which is empty or has a marker of {@code --missing}. */
  private static boolean isLostCell(
      KeyedContent row, FieldPath path, List<TypedValue> stored, CellDigests.Matcher export) {
    String cell = requireNonNull(requireNonNull(row.cells()).get(path));
    return cell.isEmpty()
        ? mayBeConverted(row, path, cell, stored, export)
        : !row.isUnicode()
            && !export.hasValues(path, toValues(Value.of(cell)))
            && EncodingLosses.mayBeDamaged(
                cell, trait -> export.hasTrait(path, trait), export.getValueProbe());
  }

  /** The {@code text} is that of the parsed value, without padding. */
  private static boolean mayBeConverted(
      KeyedContent row,
      FieldPath path,
      String text,
      List<TypedValue> stored,
      CellDigests.Matcher export) {
    String exported =
        !stored.isEmpty() && export.hasValues(path, stored) ? formatText(stored.getFirst()) : null;
    Predicate<String> hasTrait =
        exported == null
            ? trait -> export.hasTrait(path, trait)
            : SpreadsheetConversions.listTraits(exported)::contains;
    if (text.isEmpty()
        && row.isResaved()
        && hasTrait.test(SpreadsheetConversions.MISSING_TRAIT)
        && !export.wasCellEmpty(path)) {
      return true;
    }
    // Parsing sorts a set and strips padding, which an encoding does not.
    String cell = requireNonNull(row.cells()).getOrDefault(path, text);
    boolean isCleared =
        text.isEmpty() && row.isUnicode() && export.getValueProbe() != EncodingLosses.Probe.DAMAGED;
    return !text.equals(exported)
        && (SpreadsheetConversions.mayBeConverted(text, hasTrait, exported)
            || (!isCleared
                && (exported == null
                    ? EncodingLosses.mayBeDamaged(cell, hasTrait, export.getValueProbe())
                    : EncodingLosses.mayBeDamaged(cell, exported, export.getValueProbe())
                        && !EncodingLosses.isLossRefuted(
                            cell, exported, joinUneditedTexts(row, export)))));
  }

  private static String joinUneditedTexts(KeyedContent row, CellDigests.Matcher export) {
    return row.content().fields().entrySet().stream()
        .filter(field -> export.hasValues(field.getKey(), field.getValue()))
        .map(field -> requireNonNull(row.cells()).getOrDefault(field.getKey(), ""))
        .collect(Collectors.joining());
  }

  /** Returns the text of {@code value} in a column of its own type. */
  static String formatText(TypedValue value) {
    return CsvLayout.formatCell(List.of(value), ColumnType.getName(value));
  }

  private static List<TypedValue> toValues(Value value) {
    return List.of(TypedValue.plain(value));
  }

  private static CurieException createConversionError(KeyedContent row, FieldPath path) {
    return CurieException.invalidRequest(
        (CONVERSION_ERROR
                + "%s; load that column as text and save it as UTF-8, or set --skip %1$s. If it"
                + " is an edit, make it in a JSON Lines export or with `curie update`")
            .formatted(row.originalPaths().getOrDefault(path, path)));
  }
}

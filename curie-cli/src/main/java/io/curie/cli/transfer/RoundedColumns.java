package io.curie.cli.transfer;

import com.google.common.primitives.Longs;
import io.curie.client.CurieClient;
import io.curie.crdt.ContextAuthenticator;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordData;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the columns of an export that a spreadsheet's cell format or a JSON library may have
 * rounded. One cell cannot tell that from an edit, but a format leaves no cell of its column with
 * more decimals. Not thread-safe.
 */
final class RoundedColumns {
  /** A format changes most cells, so a sample of a column's changed cells shows it. */
  private static final int MAX_SAMPLE_SIZE = 500;

  /** Of the search in the digests, for a number that the table no longer has. */
  private static final int MAX_SEARCHED_DIGIT_COUNT = 3;

  /** Of the search for another spelling of a number. */
  private static final int MAX_TRAILING_ZERO_COUNT = 6;

  /** Bounds the arithmetic on one cell. */
  private static final int MAX_DIGIT_COUNT = 60;

  /** JSON libraries keep at least this many decimals. */
  private static final int MIN_JSON_DECIMAL_COUNT = 4;

  /** No user rounds to this many decimals, so in JSON Lines one such number suffices. */
  private static final int MAX_JSON_DECIMAL_COUNT = 10;

  private static final Pattern DECIMAL = Pattern.compile("-?[0-9]{1,30}([.,][0-9]{1,30})?");

  /**
   * A number of the file, which is a text unless {@code isTyped}.
   *
   * @param stateTag null in CSV. JSON Lines has no digests, so only a record that still has this
   *     tag shows the exported number.
   */
  private record Cell(
      String key,
      FieldPath path,
      BigDecimal number,
      boolean isTyped,
      CellDigests.Matcher export,
      @Nullable Long stateTag) {
    boolean wasExported(BigDecimal candidate) {
      String text = candidate.toPlainString();
      return isTyped
          ? wasExported(new Value.NumberValue(text))
          : wasExported(Value.of(text)) || wasExported(Value.of(text.replace('.', ',')));
    }

    private boolean wasExported(Value value) {
      return export.hasValues(path, List.of(TypedValue.plain(value)));
    }

    /** Returns the export's spelling of {@code number}, or null if it had another value. */
    @Nullable BigDecimal findExportedSpelling() {
      int minScale = countDecimals(number);
      for (int scale = minScale; scale <= number.scale() + MAX_TRAILING_ZERO_COUNT; scale++) {
        if (wasExported(number.setScale(scale))) {
          return number.setScale(scale);
        }
      }
      return null;
    }

    /** Returns whether the export had a number that rounds to this one. */
    boolean isRounded(@Nullable RecordData stored) {
      List<TypedValue> values = stored == null ? null : stored.decodeContent().fields().get(path);
      BigDecimal halfUnit = BigDecimal.valueOf(5, number.scale() + 1);
      boolean isUnchanged =
          stored != null && stateTag != null && stateTag == getStateTag(stored.context());
      if (values != null && (isUnchanged || export.hasValues(path, values))) {
        BigDecimal exported = findNumber(values);
        return exported != null
            // The site takes the nearest double of a number for no edit.
            && exported.doubleValue() != number.doubleValue()
            && exported.subtract(number).abs().compareTo(halfUnit) <= 0;
      }
      for (int count = 1; stateTag == null && count <= MAX_SEARCHED_DIGIT_COUNT; count++) {
        BigDecimal step = number.ulp().scaleByPowerOfTen(-count);
        for (BigDecimal error = step; error.compareTo(halfUnit) <= 0; error = error.add(step)) {
          if (wasExported(number.add(error)) || wasExported(number.subtract(error))) {
            return true;
          }
        }
      }
      return false;
    }
  }

  /** Has only the cells with at least {@code maxDecimalCount} decimals. */
  private static final class Column {
    final List<Cell> changedCells = new ArrayList<>();
    int maxDecimalCount;
    int checkedCount;
    int roundedCount;

    /** Whether a cell has gained zeros, as 38.0 for 38. */
    boolean hasPaddedCell;

    boolean isJson;

    void addCell(Cell cell) {
      isJson = cell.stateTag() != null;
      int decimalCount =
          Math.min(
              countDecimals(cell.number()), isJson ? MAX_JSON_DECIMAL_COUNT : Integer.MAX_VALUE);
      if (decimalCount > maxDecimalCount) {
        maxDecimalCount = decimalCount;
        changedCells.removeIf(earlier -> earlier.number().scale() < maxDecimalCount);
        checkedCount = 0;
        roundedCount = 0;
      }
      if (cell.number().scale() < maxDecimalCount
          || (isJson && cell.number().scale() < MIN_JSON_DECIMAL_COUNT)
          || changedCells.size() == MAX_SAMPLE_SIZE
          || cell.wasExported(cell.number())) {
        return;
      }
      BigDecimal exported = cell.findExportedSpelling();
      if (exported == null) {
        changedCells.add(cell);
      } else {
        hasPaddedCell |= exported.scale() < cell.number().scale();
      }
    }

    boolean mayBeRounded() {
      return roundedCount
          >= (hasPaddedCell || (isJson && maxDecimalCount == MAX_JSON_DECIMAL_COUNT) ? 1 : 2);
    }
  }

  private final CurieClient client;
  private final String table;
  private final Origin origin;

  /** By the paths in the file. */
  private final Map<FieldPath, Column> columns = new TreeMap<>();

  private boolean hasExportedRow;

  RoundedColumns(CurieClient client, String table) throws IOException {
    this.client = client;
    this.table = table;
    origin = Responses.fetchOrigin(client, table);
  }

  void addRow(Row row) {
    KeyedContent record = row.record();
    if (record == null || record.base() == null) {
      return;
    }
    CellDigests.Matcher matcher = record.base().digests().findMatcher(origin, record.key());
    if (matcher == null) {
      return;
    }
    hasExportedRow = true;
    Long stateTag = record.cells() == null ? (Long) getStateTag(record.base().context()) : null;
    record
        .content()
        .fields()
        .forEach(
            (path, values) -> {
              BigDecimal number = findNumber(values);
              if (number != null) {
                boolean isTyped = values.getFirst().value() instanceof Value.NumberValue;
                FieldPath exportedPath = record.originalPaths().getOrDefault(path, path);
                columns
                    .computeIfAbsent(exportedPath, _ -> new Column())
                    .addCell(
                        new Cell(record.key(), exportedPath, number, isTyped, matcher, stateTag));
              }
            });
  }

  boolean hasExportedRow() {
    return hasExportedRow;
  }

  /**
   * Checks the rows that have been added so far.
   *
   * @throws IllegalArgumentException if a column may have been rounded
   */
  void checkColumns() throws IOException {
    List<String> names = new ArrayList<>();
    for (Map.Entry<FieldPath, Column> entry : columns.entrySet()) {
      countRoundedCells(entry.getValue());
      if (entry.getValue().mayBeRounded()) {
        names.add(entry.getKey().toString());
      }
    }
    if (!names.isEmpty()) {
      throw new IllegalArgumentException(
          ("a cell format or a JSON library may have rounded %s: numbers have lost decimals since the"
                  + " export, and no cell of their column has more. Set --skip %s to keep the"
                  + " table's numbers, or --accept-rounding if these are edits")
              .formatted(String.join(" and ", names), String.join(" --skip ", names)));
    }
  }

  private void countRoundedCells(Column column) throws IOException {
    List<Cell> cells = column.changedCells.subList(column.checkedCount, column.changedCells.size());
    if (cells.isEmpty()) {
      return;
    }
    List<@Nullable RecordData> records =
        Responses.fetchRecords(client, table, cells.stream().map(Cell::key).toList());
    for (int index = 0; index < cells.size() && !column.mayBeRounded(); index++) {
      column.roundedCount += cells.get(index).isRounded(records.get(index)) ? 1 : 0;
    }
    column.checkedCount = column.changedCells.size();
  }

  private static @Nullable BigDecimal findNumber(List<TypedValue> values) {
    if (values.size() > 1 || values.getFirst().type() == TypedValue.Type.COUNTER) {
      return null;
    }
    BigDecimal number =
        switch (values.getFirst().value()) {
          case Value.NumberValue value -> value.toBigDecimal();
          case Value.StringValue(String text) when DECIMAL.matcher(text).matches() ->
              new BigDecimal(text.replace(',', '.'));
          default -> null;
        };
    return number != null
            && number.scale() >= 0
            && number.scale() <= MAX_DIGIT_COUNT
            && number.precision() <= MAX_DIGIT_COUNT
        ? number
        : null;
  }

  private static long getStateTag(byte[] context) {
    return Longs.fromByteArray(ContextAuthenticator.getStateTag(context));
  }

  private static int countDecimals(BigDecimal number) {
    return Math.max(0, number.stripTrailingZeros().scale());
  }
}

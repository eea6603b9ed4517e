package io.curie.cli.transfer;

import io.curie.client.CurieClient;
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
 * Finds the columns of a CSV export that a spreadsheet's cell format may have rounded. One cell
 * cannot tell that from an edit, but a format leaves no cell of its column with more decimals. Not
 * thread-safe.
 */
final class RoundedColumns {
  /** A format changes most cells, so a sample of a column's changed cells shows it. */
  private static final int MAX_SAMPLE_SIZE = 500;

  /** Of the search in the digests, for a number that the table no longer has. */
  private static final int MAX_SEARCHED_DIGIT_COUNT = 3;

  /** Of the search for another spelling of a number. */
  private static final int MAX_TRAILING_ZERO_COUNT = 6;

  private static final Pattern DECIMAL = Pattern.compile("-?[0-9]{1,30}([.,][0-9]{1,30})?");

  /** A number of the file, which is a text unless {@code isTyped}. */
  private record Cell(
      String key, FieldPath path, BigDecimal number, boolean isTyped, CellDigests.Matcher export) {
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
      if (values != null && export.hasValues(path, values)) {
        BigDecimal exported = findNumber(values);
        return exported != null
            && exported.compareTo(number) != 0
            && exported.subtract(number).abs().compareTo(halfUnit) <= 0;
      }
      for (int count = 1; count <= MAX_SEARCHED_DIGIT_COUNT; count++) {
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

    void addCell(Cell cell) {
      if (countDecimals(cell.number()) > maxDecimalCount) {
        maxDecimalCount = countDecimals(cell.number());
        changedCells.removeIf(earlier -> earlier.number().scale() < maxDecimalCount);
        checkedCount = 0;
        roundedCount = 0;
      }
      if (cell.number().scale() < maxDecimalCount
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
      return roundedCount >= (hasPaddedCell ? 1 : 2);
    }
  }

  private final CurieClient client;
  private final String table;
  private final Origin origin;

  /** By the paths in the file. */
  private final Map<FieldPath, Column> columns = new TreeMap<>();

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
                    .addCell(new Cell(record.key(), exportedPath, number, isTyped, matcher));
              }
            });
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
          ("a spreadsheet's cell format may have rounded %s: numbers have lost decimals since the"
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
    String text =
        switch (values.getFirst().value()) {
          case Value.NumberValue number -> number.text();
          case Value.StringValue string -> string.value();
          default -> "";
        };
    return values.size() == 1
            && values.getFirst().type() != TypedValue.Type.COUNTER
            && DECIMAL.matcher(text).matches()
        ? new BigDecimal(text.replace(',', '.'))
        : null;
  }

  private static int countDecimals(BigDecimal number) {
    return Math.max(0, number.stripTrailingZeros().scale());
  }
}

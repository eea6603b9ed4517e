package io.curie.cli.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** Rows of text in left-aligned columns. */
public final class TextTable {
  private static final List<String> BYTE_UNITS = List.of("KiB", "MiB", "GiB", "TiB");

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  public TextTable(String... headings) {
    widths = new int[headings.length];
    addRow((Object[]) headings);
  }

  public void addRow(Object... cells) {
    rows.add(Arrays.stream(cells).map(String::valueOf).toList());
    for (int column = 0; column < cells.length; column++) {
      widths[column] = Math.max(widths[column], rows.getLast().get(column).length());
    }
  }

  public static String formatBytes(long byteCount) {
    int exponent = (Long.SIZE - 1 - Long.numberOfLeadingZeros(byteCount | 1)) / 10;
    if (exponent == 0) {
      return byteCount + " B";
    }
    int unitIndex = Math.min(exponent, BYTE_UNITS.size()) - 1;
    double amount = byteCount / Math.pow(1024, unitIndex + 1);
    return String.format(Locale.ROOT, "%.1f %s", amount, BYTE_UNITS.get(unitIndex));
  }

  @Override
  public String toString() {
    var lines = new StringJoiner(System.lineSeparator());
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
      }
      lines.add(line.toString().stripTrailing());
    }
    return lines.toString();
  }
}

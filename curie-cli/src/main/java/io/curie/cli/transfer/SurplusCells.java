package io.curie.cli.transfer;

import java.util.List;

/**
 * Checks a CSV file whose rows have more cells than its header. The surplus is a trailing separator
 * only if every record has it, and none fills it. Not thread-safe.
 */
final class SurplusCells {
  private final int titleCount;
  private final int usualCellCount;

  SurplusCells(int titleCount, int usualCellCount) {
    this.titleCount = titleCount;
    this.usualCellCount = usualCellCount;
  }

  /** Refuses the file if this record shows that the surplus of the others may be a shift. */
  void checkRecord(List<String> cells, long lineNumber) {
    boolean hasNoSurplus = cells.size() == titleCount;
    boolean fillsSurplus =
        cells.size() == usualCellCount && !CsvText.stripPadding(cells.getLast()).isEmpty();
    if (hasNoSurplus || fillsSurplus) {
      throw new IllegalArgumentException(
          ("most rows have %d cells below %d titles, and line %d %s, so the cells may be shifted;"
                  + " add the missing title, or quote values that contain the separator. If the"
                  + " last cell is only a surplus, set --skip column%1$d")
              .formatted(
                  usualCellCount,
                  titleCount,
                  lineNumber,
                  hasNoSurplus ? "has no surplus" : "fills the last"));
    }
  }
}

package io.curie.cli.transfer;

import org.jspecify.annotations.Nullable;

/**
 * Which rows of a CSV file are no records, as far as the user has declared it.
 *
 * @param headerLineNumber counted from 1; null to search for the header
 * @param footerRowCount the last rows to skip, not counting empty ones
 * @param hasSingleHeader whether no later row is a header, whatever its values
 */
public record RowOptions(
    @Nullable Integer headerLineNumber, int footerRowCount, boolean hasSingleHeader) {
  public static final RowOptions DEFAULT = new RowOptions(null, 0, false);

  /** The footer is held in memory. */
  private static final int MAX_FOOTER_ROW_COUNT = 1000;

  public RowOptions {
    if (headerLineNumber != null && headerLineNumber < 1) {
      throw new IllegalArgumentException(
          "--header-row must be at least 1, but is " + headerLineNumber);
    }
    if (footerRowCount < 0 || footerRowCount > MAX_FOOTER_ROW_COUNT) {
      throw new IllegalArgumentException(
          "--skip-footer must be 0 to %d, but is %d"
              .formatted(MAX_FOOTER_ROW_COUNT, footerRowCount));
    }
  }
}

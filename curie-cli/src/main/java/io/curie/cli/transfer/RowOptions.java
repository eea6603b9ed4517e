package io.curie.cli.transfer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a CSV file, as far as the user has declared it.
 *
 * @param headerLineNumber counted from 1; null to search for the header
 * @param footerRowCount the last rows to skip, not counting empty ones
 * @param hasSingleHeader whether no later row is a header, whatever its values
 * @param separator one of {@link #SEPARATORS}; null to detect it
 */
public record RowOptions(
    @Nullable Integer headerLineNumber,
    int footerRowCount,
    boolean hasSingleHeader,
    @Nullable String separator) {
  static final List<String> SEPARATORS = List.of(",", ";", "\t", "|");

  public static final RowOptions DEFAULT = new RowOptions(null, 0, false, null);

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
    if (separator != null && !SEPARATORS.contains(separator)) {
      throw new IllegalArgumentException(
          "--separator must be ',', ';', '|' or tab, but is " + separator);
    }
  }

  /** Checkpoints store this text, and those of release 0.3.0 have no separator. */
  @Override
  public String toString() {
    return "RowOptions[headerLineNumber=%s, footerRowCount=%d, hasSingleHeader=%b%s]"
        .formatted(
            headerLineNumber,
            footerRowCount,
            hasSingleHeader,
            separator == null ? "" : ", separator=" + separator);
  }
}

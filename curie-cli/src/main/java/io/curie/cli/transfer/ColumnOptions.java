package io.curie.cli.transfer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the columns of a file become keys and fields, as the user wrote it.
 *
 * @param keyNames the columns that form the key; empty for the default
 * @param keyPrefix if keys are generated, the text before the row's number
 * @param typeDeclarations each of the form {@code NAME=TYPE}
 * @param renames each of the form {@code NAME=FIELD}
 * @param missingMarkers each of the form {@code TEXT} or {@code NAME=TEXT}
 * @param firstYear the first of the 100 years that a two-digit year can mean
 */
public record ColumnOptions(
    List<String> keyNames,
    @Nullable String keyPrefix,
    List<String> typeDeclarations,
    List<String> renames,
    List<String> skippedNames,
    List<String> missingMarkers,
    @Nullable Integer firstYear,
    RowOptions rows) {
  public static final ColumnOptions DEFAULT =
      new ColumnOptions(
          List.of(), null, List.of(), List.of(), List.of(), List.of(), null, RowOptions.DEFAULT);

  public ColumnOptions {
    if (keyPrefix != null && !keyNames.isEmpty()) {
      throw new IllegalArgumentException("--key cannot be combined with --generate-keys");
    }
    // A key's trailing digits are then exactly its row number, so no two prefixes share a key.
    if (keyPrefix != null && keyPrefix.matches("(?s).*[0-9]")) {
      throw new IllegalArgumentException(
          ("--generate-keys %s ends with a digit, so another prefix can give its key %1$s1 too; write %1$s- for a new file or for rejected rows."
                  + " That would duplicate rows that were already imported with %1$s; give such a file a column of their keys, and use --key")
              .formatted(keyPrefix));
    }
    if (firstYear != null && (firstYear < 1000 || firstYear > 9900)) {
      throw new IllegalArgumentException("--first-year must be 1000 to 9900, but is " + firstYear);
    }
  }
}

package io.curie.cli;

import com.google.common.base.Splitter;
import io.curie.cli.transfer.ColumnOptions;
import io.curie.cli.transfer.RowOptions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code import} that map a file's rows and columns to records. */
final class ImportColumns {
  /** A comma before a space is part of a title, as in {@code Name, first}. */
  private static final String SEPARATOR = ",(?! )";

  @Option(
      names = "--key",
      paramLabel = "NAME",
      split = SEPARATOR,
      splitSynopsisLabel = ",",
      description = "The column that holds the key (default: key). Several are joined by colons.")
  private List<String> keyNames = new ArrayList<>();

  @Option(
      names = "--generate-keys",
      paramLabel = "PREFIX",
      description =
          "Give the rows the keys PREFIX1, PREFIX2, and so on. Each file needs its own prefix, which must not end with a digit.")
  private @Nullable String keyPrefix;

  @Option(
      names = {"-t", "--type"},
      paramLabel = "NAME=TYPE",
      description = "Declare a column's type, and the spelling of its field.")
  private List<String> typeDeclarations = new ArrayList<>();

  @Option(
      names = "--rename",
      paramLabel = "NAME=FIELD",
      description = "Store a column in this field.")
  private List<String> renames = new ArrayList<>();

  @Option(
      names = "--skip",
      paramLabel = "NAME",
      split = SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Ignore these columns.")
  private List<String> skippedNames = new ArrayList<>();

  @Option(
      names = "--missing",
      paramLabel = "[NAME=]TEXT,...",
      description =
          "Read this text, such as NA, as an empty cell, in all columns or the named one.")
  private List<String> missingMarkers = new ArrayList<>();

  @Option(
      names = "--first-year",
      paramLabel = "YEAR",
      description = "The first of the 100 years that a two-digit year can mean.")
  private @Nullable Integer firstYear;

  @Option(
      names = "--separator",
      paramLabel = "CHARACTER",
      description = "The separator of CSV cells: ',', ';', '|' or tab (default: detect it).")
  private @Nullable String cellSeparator;

  @Option(
      names = "--header-row",
      paramLabel = "LINE",
      description =
          "The line of the CSV header, from 1. The lines above it are skipped (default: search the first 20).")
  private @Nullable Integer headerLineNumber;

  @Option(
      names = "--skip-footer",
      paramLabel = "N",
      description = "Skip the last N CSV rows that are not empty, such as totals and notes.")
  private int footerRowCount;

  @Option(
      names = "--single-header",
      description =
          "Read each CSV row below the header as data, even if its values are column titles.")
  private boolean hasSingleHeader;

  ColumnOptions toOptions() {
    return new ColumnOptions(
        keyNames,
        keyPrefix,
        typeDeclarations,
        renames,
        skippedNames,
        splitMissingMarkers(),
        firstYear,
        new RowOptions(
            headerLineNumber,
            footerRowCount,
            hasSingleHeader,
            "tab".equals(cellSeparator) ? "\t" : cellSeparator));
  }

  private List<String> splitMissingMarkers() {
    List<String> markers = new ArrayList<>();
    for (String argument : missingMarkers) {
      boolean followsName = false;
      for (String marker : Splitter.onPattern(SEPARATOR).omitEmptyStrings().split(argument)) {
        if (followsName && !marker.contains("=")) {
          throw new IllegalArgumentException(
              "in --missing %s, %s may be for one column or for all; write NAME=%2$s, or give it its own --missing"
                  .formatted(argument, marker));
        }
        followsName = marker.contains("=");
        markers.add(marker);
      }
    }
    return markers;
  }
}

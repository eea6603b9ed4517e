package io.curie.cli.transfer;

import java.util.Locale;

/** A file format. */
public enum Format {
  CSV,
  JSONL;

  /** Returns the format that the extension of {@code fileName} implies. */
  public static Format fromFileName(String fileName) {
    return switch (fileName.substring(fileName.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT)) {
      case "csv", "tsv" -> CSV;
      case "jsonl", "ndjson" -> JSONL;
      case "xlsx", "xls", "ods" ->
          throw new IllegalArgumentException(
              fileName + " is a workbook; save its sheet as \"CSV UTF-8\"");
      default ->
          throw new IllegalArgumentException(
              fileName + " does not end in .csv, .tsv, .jsonl or .ndjson; set --format csv|jsonl");
    };
  }

  public String getExtension() {
    return name().toLowerCase(Locale.ROOT);
  }
}

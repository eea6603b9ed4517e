package io.curie.cli.transfer;

import java.util.Locale;

/** A file format. */
public enum Format {
  CSV,
  JSONL,

  /** The output of PostgreSQL's {@code COPY} with {@code FORMAT csv}. Only imports use it. */
  POSTGRESQL_CSV,

  /** The output of PostgreSQL's {@code COPY} in its default format. Only imports use it. */
  POSTGRESQL_TEXT;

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

  public boolean isPostgresql() {
    return this == POSTGRESQL_CSV || this == POSTGRESQL_TEXT;
  }

  /** Returns the extension of a file of rejected rows. */
  public String getExtension() {
    return this == JSONL ? "jsonl" : "csv";
  }

  /** The option {@code --format} accepts this text, and checkpoints store it. */
  @Override
  public String toString() {
    return isPostgresql() ? name().toLowerCase(Locale.ROOT).replace('_', '-') : name();
  }
}

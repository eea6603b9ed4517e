package io.curie.cli.transfer;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one file, and formats rejected ones so that it can read them again. */
interface RowReader {
  /** The column or member that holds a rejected row's error, and that an import ignores. */
  String ERROR_NAME = "_error";

  /**
   * Returns the next row that is not blank and starts after {@code afterLineNumber}, or null at the
   * end of the file.
   *
   * @throws IllegalArgumentException if the rest of the file cannot be split into rows
   */
  Row.@Nullable Unparsed readRow(long afterLineNumber) throws IOException;

  /** Returns the names in the options that none of the parsed rows had. */
  default List<String> listUnusedNames() {
    return List.of();
  }

  /** Returns the text that precedes the first rejected row. */
  String formatRejectsHeader();

  String formatRejectedRow(Row row, String error);
}

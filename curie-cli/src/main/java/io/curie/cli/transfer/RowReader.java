package io.curie.cli.transfer;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one file, and formats rejected ones so that it can read them again. */
interface RowReader {
  /** The column or member that holds a rejected row's error, and that an import ignores. */
  String ERROR_NAME = "_error";

  /** A rejected row's number differs from the original one, so it must not generate the key. */
  String UNSAVED_KEY_ERROR =
      "a rejected row has no saved _key, so --generate-keys could give it another row's key;"
          + " restore its _key, use --key if it has a key, or import only the row from a new file with a new prefix";

  /** Ends the error of a row that no import has generated a key for, and that has lost none. */
  String NO_GENERATED_KEY_SUFFIX = " [no generated key]";

  /**
   * Declares that the input holds rejected rows, so that only those with {@link
   * #NO_GENERATED_KEY_SUFFIX} get a new key. Call it before {@link #readRow}.
   */
  void requireSavedKeys();

  /**
   * Returns the next row that is not blank and starts after {@code afterLineNumber}, or null at the
   * end of the file.
   *
   * @throws IllegalArgumentException if the rest of the file cannot be split into rows
   */
  Row.@Nullable Unparsed readRow(long afterLineNumber) throws IOException;

  /** Returns false if a header shows that the file is no export. */
  default boolean mayBeExport() {
    return true;
  }

  /** Returns whether {@link #readRow} applies the check of {@link SurplusCells}. */
  default boolean hasSurplusCells() {
    return false;
  }

  /** Returns the names in the options that none of the parsed rows had. */
  default List<String> listUnusedNames() {
    return List.of();
  }

  /** Returns the text that precedes the first rejected row. */
  String formatRejectsHeader();

  String formatRejectedRow(Row row, String error);
}

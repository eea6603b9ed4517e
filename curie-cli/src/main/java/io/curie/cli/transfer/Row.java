package io.curie.cli.transfer;

import io.curie.protocol.CurieException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One row of an input file, with either its record or the reason why it has none.
 *
 * @param lineNumber the row's first line, counted from 1
 * @param source the cells of a CSV row, or the line of a JSON Lines row
 * @param generatedKey null unless this import or an earlier one generated a key for the row
 */
record Row(
    long lineNumber,
    List<String> source,
    @Nullable String generatedKey,
    @Nullable KeyedContent record,
    @Nullable String error) {

  /** A row that has been split from the file. Any thread may parse it. */
  record Unparsed(
      long lineNumber,
      List<String> source,
      @Nullable String generatedKey,
      Supplier<KeyedContent> parser) {
    Row parse() {
      try {
        return new Row(lineNumber, source, generatedKey, parser.get(), null);
      } catch (CurieException e) {
        return new Row(lineNumber, source, generatedKey, null, e.getMessage());
      }
    }

    int getCharCount() {
      int charCount = 0;
      for (String text : source) {
        charCount += text.length();
      }
      return charCount;
    }
  }
}

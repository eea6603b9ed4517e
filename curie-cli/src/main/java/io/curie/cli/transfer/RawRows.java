package io.curie.cli.transfer;

import java.io.IOException;
import java.io.Reader;
import org.apache.commons.csv.CSVRecord;

/**
 * Retains what a CSV parser reads, because a row's quotes show whether a program has saved it since
 * its export. An export quotes every filled cell but its base. A spreadsheet quotes either all
 * texts or only the cells that need it, so it cannot reproduce that.
 */
final class RawRows extends Reader {
  private static final int MAX_STALE_CHAR_COUNT = 1 << 16;

  private final Reader source;
  private final StringBuilder text = new StringBuilder();
  private long startPosition;
  private boolean isAtEnd;

  RawRows(Reader source) {
    this.source = source;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int charCount = source.read(buffer, offset, length);
    text.append(buffer, offset, Math.max(0, charCount));
    isAtEnd = charCount < 0;
    return charCount;
  }

  /** Returns whether the end of the input, and no line end, terminated the last parsed record. */
  boolean isUnterminated() {
    return isAtEnd && "\r\n".indexOf(text.charAt(text.length() - 1)) < 0;
  }

  /** Returns a text that starts with that of {@code record}. Call it for each record, in order. */
  String takeText(CSVRecord record) {
    int start = (int) (record.getCharacterPosition() - startPosition);
    // A cell has two quotes and a separator, and each of its characters may be a doubled quote.
    int maxLength = record.stream().mapToInt(cell -> 2 * cell.length() + 3).sum();
    String row = text.substring(start, Math.min(text.length(), start + maxLength));
    discardTextBefore(record);
    return row;
  }

  /** Replaces {@link #takeText} for a reader that needs no text. */
  void discardTextBefore(CSVRecord record) {
    int start = (int) (record.getCharacterPosition() - startPosition);
    if (start > MAX_STALE_CHAR_COUNT) {
      text.delete(0, start);
      startPosition += start;
    }
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}

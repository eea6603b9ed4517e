package io.curie.cli.transfer;

import com.google.common.io.CountingInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.List;

/** The text of an input file in a declared encoding, without a byte order mark. */
final class TextInput {
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  /**
   * Stands for undecodable bytes. No decoder returns an unpaired surrogate, and unlike an exception
   * from the read-ahead buffer it shows which row is at fault.
   */
  private static final char INVALID = Character.MIN_HIGH_SURROGATE;

  private static final int MAX_ROW_BYTES = 64 << 20;

  private final CountingInputStream bytes;
  private final Charset encoding;
  private final BufferedReader reader;
  private long rowStartOffset;
  private long lastLineNumber;

  TextInput(InputStream input, Charset encoding) throws IOException {
    this.encoding = encoding;
    bytes = new CountingInputStream(input);
    var decoder =
        encoding
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .onUnmappableCharacter(CodingErrorAction.REPLACE)
            .replaceWith(String.valueOf(INVALID));
    reader =
        new BufferedReader(
            new InputStreamReader(bytes, decoder) {
              @Override
              public int read(char[] buffer, int offset, int length) throws IOException {
                checkRowSize();
                return super.read(buffer, offset, length);
              }
            });
    reader.mark(1);
    if (reader.read() != BYTE_ORDER_MARK) {
      reader.reset();
    }
  }

  BufferedReader getReader() {
    return reader;
  }

  long getByteCount() {
    return bytes.getCount();
  }

  /** Must be called for each row that was read; throws if the row has undecodable bytes. */
  void finishRow(long lineNumber, List<String> texts) {
    rowStartOffset = bytes.getCount();
    lastLineNumber = lineNumber;
    for (String text : texts) {
      checkEncoding(lineNumber, text);
    }
  }

  void checkEncoding(long lineNumber, String text) {
    if (text.indexOf(INVALID) >= 0 && text.codePoints().anyMatch(point -> point == INVALID)) {
      throw new IllegalArgumentException(
          ("line %d is not valid %s; save the file as UTF-8, or name its encoding, such as"
                  + " --encoding windows-1252 or --encoding UTF-16")
              .formatted(lineNumber, encoding));
    }
  }

  private void checkRowSize() {
    if (bytes.getCount() - rowStartOffset > MAX_ROW_BYTES) {
      throw new IllegalArgumentException(
          "the row after line %d exceeds %d bytes; look for an unclosed quote or missing line ends"
              .formatted(lastLineNumber, MAX_ROW_BYTES));
    }
  }
}

package io.curie.cli.transfer;

import com.google.common.base.CharMatcher;
import com.google.common.io.CountingInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * The text of an input file, without a byte order mark. That of UTF-8 overrides the declared
 * encoding.
 */
final class TextInput {
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  /**
   * Stands for undecodable bytes. No decoder returns an unpaired surrogate, and unlike an exception
   * from the read-ahead buffer it shows which row is at fault.
   */
  private static final char INVALID = Character.MIN_HIGH_SURROGATE;

  private static final int MAX_ROW_BYTES = 64 << 20;

  private final CountingInputStream bytes;
  private final Charset declaredEncoding;
  private final Charset encoding;
  private final BufferedReader reader;
  private final boolean isPipe;
  private boolean hasNonAsciiText;
  private long rowStartOffset;
  private long lastLineNumber;

  TextInput(InputStream input, Charset declaredEncoding) throws IOException {
    this(input, declaredEncoding, /* isPipe= */ false);
  }

  TextInput(InputStream input, Charset declaredEncoding, boolean isPipe) throws IOException {
    this.isPipe = isPipe;
    this.declaredEncoding = declaredEncoding;
    byte[] mark = String.valueOf(BYTE_ORDER_MARK).getBytes(StandardCharsets.UTF_8);
    var pushback = new PushbackInputStream(input, mark.length);
    byte[] start = pushback.readNBytes(mark.length);
    pushback.unread(start);
    encoding = Arrays.equals(start, mark) ? StandardCharsets.UTF_8 : declaredEncoding;
    bytes = new CountingInputStream(pushback);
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
    hasNonAsciiText = reader.read() == BYTE_ORDER_MARK;
    if (!hasNonAsciiText) {
      reader.reset();
    }
  }

  /** Returns what a UTF-8 file must start with to be readable with the same declared encoding. */
  String getUtf8Mark() {
    return declaredEncoding.equals(StandardCharsets.UTF_8) ? "" : String.valueOf(BYTE_ORDER_MARK);
  }

  /** Returns whether the input also ends if its producer is interrupted. */
  boolean isPipe() {
    return isPipe;
  }

  /**
   * Returns whether the encoding has all characters, and the text so far is not merely ASCII, to
   * which a converter may have reduced it.
   */
  boolean hasShownUnicode() {
    return hasNonAsciiText && encoding.name().contains("UTF-");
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
      hasNonAsciiText = hasNonAsciiText || !CharMatcher.ascii().matchesAllOf(text);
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

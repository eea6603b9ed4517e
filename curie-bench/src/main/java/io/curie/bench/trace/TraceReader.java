package io.curie.bench.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.curie.protocol.CurieException;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Streams the lines of a trace file, which may be gzip-compressed. */
final class TraceReader implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;

  private final Path file;
  private final TraceParser parser;
  private final BufferedReader reader;
  private long lineNumber;

  TraceReader(Path file, String table, int siteCount) throws IOException {
    this.file = file;
    parser = new TraceParser(table, siteCount);
    var input = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
    input.mark(2);
    boolean isGzip = (input.read() | input.read() << 8) == GZIPInputStream.GZIP_MAGIC;
    input.reset();
    // Latin-1 preserves the bytes, so that invalid UTF-8 is reported with its own line's number.
    reader =
        new BufferedReader(
            new InputStreamReader(
                isGzip ? new GZIPInputStream(input, BUFFER_BYTES) : input, ISO_8859_1));
  }

  /**
   * Returns the next line that is not blank, or null at the end.
   *
   * @throws IllegalArgumentException with the file's name and the line's number if it is invalid
   */
  @Nullable TraceLine readLine() {
    try {
      String text;
      do {
        lineNumber++;
        text = reader.readLine();
      } while (text != null && text.isBlank());
      return text == null ? null : parser.parseLine(text.getBytes(ISO_8859_1), lineNumber);
    } catch (IllegalArgumentException | CurieException | IOException e) {
      throw new IllegalArgumentException(getLocation() + ": " + e.getMessage(), e);
    }
  }

  /** Returns the file's name and the number of the last line read. */
  String getLocation() {
    return file + ", line " + lineNumber;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}

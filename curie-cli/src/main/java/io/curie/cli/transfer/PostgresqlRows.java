package io.curie.cli.transfer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/**
 * Splits the output of PostgreSQL's {@code COPY TO} into cells, of which null is SQL's NULL. The
 * rejected rows of both formats are CSV, with the escapes of {@link CsvText}.
 */
final class PostgresqlRows {
  /** With this quote mode, only an unquoted empty cell is null. */
  private static final CSVFormat CSV_FORMAT =
      CSVFormat.RFC4180.builder().setNullString("").setQuoteMode(QuoteMode.ALL_NON_NULL).get();

  /** {@link CSVFormat#POSTGRESQL_TEXT} confuses NULL with the text \N, and lacks the escape \v. */
  private static final CSVFormat TEXT_FORMAT =
      CSVFormat.RFC4180.builder().setDelimiter('\t').setQuote(null).get();

  private static final String ESCAPE_LETTERS = "\\bfnrtv";
  private static final String ESCAPED_CHARS = "\\\b\f\n\r\t\013";
  private static final String REJECTS_START = "\"" + RowReader.ERROR_NAME + "\",";

  record Line(long number, List<@Nullable String> cells, boolean isUnterminated) {}

  private final TextInput input;
  private final boolean hasRejectedRows;
  private final boolean isText;
  private final int skippedLineCount;
  private final RawRows rawRows;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;

  /** Skips the lines of {@code input} above the header. */
  PostgresqlRows(TextInput input, Format format, RowOptions options) throws IOException {
    this.input = input;
    String separator = options.separator();
    if (options.footerRowCount() > 0) {
      throw new IllegalArgumentException("--skip-footer does not apply to --format " + format);
    }
    if (format == Format.POSTGRESQL_TEXT && separator != null && !separator.equals("\t")) {
      throw new IllegalArgumentException("--format " + format + " needs tabs between its cells");
    }
    hasRejectedRows = startsWith(input, REJECTS_START);
    if (!hasRejectedRows && startsWith(input, RowReader.ERROR_NAME)) {
      throw new IllegalArgumentException(
          "a program has changed the quotes of these rejected rows, which tell NULL from an empty string; correct the rows in a text editor, or in PostgreSQL");
    }
    isText = format == Format.POSTGRESQL_TEXT && !hasRejectedRows;
    Integer headerNumber = hasRejectedRows ? null : options.headerLineNumber();
    skippedLineCount = headerNumber == null ? 0 : headerNumber - 1;
    HeaderSearch.skipLines(input, skippedLineCount);
    CSVFormat syntax =
        separator == null || hasRejectedRows
            ? CSV_FORMAT
            : CSV_FORMAT.builder().setDelimiter(separator).get();
    rawRows = new RawRows(input.getReader());
    parser = (isText ? TEXT_FORMAT : syntax).parse(rawRows);
    records = parser.iterator();
  }

  private static boolean startsWith(TextInput input, String prefix) throws IOException {
    input.getReader().mark(prefix.length());
    int length = 0;
    while (length < prefix.length() && input.getReader().read() == prefix.charAt(length)) {
      length++;
    }
    input.getReader().reset();
    return length == prefix.length();
  }

  boolean hasRejectedRows() {
    return hasRejectedRows;
  }

  /** Returns null at the end of the input. */
  @Nullable Line readLine() {
    long lineNumber = skippedLineCount + parser.getCurrentLineNumber() + 1;
    try {
      if (!records.hasNext()) {
        return null;
      }
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new IllegalArgumentException(
            "line %d: a quoted cell is not closed, or text follows its closing quote; run COPY with its default QUOTE and ESCAPE"
                .formatted(lineNumber),
            e);
      }
      throw e;
    }
    CSVRecord record = records.next();
    rawRows.discardTextBefore(record);
    List<@Nullable String> cells = new ArrayList<>(record.size());
    input.finishRow(lineNumber, List.of());
    for (String cell : record.values()) {
      if (cell == null) {
        cells.add(null);
      } else {
        input.checkEncoding(lineNumber, cell);
        cells.add(
            isText
                ? unescapeText(cell, lineNumber)
                : hasRejectedRows ? CsvText.unescape(cell) : cell);
      }
    }
    return new Line(lineNumber, cells, rawRows.isUnterminated());
  }

  private static @Nullable String unescapeText(String cell, long lineNumber) {
    if (cell.indexOf('\\') < 0) {
      return cell;
    }
    if (cell.equals("\\N")) {
      return null;
    }
    var text = new StringBuilder(cell.length());
    int offset = 0;
    while (offset < cell.length()) {
      char next = cell.charAt(offset++);
      if (next == '\\') {
        int index = offset == cell.length() ? -1 : ESCAPE_LETTERS.indexOf(cell.charAt(offset++));
        if (index < 0) {
          throw new IllegalArgumentException(
              "line %d has a backslash that is no escape of a value in COPY's text format; remove that line, or set --format %s"
                  .formatted(lineNumber, Format.POSTGRESQL_CSV));
        }
        next = ESCAPED_CHARS.charAt(index);
      }
      text.append(next);
    }
    return text.toString();
  }

  /** Returns {@code cell} as a file of rejected rows has it. */
  static String formatCell(@Nullable String cell) {
    return cell == null ? "" : CsvText.quoteCell(cell);
  }
}

package io.curie.cli.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Reads CSV. The header is the first line with the key column, which also shows the separator. */
final class CsvReader implements RowReader {
  private static final List<String> SEPARATORS = List.of(",", ";", "\t", "|");
  private static final int MAX_HEADER_LINE_NUMBER = 20;
  private static final int MAX_HEADER_CHAR_COUNT = 1 << 20;

  private final TextInput input;
  private final int skippedLineCount;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final CsvHeader header;

  private record HeaderLocation(int lineNumber, CSVFormat format) {}

  CsvReader(TextInput input, ImportOptions options, Consumer<String> remarks) throws IOException {
    this.input = input;
    Map<String, ColumnType> types = options.parseTypes();
    String keyName = Objects.requireNonNullElse(options.keyName(), RecordJson.KEY);
    HeaderLocation location = findHeader(input, keyName);
    skippedLineCount = location.lineNumber() - 1;
    for (int index = 0; index < skippedLineCount; index++) {
      input.getReader().readLine();
    }
    parser = location.format().parse(input.getReader());
    records = parser.iterator();
    List<String> titles = Objects.requireNonNull(readCells(location.lineNumber()));
    try {
      header = new CsvHeader(titles, keyName, types);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "line " + location.lineNumber() + ": " + e.getMessage(), e);
    }
    remarks.accept("header in line " + location.lineNumber() + ": " + header.describeFields());
  }

  @Override
  public Row.@Nullable Unparsed readRow(long afterLineNumber) throws IOException {
    while (true) {
      long lineNumber = skippedLineCount + parser.getCurrentLineNumber() + 1;
      List<String> cells = readCells(lineNumber);
      if (cells == null) {
        return null;
      }
      if (lineNumber > afterLineNumber
          && !cells.stream().allMatch(String::isEmpty)
          && !cells.equals(header.getTitles())) {
        return new Row.Unparsed(lineNumber, cells, () -> header.parseRecord(cells));
      }
    }
  }

  @Override
  public String formatRejectsHeader() {
    return formatWithError(header.getTitles(), ERROR_NAME);
  }

  @Override
  public String formatRejectedRow(Row row, String error) {
    return formatWithError(row.source(), error);
  }

  /** The error comes first, because a rejected row may have too many or too few cells. */
  private String formatWithError(List<String> cells, String error) {
    List<String> result = new ArrayList<>(cells);
    if (header.getErrorIndex() >= 0 && header.getErrorIndex() < result.size()) {
      result.remove(header.getErrorIndex());
    }
    result.addFirst(error);
    return CsvText.formatRow(result);
  }

  private @Nullable List<String> readCells(long lineNumber) throws IOException {
    try {
      if (!records.hasNext()) {
        return null;
      }
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new IllegalArgumentException(
            "line %d: a quoted cell is not closed, or text follows its closing quote; write each quote inside a cell twice"
                .formatted(lineNumber),
            e);
      }
      throw e;
    }
    List<String> cells = records.next().toList();
    input.finishRow(lineNumber, cells);
    return cells.stream().map(CsvText::unescape).toList();
  }

  private static HeaderLocation findHeader(TextInput input, String keyName) throws IOException {
    List<String> lines = peekLines(input.getReader());
    for (int index = 0; index < lines.size(); index++) {
      input.checkEncoding(index + 1, lines.get(index));
      HeaderLocation best = null;
      int bestCellCount = 0;
      for (String separator : SEPARATORS) {
        CSVFormat format =
            CSVFormat.RFC4180
                .builder()
                .setDelimiter(separator)
                .setIgnoreSurroundingSpaces(true)
                .get();
        List<String> cells = splitLine(lines.get(index), format);
        if (cells.size() > bestCellCount
            && cells.stream().anyMatch(cell -> CsvHeader.isSameName(cell, keyName))) {
          best = new HeaderLocation(index + 1, format);
          bestCellCount = cells.size();
        }
      }
      if (best != null) {
        return best;
      }
    }
    throw new IllegalArgumentException(
        lines.isEmpty()
            ? "the file is empty; it needs a header row"
            : ("lines 1 to %d have no column named %s; name the key column with --key, add a header"
                    + " row, or separate cells with commas, semicolons, tabs or |")
                .formatted(lines.size(), keyName));
  }

  private static List<String> peekLines(BufferedReader reader) throws IOException {
    var text = new StringBuilder();
    reader.mark(MAX_HEADER_CHAR_COUNT + 1);
    int lineCount = 0;
    while (lineCount < MAX_HEADER_LINE_NUMBER && text.length() < MAX_HEADER_CHAR_COUNT) {
      int next = reader.read();
      if (next < 0) {
        break;
      }
      text.append((char) next);
      lineCount += next == '\n' ? 1 : 0;
    }
    reader.reset();
    return text.toString().lines().limit(MAX_HEADER_LINE_NUMBER).toList();
  }

  /** Returns no cells if {@code line} is not a row in {@code format}. */
  private static List<String> splitLine(String line, CSVFormat format) throws IOException {
    // A later title may contain a line break, which leaves its quote open at the end of this line.
    boolean hasOpenQuote = line.chars().filter(next -> next == '"').count() % 2 == 1;
    try (CSVParser lineParser = format.parse(new StringReader(hasOpenQuote ? line + '"' : line))) {
      return lineParser.stream().flatMap(CSVRecord::stream).toList();
    } catch (UncheckedIOException e) {
      return List.of();
    }
  }
}

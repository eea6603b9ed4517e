package io.curie.cli.transfer;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Splits a CSV file into rows. */
final class CsvReader implements RowReader {
  private final TextInput input;
  private final int skippedLineCount;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final List<String> normalizedTitles;
  private final CsvHeader header;
  private final CsvRowParser rowParser;
  private long rowCount;

  CsvReader(TextInput input, ColumnRules rules, Consumer<String> remarks) throws IOException {
    this.input = input;
    HeaderSearch.Result search = HeaderSearch.findHeader(input, rules);
    HeaderSearch.Line headerLine = search.header();
    skippedLineCount = headerLine.number() - 1;
    for (int index = 0; index < skippedLineCount; index++) {
      input.getReader().readLine();
    }
    parser = headerLine.format().parse(input.getReader());
    records = parser.iterator();
    List<String> headerCells = Objects.requireNonNull(readCells(headerLine.number()));
    normalizedTitles = headerCells.stream().map(CsvReader::normalizeTitle).toList();
    List<String> titles = new ArrayList<>(headerCells);
    for (int index = 0; index < titles.size(); index++) {
      String name = ColumnNames.UNTITLED_PREFIX + (index + 1);
      if (titles.get(index).isBlank() && rules.getOptionsByName().containsKey(name)) {
        titles.set(index, name);
      }
    }
    try {
      header = new CsvHeader(titles, rules);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("line " + headerLine.number() + ": " + e.getMessage(), e);
    }
    rowParser = new CsvRowParser(header, rules, Math.max(titles.size(), search.usualCellCount()));
    remarks.accept("header in line " + headerLine.number() + ": " + header.describeFields());
  }

  @Override
  public Row.@Nullable Unparsed readRow(long afterLineNumber) throws IOException {
    while (true) {
      long lineNumber = skippedLineCount + parser.getCurrentLineNumber() + 1;
      List<String> cells = readCells(lineNumber);
      if (cells == null) {
        return null;
      }
      if (cells.stream().allMatch(cell -> CsvText.stripPadding(cell).isEmpty())
          || isRepeatedHeader(cells, lineNumber)) {
        continue;
      }
      long rowNumber = ++rowCount;
      if (lineNumber > afterLineNumber) {
        String generatedKey =
            header.getKeyColumns().isEmpty() ? rowParser.getGeneratedKey(cells, rowNumber) : null;
        return new Row.Unparsed(
            lineNumber, cells, generatedKey, () -> rowParser.parseRecord(cells, rowNumber));
      }
    }
  }

  @Override
  public String formatRejectsHeader() {
    String keyTitle = header.getKeyColumns().isEmpty() ? ColumnRules.GENERATED_KEY_NAME : null;
    return formatWithError(header.getTitles(), keyTitle, ERROR_NAME);
  }

  @Override
  public String formatRejectedRow(Row row, String error) {
    return formatWithError(row.source(), row.generatedKey(), error);
  }

  /** Throws for the header of a concatenated file whose columns differ. */
  private boolean isRepeatedHeader(List<String> cells, long lineNumber) {
    String firstTitle =
        normalizedTitles.stream().filter(title -> !title.isEmpty()).findFirst().orElse("");
    if (cells.stream().noneMatch(cell -> stripQuotes(cell).equalsIgnoreCase(firstTitle))) {
      return false;
    }
    List<String> texts = cells.stream().map(CsvReader::normalizeTitle).toList();
    if (String.join("\n", texts)
        .stripTrailing()
        .equals(String.join("\n", normalizedTitles).stripTrailing())) {
      return true;
    }
    Set<String> commonTitles = new HashSet<>(texts);
    commonTitles.remove("");
    int filledCount = commonTitles.size();
    commonTitles.retainAll(new HashSet<>(normalizedTitles));
    if (commonTitles.size() > 1 && 2 * commonTitles.size() > filledCount) {
      throw new IllegalArgumentException(
          "line %d is a header with other columns than the first; split the file there, and import both parts"
              .formatted(lineNumber));
    }
    return false;
  }

  private static String normalizeTitle(String cell) {
    return Ascii.toLowerCase(stripQuotes(cell));
  }

  /** After the byte order mark of a concatenated file, a cell's quotes are read as text. */
  private static String stripQuotes(String cell) {
    return CharMatcher.is('"').trimFrom(CsvText.stripPadding(cell));
  }

  /** The added cells come first, because a rejected row may have too many or too few cells. */
  private String formatWithError(List<String> cells, @Nullable String generatedKey, String error) {
    List<String> result = new ArrayList<>(cells);
    int errorIndex = header.getReservedIndex(ERROR_NAME);
    if (errorIndex >= 0 && errorIndex < result.size()) {
      result.remove(errorIndex);
    }
    if (generatedKey != null && header.getReservedIndex(ColumnRules.GENERATED_KEY_NAME) < 0) {
      result.addFirst(generatedKey);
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
}

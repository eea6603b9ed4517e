package io.curie.cli.transfer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Splits a CSV file into rows. */
final class CsvReader implements RowReader {
  /** The most rows of totals and notes that can end a file. */
  private static final int MAX_FOOTER_ROW_COUNT = 20;

  /** The most cells beyond the header that an option can skip. */
  private static final int MAX_SURPLUS_CELL_COUNT = 1000;

  private record SplitRow(
      long lineNumber,
      List<String> cells,
      String rawText,
      boolean mayBeTruncated,
      SummaryRows.@Nullable Kind summaryKind) {
    SplitRow withKind(SummaryRows.@Nullable Kind kind) {
      return new SplitRow(lineNumber, cells, rawText, mayBeTruncated, kind);
    }
  }

  private final TextInput input;
  private final RawRows rawRows;
  private final boolean hasQuotedHeader;
  private final SummaryRows summaryRows;
  private final Queue<SplitRow> classifiedRows = new ArrayDeque<>();
  private final int skippedLineCount;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final RepeatedHeaders repeatedHeaders;
  private final CsvHeader header;
  private final CsvRowParser rowParser;
  private final @Nullable SurplusCells surplusCells;
  private final RowOptions options;
  private final Consumer<String> remarks;

  /** The last rows that were split, which are the declared footer if the file ends here. */
  private final Queue<SplitRow> lookahead = new ArrayDeque<>();

  private boolean hasRejectedRows;

  /** Titles may always have escapes, but cells only in the files that this program writes. */
  private boolean hasEscapes = true;

  private long rowCount;
  private boolean requiresSavedKeys;

  CsvReader(TextInput input, ColumnRules rules, Consumer<String> remarks) throws IOException {
    this.input = input;
    this.remarks = remarks;
    options = rules.getRowOptions();
    HeaderSearch.Result search = HeaderSearch.seekHeader(input, rules);
    HeaderSearch.Line headerLine = search.header();
    skippedLineCount = headerLine.number() - 1;

    rawRows = new RawRows(input.getReader());
    parser = headerLine.format().parse(rawRows);
    records = parser.iterator();
    SplitRow headerRow = Objects.requireNonNull(splitRow());
    hasQuotedHeader = headerRow.rawText().startsWith("\"");
    List<String> headerCells = headerRow.cells();
    List<String> titles = new ArrayList<>(headerCells);
    for (int index = 0; index < headerCells.size() + MAX_SURPLUS_CELL_COUNT; index++) {
      String name = ColumnNames.UNTITLED_PREFIX + (index + 1);
      if (index >= titles.size() && rules.getRule(name).isSkipped()) {
        titles.addAll(Collections.nCopies(index + 1 - titles.size(), ""));
      }
      if (index < titles.size()
          && titles.get(index).isBlank()
          && rules.getOptionsByName().containsKey(name)) {
        titles.set(index, name);
      }
    }
    try {
      header = new CsvHeader(titles, rules);
      hasEscapes = header.isExport() || header.getReservedIndex(ERROR_NAME) >= 0;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("line " + headerLine.number() + ": " + e.getMessage(), e);
    }
    rowParser =
        new CsvRowParser(
            header,
            rules,
            headerLine.format().getDelimiterString(),
            Math.max(titles.size(), search.usualCellCount()));
    // Rejected rows can have any number of cells, and their errors keep them rejected.
    surplusCells =
        search.usualCellCount() > titles.size() && header.getReservedIndex(ERROR_NAME) < 0
            ? new SurplusCells(titles.size(), search.usualCellCount())
            : null;
    repeatedHeaders = new RepeatedHeaders(header, headerCells, rules);
    summaryRows = new SummaryRows(titles.size(), header.getLabelIndex());
    remarks.accept("header in line " + headerLine.number() + ": " + header.describeFields());
  }

  @Override
  public boolean mayBeExport() {
    return header.isExport();
  }

  @Override
  public boolean hasSurplusCells() {
    return surplusCells != null;
  }

  @Override
  public void requireSavedKeys() {
    requiresSavedKeys = true;
    hasRejectedRows = true;
  }

  @Override
  public Row.@Nullable Unparsed readRow(long afterLineNumber) throws IOException {
    while (true) {
      if (classifiedRows.isEmpty()) {
        classifyRows();
      }
      SplitRow row = classifiedRows.poll();
      if (row == null) {
        return null;
      }
      long rowNumber = ++rowCount;
      if (surplusCells != null && row.summaryKind() == null) {
        surplusCells.checkRecord(row.cells(), row.lineNumber());
      }
      if (row.lineNumber() > afterLineNumber) {
        List<String> cells = row.cells();
        String generatedKey =
            header.getKeyColumns().isEmpty()
                ? rowParser.getGeneratedKey(cells, rowNumber, requiresSavedKeys)
                : null;
        String rawText = hasQuotedHeader && header.isExport() ? row.rawText() : "";
        SummaryRows.Kind kind = row.summaryKind();
        boolean mayBeTruncated = row.mayBeTruncated();
        boolean isUnicode = input.hasShownUnicode();
        return new Row.Unparsed(
            row.lineNumber(),
            cells,
            generatedKey,
            () ->
                rowParser.parseRecord(
                    cells, rowNumber, generatedKey, rawText, mayBeTruncated, isUnicode, kind));
      }
    }
  }

  /** Reads ahead until it is known whether a record follows the rows that may be a footer. */
  private void classifyRows() throws IOException {
    Queue<SplitRow> footer = new ArrayDeque<>();
    for (SplitRow row = readTableRow(); row != null; row = readTableRow()) {
      if (!options.hasSingleHeader()
          && repeatedHeaders.isRepeatedHeader(row.cells(), row.lineNumber())) {
        summaryRows.startSection();
        if (!footer.isEmpty()) {
          break;
        }
      } else {
        SummaryRows.Kind kind =
            row.summaryKind() == null && header.mayHaveNonRecords()
                ? summaryRows.classifyRow(row.cells())
                : row.summaryKind();
        footer.add(row.withKind(kind));
        if (kind != null && !kind.mustBeLast) {
          break;
        }
        if (kind == null || footer.size() > MAX_FOOTER_ROW_COUNT) {
          footer.forEach(record -> classifiedRows.add(record.withKind(null)));
          return;
        }
      }
    }
    classifiedRows.addAll(footer);
  }

  /** Returns the next row that is neither empty nor in the declared footer. */
  private @Nullable SplitRow readTableRow() throws IOException {
    while (lookahead.size() <= options.footerRowCount()) {
      SplitRow row = splitRow();
      if (row == null) {
        return readFooterRow();
      }
      if (!row.cells().stream().allMatch(cell -> CsvText.stripPadding(cell).isEmpty())) {
        lookahead.add(row);
        hasRejectedRows |= !rowParser.getReservedCell(ERROR_NAME, row.cells()).isEmpty();
      }
    }
    return lookahead.poll();
  }

  /** Skips the declared footer, or returns its next row if the input may have none. */
  private @Nullable SplitRow readFooterRow() {
    // A file of rejected rows has no footer, but is imported with the same options.
    if (lookahead.isEmpty() || hasRejectedRows) {
      return lookahead.poll();
    }
    // Its user may have renamed it and emptied all errors.
    if (header.getReservedIndex(ERROR_NAME) == 0 || (input.isPipe() && rawRows.isUnterminated())) {
      return lookahead.remove().withKind(SummaryRows.Kind.POSSIBLE_FOOTER);
    }
    remarks.accept("skipped the footer from line " + lookahead.element().lineNumber());
    lookahead.clear();
    return null;
  }

  @Override
  public String formatRejectsHeader() {
    String keyTitle = header.getKeyColumns().isEmpty() ? ColumnRules.GENERATED_KEY_NAME : null;
    return CsvText.formatRow(header.addError(header.getTitles(), keyTitle, ERROR_NAME));
  }

  @Override
  public String formatRejectedRow(Row row, String error) {
    List<String> cells = header.addError(row.source(), row.generatedKey(), error);
    KeyedContent record = row.record();
    ExportBase base = record == null || record.isResaved() ? null : record.base();
    return CsvText.formatRow(cells, base != null ? cells.lastIndexOf(base.format()) : -1);
  }

  private @Nullable SplitRow splitRow() throws IOException {
    long lineNumber = skippedLineCount + parser.getCurrentLineNumber() + 1;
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
    CSVRecord record = records.next();
    List<String> cells = record.toList();
    input.finishRow(lineNumber, cells);
    return new SplitRow(
        lineNumber,
        hasEscapes ? cells.stream().map(CsvText::unescape).toList() : cells,
        rawRows.takeText(record),
        input.isPipe() && rawRows.isUnterminated(),
        null);
  }
}

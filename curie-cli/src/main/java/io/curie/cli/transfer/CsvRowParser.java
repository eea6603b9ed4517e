package io.curie.cli.transfer;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.curie.cli.transfer.CsvHeader.Column;
import io.curie.cli.transfer.KeyedContent.Absence;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPaths;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the cells of a CSV row to a record. Thread-safe. */
final class CsvRowParser {
  private static final String SHIFT_ERROR =
      "quote values that contain the separator, or remove the last separators";
  private static final String NON_RECORD_ERROR = "this looks like a row of ";
  private static final String STRAY_QUOTE_ERROR = "a stray quote may have joined several rows";
  private static final String FOOTER_ERROR = "this row may be a record or the footer";
  private static final String TRUNCATION_ERROR = "the pipe ended without a line end";

  /**
   * Text in brackets, an HXL tag, a date pattern, a ratio such as mg/dL or Y/N, or a common unit.
   */
  private static final Pattern UNIT =
      Pattern.compile(
          "(?iu)\\([^\"]+\\)|\\[\\D[^\",]*\\]|#\\p{L}[\\w+ ]*|[dmy]{1,4}([-/. ][dmy]{1,4}){1,2}|hh:mm(:ss)?"
              + "|(?!n/[ad]$)\\p{L}{1,7}/\\p{L}{1,6}[23²³]?|%|°[cf]|[mk]g|lbs?|[cm]m|ml|mmhg|bpm"
              + "|(in )?(years|yrs|months|weeks|days|hours|minutes)|text|number|date|count");

  /** A survey's id of a column, or its alignment in Markdown. */
  private static final Pattern COLUMN_MARK = Pattern.compile("\\{\"ImportId\":.*|:?-{3,}:?");

  private static final Pattern QUESTION = Pattern.compile("(?s)\\S+ \\S+ .+\\?");
  private static final Pattern QUESTION_CODE = Pattern.compile("(?i)q(id|uestion)?[ _]?[0-9].*");
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final CharMatcher LETTERS = CharMatcher.forPredicate(Character::isLetter);

  private final CsvHeader header;
  private final ColumnRules rules;
  private final MemberMapper extraMapper;
  private final String separator;
  private final int maxCellCount;
  private final boolean isExport;
  private final boolean usesBase;

  CsvRowParser(CsvHeader header, ColumnRules rules, String separator, int maxCellCount) {
    this.separator = separator;
    this.maxCellCount = maxCellCount;
    this.header = header;
    this.rules = rules;
    extraMapper = new MemberMapper(rules);
    isExport = header.isExport();
    usesBase = isExport && !rules.getRule(ExportBase.NAME).isSkipped();
  }

  /**
   * Parses the row {@code rowNumber}, which counts the rows with data from 1.
   *
   * @param generatedKey from {@link #getGeneratedKey}; null if the key has columns
   * @param rawText starts with the row as the file has it; empty if a program has saved the file
   * @param mayBeTruncated whether a pipe ended before the row's line end
   * @param isUnicode from {@link TextInput#hasShownUnicode}
   * @param summaryKind null unless the row is no record
   */
  KeyedContent parseRecord(
      List<String> cells,
      long rowNumber,
      @Nullable String generatedKey,
      String rawText,
      boolean mayBeTruncated,
      boolean isUnicode,
      SummaryRows.@Nullable Kind summaryKind) {
    if (mayBeTruncated || getReservedCell(RowReader.ERROR_NAME, cells).contains(TRUNCATION_ERROR)) {
      String advice =
          summaryKind == null || summaryKind == SummaryRows.Kind.POSSIBLE_FOOTER
              ? "once it is complete, empty its %s in the file of rejected rows"
                  .formatted(RowReader.ERROR_NAME)
              : "also, " + describeNonRecord(summaryKind.content);
      throw CurieException.invalidRequest(
          TRUNCATION_ERROR + ", so this row may be truncated; " + advice);
    }
    if (summaryKind == SummaryRows.Kind.POSSIBLE_FOOTER
        || getReservedCell(RowReader.ERROR_NAME, cells).contains(FOOTER_ERROR)) {
      throw CurieException.invalidRequest(
          "%s; if it is a record, empty its %s in the file of rejected rows, and import that without --skip-footer"
              .formatted(FOOTER_ERROR, RowReader.ERROR_NAME));
    }
    checkShape(cells);
    if ((header.mayHaveNonRecords()
            || getReservedCell(RowReader.ERROR_NAME, cells).contains(STRAY_QUOTE_ERROR))
        && mayJoinRows(cells)) {
      throw CurieException.invalidRequest(
          "%s in one cell; remove that quote from the original file, or if this is one record, empty its %s in the file of rejected rows"
              .formatted(STRAY_QUOTE_ERROR, RowReader.ERROR_NAME));
    }
    if (summaryKind != null) {
      throw header.createCellError(header.getLabelIndex(), describeNonRecord(summaryKind.content));
    }
    // A file of rejected rows lacks the rows that showed what this one is.
    if (getReservedCell(RowReader.ERROR_NAME, cells).contains(NON_RECORD_ERROR) && !isExport) {
      throw CurieException.invalidRequest(describeNonRecord("totals, notes, labels or units"));
    }
    if (rowNumber == 1 && header.mayHaveNonRecords() && isRowOfUnits(cells)) {
      throw CurieException.invalidRequest(describeNonRecord("units"));
    }
    if (header.mayHaveNonRecords() && isRowOfLabels(cells, rowNumber)) {
      throw CurieException.invalidRequest(describeNonRecord("labels"));
    }
    if (generatedKey != null && generatedKey.isEmpty()) {
      throw CurieException.invalidRequest(RowReader.UNSAVED_KEY_ERROR);
    }
    String key =
        generatedKey == null ? header.parseKey(column -> parseCell(column, cells)) : generatedKey;
    SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>();
    for (Column column : header.getFieldColumns()) {
      TypedValue value = parseCell(column, cells);
      if (value != null) {
        RecordContent.addLeaves(column.path(), value, fields);
      }
    }
    fields.values().removeIf(ColumnType::isEmptySet);
    String extraCell = getReservedCell(CsvHeader.EXTRA_NAME, cells);
    Map<FieldPath, List<TypedValue>> unconvertedFields = parseUnconvertedFields(cells);
    Map<FieldPath, FieldPath> originalPaths = new HashMap<>(header.getOriginalPaths());
    RecordContent extra =
        extraCell.isEmpty()
            ? new RecordContent(new TreeMap<>(), false)
            : parseExtra(extraCell, fields, unconvertedFields, originalPaths);
    extra.fields().forEach((path, values) -> addExtraField(path, values, fields));
    FieldPaths.checkNesting(fields);
    ExportBase base = parseBase(cells);
    if (base != null
        && rules.getKeyNames().equals(List.of(RecordJson.KEY))
        && SpreadsheetConversions.mayBeConvertedKey(key, base.digests()::hasKeyTrait)) {
      throw CurieException.invalidRequest(
          "a spreadsheet may have converted the key; load that column as text. To write the row under another key, empty its "
              + ExportBase.NAME);
    }
    return new KeyedContent(
        key,
        extra.withFields(fields),
        base,
        header.mapCells(cells),
        base != null && isResaved(cells, rawText, base),
        // A file of rejected rows is always UTF-8, whatever its rows have lost.
        isUnicode
            && !getReservedCell(RowReader.ERROR_NAME, cells).contains(EditedCells.CONVERSION_ERROR),
        originalPaths,
        unconvertedFields,
        path -> explainAbsence(path, extraCell));
  }

  private Absence explainAbsence(FieldPath path, String extraCell) {
    Absence absence = header.explainAbsence(path);
    return absence == Absence.UNMENTIONED && extraCell.isEmpty() ? Absence.EMPTY_EXTRA : absence;
  }

  private boolean isResaved(List<String> cells, String rawText, ExportBase base) {
    int unquotedIndex = header.getReservedIndex(ExportBase.NAME);
    return !base.isMissing()
        && !rawText.startsWith(CsvText.formatRow(cells, unquotedIndex).stripTrailing());
  }

  /**
   * Returns the generated key of a row, which a file of rejected rows has in a column. It is empty
   * if the row may have lost that key.
   */
  String getGeneratedKey(List<String> cells, long rowNumber, boolean requiresSavedKey) {
    if (header.getReservedIndex(ColumnRules.GENERATED_KEY_NAME) >= 0) {
      return getReservedCell(ColumnRules.GENERATED_KEY_NAME, cells);
    }
    return requiresSavedKey
            && !getReservedCell(RowReader.ERROR_NAME, cells)
                .contains(RowReader.NO_GENERATED_KEY_SUFFIX)
        ? ""
        : rules.generateKey(rowNumber);
  }

  /** A record can have units too, but then next to their numbers or among other values. */
  private static boolean isRowOfUnits(List<String> cells) {
    List<String> texts =
        cells.stream().map(CsvText::stripPadding).filter(text -> !text.matches("-*")).toList();
    return texts.stream().noneMatch(text -> Character.isDigit(text.charAt(0)))
        && (texts.isEmpty()
            || 2 * texts.stream().filter(UNIT.asMatchPredicate()).count() > texts.size());
  }

  /** A survey's export describes its columns in up to two rows below their titles. */
  private boolean isRowOfLabels(List<String> cells, long rowNumber) {
    if (rowNumber > 2) {
      return false;
    }
    List<String> texts = cells.stream().map(CsvText::stripPadding).toList();
    if (texts.stream().allMatch(text -> text.isEmpty() || COLUMN_MARK.matcher(text).matches())) {
      return true;
    }
    int labelIndex = header.getLabelIndex();
    if (rowNumber > 1
        || texts.get(labelIndex).chars().anyMatch(Character::isDigit)
        || texts.stream().anyMatch(text -> !text.isEmpty() && Character.isDigit(text.charAt(0)))) {
      return false;
    }
    // A record can have a question too, but hardly below a survey's code such as Q1.
    List<String> titles = header.getTitles();
    return IntStream.range(0, Math.min(texts.size(), titles.size()))
            .anyMatch(
                index ->
                    QUESTION_CODE.matcher(titles.get(index)).matches()
                        && QUESTION.matcher(texts.get(index)).matches())
        || (!header.getKeyColumns().isEmpty()
            && LETTERS
                .retainFrom(texts.get(labelIndex))
                .equalsIgnoreCase(LETTERS.retainFrom(titles.get(labelIndex)))
            && LETTERS.matchesAnyOf(texts.get(labelIndex)));
  }

  private static String describeNonRecord(String content) {
    return "%s%s; remove it, skip it with --skip-footer if it ends the file, or if it is a record, empty its %s in the file of rejected rows"
        .formatted(NON_RECORD_ERROR, content, RowReader.ERROR_NAME);
  }

  /** Returns null if the cell has no value. An exported row's cells are exact, padding included. */
  private @Nullable TypedValue parseCell(Column column, List<String> cells) {
    String cell = cells.get(column.index());
    boolean isAddedRow =
        header.getReservedIndex(ExportBase.NAME) >= 0
            && getReservedCell(ExportBase.NAME, cells).isEmpty();
    String text = isExport && !isAddedRow ? cell : CsvText.stripPadding(cell);
    if (text.equals("\\N")
        && !column.missingMarkers().contains(text)
        && mayHaveEscapedNulls(cells)) {
      throw header.createCellError(
          column.index(),
          "\\N may be a database's NULL; import PostgreSQL's output with --format postgresql-text, set --missing '\\N', or if it is a text, empty the row's %s in the file of rejected rows"
              .formatted(RowReader.ERROR_NAME));
    }
    return text.isEmpty() ? null : header.parseCell(column, text);
  }

  private boolean mayHaveEscapedNulls(List<String> cells) {
    return header.mayHaveNonRecords()
        || (!isExport && !getReservedCell(RowReader.ERROR_NAME, cells).isEmpty());
  }

  private Map<FieldPath, List<TypedValue>> parseUnconvertedFields(List<String> cells) {
    Map<FieldPath, List<TypedValue>> fields = new TreeMap<>();
    for (Column column : header.getUnconvertedColumns()) {
      try {
        TypedValue value = parseCell(column, cells);
        if (value != null) {
          fields.put(column.path(), List.of(value));
        }
      } catch (CurieException _) {
        // The cell is not the exported one, and only the declared type reads it.
      }
    }
    return fields;
  }

  private @Nullable ExportBase parseBase(List<String> cells) {
    if (!usesBase) {
      return null;
    }
    String cell = getReservedCell(ExportBase.NAME, cells);
    return cell.isEmpty() ? ExportBase.MISSING : ExportBase.parse(cell);
  }

  String getReservedCell(String name, List<String> cells) {
    int index = header.getReservedIndex(name);
    return index < 0 || index >= cells.size() ? "" : CsvText.stripPadding(cells.get(index));
  }

  /** Returns whether each line of a row with line breaks would be a record without its quotes. */
  private boolean mayJoinRows(List<String> cells) {
    if (cells.stream().noneMatch(cell -> cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0)) {
      return false;
    }
    // A file of rejected rows has another separator and more columns.
    if (!header.mayHaveNonRecords()) {
      return true;
    }
    List<List<String>> rows =
        String.join(separator, cells)
            .lines()
            .filter(line -> !line.isBlank())
            .map(Splitter.on(separator)::splitToList)
            .toList();
    if (cells.size() < 2
        || rows.size() < 2
        || rows.stream().anyMatch(row -> row.size() != cells.size())) {
      return false;
    }
    if (separator.equals("\t")) {
      return true;
    }
    // An address or a dated note can have as many commas, but has spaces after them and no ids.
    int labelIndex = header.getLabelIndex();
    String idForm = DIGITS.collapseFrom(rows.getFirst().get(labelIndex), '0');
    return idForm.matches("\\S*0\\S*")
        && cells.stream().noneMatch(cell -> cell.contains(separator + " "))
        && rows.stream()
            .allMatch(row -> DIGITS.collapseFrom(row.get(labelIndex), '0').equals(idForm));
  }

  private void checkShape(List<String> cells) {
    int titledCount = header.getTitles().size();
    while (titledCount > 0 && header.isOptional(titledCount - 1)) {
      titledCount--;
    }
    if (cells.size() < titledCount) {
      throw CurieException.invalidRequest(
          "the row has %d cells, but the header has %d; add separators for empty cells, or remove the row"
              .formatted(cells.size(), titledCount));
    }
    for (int index = 0; index < cells.size(); index++) {
      if (!header.isTitled(index) && !CsvText.stripPadding(cells.get(index)).isEmpty()) {
        throw CurieException.invalidRequest(
            "cell %d has no column name; name the column, set --skip column%1$d, or quote values that contain the separator"
                .formatted(index + 1));
      }
    }
    if (cells.size() > maxCellCount) {
      throw CurieException.invalidRequest(
          "the row has %d cells, but the others have %d; %s"
              .formatted(cells.size(), maxCellCount, SHIFT_ERROR));
    }
    // Among rejected rows a surplus cell can be usual, and a spreadsheet gives it to all of them.
    if (!header.isTitled(cells.size() - 1)
        && getReservedCell(RowReader.ERROR_NAME, cells).contains(SHIFT_ERROR)) {
      throw CurieException.invalidRequest(
          "the row's cells may still be shifted; %s, or empty its %s"
              .formatted(SHIFT_ERROR, RowReader.ERROR_NAME));
    }
  }

  /**
   * Adds to {@code unconvertedFields} each value that no cell in {@code columnFields} replaces, and
   * to {@code originalPaths} each renamed field.
   */
  private RecordContent parseExtra(
      String cell,
      SortedMap<FieldPath, List<TypedValue>> columnFields,
      Map<FieldPath, List<TypedValue>> unconvertedFields,
      Map<FieldPath, FieldPath> originalPaths) {
    try {
      RecordContent original = RecordJson.parse(RecordJson.parseValue(cell));
      originalPaths.putAll(extraMapper.mapOriginalPaths(original));
      original
          .fields()
          .forEach(
              (path, values) -> {
                if (rules.changesFields()
                    && values.size() == 1
                    && !extraMapper.isSkippedOrRenamed(path)
                    && !FieldPaths.startsWithAny(path, columnFields.keySet())
                    && FieldPaths.getSubtree(columnFields, path).isEmpty()) {
                  unconvertedFields.put(path, values);
                }
              });
      return extraMapper.mapFields(original, _ -> {});
    } catch (CurieException e) {
      throw header.createCellError(header.getReservedIndex(CsvHeader.EXTRA_NAME), e.getMessage());
    }
  }

  /** A conflict's displayed value is both in its column and in the extra column. */
  private void addExtraField(
      FieldPath path, List<TypedValue> values, Map<FieldPath, List<TypedValue>> fields) {
    List<TypedValue> inColumn = fields.put(path, values);
    if (inColumn == null
        ? wasEmptied(path, values) && !RecordContent.isHidden(fields, path)
        : !inColumn.getFirst().equals(values.getFirst())) {
      throw header.createCellError(
          header.getReservedIndex(CsvHeader.EXTRA_NAME),
          "its value of "
              + path
              + " differs from that column; to change the field, remove it here");
    }
  }

  /** Returns whether an export would have filled the cell of {@code path}, which is empty. */
  private boolean wasEmptied(FieldPath path, List<TypedValue> values) {
    Column column = header.findColumn(path);
    return column != null && !CsvLayout.formatCell(values, column.type().name()).isEmpty();
  }
}

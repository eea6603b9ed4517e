package io.curie.cli.transfer;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;

/** Finds the header of a CSV file below any title rows, and with it the separator. */
final class HeaderSearch {
  private static final int MAX_HEADER_LINE_NUMBER = 20;
  private static final int MAX_SAMPLE_LINE_COUNT = 500;
  private static final int MAX_HEADER_CHAR_COUNT = 1 << 20;

  private static final Pattern REJECTS_HEADER =
      Pattern.compile("\"?" + RowReader.ERROR_NAME + "\"?([,;\t|])");

  /** What the separator in a title such as {@code temp:number(,)} leaves of it. */
  private static final Pattern SPLIT_TYPE = Pattern.compile(".*:[a-z]+\\(");

  private static final Pattern YEAR = Pattern.compile("(19|20)[0-9]{2}");

  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final Pattern MISSING_VALUE =
      Pattern.compile(RepeatedHeaders.USUAL_MISSING_MARKER + "|\\P{L}*|unk(nown)?|missing|pending");

  /** Excel reads this first line as the declaration of a separator. */
  private static final Pattern SEPARATOR_LINE = Pattern.compile("(?i)\"?sep=([,;\t|])\"? *");

  /** The row that starts in a line, as it splits in {@code format}. */
  record Line(int number, CSVFormat format, List<String> cells) {
    long countFilledCells() {
      return cells.stream().filter(cell -> !cell.isBlank()).count();
    }
  }

  /** A header, and the number of cells that at least half of the first rows do not exceed. */
  record Result(Line header, int usualCellCount) {}

  private HeaderSearch() {}

  /** Returns the header, and consumes the lines of {@code input} above it. */
  static Result seekHeader(TextInput input, ColumnRules rules) throws IOException {
    Integer declaredNumber = rules.getRowOptions().headerLineNumber();
    String declaredSeparator = rules.getRowOptions().separator();
    // A file of rejected rows has its own separator and no titles, but is imported with the same
    // options.
    String firstLine = peekLines(input.getReader()).stream().findFirst().orElse("");
    Matcher rejectsHeader = REJECTS_HEADER.matcher(firstLine);
    Matcher separatorLine = SEPARATOR_LINE.matcher(firstLine);
    int firstNumber = separatorLine.matches() ? 2 : 1;
    if (declaredSeparator == null && separatorLine.matches()) {
      declaredSeparator = separatorLine.group(1);
    }
    boolean hasRejectedRows = rejectsHeader.lookingAt();
    String separator = hasRejectedRows ? rejectsHeader.group(1) : declaredSeparator;
    List<String> separators = separator == null ? RowOptions.SEPARATORS : List.of(separator);
    if (declaredNumber == null || hasRejectedRows) {
      skipLines(input, firstNumber - 1);
      Result result = findHeader(input, rules, separators, firstNumber, MAX_HEADER_LINE_NUMBER);
      skipLines(input, result.header().number() - firstNumber);
      return result;
    }
    skipLines(input, declaredNumber - 1);
    return findHeader(input, rules, separators, declaredNumber, declaredNumber);
  }

  static void skipLines(TextInput input, int lineCount) throws IOException {
    for (int number = 1; number <= lineCount; number++) {
      String text = input.getReader().readLine();
      if (text == null) {
        return;
      }
      input.finishRow(number, List.of(text));
    }
  }

  /** Searches the lines {@code firstNumber}, at which {@code input} is, to {@code lastNumber}. */
  private static Result findHeader(
      TextInput input, ColumnRules rules, List<String> separators, int firstNumber, int lastNumber)
      throws IOException {
    List<String> allTexts = peekLines(input.getReader());
    List<String> texts =
        allTexts.subList(0, Math.min(allTexts.size(), lastNumber - firstNumber + 1));
    boolean isDeclared = firstNumber == lastNumber;
    List<String> names =
        new ArrayList<>(
            rules.getKeyNames().isEmpty()
                ? rules.getOptionsByName().keySet()
                : rules.getKeyNames());
    names.removeIf(name -> name.matches(ColumnNames.UNTITLED_PREFIX + "[0-9]+"));
    List<Line> candidates = new ArrayList<>();
    Map<CSVFormat, List<Line>> linesByFormat = new HashMap<>();
    for (String separator : separators) {
      CSVFormat format =
          CSVFormat.RFC4180
              .builder()
              .setDelimiter(separator)
              .setIgnoreSurroundingSpaces(true)
              .get();
      List<Line> lines = splitRows(allTexts, format, firstNumber);
      linesByFormat.put(format, lines);
      Predicate<Line> shapeTest =
          isDeclared ? line -> line.countFilledCells() > 0 : createWidthTest(lines);
      lines.stream()
          .filter(line -> line.number() <= lastNumber)
          .filter(names.isEmpty() ? shapeTest : createNameTest(names, rules))
          .findFirst()
          .ifPresent(candidates::add);
    }
    if (candidates.stream().anyMatch(line -> line.cells().size() > 1 && !hasSplitType(line))) {
      candidates.removeIf(HeaderSearch::hasSplitType);
    }
    // Without names, the right separator is the one that splits the greatest share of the rows.
    candidates.sort(
        Comparator.comparingDouble(
                (Line line) ->
                    names.isEmpty()
                        ? -computeSplitShare(
                            linesByFormat.getOrDefault(line.format(), List.of()), line)
                        : 0)
            .thenComparingLong(
                line ->
                    names.isEmpty()
                        ? countIrregularRows(
                            linesByFormat.getOrDefault(line.format(), List.of()), line)
                        : 0)
            .thenComparingInt(Line::number)
            .thenComparingInt(line -> -line.cells().size()));
    int checkedCount =
        candidates.isEmpty() ? texts.size() : candidates.getFirst().number() - firstNumber + 1;
    for (int index = 0; index < checkedCount; index++) {
      input.checkEncoding(firstNumber + (long) index, texts.get(index));
    }
    if (!candidates.isEmpty()) {
      Line header = candidates.getFirst();
      List<Line> lines = linesByFormat.getOrDefault(header.format(), List.of());
      for (Line other : candidates.subList(1, candidates.size())) {
        checkSeparator(lines, header, linesByFormat.getOrDefault(other.format(), List.of()), other);
      }
      if (names.isEmpty()) {
        checkTitleRows(lines, header);
        if (!isDeclared) {
          checkHeaderForm(lines, header, separators.size() > 1);
        }
      }
      checkRecordsAbove(lines, header, findKeyIndex(header, rules));
      int[] cellCounts =
          listRecords(lines, header).stream()
              .mapToInt(line -> line.cells().size())
              .sorted()
              .toArray();
      return new Result(
          header, cellCounts.length < 2 ? 0 : cellCounts[(cellCounts.length - 1) / 2]);
    }
    String expected = names.isEmpty() ? "header" : "column named " + String.join(" or ", names);
    if (isDeclared) {
      throw new IllegalArgumentException(
          "line %d has no %s; correct --header-row, or name the key column with --key"
              .formatted(firstNumber, expected));
    }
    throw new IllegalArgumentException(
        texts.stream().allMatch(String::isBlank)
            ? "the file is empty; it needs a header row"
            : ("lines 1 to %d have no %s; name the key column with --key or set --generate-keys, add a header"
                    + " row or name its line with --header-row, or separate cells with commas, semicolons, tabs or |")
                .formatted(texts.size(), expected));
  }

  private static boolean hasSplitType(Line line) {
    return line.cells().stream().anyMatch(SPLIT_TYPE.asMatchPredicate());
  }

  private static double computeSplitShare(List<Line> lines, Line header) {
    return header.cells().size() == 1
        ? 0
        : (double) lines.stream().filter(line -> line.cells().size() > 1).count() / lines.size();
  }

  private static long countIrregularRows(List<Line> lines, Line header) {
    return listRecords(lines, header).stream()
        .filter(line -> line.cells().size() != header.cells().size())
        .count();
  }

  /**
   * Throws if the separator of {@code other} may be the real one, and that of {@code header} text.
   */
  private static void checkSeparator(
      List<Line> lines, Line header, List<Line> otherLines, Line other) {
    List<Line> otherRecords = listRecords(otherLines, other);
    // A separator inside a quoted cell leaves its quotes in the parts.
    if (other.cells().size() == 1 || countQuotes(other) > countQuotes(header)) {
      return;
    }
    String separator = other.format().getDelimiterString();
    long irregularCount = countIrregularRows(otherLines, other);
    // Commas are so usual in text that a few irregular rows do not refute another separator.
    boolean isRegular =
        irregularCount <= countIrregularRows(lines, header)
            || (!separator.equals(",") && 2 * irregularCount < otherRecords.size());
    // Below the header, a line may just be the first record with a list in a cell.
    boolean mayBeHeader =
        other.number() == header.number()
            || (!otherRecords.isEmpty()
                && (separator.equals("\t")
                    || (mayBeTitleRow(lines, header, otherLines)
                        && !describeForm(other).contains("0")
                        && otherRecords.stream()
                            .allMatch(row -> describeForm(row).contains("0")))));
    if (isRegular && mayBeHeader) {
      throw new IllegalArgumentException(
          "the cells may be separated by %s or by %s; name the separator with --separator"
              .formatted(describeSeparator(header), describeSeparator(other)));
    }
  }

  /** In text, a comma or semicolon precedes a space, or is not in each line equally often. */
  private static boolean mayBeTitleRow(List<Line> lines, Line header, List<Line> otherLines) {
    String punctuation = header.format().getDelimiterString() + " ";
    return header.cells().size() == 1
        || countIrregularRows(lines, header) > 0
        || otherLines.stream()
            .filter(line -> line.number() == header.number())
            .flatMap(line -> line.cells().stream())
            .anyMatch(cell -> cell.contains(punctuation));
  }

  private static String describeSeparator(Line line) {
    String separator = line.format().getDelimiterString();
    return separator.equals("\t") ? "tab" : "'" + separator + "'";
  }

  private static int countQuotes(Line line) {
    return line.cells().stream().mapToInt(CharMatcher.is('"')::countIn).sum();
  }

  private static List<Line> listRecords(List<Line> lines, Line header) {
    return lines.stream()
        .filter(line -> line.number() > header.number() && line.countFilledCells() > 0)
        .toList();
  }

  /** Returns the index of the first key column, or 0 if keys are generated. */
  private static int findKeyIndex(Line header, ColumnRules rules) {
    return IntStream.range(0, header.cells().size())
        .filter(
            index ->
                rules.getKeyNames().stream()
                    .anyMatch(
                        name ->
                            ColumnNames.isSameName(
                                name, rules.parseTitle(header.cells().get(index)).name())))
        .findFirst()
        .orElse(0);
  }

  /** A skipped row that is as full as {@code header} may be the real header. */
  private static void checkTitleRows(List<Line> lines, Line header) {
    for (Line line : lines) {
      if (line.number() < header.number() && line.countFilledCells() >= header.countFilledCells()) {
        throw new IllegalArgumentException(
            "the header may be in line %d or %d; name its line with --header-row"
                .formatted(line.number(), header.number()));
      }
    }
  }

  /** Refuses a file whose {@code header} may be a record, or a title above the real one. */
  private static void checkHeaderForm(List<Line> lines, Line header, boolean isSeparatorGuessed) {
    List<Line> records = listRecords(lines, header);
    if (records.isEmpty()) {
      return;
    }
    boolean mayBeRecord = mayBeRecord(lines, header, records, isSeparatorGuessed);
    boolean mayBeTitle = mayBeLabeledValue(header, records) || mayPrecedeHeader(header, records);
    if (mayBeRecord || mayBeTitle) {
      throw new IllegalArgumentException(
          "the header may be in line %d or %s; name its line with --header-row, and the separator with --separator"
              .formatted(header.number(), mayBeTitle ? records.getFirst().number() : "above it"));
    }
  }

  /** A skipped line can be the title of the only column, whose cells have the separator. */
  private static boolean mayBeRecord(
      List<Line> lines, Line header, List<Line> records, boolean isSeparatorGuessed) {
    Line above =
        Iterables.getLast(
            lines.stream()
                .filter(line -> line.number() < header.number() && line.countFilledCells() > 0)
                .toList(),
            null);
    if (above == null) {
      return false;
    }
    boolean mayBeList =
        isSeparatorGuessed
            && above.cells().size() == 1
            && !header.format().getDelimiterString().matches("[,\t]")
            && ((header.number() == 2
                    && SummaryRows.getForm(above.cells().getFirst()).matches("a([_.]a)*"))
                || records.stream()
                    .anyMatch(record -> describeForm(record).equals(describeForm(header))));
    boolean hasNumber =
        header.cells().stream()
            .anyMatch(cell -> DIGITS.matchesAnyOf(cell) && !YEAR.matcher(cell).matches());
    return mayBeList
        || (hasNumber
            && records.stream()
                .anyMatch(record -> listCellForms(record).equals(listCellForms(header))));
  }

  /** A title row can be a label and its values, such as dates. */
  private static boolean mayBeLabeledValue(Line header, List<Line> records) {
    List<String> forms = listCellForms(header);
    long numberCount = forms.stream().filter(form -> form.matches("[^a]*9[^a]*")).count();
    boolean endsWithDate = forms.size() == 2 && forms.getLast().matches(".*9.+9.*|9");
    return (endsWithDate || 2 * numberCount >= forms.size())
        && records.stream()
            .limit(2)
            .filter(
                record ->
                    !record.cells().stream().skip(1).allMatch(HeaderSearch::isMissingValue)
                        || forms.size() == 1)
            .anyMatch(record -> describeForm(record).equals("a".repeat(forms.size())))
        && records.stream().skip(1).anyMatch(record -> describeForm(record).contains("0"));
  }

  /**
   * A title can fill all columns. The real header then has a word above a column of numbers, or, in
   * one or two columns, follows a blank line.
   */
  private static boolean mayPrecedeHeader(Line header, List<Line> records) {
    Line first = records.getFirst();
    int columnCount = header.cells().size();
    if (records.size() < 2 || !describeForm(first).equals("a".repeat(columnCount))) {
      return false;
    }
    boolean followsBlankLine =
        first.number() > header.number() + 1 && records.get(1).number() == first.number() + 1;
    List<Line> laterRecords = records.subList(1, records.size());
    return (followsBlankLine && columnCount <= 2)
        || IntStream.range(0, columnCount)
            .anyMatch(
                index ->
                    !isMissingValue(first.cells().get(index))
                        && hasOnlyNumbers(laterRecords, index));
  }

  /** Returns whether the column has several cells with a digit, and else only missing values. */
  private static boolean hasOnlyNumbers(List<Line> records, int columnIndex) {
    List<String> values =
        records.stream()
            .filter(record -> columnIndex < record.cells().size())
            .map(record -> record.cells().get(columnIndex))
            .filter(cell -> !isMissingValue(cell))
            .toList();
    return values.size() > 1 && values.stream().allMatch(HeaderSearch::hasDigit);
  }

  private static boolean isMissingValue(String cell) {
    return !hasDigit(cell) && MISSING_VALUE.matcher(cell).matches();
  }

  private static boolean hasDigit(String cell) {
    return cell.chars().anyMatch(Character::isDigit);
  }

  private static List<String> listCellForms(Line line) {
    return line.cells().stream().map(SummaryRows::getForm).toList();
  }

  /** Sorting a file moves its header between the records. */
  private static void checkRecordsAbove(List<Line> lines, Line header, int keyIndex) {
    List<Line> records = listRecords(lines, header);
    // In a concatenated file, the titles are repeated among the records.
    List<Line> firstRecords =
        records.stream().takeWhile(record -> !record.cells().equals(header.cells())).toList();
    for (Line line : lines) {
      String form = describeForm(line);
      boolean hasFormOfRecord =
          line.cells().size() == header.cells().size()
              && (line.countFilledCells() > 1 || form.equals("0"))
              && (records.isEmpty()
                  ? 2 * line.countFilledCells() > header.countFilledCells()
                  : records.stream().anyMatch(record -> matchesForm(form, describeForm(record))));
      if (line.number() < header.number()
          && (hasFormOfRecord
              || firstRecords.stream()
                  .filter(record -> !record.cells().equals(line.cells()))
                  .anyMatch(record -> resemblesRecord(line, record, keyIndex)))) {
        throw new IllegalArgumentException(
            "line %d looks like a record, but the header is in line %d; move the header above the records, or skip the lines above it with --header-row %2$d"
                .formatted(line.number(), header.number()));
      }
    }
  }

  /** Returns whether {@code line} has an id like that of {@code record}, or a value of it. */
  private static boolean resemblesRecord(Line line, Line record, int keyIndex) {
    int cellCount = Math.min(line.cells().size(), record.cells().size());
    if (keyIndex >= cellCount || line.cells().get(keyIndex).isBlank()) {
      return false;
    }
    String id = line.cells().get(keyIndex);
    String idForm = SummaryRows.getForm(id);
    String recordId = record.cells().get(keyIndex);
    if (line.countFilledCells() == 1) {
      // A title may be a year.
      return idForm.contains("a") && RepeatedHeaders.isSimilarId(id, recordId);
    }
    if (line.countFilledCells() == 2 && isTitleInsteadOfId(id, recordId)) {
      return false;
    }
    return (idForm.contains("9") && idForm.equals(SummaryRows.getForm(recordId)))
        || (line.cells().size() == record.cells().size()
            && // The first two cells of a title may be a name and its value.
            IntStream.range(2, cellCount)
                .anyMatch(
                    index ->
                        !line.cells().get(index).isBlank()
                            && line.cells().get(index).equals(record.cells().get(index))));
  }

  /** A title may be a label, a year, or a word with a number, such as {@code Table 1}. */
  private static boolean isTitleInsteadOfId(String text, String recordId) {
    CharMatcher letters = CharMatcher.forPredicate(Character::isLetter);
    return text.endsWith(":")
        || (YEAR.matcher(text).matches() && recordId.length() != text.length())
        || (SummaryRows.getForm(text).matches("a[ -]9")
            && letters.countIn(text) > 3
            && letters.countIn(text) != letters.countIn(recordId));
  }

  /** Blank cells may differ if at least three others, one with a digit, agree. */
  private static boolean matchesForm(String form, String recordForm) {
    if (form.equals(recordForm) || form.length() != recordForm.length()) {
      return form.equals(recordForm);
    }
    List<Integer> filled =
        IntStream.range(0, form.length())
            .filter(index -> form.charAt(index) != ' ' && recordForm.charAt(index) != ' ')
            .boxed()
            .toList();
    return filled.size() >= 3
        && filled.stream().allMatch(index -> form.charAt(index) == recordForm.charAt(index))
        && filled.stream().anyMatch(index -> form.charAt(index) == '0');
  }

  /** Returns one character for each cell, which shows whether it is blank or has a digit. */
  private static String describeForm(Line line) {
    return line.cells().stream()
        .map(cell -> cell.isBlank() ? " " : hasDigit(cell) ? "0" : "a")
        .collect(Collectors.joining());
  }

  private static Predicate<Line> createNameTest(Collection<String> names, ColumnRules rules) {
    Set<String> matchKeys =
        names.stream().map(ColumnNames::getMatchKey).collect(Collectors.toSet());
    return line ->
        line.cells().stream()
            .map(cell -> rules.parseTitle(cell).name())
            .map(ColumnNames::getMatchKey)
            .anyMatch(matchKeys::contains);
  }

  /**
   * Without a known name, the header is as wide as most lines from it on, and is filled like the
   * fullest of them. It may lack one title, so that a row of data is not taken for it instead.
   */
  private static Predicate<Line> createWidthTest(List<Line> lines) {
    return line -> {
      List<Line> table =
          lines.stream()
              .filter(other -> other.number() >= line.number())
              .filter(other -> other.countFilledCells() > 0)
              .toList();
      List<Line> equallyWide =
          table.stream().filter(other -> other.cells().size() == line.cells().size()).toList();
      long maxCount = equallyWide.stream().mapToLong(Line::countFilledCells).max().orElse(1);
      return 2 * equallyWide.size() > table.size()
          && line.countFilledCells() >= (maxCount > 2 ? maxCount - 1 : maxCount);
    };
  }

  private static List<String> peekLines(BufferedReader reader) throws IOException {
    var text = new StringBuilder();
    reader.mark(MAX_HEADER_CHAR_COUNT + 1);
    int lineCount = 0;
    while (lineCount < MAX_SAMPLE_LINE_COUNT && text.length() < MAX_HEADER_CHAR_COUNT) {
      int next = reader.read();
      if (next < 0) {
        break;
      }
      text.append((char) next);
      lineCount += next == '\n' ? 1 : 0;
    }
    reader.reset();
    return text.toString().lines().limit(MAX_SAMPLE_LINE_COUNT).toList();
  }

  /** Returns the first rows. A line that starts no row in {@code format} has no cells. */
  private static List<Line> splitRows(List<String> texts, CSVFormat format, int firstNumber)
      throws IOException {
    List<Line> rows = new ArrayList<>();
    int index = 0;
    while (index < texts.size() && rows.size() < MAX_HEADER_LINE_NUMBER) {
      // The last line closes a cell that the end of the sample has left open.
      String text = String.join("\n", texts.subList(index, texts.size())) + "\n\"";
      List<String> cells;
      int lineCount = 1;
      try (CSVParser parser = format.parse(new StringReader(text))) {
        cells = parser.iterator().next().toList();
        lineCount = (int) parser.getCurrentLineNumber();
      } catch (UncheckedIOException e) {
        cells = List.of();
      }
      rows.add(new Line(firstNumber + index, format, cells));
      index += lineCount;
    }
    return rows;
  }
}

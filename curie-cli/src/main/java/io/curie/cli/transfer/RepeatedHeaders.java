package io.curie.cli.transfer;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Recognizes the headers of concatenated files among the rows of a CSV file. Not thread-safe. */
final class RepeatedHeaders {
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final CharMatcher ALPHANUMERIC =
      DIGITS.or(CharMatcher.inRange('a', 'z')).precomputed();

  private static final int MIN_RANDOM_ID_LENGTH = 4;

  /** Fewer records do not show that a column has only ids or numbers. */
  private static final int MIN_TYPICAL_RECORD_COUNT = 3;

  /** A random id has no digit by chance. */
  private static final Pattern HEXADECIMAL_LETTERS = Pattern.compile("(?i)[a-f-]+");

  static final Pattern USUAL_MISSING_MARKER = Pattern.compile("(?i)n/?a|nan|null|none");

  /** A title that is as likely a value, such as the number of a question. */
  private static final Pattern SMALL_NUMBER = Pattern.compile("-?[0-9]{1,3}([.,][0-9]+)?");

  /**
   * A hexadecimal id or UUID. Unlike in the title {@code bed1}, a letter follows a digit, or it is
   * longer.
   */
  private static final Pattern HEXADECIMAL_ID =
      Pattern.compile("(?i)(?=.*[0-9][a-f])[0-9a-f-]{4,}|[0-9a-f]{6,}");

  private final CsvHeader header;
  private final List<String> exactTitles;
  private final List<String> titles;

  /** The titles that are evidence of a header, with and without their types. */
  private final SequencedSet<String> knownTitles = new LinkedHashSet<>();

  private final Set<String> titleSignatures = new HashSet<>();

  /** The columns in which a record has had the title of another column as its value. */
  private final Set<Integer> titleValuedIndexes = new HashSet<>();

  /** The columns in which a record has had a filled cell without a digit. */
  private final BitSet textIndexes = new BitSet();

  /** The columns in which a record has had a digit. */
  private final BitSet digitIndexes = new BitSet();

  private long recordCount;
  private List<String> previousRecord = List.of();
  private boolean hasTitlesAsValues;
  private boolean hasRecordOfOnlyTitles;
  private long skippedLineNumber;

  /** The {@code headerCells} are as the file has them, without the names of untitled columns. */
  RepeatedHeaders(CsvHeader header, List<String> headerCells, ColumnRules rules) {
    this.header = header;
    exactTitles = headerCells.stream().map(RepeatedHeaders::stripQuotes).toList();
    titles = headerCells.stream().map(RepeatedHeaders::normalizeTitle).toList();
    knownTitles.addAll(titles);
    headerCells.forEach(cell -> knownTitles.add(normalizeTitle(rules.parseTitle(cell).name())));
    knownTitles.forEach(title -> titleSignatures.add(computeSignature(title)));
    knownTitles.removeIf(title -> title.isEmpty() || SMALL_NUMBER.matcher(title).matches());
  }

  /**
   * Returns whether {@code cells} repeat the header exactly, apart from padding. Call it for each
   * row that is not empty, in order.
   *
   * @throws IllegalArgumentException if the row may be a header with other columns, or if a
   *     repeated header may be a record
   */
  boolean isRepeatedHeader(List<String> cells, long lineNumber) {
    if (isMarkedRecord(cells)) {
      return false;
    }
    List<String> texts = cells.stream().map(this::normalizeCell).toList();
    boolean isRepeated = hasEqualCells(texts, titles);
    if (isRepeated) {
      if (!hasEqualCells(cells.stream().map(RepeatedHeaders::stripQuotes).toList(), exactTitles)) {
        throw createError(lineNumber, "the header in another spelling", "remove it");
      }
      skippedLineNumber = lineNumber;
    } else if (mayBeOtherHeader(texts)) {
      throw createError(
          lineNumber,
          "a header with other columns than the first",
          "split the file there, and import both parts");
    } else {
      addRecord(texts);
    }
    if (hasRecordOfOnlyTitles && skippedLineNumber > 0) {
      throw createError(skippedLineNumber, "a repeated header", "remove it");
    }
    return isRepeated;
  }

  private static boolean hasEqualCells(List<String> left, List<String> right) {
    return IntStream.range(0, Math.max(left.size(), right.size()))
        .allMatch(index -> getCell(left, index).equals(getCell(right, index)));
  }

  /** Exported and rejected rows are records, but a file may have been appended to them. */
  private boolean isMarkedRecord(List<String> cells) {
    if (header.getReservedIndex(ExportBase.NAME) < 0
        && getKeyIndexes()
            .anyMatch(
                index -> normalizeCell(getCell(cells, index)).equals(getCell(titles, index)))) {
      return false;
    }
    return Stream.of(RowReader.ERROR_NAME, CsvHeader.EXTRA_NAME)
        .map(header::getReservedIndex)
        .anyMatch(
            index ->
                index >= 0
                    && index < cells.size()
                    && !knownTitles.contains(normalizeCell(cells.get(index)))
                    && !cells.contains(titles.get(index)));
  }

  private boolean mayBeOtherHeader(List<String> texts) {
    return (header.mayHaveNonRecords() && hasKeyTitle(texts) && countFilledCells(texts) > 1)
        || (hasFirstTitle(texts) && hasMostlyTitles(texts, titles))
        || (hasMostlyTitles(texts, knownTitles) && !isRecordWithTitles(texts))
        || (header.mayHaveNonRecords() && hasWordsForNumbers(texts));
  }

  /** A header with new titles has distinct words where all records have had ids or numbers. */
  private boolean hasWordsForNumbers(List<String> texts) {
    int evidenceCount = 0;
    for (int index = 0; index < texts.size(); index++) {
      String text = texts.get(index);
      if (text.isEmpty()
          ? header.isTitled(index)
          : DIGITS.indexIn(text) == 0
              || text.equals(getCell(previousRecord, index))
              || isSimilarId(text, getCell(previousRecord, index))) {
        return false;
      }
      evidenceCount += isWordForNumber(text, index) ? 1 : 0;
    }
    if (evidenceCount == 0 || recordCount < MIN_TYPICAL_RECORD_COUNT) {
      return false;
    }
    boolean hasWordForKey =
        getKeyIndexes().anyMatch(index -> isWordForNumber(getCell(texts, index), index));
    evidenceCount += hasWordForKey ? 1 : 0;
    evidenceCount += texts.stream().anyMatch(knownTitles::contains) ? 1 : 0;
    return evidenceCount >= 3
        && (hasWordForKey || getKeyIndexes().noneMatch(digitIndexes::get))
        && texts.stream().filter(text -> !text.isEmpty()).distinct().count()
            == countFilledCells(texts);
  }

  private boolean isWordForNumber(String text, int index) {
    return digitIndexes.get(index)
        && !textIndexes.get(index)
        && DIGITS.matchesNoneOf(text)
        && text.codePoints().anyMatch(Character::isLetter)
        && !HEXADECIMAL_LETTERS.matcher(text).matches()
        && !USUAL_MISSING_MARKER.matcher(text).matches()
        && header.getFieldColumns().stream()
            .noneMatch(column -> column.index() == index && column.missingMarkers().contains(text));
  }

  private static boolean hasMostlyTitles(List<String> texts, Collection<String> countedTitles) {
    long titleCount =
        texts.stream()
            .filter(text -> !text.isEmpty() && countedTitles.contains(text))
            .distinct()
            .count();
    return titleCount > 1 && 2 * titleCount > countFilledCells(texts);
  }

  /** Beside an id, the title may be a value. */
  private boolean hasFirstTitle(List<String> texts) {
    return !knownTitles.isEmpty()
        && texts.contains(knownTitles.getFirst())
        && getKeyIndexes()
            .noneMatch(
                index ->
                    previousRecord.isEmpty()
                        ? DIGITS.matchesAnyOf(getCell(texts, index))
                        : isSimilarId(getCell(texts, index), getCell(previousRecord, index)));
  }

  /** In another column, the title may be a value, as {@code ID} is a state. */
  private boolean hasKeyTitle(List<String> texts) {
    return getKeyIndexes()
        .anyMatch(
            index -> {
              String title = getCell(titles, index);
              return !title.isEmpty()
                  && (getCell(texts, index).equals(title)
                      || (texts.contains(title) && !hasNumber(texts)));
            });
  }

  /** Forms export a selected checkbox as its column's title, and an unselected one as a blank. */
  private boolean isRecordWithTitles(List<String> texts) {
    if (!hasNumber(texts)) {
      return false;
    }
    if (getKeyIndexes()
        .anyMatch(index -> isSimilarId(getCell(texts, index), getCell(previousRecord, index)))) {
      return true;
    }
    boolean hasBlank = false;
    for (int index = 0; index < texts.size(); index++) {
      String text = texts.get(index);
      if (knownTitles.contains(text)
          && !(titleValuedIndexes.contains(index) && hasHexadecimalKey(texts))
          && getOwnTitleIndexes(texts).noneMatch(ownIndex -> texts.get(ownIndex).equals(text))) {
        return false;
      }
      hasBlank |= text.isEmpty() && !getCell(titles, index).isEmpty();
    }
    return hasBlank
        || hasTitlesAsValues
        || previousRecord.isEmpty()
        || IntStream.range(0, texts.size())
            .anyMatch(index -> resemblesValueAbove(texts.get(index), index));
  }

  /** Returns whether this row and the previous record have hexadecimal keys of one length. */
  private boolean hasHexadecimalKey(List<String> texts) {
    return getKeyIndexes()
        .anyMatch(
            index -> {
              String key = getCell(texts, index);
              String above = getCell(previousRecord, index);
              return key.length() == above.length()
                  && Stream.of(key, above).allMatch(HEXADECIMAL_ID.asMatchPredicate());
            });
  }

  private boolean resemblesValueAbove(String text, int index) {
    String above = getCell(previousRecord, index);
    boolean mayBeRandomId =
        text.length() == above.length()
            && text.length() >= MIN_RANDOM_ID_LENGTH
            && DIGITS.matchesAnyOf(text)
            && DIGITS.matchesAnyOf(above);
    return (mayBeRandomId || isSimilarId(text, above))
        && !isSimilarId(text, getCell(titles, index));
  }

  /** Returns whether a cell other than a title starts with a digit, or is a key with one. */
  private boolean hasNumber(List<String> texts) {
    return Stream.concat(
            texts.stream().filter(text -> DIGITS.indexIn(text) == 0),
            getKeyIndexes().mapToObj(index -> getCell(texts, index)).filter(DIGITS::matchesAnyOf))
        .anyMatch(text -> !knownTitles.contains(text));
  }

  static boolean isSimilarId(String left, String right) {
    return DIGITS.matchesAnyOf(left)
        && DIGITS.matchesAnyOf(right)
        && DIGITS.removeFrom(left).equals(DIGITS.removeFrom(right));
  }

  private void addRecord(List<String> texts) {
    previousRecord = texts;
    recordCount++;
    // A file's totals, notes and titles leave cells empty, and may precede its next header.
    boolean isFull = countFilledCells(texts) == countFilledCells(titles);
    for (int index = 0; index < texts.size(); index++) {
      if (DIGITS.matchesAnyOf(texts.get(index))) {
        digitIndexes.set(index);
      } else if (!texts.get(index).isEmpty() && (isFull || !digitIndexes.get(index))) {
        textIndexes.set(index);
      }
    }
    Set<Integer> ownIndexes = getOwnTitleIndexes(texts).boxed().collect(Collectors.toSet());
    IntStream.range(0, texts.size())
        .filter(index -> knownTitles.contains(texts.get(index)) && !ownIndexes.contains(index))
        .forEach(titleValuedIndexes::add);
    int ownTitleCount = ownIndexes.size();
    if (ownTitleCount > 0) {
      hasTitlesAsValues = true;
      hasRecordOfOnlyTitles |=
          header.getKeyColumns().isEmpty() && ownTitleCount == countFilledCells(texts);
    }
  }

  /** Returns the indexes of the cells that hold their column's title, with or without its type. */
  private IntStream getOwnTitleIndexes(List<String> texts) {
    return IntStream.range(0, Math.min(texts.size(), titles.size()))
        .filter(index -> knownTitles.contains(texts.get(index)))
        .filter(index -> (titles.get(index) + ":").startsWith(texts.get(index) + ":"));
  }

  private IntStream getKeyIndexes() {
    return header.getKeyColumns().stream().mapToInt(CsvHeader.Column::index);
  }

  private static long countFilledCells(List<String> texts) {
    return texts.stream().filter(text -> !text.isEmpty()).count();
  }

  private static String getCell(List<String> cells, int index) {
    return index < cells.size() ? cells.get(index) : "";
  }

  /** Normalizes only a possible title, because that takes longer than splitting the row. */
  private String normalizeCell(String cell) {
    return titleSignatures.contains(computeSignature(cell))
        ? normalizeTitle(cell)
        : stripQuotes(cell);
  }

  /** Returns the ASCII letters and digits, which all spellings of a title share. */
  private static String computeSignature(String cell) {
    return ALPHANUMERIC.retainFrom(
        Normalizer.normalize(cell, Normalizer.Form.NFD).toLowerCase(Locale.ROOT));
  }

  private static String normalizeTitle(String cell) {
    return ColumnNames.getMatchKey(stripQuotes(cell));
  }

  /** After the byte order mark of a concatenated file, a cell's quotes are read as text. */
  private static String stripQuotes(String cell) {
    return CharMatcher.is('"').trimFrom(CsvText.stripPadding(cell));
  }

  private static IllegalArgumentException createError(
      long lineNumber, String headerKind, String headerFix) {
    return new IllegalArgumentException(
        "line %d is %s, or a record whose values are column titles; if it is a header, %s; if all rows are records, set --single-header"
            .formatted(lineNumber, headerKind, headerFix));
  }
}

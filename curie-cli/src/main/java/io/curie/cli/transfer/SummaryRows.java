package io.curie.cli.transfer;

import com.google.common.base.CharMatcher;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes totals and footers by how they relate to the rows above them. A total repeats the sums
 * of its columns, and a footer has only one cell. Not thread-safe.
 */
final class SummaryRows {
  /** What a row is instead of a record. */
  enum Kind {
    TOTALS("totals", false),
    POSSIBLE_TOTALS("totals", true),
    STATISTICS("statistics", false),
    POSSIBLE_STATISTICS("statistics", true),
    POSSIBLE_NOTES("notes", true),
    /** Among the rows of {@code --skip-footer}, in an input that may lack its footer. */
    POSSIBLE_FOOTER("a footer", false);

    final String content;

    /** Whether the row is a record after all if another record follows it. */
    final boolean mustBeLast;

    Kind(String content, boolean mustBeLast) {
      this.content = content;
      this.mustBeLast = mustBeLast;
    }
  }

  /** A record's number often equals the sum of two others, as in 1, 2, 3. */
  private static final int MIN_ADDEND_COUNT = 3;

  /** Sums with this many digits rarely match by chance. */
  private static final int MIN_CERTAIN_DIGIT_COUNT = 3;

  private static final int MAX_FORM_COUNT = 1000;
  private static final int MAX_FORM_LENGTH = 100;
  private static final double RELATIVE_TOLERANCE = 1e-9;
  private static final String TOTAL_WORD = "(?i)\\b((grand |sub[ -]?)?totals?|sum)\\b";
  private static final Pattern PARTIAL_LABEL = Pattern.compile(TOTAL_WORD);
  private static final Pattern WHOLE_LABEL =
      Pattern.compile(
          TOTAL_WORD + "(\\h+(of|all|number|count|cases|deaths|patients|records|rows)){0,4}:?");
  private static final Pattern STATISTIC_LABEL =
      Pattern.compile(
          "(?i)(overall |grand )?(average|avg|mean|median|mode|min(imum)?|max(imum)?|count|range"
              + "|variance|sd|st(d|andard)?\\.? ?dev(iation)?)\\b:?");

  /** Some of these are also names, so they count only where any unknown word is in doubt. */
  private static final Pattern TRANSLATED_STATISTIC_LABEL =
      Pattern.compile(
          "(?iu)mittel|durchschnitt|standardab|anzahl|moy|écart|promedio|m[eéė]di|desvi|deviaz"
              + "|gemiddel|medel|keski|średni|průměr|átlag|ortalama|m[aá]x|m[ií]n|massim|maks"
              + "|средн|медиан|макс|мин|平均|中位|中央|最大|最小|평균|متوسط");

  /** An abbreviation such as the NTC of a laboratory's control. */
  private static final Pattern CODE_LABEL = Pattern.compile("\\p{Lu}{1,4}");

  private static final Pattern CATEGORY_LABEL =
      Pattern.compile("(?i)others?|unknown|unspecified|missing|not (known|stated|specified)");
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final CharMatcher DECIMAL_MARKS = CharMatcher.anyOf(".,");
  private static final CharMatcher NUMBER_PUNCTUATION = CharMatcher.anyOf(".,' \u00A0\u202F%$€£");

  /** The sum of a column's numbers, for one meaning of their punctuation. */
  private static final class Sum {
    final char decimalMark;
    final boolean isSubtotal;
    double value;
    double sumOfSquares;
    long numberCount;
    long addendCount;
    double minimum = Double.POSITIVE_INFINITY;
    double maximum = Double.NEGATIVE_INFINITY;

    Sum(char decimalMark, boolean isSubtotal) {
      this.decimalMark = decimalMark;
      this.isSubtotal = isSubtotal;
    }

    /** Returns whether {@code cell} is the rounded mean, deviation or variance, or the count. */
    boolean hasStatistic(String cell) {
      double number = parseNumber(cell, decimalMark);
      int markIndex = cell.lastIndexOf(decimalMark);
      int scale = markIndex < 0 ? 0 : DIGITS.countIn(cell.substring(markIndex));
      double tolerance = Math.pow(10, -scale) / 2 + RELATIVE_TOLERANCE * Math.abs(number);
      double squaredError = sumOfSquares - value * value / numberCount;
      return DoubleStream.of(
              (double) numberCount,
              value / numberCount,
              squaredError / numberCount,
              squaredError / (numberCount - 1),
              Math.sqrt(squaredError / numberCount),
              Math.sqrt(squaredError / (numberCount - 1)))
          .anyMatch(statistic -> Math.abs(number - statistic) <= tolerance);
    }
  }

  private static final class Column {
    final List<Sum> sums =
        List.of(new Sum('.', false), new Sum(',', false), new Sum('.', true), new Sum(',', true));
    boolean hasOnlyTexts = true;
    boolean hasOnlyIntegers = true;

    /** Returns how many numbers add up to {@code cell}, or 0 if it is no sum. */
    long countAddends(String cell) {
      long count = 0;
      for (Sum sum : sums) {
        if (Math.abs(parseNumber(cell, sum.decimalMark) - sum.value)
            < RELATIVE_TOLERANCE * Math.abs(sum.value)) {
          count = Math.max(count, sum.addendCount);
        }
      }
      return count;
    }

    /** Returns whether {@code cell} was probably computed from the cells above it. */
    boolean isComputed(String cell) {
      return (hasOnlyIntegers && DECIMAL_MARKS.matchesAnyOf(cell))
          || sums.stream().anyMatch(sum -> sum.hasStatistic(cell));
    }

    boolean isExtreme(String cell) {
      return sums.stream()
          .anyMatch(
              sum -> {
                double number = parseNumber(cell, sum.decimalMark);
                return number == sum.minimum || number == sum.maximum;
              });
    }

    void addCell(String cell, boolean mayBeTotal) {
      hasOnlyTexts &= !cell.isEmpty();
      hasOnlyIntegers &= DECIMAL_MARKS.matchesNoneOf(cell);
      for (Sum sum : sums) {
        double number = parseNumber(cell, sum.decimalMark);
        if (!Double.isFinite(number)) {
          return;
        }
        hasOnlyTexts = false;
        sum.value += number;
        sum.sumOfSquares += number * number;
        sum.numberCount++;
        sum.addendCount += number == 0 ? 0 : 1;
        if (!mayBeTotal) {
          sum.minimum = Math.min(sum.minimum, number);
          sum.maximum = Math.max(sum.maximum, number);
        }
      }
    }

    void resetSubtotals() {
      for (Sum sum : sums) {
        if (sum.isSubtotal) {
          sum.value = 0;
          sum.sumOfSquares = 0;
          sum.numberCount = 0;
          sum.addendCount = 0;
          sum.minimum = Double.POSITIVE_INFINITY;
          sum.maximum = Double.NEGATIVE_INFINITY;
        }
      }
    }
  }

  private final Column[] columns;
  private final int labelIndex;
  private final Set<String> labelForms = new HashSet<>();
  private long recordCount;

  /** The {@code labelIndex} is that of the key's column, or else of the first field's. */
  SummaryRows(int columnCount, int labelIndex) {
    this.labelIndex = labelIndex;
    columns = new Column[columnCount];
    Arrays.setAll(columns, _ -> new Column());
  }

  /** Call it at a repeated header. */
  void startSection() {
    for (Column column : columns) {
      column.resetSubtotals();
    }
  }

  /** Returns null for a record. Call it for each row that is not empty, in order. */
  @Nullable Kind classifyRow(List<String> cells) {
    if (cells.size() <= labelIndex) {
      return Kind.POSSIBLE_NOTES;
    }
    List<String> texts = cells.stream().limit(columns.length).map(CsvText::stripPadding).toList();
    String form = getForm(texts.get(labelIndex));
    boolean hasSingleCell =
        columns.length > 1 && texts.stream().filter(text -> !text.isEmpty()).count() == 1;
    Kind kind = findTotals(texts, form);
    Kind statistics = kind == null && !hasSingleCell ? findStatistics(texts, form) : null;
    if (kind == Kind.TOTALS) {
      startSection();
    } else if (statistics != null) {
      return statistics;
    } else if (hasSingleCell
        && !form.isEmpty()
        && (form.contains(" ") || !form.contains("9"))
        && !labelForms.isEmpty()
        && !labelForms.contains(form)) {
      return Kind.POSSIBLE_NOTES;
    } else {
      for (int index = 0; index < texts.size(); index++) {
        columns[index].addCell(texts.get(index), kind != null);
      }
      recordCount++;
      if (kind == null && labelForms.size() < MAX_FORM_COUNT) {
        labelForms.add(form);
      }
    }
    return kind;
  }

  /** An average or an extreme has a word for its label, and beside that only numbers. */
  private @Nullable Kind findStatistics(List<String> texts, String form) {
    if (form.contains("9") || !form.contains("a") || labelForms.isEmpty()) {
      return null;
    }
    boolean lacksText = false;
    for (int index = 0; index < texts.size(); index++) {
      String text = texts.get(index);
      if (index != labelIndex && text.chars().anyMatch(Character::isLetter)) {
        return null;
      }
      lacksText |= text.isEmpty() && columns[index].hasOnlyTexts;
    }
    boolean followsIds = labelForms.stream().allMatch(other -> other.contains("9"));
    Matcher label = STATISTIC_LABEL.matcher(texts.get(labelIndex));
    if (followsIds && label.lookingAt()) {
      return Kind.STATISTICS;
    }
    if (CATEGORY_LABEL.matcher(texts.get(labelIndex)).matches()
        || (!lacksText && isPersonInsteadOfExtreme(texts))) {
      return null;
    }
    return label.matches()
            || (followsIds
                && lacksText
                && recordCount >= MIN_ADDEND_COUNT
                && hasSignOfStatistics(texts))
        ? Kind.POSSIBLE_STATISTICS
        : null;
  }

  /** A record can have a column's extreme too, so that is no sign beside a code. */
  private boolean hasSignOfStatistics(List<String> texts) {
    String label = texts.get(labelIndex);
    boolean isCode = CODE_LABEL.matcher(label).matches();
    return TRANSLATED_STATISTIC_LABEL.matcher(label).lookingAt()
        || IntStream.range(0, texts.size())
            .filter(index -> index != labelIndex)
            .anyMatch(
                index ->
                    columns[index].isComputed(texts.get(index))
                        || (!isCode && columns[index].isExtreme(texts.get(index))));
  }

  /** Max and Min are also names. A person's row has numbers, but none is a column's extreme. */
  private boolean isPersonInsteadOfExtreme(List<String> texts) {
    return texts.get(labelIndex).matches("(?i)max|min")
        && texts.stream().anyMatch(text -> Double.isFinite(parseNumber(text, '.')))
        && IntStream.range(0, texts.size())
            .noneMatch(index -> columns[index].isExtreme(texts.get(index)));
  }

  private @Nullable Kind findTotals(List<String> texts, String form) {
    String label = texts.get(labelIndex);
    if (WHOLE_LABEL.matcher(label).matches()) {
      return Kind.TOTALS;
    }
    long maxAddendCount = 0;
    int sumCount = 0;
    int otherNumberCount = 0;
    int otherIntegerCount = 0;
    int digitCount = 0;
    boolean hasText = false;
    boolean lacksText = false;
    for (int index = 0; index < texts.size(); index++) {
      if (index == labelIndex) {
        continue;
      }
      if (columns[index].hasOnlyTexts) {
        hasText |= !texts.get(index).isEmpty();
        lacksText |= texts.get(index).isEmpty();
      } else {
        long addendCount = columns[index].countAddends(texts.get(index));
        maxAddendCount = Math.max(maxAddendCount, addendCount);
        if (addendCount == 0 && Math.abs(parseNumber(texts.get(index), '.')) > 0) {
          otherNumberCount++;
          otherIntegerCount += DIGITS.matchesAllOf(texts.get(index)) ? 1 : 0;
        }
        if (addendCount >= MIN_ADDEND_COUNT) {
          sumCount++;
          digitCount += DIGITS.countIn(texts.get(index));
        }
      }
    }
    int minAddendCount = hasText ? MIN_ADDEND_COUNT : otherNumberCount > 0 ? 2 : 1;
    if (maxAddendCount >= minAddendCount && PARTIAL_LABEL.matcher(label).find()) {
      return Kind.TOTALS;
    }
    if (DIGITS.matchesAnyOf(label) && labelForms.contains(form)) {
      return null; // The label is an id like those above it.
    }
    if (otherIntegerCount > sumCount) {
      return null; // Among many columns, a few match by chance. Fractions may be rates.
    }
    if (sumCount > 0 && (lacksText || digitCount >= MIN_CERTAIN_DIGIT_COUNT)) {
      return Kind.TOTALS;
    }
    return sumCount > 0 || (maxAddendCount > 1 && lacksText) ? Kind.POSSIBLE_TOTALS : null;
  }

  /** Returns {@code text} with one {@code a} for each word and one {@code 9} for each number. */
  static String getForm(String text) {
    var form = new StringBuilder();
    for (int index = 0; index < text.length() && form.length() < MAX_FORM_LENGTH; index++) {
      char next = text.charAt(index);
      char type = Character.isLetter(next) ? 'a' : DIGITS.matches(next) ? '9' : next;
      if (index == 0 || form.charAt(form.length() - 1) != type) {
        form.append(type);
      }
    }
    return form.toString();
  }

  /** Returns NaN unless {@code text} is a number, whatever its column's declared type. */
  private static double parseNumber(String text, char decimalMark) {
    double digits = 0;
    double divisor = text.startsWith("-") ? -1 : 1;
    boolean isFraction = false;
    for (int index = divisor < 0 ? 1 : 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (DIGITS.matches(next)) {
        digits = 10 * digits + (next - '0');
        divisor *= isFraction ? 10 : 1;
      } else if (NUMBER_PUNCTUATION.matches(next)) {
        isFraction |= next == decimalMark;
      } else {
        return Double.NaN;
      }
    }
    return DIGITS.matchesAnyOf(text) ? digits / divisor : Double.NaN;
  }
}

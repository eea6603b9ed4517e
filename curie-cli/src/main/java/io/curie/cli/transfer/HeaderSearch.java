package io.curie.cli.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Finds the header of a CSV file below any title rows, and with it the separator. */
final class HeaderSearch {
  private static final List<String> SEPARATORS = List.of(",", ";", "\t", "|");
  private static final int MAX_HEADER_LINE_NUMBER = 20;
  private static final int MAX_HEADER_CHAR_COUNT = 1 << 20;

  /** A line, as it splits in {@code format}. */
  record Line(int number, CSVFormat format, List<String> cells) {
    long countFilledCells() {
      return cells.stream().filter(cell -> !cell.isBlank()).count();
    }
  }

  private HeaderSearch() {}

  /** Returns the header without consuming {@code input}. */
  static Line findHeader(TextInput input, ColumnRules rules) throws IOException {
    List<String> texts = peekLines(input.getReader());
    List<String> names =
        new ArrayList<>(
            rules.getKeyNames().isEmpty()
                ? rules.getOptionsByName().keySet()
                : rules.getKeyNames());
    names.removeIf(name -> name.matches(ColumnNames.UNTITLED_PREFIX + "[0-9]+"));
    List<Line> candidates = new ArrayList<>();
    for (String separator : SEPARATORS) {
      CSVFormat format =
          CSVFormat.RFC4180
              .builder()
              .setDelimiter(separator)
              .setIgnoreSurroundingSpaces(true)
              .get();
      List<Line> lines = new ArrayList<>();
      for (String text : texts) {
        lines.add(new Line(lines.size() + 1, format, splitLine(text, format)));
      }
      lines.stream()
          .filter(names.isEmpty() ? createWidthTest(lines) : createNameTest(names, rules))
          .findFirst()
          .ifPresent(candidates::add);
    }
    // Without names, the right separator is the one that splits the most lines, the header
    // included.
    candidates.sort(
        Comparator.comparingLong((Line line) -> names.isEmpty() ? -countSplitLines(texts, line) : 0)
            .thenComparingInt(Line::number)
            .thenComparingInt(line -> -line.cells().size()));
    int lastNumber = candidates.isEmpty() ? texts.size() : candidates.getFirst().number();
    for (int number = 1; number <= lastNumber; number++) {
      input.checkEncoding(number, texts.get(number - 1));
    }
    if (!candidates.isEmpty()) {
      return candidates.getFirst();
    }
    throw new IllegalArgumentException(
        texts.stream().allMatch(String::isBlank)
            ? "the file is empty; it needs a header row"
            : ("lines 1 to %d have no %s; name the key column with --key or set --generate-keys, add a header"
                    + " row, or separate cells with commas, semicolons, tabs or |")
                .formatted(
                    texts.size(),
                    names.isEmpty() ? "header" : "column named " + String.join(" or ", names)));
  }

  private static long countSplitLines(List<String> texts, Line header) {
    return header.cells().size() == 1
        ? 0
        : texts.stream()
            .filter(text -> text.contains(header.format().getDelimiterString()))
            .count();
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
              .skip(line.number() - 1)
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

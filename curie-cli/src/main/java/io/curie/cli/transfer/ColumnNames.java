package io.curie.cli.transfer;

import io.curie.protocol.FieldPath;
import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** Interprets the titles that people give to columns. */
final class ColumnNames {
  /** Options name an untitled column by this prefix and its number. */
  static final String UNTITLED_PREFIX = "column";

  private static final Pattern SPACES = Pattern.compile("[\\s\\h]+");

  /** A dot between digits, as in {@code PM2.5}, is neither punctuation nor a separator. */
  private static final Pattern NON_DECIMAL_DOT = Pattern.compile("(?<![0-9])\\.|\\.(?![0-9])");

  /** A dot that no name follows or precedes, or the dots of initials such as {@code D.O.B}. */
  private static final Pattern PUNCTUATION =
      Pattern.compile("(^|[\\s\\h])\\.|\\.(?![\\p{L}\\p{N}_])|^\\p{Lu}(\\.\\p{Lu})+$");

  private ColumnNames() {}

  /** Returns {@code title} in lower case, with underscores in place of spaces. */
  static String normalizeName(String title) {
    String composed = Normalizer.normalize(CsvText.stripPadding(title), Normalizer.Form.NFC);
    return SPACES.matcher(composed).replaceAll("_").toLowerCase(Locale.ROOT);
  }

  /** Returns a text that is equal for all spellings of one name. */
  static String getMatchKey(String name) {
    return normalizeName(removePunctuation(name));
  }

  static boolean isSameName(String left, String right) {
    return getMatchKey(left).equals(getMatchKey(right));
  }

  /**
   * Returns the field that {@code title} names. A dot between two names makes a nested field.
   *
   * @param keepsSpelling whether the user declared {@code title} as the name of a field
   * @throws IllegalArgumentException if a dot may either end an abbreviation or separate names
   */
  static FieldPath toPath(String title, boolean keepsSpelling) {
    String name = removePunctuation(CsvText.stripPadding(title));
    boolean hasEscapes = name.contains("\\");
    if (name.isBlank()
        || (!keepsSpelling
            && !hasEscapes
            && SPACES.matcher(name).find()
            && NON_DECIMAL_DOT.matcher(name).find())) {
      throw new IllegalArgumentException(
          "column %s: the dot may be punctuation or make a nested field; name the field with --rename '%1$s=FIELD'"
              .formatted(title));
    }
    String spelling = keepsSpelling ? name : normalizeName(name);
    return hasEscapes
        ? FieldPath.parse(spelling)
        : FieldPath.of(NON_DECIMAL_DOT.split(spelling, -1));
  }

  private static String removePunctuation(String name) {
    return !name.contains("\\") && PUNCTUATION.matcher(name).find()
        ? NON_DECIMAL_DOT.matcher(name).replaceAll("")
        : name;
  }
}

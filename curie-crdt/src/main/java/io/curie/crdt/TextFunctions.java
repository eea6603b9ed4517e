package io.curie.crdt;

import com.google.common.base.CharMatcher;
import io.curie.protocol.TextFunction;
import java.text.Normalizer;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.codec.language.DoubleMetaphone;

/**
 * Computes each {@link TextFunction}. Indexes store the results, so they must never change, not
 * even with a library; {@code TextFunctionsTest} has their digest. Another result needs a new
 * version.
 */
public final class TextFunctions {
  /** Accents and apostrophes. The marks of other scripts, such as vowel signs, are letters here. */
  private static final Pattern IGNORED =
      Pattern.compile("[\\u0300-\\u036F'`\\u2018\\u2019\\u02BB\\u02BC]");

  private static final Pattern SEPARATORS = Pattern.compile("[^\\p{L}\\p{M}\\p{N}]+");

  /** The Latin letters that Unicode does not decompose. */
  private static final Map<String, String> LETTERS =
      Map.of(
          "ß", "ss", "æ", "ae", "œ", "oe", "ø", "o", "ł", "l", "đ", "d", "ð", "d", "þ", "th", "ħ",
          "h");

  private static final CharMatcher ASCII = CharMatcher.ascii();
  private static final int MAX_CODE_LENGTH = 6;
  private static final DoubleMetaphone METAPHONE = new DoubleMetaphone();

  static {
    METAPHONE.setMaxCodeLen(MAX_CODE_LENGTH);
  }

  /** Bounds the work for a value that is no name. */
  private static final int MAX_CODE_POINT_COUNT = 256;

  private TextFunctions() {}

  public static String applyFunction(TextFunction function, String text) {
    String folded = foldText(text);
    return switch (function) {
      case FOLD_1 -> folded;
      case PHONETIC_1 -> {
        String code =
            ASCII.matchesAllOf(folded) ? METAPHONE.doubleMetaphone(folded.replace(" ", "")) : null;
        yield code == null || code.isEmpty() ? folded : code;
      }
    };
  }

  private static String foldText(String text) {
    int[] codePoints = text.codePoints().limit(MAX_CODE_POINT_COUNT).toArray();
    String decomposed =
        Normalizer.normalize(new String(codePoints, 0, codePoints.length), Normalizer.Form.NFKD);
    // Unlike String.toLowerCase, this does not depend on a letter's position, as for the final
    // sigma.
    codePoints =
        decomposed.codePoints().map(Character::toUpperCase).map(Character::toLowerCase).toArray();
    String folded = IGNORED.matcher(new String(codePoints, 0, codePoints.length)).replaceAll("");
    if (!ASCII.matchesAllOf(folded)) {
      for (Map.Entry<String, String> letter : LETTERS.entrySet()) {
        folded = folded.replace(letter.getKey(), letter.getValue());
      }
    }
    folded = Normalizer.normalize(SEPARATORS.matcher(folded).replaceAll(" "), Normalizer.Form.NFC);
    // A group's label must fold to itself, although a letter can have become several.
    codePoints = folded.strip().codePoints().limit(MAX_CODE_POINT_COUNT).toArray();
    return new String(codePoints, 0, codePoints.length).strip();
  }
}

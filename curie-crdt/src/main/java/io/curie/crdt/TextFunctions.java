package io.curie.crdt;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.curie.protocol.TextFunction;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.codec.language.DoubleMetaphone;

/**
 * Computes each {@link TextFunction}. Indexes store the results, and {@code TextFunctionsTest} has
 * their digest. If a result changes, also through a library or the JDK's Unicode version, {@code
 * IndexStore.TERMS_VERSION} must rise, and the upgrade must rebuild the indexes that have a
 * function.
 */
public final class TextFunctions {
  /**
   * Spacing accents, such as U+00B4. They decompose into a space, which would split a name. The
   * carets are excluded, because they separate the parts of a name in HL7 and DICOM.
   */
  private static final Pattern SPACING_ACCENTS = Pattern.compile("[\\p{Sk}&&[^\\^\\uFF3E]]");

  /** The marks of other scripts, such as vowel signs, are letters here. */
  private static final String ACCENTS =
      "\\u0300-\\u036F\\u1AB0-\\u1AFF\\u1DC0-\\u1DFF\\u20D0-\\u20FF\\uFE20-\\uFE2F";

  /** Includes primes, and the half rings and glottal stops of transliterations. */
  private static final String APOSTROPHES =
      "'\\u0242\\u0294\\u02B9-\\u02C1\\u02C6-\\u02CF\\u055A\\u05F3\\u2018-\\u201B\\u2032\\u2035\\uA78C";

  /** Format characters, variation selectors and fillers. */
  private static final String INVISIBLES =
      "\\p{Cf}\\u115F\\u1160\\u17B4\\u17B5\\u180B-\\u180F\\uFE00-\\uFE0F\\x{E0100}-\\x{E01EF}";

  private static final Pattern IGNORED =
      Pattern.compile("[" + ACCENTS + APOSTROPHES + INVISIBLES + "]");

  /** An unassigned code point is most likely a letter of a later Unicode version. */
  private static final Pattern SEPARATORS = Pattern.compile("[^\\p{L}\\p{M}\\p{N}\\p{Cn}]+");

  /** By code point, the spelling of each Latin letter that Unicode does not decompose. */
  private static final Map<Integer, String> SPELLINGS =
      parseSpellings(
          """
          a=ⱥəɐɑɒ b=ƀƃɓʙꞗ c=ƈȼɕꞓꞔ d=đðƌȡɖɗꟈ e=ɇǝɛɜ f=ƒꞙ g=ǥɠɢꞡɡɣ h=ħɦʜⱨ i=ɨɪɩ
          j=ɉʝ k=ƙⱪꝁꝃꝅꞣ l=łƚȴɫɬɭʟⱡꝉ m=ɱ n=ŋƞȵɲɳɴꞑꞥ o=øɔɵꝋꝍ p=ƥᵽꝑꝓꝕ q=ĸɋʠꝗꝙ
          r=ɍɼɽɾʀꞧ s=ȿʂꞩꟊʃ t=ŧƫƭȶʈⱦ u=ʉʊꞹ v=ʋꝟ w=ⱳƿ y=ƴɏʏỿȝ z=ƶȥɀʐʑᶎⱬʒ ae=æ hv=ƕ
          oe=œ ou=ȣ ss=ß th=þ
          """);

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

  private static Map<Integer, String> parseSpellings(String table) {
    Map<Integer, String> spellings = new HashMap<>();
    Splitter.on(CharMatcher.whitespace())
        .omitEmptyStrings()
        .withKeyValueSeparator('=')
        .split(table)
        .forEach(
            (spelling, letters) ->
                letters.codePoints().forEach(letter -> spellings.put(letter, spelling)));
    return Map.copyOf(spellings);
  }

  private static String foldText(String text) {
    int[] codePoints = text.codePoints().limit(MAX_CODE_POINT_COUNT).toArray();
    String typed = new String(codePoints, 0, codePoints.length);
    String decomposed =
        Normalizer.normalize(SPACING_ACCENTS.matcher(typed).replaceAll(""), Normalizer.Form.NFKD);
    // Unlike String.toLowerCase, this does not depend on a letter's position, as for the final
    // sigma.
    codePoints =
        decomposed.codePoints().map(Character::toUpperCase).map(Character::toLowerCase).toArray();
    String folded = IGNORED.matcher(new String(codePoints, 0, codePoints.length)).replaceAll("");
    if (!ASCII.matchesAllOf(folded)) {
      folded =
          folded
              .codePoints()
              .mapToObj(letter -> SPELLINGS.getOrDefault(letter, Character.toString(letter)))
              .collect(Collectors.joining());
    }
    folded = Normalizer.normalize(SEPARATORS.matcher(folded).replaceAll(" "), Normalizer.Form.NFC);
    // A group's label must fold to itself, although a letter can have become several.
    codePoints = folded.strip().codePoints().limit(MAX_CODE_POINT_COUNT).toArray();
    return new String(codePoints, 0, codePoints.length).strip();
  }
}

package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import java.nio.charset.Charset;
import java.text.Normalizer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a legacy encoding may have turned an exported text into another. It drops,
 * replaces or approximates the characters that it lacks, and a wrong declaration garbles the
 * others. Like {@link SpreadsheetConversions}, it needs only the traits of the exported text.
 */
final class EncodingLosses {
  private static final String NON_ASCII_TRAIT = "non-ascii";

  private static final CharMatcher ASCII = CharMatcher.ascii();
  private static final CharMatcher PRINTABLE = CharMatcher.inRange(' ', '~');
  private static final CharMatcher REPLACEMENTS = CharMatcher.anyOf("?\uFFFD");

  /** The replacements of all converters, and what padding and a formula's escape add. */
  private static final CharMatcher IGNORED =
      CharMatcher.inRange('\0', ' ').or(CharMatcher.anyOf("?\uFFFD_'")).precomputed();

  private static final CharMatcher JSON_PUNCTUATION = CharMatcher.anyOf("[]\"");

  /** The best-fit mappings of Windows that are no Unicode decompositions. */
  private static final Map<Integer, String> APPROXIMATIONS =
      Splitter.on(' ')
          .splitToStream("ŁL łl ĐD đd ØO øo ıi ĦH ħh ŦT ŧt ≥= ≤= −- ‐- ‑- –- —- ‘' ’' “\" ”\"")
          .collect(Collectors.toMap(pair -> pair.codePointAt(0), pair -> pair.substring(1)));

  private static final List<Charset> LEGACY_CHARSETS =
      Splitter.on(' ')
          .splitToStream(
              "US-ASCII ISO-8859-1 ISO-8859-2 ISO-8859-15 windows-1250 windows-1251 windows-1252"
                  + " windows-1253 windows-1254 windows-1255 windows-1256 windows-1257 windows-1258"
                  + " x-windows-874 x-MacRoman IBM437 IBM850 windows-31j GBK Big5 x-windows-949")
          .map(Charset::forName)
          .toList();

  private static final Supplier<List<CharMatcher>> REPERTOIRES =
      Suppliers.memoize(
          () ->
              LEGACY_CHARSETS.stream()
                  .map(Charset::newEncoder)
                  .map(encoder -> CharMatcher.forPredicate(encoder::canEncode).precomputed())
                  .toList());

  private EncodingLosses() {}

  static List<String> listTraits(String text) {
    return ASCII.matchesAllOf(text)
        ? List.of()
        : Stream.concat(
                Stream.of(NON_ASCII_TRAIT, getAsciiTrait(text), getOriginalTrait(text)),
                listRemainderTraits(text).stream())
            .toList();
  }

  /**
   * Tests a {@code cell} that differs from the exported text.
   *
   * @param hasTrait tests the {@link #listTraits} of the exported text
   * @param exported null if unknown
   */
  static boolean mayBeDamaged(String cell, Predicate<String> hasTrait, @Nullable String exported) {
    boolean hasSameAscii = hasTrait.test(getAsciiTrait(cell));
    // This also finds a cell that was edited before it lost its characters.
    boolean hasNewReplacement =
        exported == null
            ? REPLACEMENTS.matchesAnyOf(cell) && (hasSameAscii || hasTrait.test(NON_ASCII_TRAIT))
            : REPLACEMENTS.countIn(cell) > REPLACEMENTS.countIn(exported)
                && countNonAscii(cell) < countNonAscii(exported);
    return hasNewReplacement
        || hasTrait.test(getRemainderTrait(cell))
        || (hasTrait.test(NON_ASCII_TRAIT) && isGarbled(cell, hasTrait));
  }

  /**
   * Returns whether {@code uneditedText}, from the same row, has each non-ASCII character that
   * {@code cell} has lost. An encoding would have lost it there too.
   */
  static boolean isLossRefuted(String cell, String exported, String uneditedText) {
    Set<Integer> lost = collectCodePoints(ASCII.removeFrom(exported));
    lost.removeAll(collectCodePoints(cell));
    return !lost.isEmpty() && collectCodePoints(uneditedText).containsAll(lost);
  }

  private static Set<Integer> collectCodePoints(String text) {
    return text.codePoints().boxed().collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns the {@link #getRemainderTrait} of each lossy encoding of {@code text}. */
  static Set<String> listRemainderTraits(String text) {
    if (ASCII.matchesAllOf(text)) {
      return Set.of();
    }
    Set<String> distinctLosses = new HashSet<>();
    Set<String> traits = new HashSet<>();
    String characters = ASCII.removeFrom(text);
    for (CharMatcher repertoire : REPERTOIRES.get()) {
      String lost = repertoire.removeFrom(characters);
      if (!lost.isEmpty() && distinctLosses.add(lost)) {
        traits.add(getRemainderTrait(repertoire.retainFrom(text)));
        traits.add(getRemainderTrait(approximateText(text, repertoire)));
      }
    }
    return traits;
  }

  /** Ignores the order and number of an array's equal elements, because a set is sorted. */
  static String getRemainderTrait(String text) {
    String remainder = IGNORED.removeFrom(text);
    return "remainder "
        + (remainder.startsWith("[")
            ? Splitter.on(',')
                .splitToStream(JSON_PUNCTUATION.removeFrom(remainder))
                .sorted()
                .distinct()
                .toList()
            : remainder);
  }

  private static String approximateText(String text, CharMatcher repertoire) {
    var result = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (repertoire.matches(next)) {
        result.append(next);
      } else if (Character.isDigit(next)) {
        result.append(Character.digit(next, 10));
      } else {
        String decomposed = Normalizer.normalize(String.valueOf(next), Normalizer.Form.NFKD);
        result.append(APPROXIMATIONS.getOrDefault((int) next, ASCII.retainFrom(decomposed)));
      }
    }
    return result.toString();
  }

  /** Returns whether {@code cell} is the exported text, decoded in the wrong encoding. */
  private static boolean isGarbled(String cell, Predicate<String> hasTrait) {
    return !ASCII.matchesAllOf(cell)
        && LEGACY_CHARSETS.stream()
            .filter(declared -> declared.newEncoder().canEncode(cell))
            .map(cell::getBytes)
            .flatMap(
                bytes ->
                    Stream.concat(Stream.of(UTF_8), LEGACY_CHARSETS.stream())
                        .map(actual -> new String(bytes, actual)))
            .anyMatch(text -> !text.equals(cell) && hasTrait.test(getOriginalTrait(text)));
  }

  private static int countNonAscii(String text) {
    return ASCII.or(REPLACEMENTS).negate().countIn(text);
  }

  private static String getOriginalTrait(String text) {
    return "original " + text;
  }

  /** Is the only trait of this class in an export of release 0.3.0. */
  private static String getAsciiTrait(String text) {
    return "ascii " + REPLACEMENTS.removeFrom(PRINTABLE.retainFrom(text));
  }
}

package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.text.Normalizer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether a legacy encoding may have turned an exported text into another. It drops,
 * replaces or approximates the characters that it lacks, and a wrong declaration garbles the
 * others. A {@link Probe} in the row's base shows whether the file has been in such an encoding.
 */
final class EncodingLosses {
  /** What has happened to the {@linkplain LegacyEncodings#createProbe probe} of some texts. */
  enum Probe {
    /** The texts were ASCII, or release 0.3.0 has exported them. */
    ABSENT,
    INTACT,
    DAMAGED
  }

  private static final String NON_ASCII_TRAIT = "non-ascii";

  private static final CharMatcher ASCII = CharMatcher.ascii();
  private static final CharMatcher PRINTABLE = CharMatcher.inRange(' ', '~');
  private static final CharMatcher REPLACEMENTS = CharMatcher.anyOf("?\uFFFD");

  /** What decoders return for a byte that their encoding does not define. */
  private static final CharMatcher UNDEFINED_BYTES =
      CharMatcher.is('\uFFFD').or(CharMatcher.inRange('\u0080', '\u009F'));

  /** The replacements of all converters, and what padding and a formula's escape add. */
  private static final CharMatcher IGNORED =
      CharMatcher.inRange('\0', ' ').or(CharMatcher.anyOf("?\uFFFD_'")).precomputed();

  private static final CharMatcher JSON_PUNCTUATION = CharMatcher.anyOf("[]\"");

  /** The best-fit mappings of Windows that are no Unicode decompositions. */
  private static final Map<Integer, String> APPROXIMATIONS =
      Splitter.on(' ')
          .splitToStream("ŁL łl ĐD đd ØO øo ıi ĦH ħh ŦT ŧt ≥= ≤= −- ‐- ‑- –- —- ‘' ’' “\" ”\"")
          .collect(Collectors.toMap(pair -> pair.codePointAt(0), pair -> pair.substring(1)));

  private EncodingLosses() {}

  static List<String> listTraits(String text) {
    return ASCII.matchesAllOf(text) ? List.of() : List.of(NON_ASCII_TRAIT);
  }

  /** Tests a {@code cell} that differs from the {@code exported} text. */
  static boolean mayBeDamaged(String cell, String exported, Probe probe) {
    // This also finds a cell that was edited before it lost its characters.
    boolean hasNewReplacement =
        REPLACEMENTS.countIn(cell) > REPLACEMENTS.countIn(exported)
            && countNonAscii(cell) < countNonAscii(exported);
    return !ASCII.matchesAllOf(exported)
        && (hasNewReplacement
            || UNDEFINED_BYTES.countIn(cell) > UNDEFINED_BYTES.countIn(exported)
            || (probe == Probe.DAMAGED && !collectLostCodePoints(cell, exported).isEmpty())
            || (probe != Probe.INTACT && listRemainders(exported).contains(getRemainder(cell)))
            || isGarbled(cell, exported));
  }

  /** Tests a {@code cell} that differs from an unknown text with these {@link #listTraits}. */
  static boolean mayBeDamaged(String cell, Predicate<String> hasTrait, Probe probe) {
    boolean wasNonAscii = hasTrait.test(NON_ASCII_TRAIT);
    return (wasNonAscii && probe == Probe.DAMAGED)
        || (REPLACEMENTS.matchesAnyOf(cell) && (wasNonAscii || hasTrait.test(getAsciiTrait(cell))));
  }

  /**
   * Returns whether {@code uneditedText}, from the same row, has each non-ASCII character that
   * {@code cell} has lost. An encoding would have lost it there too.
   */
  static boolean isLossRefuted(String cell, String exported, String uneditedText) {
    Set<Integer> lost = collectLostCodePoints(cell, exported);
    return !lost.isEmpty() && collectCodePoints(uneditedText).containsAll(lost);
  }

  private static Set<Integer> collectLostCodePoints(String cell, String exported) {
    Set<Integer> lost = collectCodePoints(ASCII.removeFrom(exported));
    lost.removeAll(collectCodePoints(cell));
    return lost;
  }

  private static Set<Integer> collectCodePoints(String text) {
    return text.codePoints().boxed().collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns the {@link #getRemainder} of each lossy encoding of {@code text}. */
  private static Set<String> listRemainders(String text) {
    Set<String> distinctLosses = new HashSet<>();
    Set<String> remainders = new HashSet<>();
    String characters = ASCII.removeFrom(text);
    for (CharMatcher repertoire : LegacyEncodings.listRepertoires()) {
      String lost = repertoire.removeFrom(characters);
      if (!lost.isEmpty() && distinctLosses.add(lost)) {
        remainders.add(getRemainder(repertoire.retainFrom(text)));
        remainders.add(getRemainder(approximateText(text, repertoire)));
      }
    }
    return remainders;
  }

  /** Ignores the order and number of an array's equal elements, because a set is sorted. */
  private static String getRemainder(String text) {
    String remainder = IGNORED.removeFrom(text);
    return remainder.startsWith("[")
        ? Splitter.on(',')
            .splitToStream(JSON_PUNCTUATION.removeFrom(remainder))
            .sorted()
            .distinct()
            .toList()
            .toString()
        : remainder;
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
  private static boolean isGarbled(String cell, String exported) {
    return !ASCII.matchesAllOf(cell)
        && LegacyEncodings.CHARSETS.stream()
            .filter(declared -> declared.newEncoder().canEncode(cell))
            .map(cell::getBytes)
            .flatMap(
                bytes ->
                    Stream.concat(Stream.of(UTF_8), LegacyEncodings.CHARSETS.stream())
                        .map(actual -> new String(bytes, actual)))
            .anyMatch(exported::equals);
  }

  private static int countNonAscii(String text) {
    return ASCII.or(REPLACEMENTS).negate().countIn(text);
  }

  /** Is the only trait of this class in an export of release 0.3.0. */
  private static String getAsciiTrait(String text) {
    return "ascii " + REPLACEMENTS.removeFrom(PRINTABLE.retainFrom(text));
  }
}

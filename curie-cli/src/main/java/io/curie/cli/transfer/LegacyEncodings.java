package io.curie.cli.transfer;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import java.nio.charset.Charset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The encodings that lack characters, and in which spreadsheets save files. Thread-safe. */
final class LegacyEncodings {
  /** The usual encodings, which programs also mistake for each other. */
  static final List<Charset> CHARSETS =
      parseCharsets(
          "US-ASCII ISO-8859-1 ISO-8859-2 ISO-8859-15 windows-1250 windows-1251 windows-1252"
              + " windows-1253 windows-1254 windows-1255 windows-1256 windows-1257 windows-1258"
              + " x-windows-874 x-MacRoman IBM437 IBM850 windows-31j GBK Big5 x-windows-949");

  /** The encodings whose losses a probe shows. Each has one bit in a {@code long}. */
  static final List<Charset> PROBED_CHARSETS =
      Stream.concat(
              CHARSETS.stream(),
              parseCharsets(
                  "ISO-8859-3 ISO-8859-4 ISO-8859-5 ISO-8859-6 ISO-8859-7 ISO-8859-8 ISO-8859-9"
                      + " ISO-8859-13 ISO-8859-16 KOI8-R KOI8-U IBM737 IBM775 IBM852 IBM855 IBM857"
                      + " IBM860 IBM861 IBM862 IBM863 IBM865 IBM866 x-MacCentralEurope x-MacCyrillic"
                      + " TIS-620 Shift_JIS EUC-JP EUC-KR GB2312")
                  .stream())
          .toList();

  /** A letter that UCS-2 and three-byte UTF-8 lose, as they lose most emoji. */
  private static final String SUPPLEMENTARY_PROBE = Character.toString(0x20000);

  private static final long ALL_CHARSETS_MASK = (1L << PROBED_CHARSETS.size()) - 1;

  private static final Supplier<List<CharMatcher>> REPERTOIRES =
      Suppliers.memoize(
          () ->
              PROBED_CHARSETS.stream()
                  .map(Charset::newEncoder)
                  .map(encoder -> CharMatcher.forPredicate(encoder::canEncode).precomputed())
                  .toList());

  /** Letters come first, because no converter replaces one with a separator or a quote. */
  private static final Supplier<List<Integer>> PROBE_CANDIDATES =
      Suppliers.memoize(
          () ->
              IntStream.rangeClosed(0x80, Character.MAX_VALUE)
                  .filter(point -> !Character.isSurrogate((char) point))
                  .boxed()
                  .sorted(Comparator.comparingInt(LegacyEncodings::rankCandidate))
                  .toList());

  private static final Map<Long, String> PROBES_BY_MASK = new ConcurrentHashMap<>();

  private LegacyEncodings() {}

  private static List<Charset> parseCharsets(String names) {
    return Splitter.on(' ').splitToStream(names).map(Charset::forName).toList();
  }

  /** Returns the characters of each of {@link #PROBED_CHARSETS}. */
  static List<CharMatcher> listRepertoires() {
    return REPERTOIRES.get();
  }

  /**
   * Returns a few characters that exactly those encodings can hold that can hold {@code text}. They
   * depend on nothing else of it, and are none if it is ASCII.
   */
  static String createProbe(CharSequence text) {
    long mask =
        text.chars()
            .filter(point -> point >= 0x80)
            .mapToLong(LegacyEncodings::getCharsetMask)
            .reduce(ALL_CHARSETS_MASK, (left, right) -> left & right);
    if (mask == ALL_CHARSETS_MASK) {
      return "";
    }
    String probe = PROBES_BY_MASK.computeIfAbsent(mask, LegacyEncodings::selectProbe);
    return text.codePoints().anyMatch(Character::isSupplementaryCodePoint)
        ? probe + SUPPLEMENTARY_PROBE
        : probe;
  }

  private static String selectProbe(long expectedMask) {
    var probe = new StringBuilder();
    long probeMask = ALL_CHARSETS_MASK;
    for (int point : PROBE_CANDIDATES.get()) {
      long mask = getCharsetMask(point);
      if ((mask & expectedMask) == expectedMask && (probeMask & mask) != probeMask) {
        probe.append((char) point);
        probeMask &= mask;
      }
      if (probeMask == expectedMask) {
        break;
      }
    }
    return probe.toString();
  }

  private static int rankCandidate(int point) {
    if (Character.isLowerCase(point) && Character.isLetter(point) && point > 0xDF) {
      return 0;
    }
    return Character.isLetter(point)
        ? 1
        : Character.isISOControl(point) || Character.isSpaceChar(point) ? 3 : 2;
  }

  private static long getCharsetMask(int point) {
    List<CharMatcher> repertoires = listRepertoires();
    long mask = 0;
    for (int index = 0; index < repertoires.size(); index++) {
      mask |= repertoires.get(index).matches((char) point) ? 1L << index : 0;
    }
    return mask;
  }
}

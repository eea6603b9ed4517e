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

/** The encodings that lack characters, and in which spreadsheets save files. Thread-safe. */
final class LegacyEncodings {
  static final List<Charset> CHARSETS =
      Splitter.on(' ')
          .splitToStream(
              "US-ASCII ISO-8859-1 ISO-8859-2 ISO-8859-15 windows-1250 windows-1251 windows-1252"
                  + " windows-1253 windows-1254 windows-1255 windows-1256 windows-1257 windows-1258"
                  + " x-windows-874 x-MacRoman IBM437 IBM850 windows-31j GBK Big5 x-windows-949")
          .map(Charset::forName)
          .toList();

  private static final int ALL_CHARSETS_MASK = (1 << CHARSETS.size()) - 1;

  private static final Supplier<List<CharMatcher>> REPERTOIRES =
      Suppliers.memoize(
          () ->
              CHARSETS.stream()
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

  private static final Map<Integer, String> PROBES_BY_MASK = new ConcurrentHashMap<>();

  private LegacyEncodings() {}

  /** Returns the characters of each of {@link #CHARSETS}. */
  static List<CharMatcher> listRepertoires() {
    return REPERTOIRES.get();
  }

  /**
   * Returns a few characters that exactly those encodings can hold that can hold {@code text}. They
   * depend on nothing else of it, and are none if it is ASCII.
   */
  static String createProbe(CharSequence text) {
    int mask =
        text.chars()
            .filter(point -> point >= 0x80)
            .map(LegacyEncodings::getCharsetMask)
            .reduce(ALL_CHARSETS_MASK, (left, right) -> left & right);
    return mask == ALL_CHARSETS_MASK
        ? ""
        : PROBES_BY_MASK.computeIfAbsent(mask, LegacyEncodings::selectProbe);
  }

  private static String selectProbe(int expectedMask) {
    var probe = new StringBuilder();
    int probeMask = ALL_CHARSETS_MASK;
    for (int point : PROBE_CANDIDATES.get()) {
      int mask = getCharsetMask(point);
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

  private static int getCharsetMask(int point) {
    List<CharMatcher> repertoires = listRepertoires();
    int mask = 0;
    for (int index = 0; index < repertoires.size(); index++) {
      mask |= repertoires.get(index).matches((char) point) ? 1 << index : 0;
    }
    return mask;
  }
}

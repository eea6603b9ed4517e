package io.curie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Comparator;

/** Strict UTF-8. The JDK's lenient conversions would map distinct keys or values to one. */
public final class Utf8 {
  public static final Comparator<String> CODE_POINT_ORDER = Utf8::compare;

  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private Utf8() {}

  /** Compares by code point, which is also the order of the UTF-8 bytes. */
  public static int compare(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  /**
   * Returns the encoded length of {@code text}.
   *
   * @throws CurieException naming {@code parameter} if {@code text} has an unpaired surrogate
   */
  static int getEncodedLength(String parameter, String text) {
    int byteCount = text.length();
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (next < 0x80) {
        continue;
      }
      byteCount += next < 0x800 ? 1 : 2;
      if (Character.isSurrogate(next) && Character.isBmpCodePoint(text.codePointAt(index++))) {
        throw CurieException.invalidRequest(parameter + " has an unpaired surrogate");
      }
    }
    return byteCount;
  }

  /** Throws as {@link #getEncodedLength} does. */
  static void checkEncodable(String parameter, String text) {
    if (hasSurrogate(text)) {
      getEncodedLength(parameter, text);
    }
  }

  /** For a string that is stored as Latin-1, the compiler can remove this loop. */
  private static boolean hasSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return true;
      }
    }
    return false;
  }

  static String readRaw(ByteReader reader, int length) {
    int offset = reader.skip(length);
    String text = new String(reader.array(), offset, length, UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
      return text;
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(reader.array(), offset, length)).toString();
    } catch (CharacterCodingException e) {
      throw new MalformedDataException("string is not valid UTF-8");
    }
  }
}

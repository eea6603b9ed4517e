package io.curie.protocol;

/** Validates JSON numbers (RFC 8259), bounded so that arithmetic on them stays cheap. */
final class NumberSyntax {
  private NumberSyntax() {}

  static void check(String text) {
    if (text.length() > Limits.MAX_NUMBER_LENGTH) {
      throw CurieException.tooLarge(
          "number has more than " + Limits.MAX_NUMBER_LENGTH + " characters");
    }
    int index = text.startsWith("-") ? 1 : 0;
    index = text.startsWith("0", index) ? index + 1 : skipDigits(text, index);
    if (text.startsWith(".", index)) {
      index = skipDigits(text, index + 1);
    }
    if (text.startsWith("e", index) || text.startsWith("E", index)) {
      boolean hasSign = text.startsWith("-", index + 1) || text.startsWith("+", index + 1);
      int exponentIndex = index + (hasSign ? 2 : 1);
      index = skipDigits(text, exponentIndex);
      checkExponent(text, exponentIndex, index);
    }
    if (index != text.length()) {
      throw createSyntaxError();
    }
  }

  /** Returns the index after the one or more digits at {@code startIndex}. */
  private static int skipDigits(String text, int startIndex) {
    int index = startIndex;
    while (index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9') {
      index++;
    }
    if (index == startIndex) {
      throw createSyntaxError();
    }
    return index;
  }

  private static void checkExponent(String text, int startIndex, int endIndex) {
    int magnitude = 0;
    for (int index = startIndex; index < endIndex; index++) {
      magnitude = magnitude * 10 + (text.charAt(index) - '0');
      if (magnitude > Limits.MAX_NUMBER_EXPONENT) {
        throw CurieException.invalidRequest(
            "number has an exponent whose magnitude exceeds " + Limits.MAX_NUMBER_EXPONENT);
      }
    }
  }

  private static CurieException createSyntaxError() {
    return CurieException.invalidRequest("number is not in JSON syntax");
  }
}

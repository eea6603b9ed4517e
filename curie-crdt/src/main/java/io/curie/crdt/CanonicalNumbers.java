package io.curie.crdt;

import com.google.common.base.CharMatcher;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Value;
import io.curie.protocol.ValueCodec;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives equal numbers one text, because JSON libraries return a read of 38.50 as 38.5. */
final class CanonicalNumbers {
  /** A number of at most this scale is written without an exponent. */
  private static final int MAX_PLAIN_SCALE = 20;

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  /** A double keeps every number of at most this many significant digits. */
  static final int MAX_EXACT_DOUBLE_DIGITS = 15;

  /** The 17 significant digits of a double, with a sign and a point. */
  private static final int MAX_DOUBLE_LENGTH = 19;

  /** What a form can do to a value that its user has not touched. */
  enum Conversion {
    NONE,
    /** Each "" inside an array becomes null. */
    EMPTY_STRINGS_TO_NULL,
    /** Each number becomes the nearest double, in its shortest spelling. */
    NUMBERS_TO_DOUBLE
  }

  private final ByteReader reader;
  private final ByteWriter output = new ByteWriter(0);

  /** The end of the input that {@link #output} covers. */
  private int copiedOffset;

  private final Conversion conversion;

  private CanonicalNumbers(ByteReader reader, int keyOffset, Conversion conversion) {
    this.conversion = conversion;
    this.reader = reader;
    copiedOffset = keyOffset;
  }

  /**
   * Returns the key and value of the register in {@code bytes} with canonical numbers, or null if
   * that changes nothing.
   */
  static byte @Nullable [] rewriteRegister(
      byte[] bytes, int keyOffset, int valueOffset, int endOffset, Conversion conversion) {
    if (valueOffset == endOffset) {
      throw new MalformedDataException("register has no value");
    }
    int tag = bytes[valueOffset];
    if (tag != ValueCodec.NUMBER && tag != ValueCodec.ARRAY) {
      return null;
    }
    var numbers =
        new CanonicalNumbers(
            new ByteReader(bytes, valueOffset + 1, endOffset - valueOffset - 1),
            keyOffset,
            conversion);
    numbers.rewriteValue(tag);
    if (numbers.copiedOffset == keyOffset) {
      return null;
    }
    numbers.copyUntil(endOffset);
    return numbers.output.toByteArray();
  }

  /** Returns the shortest spelling of the nearest double, or {@code number} if none is near. */
  static BigDecimal roundToDouble(BigDecimal number) {
    double rounded = number.doubleValue();
    return Double.isFinite(rounded) ? BigDecimal.valueOf(rounded) : number;
  }

  /** Returns the spellings of {@code value} with more trailing zeros, if it is a plain number. */
  static List<Value> listPaddedNumbers(Value value) {
    if (!(value instanceof Value.NumberValue(String text))
        || text.chars().anyMatch(Character::isLetter)) {
      return List.of();
    }
    String padded = text.contains(".") ? text : text + ".";
    return IntStream.rangeClosed(1, MAX_DOUBLE_LENGTH - text.length())
        .<Value>mapToObj(count -> new Value.NumberValue(padded + "0".repeat(count)))
        .toList();
  }

  private void rewriteValue(int tag) {
    switch (tag) {
      case ValueCodec.NUMBER -> rewriteNumber();
      case ValueCodec.STRING -> rewriteString();
      case ValueCodec.ARRAY -> {
        for (int next = reader.readByte(); next != ValueCodec.END; next = reader.readByte()) {
          rewriteValue(next);
        }
      }
      case ValueCodec.OBJECT -> {
        for (int size = reader.readVarInt(); size != ValueCodec.END; size = reader.readVarInt()) {
          reader.skip(size - 1);
          rewriteValue(reader.readByte());
        }
      }
      default -> {}
    }
  }

  private void rewriteString() {
    int tagOffset = reader.position() - 1;
    int length = reader.readVarInt();
    reader.skip(length);
    if (length == 0 && conversion == Conversion.EMPTY_STRINGS_TO_NULL) {
      copyUntil(tagOffset);
      output.writeByte(ValueCodec.NULL);
      copiedOffset = reader.position();
    }
  }

  private void rewriteNumber() {
    int startOffset = reader.position();
    String text = reader.readString();
    boolean mayBeRounded =
        conversion == Conversion.NUMBERS_TO_DOUBLE && text.length() > MAX_EXACT_DOUBLE_DIGITS;
    if (isShortInteger(text) && !mayBeRounded) {
      return;
    }
    BigDecimal number = new Value.NumberValue(text).toBigDecimal();
    if (mayBeRounded) {
      number = roundToDouble(number);
    }
    number = number.stripTrailingZeros();
    String canonical =
        Math.abs(number.scale()) <= MAX_PLAIN_SCALE ? number.toPlainString() : number.toString();
    if (!canonical.equals(text)) {
      copyUntil(startOffset);
      output.writeString(canonical);
      copiedOffset = reader.position();
    }
  }

  private static boolean isShortInteger(String text) {
    return text.length() <= MAX_PLAIN_SCALE && DIGIT.matchesAllOf(text);
  }

  private void copyUntil(int offset) {
    output.writeRaw(reader.array(), copiedOffset, offset - copiedOffset);
  }
}

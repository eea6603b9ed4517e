package io.curie.crdt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Limits;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Value;
import io.curie.protocol.ValueCodec;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Encodes scalars so that unsigned byte order is {@link Value#compareScalars} order and no encoding
 * is a prefix of another. Numbers that are equal in value have one encoding.
 *
 * <pre>
 * term      = MISSING | NULL | FALSE | TRUE | NEGATIVE ~magnitude | ZERO | POSITIVE magnitude | string
 * magnitude = short(exponent + 2^15) (digit pair + 1)* 0     for 0.digits * 10^exponent
 * string    = STRING (UTF-8 byte + 1)* 0                      UTF-8 has no byte 0xFF
 * </pre>
 */
final class TermCodec {
  static final int MISSING = 1;
  static final int NULL = 2;
  static final int FALSE = 3;
  static final int TRUE = 4;
  static final int NEGATIVE = 5;
  static final int ZERO = 6;
  static final int POSITIVE = 7;
  static final int STRING = 8;

  /** Encloses all terms. */
  static final TermRange ALL = createTagRange(MISSING, STRING);

  static final TermRange NUMBERS = createTagRange(NEGATIVE, POSITIVE);

  private static final int EXPONENT_BIAS = 1 << 15;
  private static final int MAX_PLAIN_NUMBER_LENGTH = 40;

  private TermCodec() {}

  static TermRange createTagRange(int firstTag, int lastTag) {
    return new TermRange(new byte[] {(byte) firstTag}, new byte[] {(byte) (lastTag + 1)});
  }

  static byte[] encode(Value scalar) {
    return switch (scalar) {
      case Value.StringValue string -> encodeString(string.value().getBytes(UTF_8));
      case Value.NumberValue number -> encodeNumber(number.toBigDecimal());
      case Value.BooleanValue flag -> new byte[] {(byte) (flag.value() ? TRUE : FALSE)};
      case Value.NullValue _ -> new byte[] {NULL};
      default -> throw new IllegalArgumentException("value is not a scalar");
    };
  }

  /** Encodes the value at {@code reader}, from {@link ValueCodec}; null if it is no scalar. */
  static byte @Nullable [] encodeStored(ByteReader reader) {
    int tag = reader.array()[reader.position()];
    if (tag != ValueCodec.STRING) {
      return tag == ValueCodec.ARRAY || tag == ValueCodec.OBJECT
          ? null
          : encode(Value.decode(reader));
    }
    reader.skip(1);
    int length = reader.readVarInt();
    return encodeString(reader.array(), reader.skip(length), length);
  }

  private static byte[] encodeString(byte[] text) {
    return encodeString(text, 0, text.length);
  }

  private static byte[] encodeString(byte[] text, int offset, int length) {
    byte[] term = new byte[length + 2];
    term[0] = STRING;
    for (int index = 0; index < length; index++) {
      term[index + 1] = (byte) (text[offset + index] + 1);
    }
    return term;
  }

  static byte[] encodeNumber(BigDecimal number) {
    if (number.signum() == 0) {
      return new byte[] {ZERO};
    }
    String digits = number.unscaledValue().abs().toString();
    int digitCount = digits.length();
    while (digits.charAt(digitCount - 1) == '0') {
      digitCount--;
    }
    int mask = number.signum() < 0 ? -1 : 0;
    var writer = new ByteWriter(digitCount / 2 + 5).writeByte(mask == 0 ? POSITIVE : NEGATIVE);
    writer.writeShort((digits.length() - number.scale() + EXPONENT_BIAS) ^ mask);
    for (int index = 0; index < digitCount; index += 2) {
      int lowDigit = index + 1 < digitCount ? digits.charAt(index + 1) - '0' : 0;
      writer.writeByte((10 * (digits.charAt(index) - '0') + lowDigit + 1) ^ mask);
    }
    return writer.writeByte(mask).toByteArray();
  }

  /** Advances {@code reader} past one encoded scalar. */
  static void skip(ByteReader reader) {
    int tag = reader.readByte();
    if (tag == NEGATIVE || tag == POSITIVE) {
      reader.skip(Short.BYTES);
    } else if (tag != STRING) {
      return;
    }
    int terminator = tag == NEGATIVE ? 0xFF : 0;
    int next;
    do {
      next = reader.readByte();
    } while (next != terminator);
  }

  /** Converts the encoded string at {@code offset} to {@link ValueCodec}'s encoding. */
  static void transcodeString(byte[] bytes, int offset, int length, ByteWriter writer) {
    if (length < 2) {
      throw new MalformedDataException("string term has length=" + length);
    }
    int start = writer.writeByte(ValueCodec.STRING).writeVarInt(length - 2).size();
    byte[] output = writer.writeRaw(bytes, offset + 1, length - 2).array();
    for (int index = start; index < writer.size(); index++) {
      output[index]--;
    }
  }

  /** Returns the scalar that {@code term} encodes; MISSING decodes as null. */
  static Value decode(byte[] term) {
    var reader = new ByteReader(term);
    int tag = reader.readByte();
    return switch (tag) {
      case MISSING, NULL -> Value.NULL;
      case FALSE, TRUE -> Value.of(tag == TRUE);
      case ZERO -> Value.of(0);
      case NEGATIVE -> formatNumber(decodeMagnitude(reader, 0xFF).negate());
      case POSITIVE -> formatNumber(decodeMagnitude(reader, 0));
      case STRING -> {
        var writer = new ByteWriter();
        transcodeString(term, 0, term.length, writer);
        yield Value.fromBytes(writer.toByteArray());
      }
      default -> throw MalformedDataException.unknownTag("term", tag);
    };
  }

  /** Returns the number at {@code offset} of {@code term}, or null if that is another scalar. */
  static @Nullable BigDecimal decodeNumber(byte[] term, int offset) {
    var reader = new ByteReader(term, offset, term.length - offset);
    return switch (reader.readByte()) {
      case ZERO -> BigDecimal.ZERO;
      case NEGATIVE -> decodeMagnitude(reader, 0xFF).negate();
      case POSITIVE -> decodeMagnitude(reader, 0);
      default -> null;
    };
  }

  private static BigDecimal decodeMagnitude(ByteReader reader, int mask) {
    int exponent = (reader.readShort() ^ (mask << 8 | mask)) - EXPONENT_BIAS;
    var digits = new StringBuilder("0.");
    for (int pair = reader.readByte() ^ mask; pair != 0; pair = reader.readByte() ^ mask) {
      digits.append((pair - 1) / 10).append((pair - 1) % 10);
    }
    return new BigDecimal(digits.toString()).scaleByPowerOfTen(exponent).stripTrailingZeros();
  }

  /** Prefers plain notation, and else the shortest, which is within the limits on numbers. */
  static Value formatNumber(BigDecimal number) {
    // Plain notation can have 10,000 zeros, so it is measured before it is created.
    int length =
        (number.signum() < 0 ? 1 : 0)
            + Math.max(1, number.precision() - number.scale())
            + (number.scale() > 0 ? 1 + number.scale() : 0);
    String text = null;
    if (length > MAX_PLAIN_NUMBER_LENGTH) {
      for (int exponent : new int[] {-number.scale(), number.precision() - number.scale() - 1}) {
        int clamped = Math.clamp(exponent, -Limits.MAX_NUMBER_EXPONENT, Limits.MAX_NUMBER_EXPONENT);
        String candidate = number.scaleByPowerOfTen(-clamped).toPlainString() + "e" + clamped;
        if (candidate.length() < length) {
          text = candidate;
          length = candidate.length();
        }
      }
    }
    return new Value.NumberValue(text == null ? number.toPlainString() : text);
  }
}

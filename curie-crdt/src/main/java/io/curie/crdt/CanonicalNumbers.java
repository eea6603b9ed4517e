package io.curie.crdt;

import com.google.common.base.CharMatcher;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Value;
import io.curie.protocol.ValueCodec;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Gives equal numbers one text, because JSON libraries return a read of 38.50 as 38.5. */
final class CanonicalNumbers {
  /** A number of at most this scale is written without an exponent. */
  private static final int MAX_PLAIN_SCALE = 20;

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private final ByteReader reader;
  private final ByteWriter output = new ByteWriter(0);

  /** The end of the input that {@link #output} covers. */
  private int copiedOffset;

  private final boolean replacesEmptyStrings;

  private CanonicalNumbers(ByteReader reader, int keyOffset, boolean replacesEmptyStrings) {
    this.replacesEmptyStrings = replacesEmptyStrings;
    this.reader = reader;
    copiedOffset = keyOffset;
  }

  /**
   * Returns the key and value of the register in {@code bytes} with canonical numbers, or null if
   * that changes nothing.
   *
   * @param replacesEmptyStrings whether each "" inside an array becomes null as well
   */
  static byte @Nullable [] rewriteRegister(
      byte[] bytes, int keyOffset, int valueOffset, int endOffset, boolean replacesEmptyStrings) {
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
            replacesEmptyStrings);
    numbers.rewriteValue(tag);
    if (numbers.copiedOffset == keyOffset) {
      return null;
    }
    numbers.copyUntil(endOffset);
    return numbers.output.toByteArray();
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
    if (length == 0 && replacesEmptyStrings) {
      copyUntil(tagOffset);
      output.writeByte(ValueCodec.NULL);
      copiedOffset = reader.position();
    }
  }

  private void rewriteNumber() {
    int startOffset = reader.position();
    String text = reader.readString();
    if (isShortInteger(text)) {
      return;
    }
    BigDecimal number = new Value.NumberValue(text).toBigDecimal().stripTrailingZeros();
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

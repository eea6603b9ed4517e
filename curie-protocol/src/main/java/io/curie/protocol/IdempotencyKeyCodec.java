package io.curie.protocol;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The binary form of an optional {@link IdempotencyKey}, whose tag 0 means null. */
final class IdempotencyKeyCodec {
  private IdempotencyKeyCodec() {}

  static ByteWriter encode(@Nullable IdempotencyKey key, ByteWriter writer) {
    if (key instanceof IdempotencyKey.Serial serial) {
      writer.writeByte(2).writeLong(serial.source().getMostSignificantBits());
      writer.writeLong(serial.source().getLeastSignificantBits()).writeVarLong(serial.number());
    } else if (key instanceof IdempotencyKey.Named named) {
      writer.writeByte(1).writeString(named.text());
    } else {
      writer.writeByte(0);
    }
    return writer;
  }

  static @Nullable IdempotencyKey decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> null;
      case 1 -> new IdempotencyKey.Named(reader.readString());
      case 2 ->
          new IdempotencyKey.Serial(
              new UUID(reader.readLong(), reader.readLong()), reader.readVarLong());
      default -> throw MalformedDataException.unknownTag("idempotency key", tag);
    };
  }
}

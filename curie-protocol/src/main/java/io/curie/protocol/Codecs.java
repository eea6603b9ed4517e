package io.curie.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodings that several types share. */
public final class Codecs {
  private Codecs() {}

  @SuppressWarnings("EnumOrdinal") // Constants of the encoded enums are only ever appended.
  public static void writeEnum(Enum<?> constant, ByteWriter writer) {
    writer.writeByte(constant.ordinal());
  }

  public static <E extends Enum<E>> E readEnum(E[] constants, ByteReader reader) {
    int ordinal = reader.readByte();
    if (ordinal >= constants.length) {
      throw new MalformedDataException(
          constants[0].getDeclaringClass().getSimpleName() + " has no constant " + ordinal);
    }
    return constants[ordinal];
  }

  static void writeNullableBytes(byte @Nullable [] bytes, ByteWriter writer) {
    writer.writeBoolean(bytes != null);
    if (bytes != null) {
      writer.writeBytes(bytes);
    }
  }

  static byte @Nullable [] readNullableBytes(ByteReader reader) {
    return reader.readBoolean() ? reader.readBytes() : null;
  }

  static void writeString(String text, ByteWriter writer) {
    writer.writeString(text);
  }

  static void writePaths(List<FieldPath> paths, ByteWriter writer) {
    writer.writeList(paths, FieldPath::encode);
  }

  static List<FieldPath> readPaths(ByteReader reader) {
    return reader.readList(FieldPath::decode);
  }

  static void writeProjection(@Nullable List<FieldPath> fields, ByteWriter writer) {
    writer.writeNullable(fields, Codecs::writePaths);
  }

  static @Nullable List<FieldPath> readProjection(ByteReader reader) {
    return reader.readNullable(Codecs::readPaths);
  }

  static void writeAsOf(Map<String, Long> asOfMillis, ByteWriter writer) {
    writer.writeVarInt(asOfMillis.size());
    asOfMillis.forEach((site, timeMillis) -> writer.writeString(site).writeVarLong(timeMillis));
  }

  static Map<String, Long> readAsOf(ByteReader reader) {
    Map<String, Long> asOfMillis = new LinkedHashMap<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      asOfMillis.put(reader.readString(), reader.readVarLong());
    }
    return asOfMillis;
  }
}

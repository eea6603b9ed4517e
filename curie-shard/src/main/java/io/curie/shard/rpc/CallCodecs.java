package io.curie.shard.rpc;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.MalformedDataException;
import io.curie.records.HitOrder;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodings that several calls and cursors share. */
public final class CallCodecs {
  private CallCodecs() {}

  public static ByteWriter writePartitions(BitSet partitions, ByteWriter writer) {
    return writer.writeBytes(partitions.toByteArray());
  }

  public static BitSet readPartitions(ByteReader reader) {
    return BitSet.valueOf(reader.readBytes());
  }

  static ByteWriter writeFields(@Nullable List<FieldPath> fields, ByteWriter writer) {
    return writer.writeNullable(fields, (paths, out) -> out.writeList(paths, FieldPath::encode));
  }

  static @Nullable List<FieldPath> readFields(ByteReader reader) {
    return reader.readNullable(input -> input.readList(FieldPath::decode));
  }

  static ByteWriter writeLongs(List<Long> values, ByteWriter writer) {
    return writer.writeList(values, (value, output) -> output.writeLong(value));
  }

  static void writeOrder(HitOrder order, ByteWriter writer) {
    writer.writeByte(
        switch (order) {
          case UNORDERED -> 0;
          case ASCENDING -> 1;
          case DESCENDING -> 2;
        });
  }

  static HitOrder readOrder(ByteReader reader) {
    return switch (reader.readByte()) {
      case 0 -> HitOrder.UNORDERED;
      case 1 -> HitOrder.ASCENDING;
      case 2 -> HitOrder.DESCENDING;
      default -> throw new MalformedDataException("hit order has an unknown tag");
    };
  }

  public static ByteWriter writePositions(List<Long> positions, ByteWriter writer) {
    return writer.writeList(positions, (position, output) -> output.writeVarLong(position));
  }

  public static List<Long> readPositions(ByteReader reader) {
    return reader.readList(ByteReader::readVarLong);
  }
}

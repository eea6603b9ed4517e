package io.curie.protocol;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The unmodifiable values of a {@link Condition.In}, which are encoded only once. A page encodes
 * its conditions for each call, and for the scope of each cursor that it checks or signs.
 */
final class OperandList extends AbstractList<Value> implements RandomAccess {
  private final List<Value> values;
  private volatile byte @Nullable [] encoding;

  private OperandList(List<Value> values) {
    this.values = List.copyOf(values);
  }

  static OperandList copyOf(List<Value> values) {
    return values instanceof OperandList operands ? operands : new OperandList(values);
  }

  static void encode(List<Value> values, ByteWriter writer) {
    OperandList operands = copyOf(values);
    byte[] bytes = operands.encoding;
    if (bytes == null) {
      bytes = new ByteWriter().writeList(values, Value::encode).toByteArray();
      operands.encoding = bytes;
    }
    writer.writeRaw(bytes);
  }

  static List<Value> decode(ByteReader reader) {
    return reader.readList(Value::decode);
  }

  @Override
  public Value get(int index) {
    return values.get(index);
  }

  @Override
  public int size() {
    return values.size();
  }
}

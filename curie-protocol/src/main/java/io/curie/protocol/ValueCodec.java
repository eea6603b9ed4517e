package io.curie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The binary form of a {@link Value}. Containers end with a terminator instead of starting with a
 * count, so a server can assemble them in one pass from stored encodings.
 *
 * <pre>
 * value  = NULL | FALSE | TRUE | NUMBER string | STRING string | ARRAY value* END | OBJECT member* END
 * member = varint(name length + 1) name value
 * string = varint(length) UTF-8 bytes
 * </pre>
 */
public final class ValueCodec {
  public static final int END = 0;
  public static final int NULL = 1;
  public static final int FALSE = 2;
  public static final int TRUE = 3;
  public static final int NUMBER = 4;
  public static final int STRING = 5;
  public static final int ARRAY = 6;
  public static final int OBJECT = 7;

  /**
   * In a {@link RecordBody}, an array that is a set. Only {@link RecordContent} tells them apart.
   */
  public static final int SET = 8;

  /** In a {@link RecordBody}, a number that is a counter. */
  public static final int COUNTER = 9;

  /** Bounds recursion. A record's fields and its sets each add a level to what an update wrote. */
  private static final int MAX_DEPTH = Limits.MAX_NESTING_DEPTH + 2;

  private ValueCodec() {}

  static void write(Value value, ByteWriter writer) {
    if (value instanceof Value.StringValue string) {
      writer.writeByte(STRING).writeString(string.value());
    } else if (value instanceof Value.NumberValue number) {
      writer.writeByte(NUMBER).writeString(number.text());
    } else if (value instanceof Value.BooleanValue flag) {
      writer.writeByte(flag.value() ? TRUE : FALSE);
    } else if (value instanceof Value.ArrayValue array) {
      writer.writeByte(ARRAY);
      for (Value element : array.elements()) {
        write(element, writer);
      }
      writer.writeByte(END);
    } else if (value instanceof Value.ObjectValue object) {
      writer.writeByte(OBJECT);
      object
          .members()
          .forEach(
              (name, member) -> {
                byte[] nameBytes = name.getBytes(UTF_8);
                writeName(nameBytes, 0, nameBytes.length, writer);
                write(member, writer);
              });
      writer.writeByte(END);
    } else {
      writer.writeByte(NULL);
    }
  }

  static void writeName(byte[] bytes, int offset, int length, ByteWriter writer) {
    writer.writeVarInt(length + 1).writeRaw(bytes, offset, length);
  }

  /**
   * Consumes the members of a trusted object, after its tag, and returns a reader of each value by
   * name, in code point order.
   */
  public static SortedMap<String, ByteReader> locateMembers(ByteReader reader) {
    SortedMap<String, ByteReader> members = new TreeMap<>(Utf8.CODE_POINT_ORDER);
    for (int size = reader.readVarInt(); size != END; size = reader.readVarInt()) {
      String name = new String(reader.array(), reader.skip(size - 1), size - 1, UTF_8);
      members.put(name, new ByteReader(reader.array(), reader.position(), reader.remaining()));
      skipTagged(reader.readByte(), reader);
    }
    return members;
  }

  private static void skipTagged(int tag, ByteReader reader) {
    switch (tag) {
      case NUMBER, COUNTER, STRING -> reader.skip(reader.readVarInt());
      case ARRAY, SET -> {
        for (int next = reader.readByte(); next != END; next = reader.readByte()) {
          skipTagged(next, reader);
        }
      }
      case OBJECT -> {
        for (int size = reader.readVarInt(); size != END; size = reader.readVarInt()) {
          reader.skip(size - 1);
          skipTagged(reader.readByte(), reader);
        }
      }
      default -> {}
    }
  }

  static Value read(ByteReader reader, int depth) {
    return readTagged(reader.readByte(), reader, depth);
  }

  private static Value readTagged(int tag, ByteReader reader, int depth) {
    if (depth > MAX_DEPTH) {
      Limits.checkNestingDepth(depth);
    }
    return switch (tag) {
      case NULL -> Value.NULL;
      case FALSE -> Value.FALSE;
      case TRUE -> Value.TRUE;
      case NUMBER, COUNTER -> new Value.NumberValue(reader.readString());
      case STRING -> new Value.StringValue(reader.readString());
      case ARRAY, SET -> readArray(reader, depth + 1);
      case OBJECT -> readObject(reader, depth + 1);
      default -> throw MalformedDataException.unknownTag("value", tag);
    };
  }

  private static Value readArray(ByteReader reader, int depth) {
    List<Value> elements = new ArrayList<>();
    for (int tag = reader.readByte(); tag != END; tag = reader.readByte()) {
      reader.countTokens(1);
      elements.add(readTagged(tag, reader, depth));
    }
    return new Value.ArrayValue(elements);
  }

  private static Value readObject(ByteReader reader, int depth) {
    List<Map.Entry<String, Value>> members = new ArrayList<>();
    for (int prefix = reader.readVarInt(); prefix != END; prefix = reader.readVarInt()) {
      reader.countTokens(2);
      members.add(Map.entry(Utf8.readRaw(reader, prefix - 1), read(reader, depth)));
    }
    return new Value.ObjectValue(new SortedMembers(members));
  }
}

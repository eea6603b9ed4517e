package io.curie.protocol;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Encodes each registered subtype of {@code T} as a tag byte followed by the subtype's fields. */
final class TaggedCodec<T> {
  private record Variant<T>(int tag, BiConsumer<T, ByteWriter> encoder) {}

  private final String typeName;
  private final Map<Class<?>, Variant<T>> variantsByClass = new HashMap<>();
  private final Map<Integer, Function<ByteReader, ? extends T>> decodersByTag = new HashMap<>();

  TaggedCodec(String typeName) {
    this.typeName = typeName;
  }

  <V extends T> void register(
      int tag, Class<V> type, BiConsumer<V, ByteWriter> encoder, Function<ByteReader, V> decoder) {
    variantsByClass.put(
        type, new Variant<>(tag, (item, writer) -> encoder.accept(type.cast(item), writer)));
    if (decodersByTag.put(tag, decoder) != null) {
      throw new IllegalArgumentException("tag=" + tag + " is already registered");
    }
  }

  void write(T item, ByteWriter writer) {
    Variant<T> variant = Objects.requireNonNull(variantsByClass.get(item.getClass()));
    variant.encoder().accept(item, writer.writeByte(variant.tag()));
  }

  T read(int tag, ByteReader reader) {
    Function<ByteReader, ? extends T> decoder = decodersByTag.get(tag);
    if (decoder == null) {
      throw new MalformedDataException(typeName + " has an unknown tag");
    }
    return decoder.apply(reader);
  }
}

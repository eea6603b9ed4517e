package io.curie.storage;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.MalformedDataException;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The stored form of one part of the state: a version byte, then the part's encoding. The version
 * is a format version that wrote this layout. docs/formats.md explains how to change a layout.
 */
public final class StoredFormat<T> {
  /** Rewrites an earlier layout in the current one. Neither includes the version byte. */
  public interface Converter {
    void convert(ByteReader source, ByteWriter target);
  }

  private final String name;
  private final int version;
  private final BiConsumer<T, ByteWriter> encoder;
  private final Function<ByteReader, T> decoder;
  private final Map<Integer, Converter> converters;

  /** Creates a format that has only ever had one layout. */
  public StoredFormat(
      String name,
      int version,
      BiConsumer<T, ByteWriter> encoder,
      Function<ByteReader, T> decoder) {
    this(name, version, encoder, decoder, Map.of());
  }

  /** {@code converters} has an entry for each earlier version that a release has stored. */
  public StoredFormat(
      String name,
      int version,
      BiConsumer<T, ByteWriter> encoder,
      Function<ByteReader, T> decoder,
      Map<Integer, Converter> converters) {
    this.name = name;
    this.version = version;
    this.encoder = encoder;
    this.decoder = decoder;
    this.converters = converters;
  }

  /** Copies the bytes that {@code parser} consumes, for a converter that leaves them unchanged. */
  public static void copyValue(
      ByteReader source, Function<ByteReader, ?> parser, ByteWriter target) {
    int start = source.position();
    var _ = parser.apply(source);
    target.writeRaw(source.array(), start, source.position() - start);
  }

  public String getName() {
    return name;
  }

  public byte[] toBytes(T value) {
    var writer = new ByteWriter().writeByte(version);
    encoder.accept(value, writer);
    return writer.toByteArray();
  }

  /**
   * Decodes {@code bytes} of the current or an earlier version.
   *
   * @throws MalformedDataException if the version is unknown, or the bytes do not have its layout
   */
  public T fromBytes(byte[] bytes) {
    var reader = new ByteReader(bytes);
    int storedVersion = reader.readByte();
    FormatVersion.checkDecodable(Math.min(storedVersion, version));
    if (storedVersion != version) {
      reader = new ByteReader(convertLayout(storedVersion, reader));
    }
    T value = decoder.apply(reader);
    checkEnd(storedVersion, reader);
    return value;
  }

  private byte[] convertLayout(int storedVersion, ByteReader source) {
    Converter converter = converters.get(storedVersion);
    if (converter == null) {
      throw new MalformedDataException(
          "stored %s has unsupported version=%d; this release writes version=%d"
              .formatted(name, storedVersion, version));
    }
    var target = new ByteWriter();
    converter.convert(source, target);
    checkEnd(storedVersion, source);
    return target.toByteArray();
  }

  private void checkEnd(int storedVersion, ByteReader reader) {
    if (reader.remaining() > 0) {
      throw new MalformedDataException(
          "stored %s of version=%d has %d trailing bytes"
              .formatted(name, storedVersion, reader.remaining()));
    }
  }
}

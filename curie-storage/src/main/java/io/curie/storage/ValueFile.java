package io.curie.storage;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.common.collect.AbstractIterator;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of values, to which rows of RocksDB point. Thread-safe.
 *
 * <pre>
 * file  = entry* index int(length of index) int(crc32c(index))
 * entry = int(crc32c(key, rest of entry)) int(length of value) zstd(value)
 * index = (bytes(key) varint(length of entry))*
 * </pre>
 */
record ValueFile(long number, Path path, FileChannel channel, long sizeBytes) {
  static final String SUFFIX = ".values";

  /** The JDK keeps a native buffer of this size for each thread that reads or writes. */
  static final int MAX_TRANSFER_BYTES = 256 << 10;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;
  private static final byte[] NO_KEY = {};

  /**
   * A negative level omits the entropy coding of literals, whose tables cost too much per value.
   */
  private static final int COMPRESSION_LEVEL = -3;

  /** Holds the entry of an ordinary record. */
  private static final int READ_BUFFER_BYTES = 16 << 10;

  private static final StripedPool<ZstdCompressCtx> COMPRESSORS =
      new StripedPool<>(
          () -> new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL), ZstdCompressCtx::close);
  private static final StripedPool<Decoder> DECODERS =
      new StripedPool<>(
          () -> new Decoder(new ZstdDecompressCtx(), new byte[READ_BUFFER_BYTES]),
          decoder -> decoder.context().close());

  private record Decoder(ZstdDecompressCtx context, byte[] buffer) {}

  /** The key and location of a value. */
  record IndexEntry(byte[] key, ValuePointer pointer) {}

  static Path getPath(Path directory, long number) {
    return directory.resolve(number + SUFFIX);
  }

  static ByteBuffer encodeEntry(byte[] key, byte[] value) {
    var entry = new byte[HEADER_BYTES + (int) Zstd.compressBound(value.length)];
    ZstdCompressCtx compressor = COMPRESSORS.acquire();
    int length =
        HEADER_BYTES
            + compressor.compressByteArray(
                entry, HEADER_BYTES, entry.length - HEADER_BYTES, value, 0, value.length);
    COMPRESSORS.release(compressor);
    ByteBuffer buffer = ByteBuffer.wrap(entry, 0, length).putInt(Integer.BYTES, value.length);
    return buffer.putInt(0, computeChecksum(key, entry, Integer.BYTES, length));
  }

  /** Appends the trailer to {@code index}. */
  static void writeTrailer(ByteWriter index) {
    int checksum = computeChecksum(NO_KEY, index.array(), 0, index.size());
    index.writeRaw(
        ByteBuffer.allocate(TRAILER_BYTES).putInt(index.size()).putInt(checksum).array());
  }

  /** Returns the value of {@code key}, followed by {@code suffix}. */
  byte[] readValue(byte[] key, ValuePointer pointer, byte[] suffix) {
    Decoder decoder = DECODERS.acquire();
    try {
      int length = pointer.length();
      byte[] bytes = length <= READ_BUFFER_BYTES ? decoder.buffer() : new byte[length];
      readRange(pointer.offset(), bytes, length);
      ByteBuffer entry = ByteBuffer.wrap(bytes);
      checkIntact(
          entry.getInt(0) == computeChecksum(key, bytes, Integer.BYTES, length), pointer.offset());
      int valueLength = entry.getInt(Integer.BYTES);
      var value = new byte[valueLength + suffix.length];
      decoder
          .context()
          .decompressByteArray(value, 0, valueLength, bytes, HEADER_BYTES, length - HEADER_BYTES);
      System.arraycopy(suffix, 0, value, valueLength, suffix.length);
      return value;
    } finally {
      DECODERS.release(decoder);
    }
  }

  /** Returns the entry unchecked. A copy of it keeps its checksum. */
  ByteBuffer readEntry(ValuePointer pointer) {
    return ByteBuffer.wrap(readRange(pointer.offset(), pointer.length()));
  }

  /** Returns entries that are decoded during each iteration, since there may be a million. */
  Iterable<IndexEntry> readIndex() {
    long trailerOffset = sizeBytes - TRAILER_BYTES;
    ByteBuffer trailer = ByteBuffer.wrap(readRange(trailerOffset, TRAILER_BYTES));
    int length = trailer.getInt();
    // A trailer of zeros has the right checksum for an empty index.
    checkIntact(length > 0 && length <= trailerOffset, trailerOffset);
    byte[] index = readRange(trailerOffset - length, length);
    checkIntact(
        trailer.getInt() == computeChecksum(NO_KEY, index, 0, length), trailerOffset - length);
    return () ->
        new AbstractIterator<>() {
          private final ByteReader reader = new ByteReader(index);
          private int offset;

          @Override
          protected @Nullable IndexEntry computeNext() {
            if (!reader.hasRemaining()) {
              return endOfData();
            }
            var entry =
                new IndexEntry(
                    reader.readBytes(), new ValuePointer(number, offset, reader.readVarInt()));
            offset += entry.pointer().length();
            return entry;
          }
        };
  }

  void delete() throws IOException {
    channel.close();
    Files.deleteIfExists(path);
  }

  private byte[] readRange(long offset, int length) {
    var bytes = new byte[length];
    readRange(offset, bytes, length);
    return bytes;
  }

  private void readRange(long offset, byte[] target, int length) {
    ByteBuffer buffer = ByteBuffer.wrap(target);
    try {
      while (buffer.position() < length) {
        buffer.limit(Math.min(length, buffer.position() + MAX_TRANSFER_BYTES));
        checkIntact(channel.read(buffer, offset + buffer.position()) >= 0, offset);
      }
    } catch (ClosedChannelException e) {
      throw new StoreException("cannot read " + path + ", which is closed", e);
    } catch (IOException e) {
      throw new UnreadableFileException(
          number + SUFFIX,
          "cannot read %s at offset=%d: %s".formatted(path, offset, e.getMessage()),
          e);
    }
  }

  private void checkIntact(boolean isIntact, long offset) {
    if (!isIntact) {
      throw new StoreCorruptedException(
          "%s is truncated or has a checksum mismatch at offset=%d".formatted(path, offset), null);
    }
  }

  private static int computeChecksum(byte[] key, byte[] bytes, int start, int end) {
    var checksum = new CRC32C();
    checksum.update(key);
    checksum.update(bytes, start, end - start);
    return (int) checksum.getValue();
  }
}

package io.curie.server.peer;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes the frames of one connection:
 *
 * <pre>
 * frame = int32(wireLength) int32(payloadLength, or 0 if not compressed) byte[wireLength]
 * </pre>
 *
 * <p>The compressed frames form one zstd stream, so a small frame can refer to earlier ones. A
 * negated {@code payloadLength} marks a standalone frame, which is outside that stream.
 */
final class FrameEncoder implements AutoCloseable {
  static final int HEADER_BYTES = 8;
  static final int MAX_PAYLOAD_BYTES = 128 << 20;
  static final int ZSTD_WINDOW_LOG = 17;

  /** Smaller frames, mostly heartbeats and acknowledgments, are not worth a call to zstd. */
  private static final int MIN_COMPRESSED_BYTES = 512;

  /** Level 1 misses most repetitions between the statuses of hundreds of partitions. */
  private static final int ZSTD_LEVEL = 3;

  // Each connection has its own tables, which would take 768 KiB by default.
  private static final int ZSTD_HASH_LOG = 14;
  private static final int ZSTD_CHAIN_LOG = 13;

  private static final int ZSTD_STREAM_HEADER_BYTES = 32;

  private final ByteBufAllocator allocator;
  private @Nullable ZstdCompressCtx compressor;

  FrameEncoder(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns a compressed frame that depends on no other, and so suits any connection. */
  static byte[] encodeStandalone(byte[] payload, int length) {
    int capacity = (int) Zstd.compressBound(length);
    var frame = new byte[HEADER_BYTES + capacity];
    int wireLength =
        (int) Zstd.compressByteArray(frame, HEADER_BYTES, capacity, payload, 0, length, ZSTD_LEVEL);
    ByteBuffer.wrap(frame).putInt(wireLength).putInt(-length);
    return Arrays.copyOf(frame, HEADER_BYTES + wireLength);
  }

  ByteBuf encodePlain(byte[] payload) {
    return encode(payload, payload.length, /* shouldCompress= */ false);
  }

  ByteBuf encode(byte[] payload, int length, boolean shouldCompress) {
    if (!shouldCompress || length < MIN_COMPRESSED_BYTES) {
      return allocator
          .directBuffer(HEADER_BYTES + length)
          .writeInt(length)
          .writeInt(0)
          .writeBytes(payload, 0, length);
    }
    if (compressor == null) {
      compressor =
          new ZstdCompressCtx()
              .setLevel(ZSTD_LEVEL)
              .setWindowLog(ZSTD_WINDOW_LOG)
              .setHashLog(ZSTD_HASH_LOG)
              .setChainLog(ZSTD_CHAIN_LOG);
    }
    int capacity = (int) Zstd.compressBound(length) + ZSTD_STREAM_HEADER_BYTES;
    ByteBuf frame = allocator.directBuffer(HEADER_BYTES + capacity);
    ByteBuffer output = frame.nioBuffer(HEADER_BYTES, capacity).slice();
    if (!compressor.compressByteBufferStream(
        output, ByteBuffer.wrap(payload, 0, length), EndDirective.FLUSH)) {
      throw new IllegalStateException("length=" + length + " compressed to more than " + capacity);
    }
    return frame
        .writeInt(output.position())
        .writeInt(length)
        .writerIndex(HEADER_BYTES + output.position());
  }

  @Override
  public void close() {
    if (compressor != null) {
      compressor.close();
    }
  }
}

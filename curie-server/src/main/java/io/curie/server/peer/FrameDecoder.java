package io.curie.server.peer;

import static io.curie.server.peer.FrameEncoder.HEADER_BYTES;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.curie.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the frames that a {@link FrameEncoder} wrote. */
final class FrameDecoder implements AutoCloseable {
  /** The largest window that zstd chooses by itself at the encoder's level. */
  private static final int STANDALONE_WINDOW_LOG = 21;

  /** By whether the frames are standalone. */
  private final Map<Boolean, ZstdDecompressCtx> decompressors = new HashMap<>();

  /** Consumes a frame and returns its payload, or null if {@code input} has no complete frame. */
  byte @Nullable [] decode(ByteBuf input, int maxPayloadBytes) {
    if (input.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int wireLength = input.getInt(input.readerIndex());
    int signedLength = input.getInt(input.readerIndex() + Integer.BYTES);
    int payloadLength = Math.abs(signedLength);
    if (Math.min(wireLength, payloadLength) < 0
        || Math.max(wireLength, payloadLength) > maxPayloadBytes) {
      throw new MalformedDataException("frame is longer than " + maxPayloadBytes + " bytes");
    }
    if (input.readableBytes() < HEADER_BYTES + wireLength) {
      return null;
    }
    ByteBuf content = input.skipBytes(HEADER_BYTES).readSlice(wireLength);
    byte[] payload = new byte[payloadLength == 0 ? wireLength : payloadLength];
    if (payloadLength == 0) {
      content.readBytes(payload);
    } else {
      ZstdDecompressCtx decompressor =
          decompressors.computeIfAbsent(signedLength < 0, FrameDecoder::createDecompressor);
      decompress(decompressor, content.nioBuffer().slice(), ByteBuffer.wrap(payload));
    }
    return payload;
  }

  private static ZstdDecompressCtx createDecompressor(boolean isStandalone) {
    var decompressor = new ZstdDecompressCtx();
    return decompressor.setLongMax(
        isStandalone ? STANDALONE_WINDOW_LOG : FrameEncoder.ZSTD_WINDOW_LOG);
  }

  private static void decompress(
      ZstdDecompressCtx decompressor, ByteBuffer input, ByteBuffer output) {
    decompressor.decompressByteBufferStream(output, input);
    // zstd buffers the part of a block that does not fit the output.
    ByteBuffer excess = ByteBuffer.allocate(1);
    decompressor.decompressByteBufferStream(excess, input);
    if (input.hasRemaining() || output.hasRemaining() || excess.position() > 0) {
      throw new MalformedDataException("frame does not decompress to its stated length");
    }
  }

  @Override
  public void close() {
    decompressors.values().forEach(ZstdDecompressCtx::close);
  }
}

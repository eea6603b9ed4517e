package io.curie.server.peer;

import static io.curie.server.peer.FrameEncoder.HEADER_BYTES;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.curie.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the frames that a {@link FrameEncoder} wrote. */
final class FrameDecoder implements AutoCloseable {
  private @Nullable ZstdDecompressCtx decompressor;

  /** Consumes a frame and returns its payload, or null if {@code input} has no complete frame. */
  byte @Nullable [] decode(ByteBuf input, int maxPayloadBytes) {
    if (input.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int wireLength = input.getInt(input.readerIndex());
    int payloadLength = input.getInt(input.readerIndex() + Integer.BYTES);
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
      decompress(content.nioBuffer().slice(), ByteBuffer.wrap(payload));
    }
    return payload;
  }

  private void decompress(ByteBuffer input, ByteBuffer output) {
    if (decompressor == null) {
      decompressor = new ZstdDecompressCtx().setLongMax(FrameEncoder.ZSTD_WINDOW_LOG);
    }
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
    if (decompressor != null) {
      decompressor.close();
    }
  }
}

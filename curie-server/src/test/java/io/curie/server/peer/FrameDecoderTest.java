package io.curie.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import io.curie.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FrameDecoderTest {
  private static final byte[] PAYLOAD = new byte[1 << 20];

  @ParameterizedTest
  @ValueSource(ints = {-200_000, -1, 1})
  void refusesFrameWhoseStatedLengthIsWrong(int difference) {
    try (var encoder = new FrameEncoder(UnpooledByteBufAllocator.DEFAULT)) {
      ByteBuf frame = encoder.encode(PAYLOAD, PAYLOAD.length, true);
      frame.setInt(Integer.BYTES, PAYLOAD.length + difference);
      assertThatThrownBy(() -> decodeFrame(frame)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void refusesLargerWindowThanEncoderUses() {
    assertThat(decodeFrame(createFrame(FrameEncoder.ZSTD_WINDOW_LOG))).isEqualTo(PAYLOAD);
    assertThatThrownBy(() -> decodeFrame(createFrame(FrameEncoder.ZSTD_WINDOW_LOG + 1)))
        .isInstanceOf(ZstdException.class);
  }

  @Test
  void decodesStandaloneFramesInsideTheStream() {
    var large = new byte[5 << 20];
    new Random(1).nextBytes(large);
    try (var encoder = new FrameEncoder(UnpooledByteBufAllocator.DEFAULT);
        var decoder = new FrameDecoder()) {
      for (int length : List.of(10_000, large.length, 10_000)) {
        byte[] standalone = FrameEncoder.encodeStandalone(large, length);
        ByteBuf input = encoder.encode(large, 5000, true).writeBytes(standalone);

        assertThat(decoder.decode(input, FrameEncoder.MAX_PAYLOAD_BYTES))
            .isEqualTo(Arrays.copyOf(large, 5000));
        assertThat(decoder.decode(input, FrameEncoder.MAX_PAYLOAD_BYTES))
            .isEqualTo(Arrays.copyOf(large, length));
        input.release();
      }
    }
  }

  private static ByteBuf createFrame(int windowLog) {
    try (var compressor = new ZstdCompressCtx()) {
      byte[] content = compressor.setWindowLog(windowLog).setContentSize(false).compress(PAYLOAD);
      return Unpooled.directBuffer()
          .writeInt(content.length)
          .writeInt(PAYLOAD.length)
          .writeBytes(content);
    }
  }

  private static byte[] decodeFrame(ByteBuf frame) {
    try (var decoder = new FrameDecoder()) {
      return decoder.decode(frame, FrameEncoder.MAX_PAYLOAD_BYTES);
    } finally {
      frame.release();
    }
  }
}

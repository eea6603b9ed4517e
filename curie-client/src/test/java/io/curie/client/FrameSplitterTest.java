package io.curie.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class FrameSplitterTest {
  @Test
  void reassemblesFramesForAnyChunking() {
    var random = new Random(1);
    List<String> expected = random.ints(500, 0, 40).mapToObj("x"::repeat).toList();
    var stream = new ByteWriter();
    expected.forEach(text -> stream.writeInt(text.length()).writeRaw(text.getBytes(UTF_8)));
    for (int maxChunkLength : new int[] {1, 7, 100, 100_000}) {
      var splitter = new FrameSplitter();
      List<String> actual = new ArrayList<>();
      for (var reader = new ByteReader(stream.toByteArray()); reader.hasRemaining(); ) {
        byte[] chunk =
            reader.readRaw(Math.min(reader.remaining(), random.nextInt(maxChunkLength + 1)));
        splitter.split(
            chunk,
            chunk.length,
            frame -> actual.add(new String(frame.readRaw(frame.remaining()), UTF_8)));
      }
      assertThat(actual).isEqualTo(expected);
    }
  }

  @Test
  void rejectsHttpResponse() {
    byte[] bytes = "HTTP/1.1 400".getBytes(UTF_8);
    assertThatThrownBy(() -> new FrameSplitter().split(bytes, bytes.length, frame -> {}))
        .isInstanceOf(MalformedDataException.class);
  }
}

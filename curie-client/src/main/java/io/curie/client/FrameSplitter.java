package io.curie.client;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Frames;
import io.curie.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into frames. It copies only the frames that span several reads. */
final class FrameSplitter {
  private @Nullable ByteWriter incompleteFrame;

  /** Passes the content of each frame that {@code chunk} completes to {@code consumer}. */
  void split(byte[] chunk, int chunkLength, Consumer<ByteReader> consumer) {
    ByteWriter buffered = incompleteFrame;
    byte[] bytes = buffered == null ? chunk : buffered.writeRaw(chunk, 0, chunkLength).array();
    int size = buffered == null ? chunkLength : buffered.size();
    int offset = 0;
    while (size - offset >= Frames.LENGTH_BYTES) {
      int length = ByteBuffer.wrap(bytes).getInt(offset);
      if (length < 0 || length > Frames.MAX_RESPONSE_BYTES) {
        throw new MalformedDataException("frame length=" + length + " is out of range");
      }
      if (length > size - offset - Frames.LENGTH_BYTES) {
        break;
      }
      consumer.accept(new ByteReader(bytes, offset + Frames.LENGTH_BYTES, length));
      offset += Frames.LENGTH_BYTES + length;
    }
    if (offset == size) {
      incompleteFrame = null;
    } else if (buffered == null || offset > 0) {
      incompleteFrame = new ByteWriter().writeRaw(bytes, offset, size - offset);
    }
  }
}

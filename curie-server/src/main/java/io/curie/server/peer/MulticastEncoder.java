package io.curie.server.peer;

import io.curie.protocol.ByteWriter;
import io.curie.runtime.Message;
import org.jspecify.annotations.Nullable;

/** Encodes and compresses a {@link Message#isMulticast} message once for all its destinations. */
final class MulticastEncoder {
  /** A smaller message compresses much better with the history of a connection. */
  private static final int MIN_SHARED_BYTES = 8 << 10;

  private final PeerTransport.Codec codec;
  private @Nullable Message lastMessage;
  private int lastDestinationShard;
  private byte @Nullable [] lastFrame;

  MulticastEncoder(PeerTransport.Codec codec) {
    this.codec = codec;
  }

  /** Returns a frame that any connection can carry, or null if each link should encode its own. */
  @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost as much as encoding.
  byte @Nullable [] encodeFrame(int destinationShard, Message message) {
    if (message != lastMessage || destinationShard != lastDestinationShard) {
      var writer = new ByteWriter(MIN_SHARED_BYTES);
      codec.encoder().accept(message, writer.writeVarInt(destinationShard));
      lastDestinationShard = destinationShard;
      lastMessage = message;
      lastFrame =
          writer.size() < MIN_SHARED_BYTES
              ? null
              : FrameEncoder.encodeStandalone(writer.array(), writer.size());
    }
    return lastFrame;
  }
}

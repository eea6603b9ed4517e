package io.curie.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** A non-blocking byte stream over a connected socket. */
interface Transport {
  int READ_BUFFER_BYTES = 128 << 10;

  /**
   * Reads from the socket once into {@code target}, which has {@link #READ_BUFFER_BYTES} free.
   *
   * @return the number of bytes that the socket delivered, or -1 at the end of the stream
   */
  int read(ByteBuffer target) throws IOException;

  /**
   * Writes as much of {@code source} as possible.
   *
   * @return whether the socket's buffer is full; if not, any rest waits for a TLS handshake
   */
  boolean write(ByteBuffer source) throws IOException;

  /** The stream without encryption. */
  record Plain(SocketChannel channel) implements Transport {
    @Override
    public int read(ByteBuffer target) throws IOException {
      return channel.read(target);
    }

    @Override
    public boolean write(ByteBuffer source) throws IOException {
      if (source.hasRemaining()) {
        channel.write(source);
      }
      return source.hasRemaining();
    }
  }
}

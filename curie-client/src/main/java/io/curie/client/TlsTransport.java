package io.curie.client;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/** A TLS stream that verifies the server's certificate and host name. */
final class TlsTransport implements Transport {
  /** Half of the read buffer, so that decrypting all of it cannot overflow that buffer. */
  private static final int BUFFER_BYTES = READ_BUFFER_BYTES / 2;

  private final SocketChannel channel;
  private final SSLEngine engine;
  private final ByteBuffer encryptedInput = ByteBuffer.allocate(BUFFER_BYTES);
  private final ByteBuffer encryptedOutput = ByteBuffer.allocate(BUFFER_BYTES);

  TlsTransport(SocketChannel channel, SSLContext context, InetSocketAddress address)
      throws SSLException {
    this.channel = channel;
    engine = context.createSSLEngine(address.getHostString(), address.getPort());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    engine.beginHandshake();
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    int byteCount = channel.read(encryptedInput);
    encryptedInput.flip();
    SSLEngineResult result;
    do {
      result = engine.unwrap(encryptedInput, target);
    } while (result.getStatus() == SSLEngineResult.Status.OK
        && (advanceHandshake() || result.bytesConsumed() > 0));
    encryptedInput.compact();
    return result.getStatus() == SSLEngineResult.Status.CLOSED ? -1 : byteCount;
  }

  @Override
  public boolean write(ByteBuffer source) throws IOException {
    while (true) {
      boolean hasProgressed = advanceHandshake();
      while (source.hasRemaining() && encrypt(source)) {
        hasProgressed = true;
      }
      if (encryptedOutput.position() == 0 && !hasProgressed) {
        return false;
      }
      channel.write(encryptedOutput.flip());
      if (encryptedOutput.compact().position() > 0) {
        return true;
      }
    }
  }

  /** Does the handshake steps that need no input, and returns whether there were any. */
  private boolean advanceHandshake() throws SSLException {
    for (boolean hasProgressed = false; ; hasProgressed = true) {
      SSLEngineResult.HandshakeStatus status = engine.getHandshakeStatus();
      if (status == SSLEngineResult.HandshakeStatus.NEED_TASK) {
        engine.getDelegatedTask().run();
      } else if (status != SSLEngineResult.HandshakeStatus.NEED_WRAP
          || !encrypt(ByteBuffer.allocate(0))) {
        return hasProgressed;
      }
    }
  }

  /** Appends at most one TLS record to {@code encryptedOutput}, and returns whether it did. */
  private boolean encrypt(ByteBuffer source) throws SSLException {
    SSLEngineResult result = engine.wrap(source, encryptedOutput);
    if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
      throw new SSLException("TLS session is closed");
    }
    return result.bytesProduced() > 0;
  }
}

package io.curie.server.peer;

import io.curie.server.peer.Handshake.RefusedException;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** The acceptor's end of a connection. After the hello it moves to its destination's loop. */
final class InboundConnection extends PeerConnection {
  private Handshake.@Nullable Acceptance acceptance;

  InboundConnection(PeerTransport transport, Channel channel) {
    super(transport, channel);
  }

  @Override
  void receiveHandshakeFrame(byte[] payload) throws RefusedException {
    if (acceptance == null) {
      receiveHello(payload);
    } else {
      acceptance.checkProof(payload);
      finishHandshake(acceptance.hello(), acceptance.version());
      transport.recordAccepted(acceptance.hello(), channel);
    }
  }

  private void receiveHello(byte[] hello) throws RefusedException {
    try {
      acceptance = transport.acceptHello(hello);
    } catch (RefusedException e) {
      sendFrame(e.toRefusal());
      throw e;
    }
    // The proof depends on the challenge, so nothing valid arrives before the move is complete.
    byte[] challenge = acceptance.challenge();
    transport
        .getNetwork(acceptance.hello().destination().shard())
        .getLoop()
        .adoptChannel(channel, () -> sendFrame(challenge));
  }
}

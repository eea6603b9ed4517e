package io.curie.server.peer;

import io.curie.server.net.Endpoint;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.function.Consumer;

/** The dialer's end of a connection. */
final class OutboundConnection extends PeerConnection {
  private final byte[] hello;
  private final Route route;
  private final Endpoint endpoint;
  private final Consumer<OutboundConnection> onEstablished;

  OutboundConnection(
      PeerTransport transport,
      Channel channel,
      Route route,
      Endpoint endpoint,
      Consumer<OutboundConnection> onEstablished) {
    super(transport, channel);
    this.route = route;
    this.endpoint = endpoint;
    this.onEstablished = onEstablished;
    hello = transport.createHello(route);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    sendFrame(hello);
  }

  @Override
  void receiveHandshakeFrame(byte[] challenge) throws Handshake.RefusedException {
    Handshake.Answer answer;
    try {
      answer = transport.getHandshake().answerChallenge(hello, challenge);
    } catch (Handshake.RefusedException e) {
      if (e.isVersionMismatch()) {
        transport.getNetwork(route.local().shard()).recordVersionMismatch(route.remote().site());
      }
      throw e;
    }
    sendFrame(answer.proof());
    finishHandshake(
        new Handshake.Hello(
            route.remote(),
            route.local(),
            route.isBulk(),
            endpoint.toString(),
            answer.acceptorProcessId()),
        answer.version());
    onEstablished.accept(this);
  }
}

package io.curie.server.binary;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.Frames;
import io.curie.protocol.Hello;
import io.curie.protocol.Response;
import io.curie.server.api.ClientErrors;
import io.curie.server.api.Gateway;
import io.curie.server.api.Session;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/**
 * Reads the hello, moves the connection to the loop of the shard that it names, and authenticates
 * it. Requests that follow the hello stay buffered until a {@link BinaryConnection} takes over.
 */
public final class HelloReader extends ByteToMessageDecoder {
  private static final int HEADER_BYTES = Integer.BYTES + Frames.LENGTH_BYTES;

  private final List<Gateway> gateways;
  private final Runnable onAuthenticated;
  private boolean hasHello;
  private boolean isInputShutdown;

  public HelloReader(List<Gateway> gateways, Runnable onAuthenticated) {
    this.gateways = gateways;
    this.onAuthenticated = onAuthenticated;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (hasHello || input.readableBytes() < HEADER_BYTES) {
      return;
    }
    Channel channel = context.channel();
    int length = input.getInt(input.readerIndex() + Integer.BYTES);
    try {
      if (input.getInt(input.readerIndex()) != Frames.MAGIC
          || length < 0
          || length > Hello.MAX_FRAME_BYTES) {
        throw CurieException.invalidRequest("connection does not start with a hello");
      }
      if (input.readableBytes() >= HEADER_BYTES + length) {
        byte[] frame = new byte[length];
        input.skipBytes(HEADER_BYTES).readBytes(frame);
        Hello hello = Hello.decode(new ByteReader(frame));
        stopReading(channel);
        Gateway gateway = gateways.get(hello.shardIndex() % gateways.size());
        gateway.getLoop().adoptChannel(channel, () -> authenticate(channel, hello, gateway));
      }
    } catch (CurieException e) {
      stopReading(channel);
      sendReply(channel, Response.Failure.of(e)).addListener(ChannelFutureListener.CLOSE);
    }
  }

  private void stopReading(Channel channel) {
    hasHello = true;
    channel.config().setAutoRead(false);
  }

  private void authenticate(Channel channel, Hello hello, Gateway gateway) {
    var session = new Session(hello.token(), channel);
    gateway.authenticate(
        session,
        failure -> {
          if (failure != null) {
            gateway.recordErrors(failure);
            sendReply(channel, failure).addListener(ChannelFutureListener.CLOSE);
          } else if (sendReply(channel, new Response.Done()).channel().isOpen()) {
            onAuthenticated.run();
            channel.config().setAutoRead(!isInputShutdown);
            channel.pipeline().replace(this, null, new BinaryConnection(channel, gateway, session));
            if (isInputShutdown) {
              channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
            }
          }
        });
  }

  private static ChannelFuture sendReply(Channel channel, Response response) {
    var writer = new ByteWriter();
    Frames.writeResponse(Frames.HELLO_REQUEST_ID, response, writer);
    return channel.writeAndFlush(Unpooled.wrappedBuffer(writer.toByteArray()));
  }

  /** The superclass would discard the buffered requests when the client shuts down its output. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    isInputShutdown |= event instanceof ChannelInputShutdownEvent;
    if (isInputShutdown && !hasHello) {
      context.close();
    }
  }

  /** The superclass would request another read although reading is stopped. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {}

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ClientErrors.closeOnError(context.channel(), cause);
  }
}

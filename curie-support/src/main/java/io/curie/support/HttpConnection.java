package io.curie.support;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** A pooled channel of an {@link HttpClient}, with at most one outstanding request. */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpResponse> {
  static final AttributeKey<HttpConnection> KEY = AttributeKey.valueOf(HttpConnection.class, "KEY");
  private static final int MAX_RESPONSE_BYTES = 1 << 30;

  private final Channel channel;
  private final Future<?> handshake;
  private Promise<HttpClient.Reply> reply;

  private HttpConnection(Channel channel, Future<?> handshake) {
    this.channel = channel;
    this.handshake = handshake;
    reply = channel.eventLoop().newPromise();
  }

  static void attach(Channel channel, @Nullable SslHandler tls) {
    if (tls != null) {
      tls.setHandshakeTimeoutMillis(channel.config().getConnectTimeoutMillis());
      channel.pipeline().addLast(tls);
    }
    var connection =
        new HttpConnection(
            channel, tls == null ? channel.newSucceededFuture() : tls.handshakeFuture());
    channel.attr(KEY).set(connection);
    channel
        .pipeline()
        .addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), connection);
  }

  /** Returns the exception of a request that was not sent because of {@code cause}. */
  static IOException convertConnectFailure(Throwable cause) {
    return switch (cause) {
      case ConnectException e -> e;
      case SslHandshakeTimeoutException e -> new ConnectTimeoutException(e.getMessage());
      case SSLException e -> new SSLHandshakeException(Throwables.getRootCause(e).getMessage(), e);
      default -> new ConnectException(cause.toString());
    };
  }

  /** Sends {@code request}, returns the channel to {@code pool}, and completes {@code result}. */
  void sendRequest(
      FullHttpRequest request,
      Duration timeout,
      ChannelPool pool,
      CompletableFuture<HttpClient.Reply> result) {
    handshake.addListener(
        _ -> {
          Future<HttpClient.Reply> outcome =
              handshake.isSuccess()
                  ? writeRequest(request, timeout)
                  : channel.eventLoop().newFailedFuture(convertConnectFailure(handshake.cause()));
          outcome.addListener(
              _ -> {
                if (outcome.isSuccess()) {
                  var _ = pool.release(channel);
                  result.complete(outcome.getNow());
                } else {
                  channel
                      .close()
                      .addListener(
                          _ -> {
                            var _ = pool.release(channel);
                          });
                  result.completeExceptionally(outcome.cause());
                }
              });
        });
  }

  private Future<HttpClient.Reply> writeRequest(FullHttpRequest request, Duration timeout) {
    Promise<HttpClient.Reply> promise = channel.eventLoop().newPromise();
    reply = promise;
    var timer = new ReadTimeoutHandler(timeout.toMillis(), TimeUnit.MILLISECONDS);
    channel.pipeline().addFirst(timer);
    promise.addListener(
        _ -> {
          if (channel.isActive()) {
            channel.pipeline().remove(timer);
          }
        });
    channel
        .writeAndFlush(request)
        .addListener(
            write -> {
              if (!write.isSuccess()) {
                promise.tryFailure(new IOException(write.cause()));
              }
            });
    return promise;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response)
      throws IOException {
    if (response.decoderResult().isFailure()) {
      throw new IOException("the response is not valid HTTP");
    }
    if (!HttpUtil.isKeepAlive(response)) {
      var _ = context.close();
    }
    reply.trySuccess(
        new HttpClient.Reply(response.status().code(), ByteBufUtil.getBytes(response.content())));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    reply.tryFailure(new IOException("the connection closed"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
    reply.tryFailure(
        cause instanceof ReadTimeoutException
            ? new SocketTimeoutException("request timed out")
            : new IOException(cause.getMessage(), cause));
  }
}

package io.curie.bench.driver;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FutureListener;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reaches Curie as an ordinary HTTP client does: over keep-alive connections with one request each
 * at a time, to all nodes in turn. It never resends a request.
 */
public final class HttpDriver implements Driver {
  private static final int MAX_CHANNELS_PER_NODE = 256;
  private static final int MAX_RESPONSE_BYTES = 256 << 20;
  private static final long TIMEOUT_SECONDS = 15;

  private final Endpoints endpoints;

  public HttpDriver(Endpoints endpoints) {
    this.endpoints = endpoints;
  }

  @Override
  public Connection connect(int site) throws IOException {
    SslContextBuilder tls = SslContextBuilder.forClient();
    if (endpoints.caCertificate() != null) {
      tls.trustManager(endpoints.caCertificate().toFile());
    }
    return new SiteConnection(endpoints.urlsBySite().get(site), endpoints.token(), tls.build());
  }

  private record Node(URI url, ChannelPool pool) {}

  private static final class SiteConnection implements Connection {
    private final EventLoopGroup eventLoop =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
    private final List<Node> nodes = new ArrayList<>();
    private final AtomicInteger requestCount = new AtomicInteger();
    private final String authorization;

    SiteConnection(List<String> urls, String token, SslContext tls) {
      authorization = "Bearer " + token;
      urls.stream().map(URI::create).forEach(url -> nodes.add(new Node(url, createPool(url, tls))));
    }

    @Override
    public CompletableFuture<Response> send(Request request) {
      var result = new CompletableFuture<Response>();
      sendToAnyNode(request, requestCount.getAndIncrement(), nodes.size(), result);
      return result;
    }

    @Override
    public void close() {
      eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private void sendToAnyNode(
        Request request, int nodeIndex, int attemptCount, CompletableFuture<Response> result) {
      Node node = nodes.get(Math.floorMod(nodeIndex, nodes.size()));
      FutureListener<Channel> listener =
          acquired -> {
            if (acquired.isSuccess()) {
              exchange(request, node, acquired.getNow(), result);
            } else if (attemptCount > 1) {
              sendToAnyNode(request, nodeIndex + 1, attemptCount - 1, result);
            } else {
              result.complete(
                  new Response.Failure(ErrorCode.NO_QUORUM, "no node accepts a connection"));
            }
          };
      node.pool().acquire().addListener(listener);
    }

    private void exchange(
        Request request, Node node, Channel channel, CompletableFuture<Response> result) {
      FullHttpRequest message = HttpCodec.encodeRequest(request);
      message
          .headers()
          .set(HttpHeaderNames.HOST, node.url().getAuthority())
          .set(HttpHeaderNames.AUTHORIZATION, authorization);
      Runnable closeChannel =
          () -> channel.close().addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
      Future<?> timeout = eventLoop.schedule(closeChannel, TIMEOUT_SECONDS, TimeUnit.SECONDS);
      channel
          .pipeline()
          .get(ResponseHandler.class)
          .expectResponse(
              request,
              response -> {
                timeout.cancel(false);
                var _ = node.pool().release(channel);
                result.complete(response);
              });
      channel.writeAndFlush(message).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }

    private ChannelPool createPool(URI url, SslContext tls) {
      var bootstrap =
          new Bootstrap()
              .group(eventLoop)
              .channel(NioSocketChannel.class)
              .remoteAddress(url.getHost(), url.getPort());
      var initializer =
          new AbstractChannelPoolHandler() {
            @Override
            public void channelCreated(Channel channel) {
              if (url.getScheme().equals("https")) {
                channel
                    .pipeline()
                    .addLast(tls.newHandler(channel.alloc(), url.getHost(), url.getPort()));
              }
              channel
                  .pipeline()
                  .addLast(
                      new HttpClientCodec(),
                      new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                      new ResponseHandler());
            }
          };
      return new FixedChannelPool(bootstrap, initializer, MAX_CHANNELS_PER_NODE);
    }
  }

  /** Completes a channel's one outstanding request. Confined to the event loop. */
  private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    private record Call(Request request, Consumer<Response> callback) {}

    private @Nullable Call call;

    void expectResponse(Request request, Consumer<Response> callback) {
      call = new Call(request, callback);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
      complete(HttpCodec.decodeResponse(Objects.requireNonNull(call).request(), message));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      complete(
          new Response.Failure(ErrorCode.OUTCOME_UNKNOWN, "the connection closed or timed out"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
      complete(new Response.Failure(ErrorCode.OUTCOME_UNKNOWN, cause.toString()));
    }

    private void complete(Response response) {
      Call completed = call;
      call = null;
      if (completed != null) {
        completed.callback().accept(response);
      }
    }
  }
}

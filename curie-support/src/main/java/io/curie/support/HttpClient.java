package io.curie.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.curie.client.TrustedCertificates;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FutureListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 client with keep-alive connections that never resends a request. Thread-safe.
 *
 * <p>A request that fails with {@link ConnectException} or {@link SSLHandshakeException} was not
 * sent. It fails with {@link SocketTimeoutException} if no byte arrives for its timeout.
 */
public final class HttpClient implements AutoCloseable {
  private static final int MAX_CHANNELS_PER_NODE = 256;
  private static final int SHARED_THREAD_COUNT = 4;
  private static final Duration SHARED_CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Map<Optional<TrustedCertificates>, HttpClient> SHARED_CLIENTS =
      new ConcurrentHashMap<>();

  /** A complete response. */
  public record Reply(int status, byte[] body) {}

  private final @Nullable TrustedCertificates trusted;
  private final int connectTimeoutMillis;
  private final EventLoopGroup eventLoops;
  private final Map<String, Node> nodesByUrl = new ConcurrentHashMap<>();

  private record Node(String authority, ChannelPool pool) {}

  private HttpClient(
      Optional<TrustedCertificates> trusted, Duration connectTimeout, int threadCount) {
    this.trusted = trusted.orElse(null);
    connectTimeoutMillis = (int) connectTimeout.toMillis();
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
  }

  /** Returns a client that trusts {@code caCertificate}, or the JVM's defaults if it is null. */
  public static HttpClient create(@Nullable Path caCertificate, Duration connectTimeout)
      throws IOException {
    return new HttpClient(readTrusted(caCertificate), connectTimeout, 1);
  }

  /** Like {@link #create}, but the client lives as long as the process and must not be closed. */
  public static HttpClient getShared(@Nullable Path caCertificate) throws IOException {
    return SHARED_CLIENTS.computeIfAbsent(
        readTrusted(caCertificate),
        trusted -> new HttpClient(trusted, SHARED_CONNECT_TIMEOUT, SHARED_THREAD_COUNT));
  }

  /**
   * Stops the threads of the shared clients, before the process exits. The JVM would otherwise wait
   * 300 ms for them, because they are in native code.
   */
  public static void stopSharedClients() {
    for (HttpClient client : SHARED_CLIENTS.values()) {
      client.eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly(300);
    }
    SHARED_CLIENTS.clear();
  }

  /** Returns a request for {@code target}, an encoded path and query. */
  public static FullHttpRequest createRequest(
      String method, String target, Map<String, String> headers, String body) {
    if (!UTF_8.newEncoder().canEncode(body)) {
      throw new IllegalArgumentException("the request has an unpaired surrogate");
    }
    return createRequest(method, target, headers, body.getBytes(UTF_8));
  }

  public static FullHttpRequest createRequest(
      String method, String target, Map<String, String> headers, byte[] body) {
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), target, Unpooled.wrappedBuffer(body));
    headers.forEach(
        (name, value) -> {
          // Netty would send each such character as a question mark.
          if (value.chars().anyMatch(character -> character > 0xFF)) {
            throw new IllegalArgumentException("header " + name + " must be in ISO 8859-1");
          }
          request.headers().set(name, value);
        });
    HttpUtil.setContentLength(request, request.content().readableBytes());
    return request;
  }

  public Reply send(String nodeUrl, FullHttpRequest request, Duration timeout) throws IOException {
    try {
      return sendAsync(nodeUrl, request, timeout).get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      throw Polling.convertInterruption();
    }
  }

  /** Sends {@code request} to {@code http[s]://HOST:PORT}. An event loop completes the result. */
  public CompletableFuture<Reply> sendAsync(
      String nodeUrl, FullHttpRequest request, Duration timeout) {
    Node node = nodesByUrl.computeIfAbsent(nodeUrl, url -> createNode(URI.create(url)));
    request.headers().set(HttpHeaderNames.HOST, node.authority());
    var result = new CompletableFuture<Reply>();
    FutureListener<Channel> onAcquired =
        acquired -> {
          if (acquired.isSuccess()) {
            acquired
                .getNow()
                .attr(HttpConnection.KEY)
                .get()
                .sendRequest(request, timeout, node.pool(), result);
          } else {
            result.completeExceptionally(HttpConnection.convertConnectFailure(acquired.cause()));
          }
        };
    node.pool().acquire().addListener(onAcquired);
    return result;
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private static Optional<TrustedCertificates> readTrusted(@Nullable Path file) throws IOException {
    return file == null ? Optional.empty() : Optional.of(TrustedCertificates.read(file));
  }

  private Node createNode(URI url) {
    if (url.getHost() == null) {
      throw new IllegalArgumentException("url=" + url + " has no valid host and port");
    }
    SslContext tls = url.getScheme().equals("https") ? createTlsContext() : null;
    int port = url.getPort() >= 0 ? url.getPort() : tls == null ? 80 : 443;
    var bootstrap =
        new Bootstrap()
            .group(eventLoops)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectTimeoutMillis)
            .remoteAddress(url.getHost(), port);
    var initializer =
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            HttpConnection.attach(
                channel, tls == null ? null : tls.newHandler(channel.alloc(), url.getHost(), port));
          }
        };
    return new Node(
        url.getAuthority(), new FixedChannelPool(bootstrap, initializer, MAX_CHANNELS_PER_NODE));
  }

  private SslContext createTlsContext() {
    var builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    if (trusted != null) {
      builder.trustManager(trusted.authorities().toArray(X509Certificate[]::new));
    }
    try {
      return builder.build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.curie.bench.driver;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.support.HttpClient;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reaches Curie as an ordinary HTTP client does: over keep-alive connections with one request each
 * at a time, to all nodes in turn. It never resends a request.
 */
public final class HttpDriver implements Driver {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final Endpoints endpoints;

  public HttpDriver(Endpoints endpoints) {
    this.endpoints = endpoints;
  }

  @Override
  public Connection connect(int site) throws IOException {
    return new SiteConnection(
        HttpClient.create(endpoints.caCertificate(), CONNECT_TIMEOUT),
        endpoints.urlsBySite().get(site),
        "Bearer " + endpoints.token(),
        new AtomicInteger());
  }

  private record SiteConnection(
      HttpClient client, List<String> urls, String authorization, AtomicInteger requestCount)
      implements Connection {
    @Override
    public CompletableFuture<Response> send(Request request) {
      return sendToAnyNode(request, requestCount.getAndIncrement(), urls.size());
    }

    @Override
    public void close() {
      client.close();
    }

    private CompletableFuture<Response> sendToAnyNode(
        Request request, int nodeIndex, int attemptCount) {
      if (attemptCount == 0) {
        return CompletableFuture.completedFuture(
            new Response.Failure(ErrorCode.NO_QUORUM, "no node accepts a connection"));
      }
      FullHttpRequest message = HttpCodec.encodeRequest(request);
      message.headers().set(HttpHeaderNames.AUTHORIZATION, authorization);
      return client
          .sendAsync(urls.get(Math.floorMod(nodeIndex, urls.size())), message, TIMEOUT)
          .thenApply(reply -> HttpCodec.decodeResponse(request, reply))
          .exceptionallyCompose(
              failure ->
                  failure.getCause() instanceof ConnectException
                      ? sendToAnyNode(request, nodeIndex + 1, attemptCount - 1)
                      : CompletableFuture.completedFuture(
                          new Response.Failure(
                              ErrorCode.OUTCOME_UNKNOWN, String.valueOf(failure.getCause()))));
    }
  }
}

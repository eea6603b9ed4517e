package io.curie.server.http;

import static io.netty.handler.codec.http.HttpResponseStatus.FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.Value;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Everything outside {@code /v1}. It holds no patient data and needs no token. Thread-safe. */
public final class PublicPages {
  private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";
  private static final Pattern CONSOLE_FILE = Pattern.compile("/console/[\\w/-]+(\\.\\w+){1,3}");
  private static final Map<String, String> TYPES_BY_EXTENSION =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "js",
          "text/javascript; charset=utf-8",
          "css",
          "text/css; charset=utf-8",
          "json",
          "application/json",
          "svg",
          "image/svg+xml");
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";
  private static final Response HEALTHY = new Response.Admin(Value.from(Map.of("status", "ok")));
  private static final Response NOT_READY =
      new Response.Failure(ErrorCode.NO_QUORUM, "the node is not ready to serve");

  private final BooleanSupplier readiness;
  private final Supplier<SiteAvailability> siteAvailability;
  private final Supplier<byte[]> metricsScraper;

  /** {@code metricsScraper} returns Prometheus text; it may block. */
  public PublicPages(
      BooleanSupplier readiness,
      Supplier<SiteAvailability> siteAvailability,
      Supplier<byte[]> metricsScraper) {
    this.siteAvailability = siteAvailability;
    this.readiness = readiness;
    this.metricsScraper = metricsScraper;
  }

  static boolean isPublic(String path) {
    return !path.startsWith("/v1/");
  }

  /** Renders on another thread, so that no scrape or file read delays the shard. */
  CompletableFuture<FullHttpResponse> serve(HttpMethod method, String path) {
    if (!method.equals(HttpMethod.GET) && !method.equals(HttpMethod.HEAD)) {
      return CompletableFuture.completedFuture(HttpReplies.createUnrouted(List.of("GET")));
    }
    return CompletableFuture.supplyAsync(() -> render(path), Thread::startVirtualThread);
  }

  private FullHttpResponse render(String path) {
    return switch (path) {
      case "/healthz" -> HttpReplies.create(HEALTHY);
      case "/readyz" -> HttpReplies.create(readiness.getAsBoolean() ? HEALTHY : NOT_READY);
      case "/sitez" -> describeSite(siteAvailability.get());
      case "/metrics" -> HttpReplies.create(OK, METRICS_TYPE, metricsScraper.get());
      case "/openapi.json" -> loadResource(path);
      case "/", "/console" -> createRedirect("/console/");
      case "/console/" -> loadResource("/console/index.html");
      default ->
          CONSOLE_FILE.matcher(path).matches()
              ? loadResource(path)
              : HttpReplies.createUnrouted(List.of());
    };
  }

  private static FullHttpResponse describeSite(SiteAvailability availability) {
    return HttpReplies.create(
            new Response.Admin(Value.from(Map.of("status", availability.getWireName()))))
        .setStatus(availability == SiteAvailability.READY ? OK : SERVICE_UNAVAILABLE);
  }

  private static FullHttpResponse createRedirect(String location) {
    FullHttpResponse reply = HttpReplies.create(FOUND, "text/plain", new byte[0]);
    reply.headers().set(HttpHeaderNames.LOCATION, location);
    return reply;
  }

  private static FullHttpResponse loadResource(String path) {
    try (InputStream input = PublicPages.class.getResourceAsStream(path)) {
      if (input == null) {
        return HttpReplies.createUnrouted(List.of());
      }
      String extension = path.substring(path.lastIndexOf('.') + 1);
      FullHttpResponse reply =
          HttpReplies.create(
              OK,
              TYPES_BY_EXTENSION.getOrDefault(extension, "application/octet-stream"),
              input.readAllBytes());
      reply
          .headers()
          .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
          .set("referrer-policy", "no-referrer")
          .set("x-content-type-options", "nosniff");
      return reply;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

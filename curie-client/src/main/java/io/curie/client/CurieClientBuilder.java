package io.curie.client;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Configures a {@link CurieClient}. Invalid settings throw {@link IllegalArgumentException}. */
public final class CurieClientBuilder {
  /** Keeps all attempts of a write within the 10 minutes for which its key is remembered. */
  static final Duration MAX_WRITE_TIMEOUT = Duration.ofMinutes(5);

  private final List<List<URI>> sites = new ArrayList<>();
  private Supplier<String> tokenSupplier = () -> "";
  private @Nullable Supplier<SSLContext> sslContext;
  private Duration requestTimeout = Duration.ofSeconds(15);
  private Duration nodeTimeout = Duration.ofMillis(500);
  private Duration failoverDelay = Duration.ofSeconds(2);
  private Duration failbackDelay = Duration.ofSeconds(10);
  private Consumer<FailoverEvent> failoverListener = event -> {};
  private int maxInFlightRequests = 8192;

  CurieClientBuilder(List<String> urls) {
    sites.add(parseUrls(urls));
  }

  /** Sets the bearer token. */
  public CurieClientBuilder token(String token) {
    return tokenSupplier(() -> token);
  }

  /**
   * Sets the source of a bearer token that changes, such as a JWT. The client calls it on its I/O
   * threads for each request, so it must not block. A new token opens new connections. While it
   * throws or returns null, the client logs that and uses the last token.
   */
  public CurieClientBuilder tokenSupplier(Supplier<String> supplier) {
    tokenSupplier = supplier;
    return this;
  }

  /**
   * Trusts the authorities in a PEM file instead of the JVM's defaults. Each new connection reads
   * the file again.
   */
  public CurieClientBuilder trustedCertificates(Path certificateFile) {
    try {
      sslContext = new CertificateFile(certificateFile)::loadSslContext;
      return this;
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot load certificateFile=" + certificateFile + ": " + e, e);
    }
  }

  /** Sets the context for {@code https} URLs. Host names are verified regardless. */
  public CurieClientBuilder sslContext(SSLContext sslContext) {
    this.sslContext = () -> sslContext;
    return this;
  }

  /**
   * Limits a request, with all its retries. The default is 15 seconds and the maximum 5 minutes.
   */
  public CurieClientBuilder requestTimeout(Duration requestTimeout) {
    checkWriteTimeout(requestTimeout);
    this.requestTimeout = checkPositive("requestTimeout", requestTimeout);
    return this;
  }

  /**
   * Sets how long a node may be silent before its requests move to another; by default 500 ms, the
   * time in which its site elects new leaders. A new connection gets twice as long.
   */
  public CurieClientBuilder nodeTimeout(Duration nodeTimeout) {
    this.nodeTimeout = checkPositive("nodeTimeout", nodeTimeout);
    return this;
  }

  /** Limits the unfinished requests, beyond which callers wait. The default is 8192. */
  public CurieClientBuilder maxInFlightRequests(int maxInFlightRequests) {
    if (maxInFlightRequests < 1) {
      throw new IllegalArgumentException(
          "maxInFlightRequests=" + maxInFlightRequests + " is not positive");
    }
    this.maxInFlightRequests = maxInFlightRequests;
    return this;
  }

  /** Adds a site to move to when the current one fails, loses a majority or is drained. */
  public CurieClientBuilder addFailoverSite(List<String> urls) {
    sites.add(parseUrls(urls));
    return this;
  }

  /** Sets how long a site must fail before the client moves to the next; by default 2 seconds. */
  public CurieClientBuilder failoverDelay(Duration failoverDelay) {
    this.failoverDelay = checkPositive("failoverDelay", failoverDelay);
    return this;
  }

  /**
   * Sets how long the first site must be ready and current before the client returns to it; by
   * default 10 seconds. Each relapse doubles that, up to five times.
   */
  public CurieClientBuilder failbackDelay(Duration failbackDelay) {
    this.failbackDelay = checkPositive("failbackDelay", failbackDelay);
    return this;
  }

  /**
   * Sets the receiver of failover events, which are also logged as warnings. It runs on the
   * client's I/O thread, before any request that the event affects completes, and must not block.
   */
  public CurieClientBuilder onFailover(Consumer<FailoverEvent> listener) {
    failoverListener = listener;
    return this;
  }

  /** Returns a client that connects in the background. */
  public CurieClient build() {
    List<String> schemes =
        sites.stream().flatMap(List::stream).map(URI::getScheme).distinct().toList();
    if (schemes.size() > 1) {
      throw new IllegalArgumentException("urls mix http and https");
    }
    List<List<InetSocketAddress>> addresses =
        sites.stream()
            .map(urls -> urls.stream().map(CurieClientBuilder::getAddress).toList())
            .toList();
    return new CurieClient(
        new ClientOptions(
            addresses,
            new TokenSource(tokenSupplier),
            schemes.contains("https") ? getSslContext() : null,
            requestTimeout.toNanos(),
            nodeTimeout.toNanos(),
            failoverDelay.toNanos(),
            failbackDelay.toNanos(),
            failoverListener,
            maxInFlightRequests));
  }

  static void checkWriteTimeout(Duration timeout) {
    if (timeout.compareTo(MAX_WRITE_TIMEOUT) > 0) {
      throw new IllegalArgumentException("timeout=" + timeout + " exceeds " + MAX_WRITE_TIMEOUT);
    }
  }

  private Supplier<SSLContext> getSslContext() {
    if (sslContext != null) {
      return sslContext;
    }
    try {
      SSLContext defaultContext = SSLContext.getDefault();
      return () -> defaultContext;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JVM has no default TLS context", e);
    }
  }

  private static List<URI> parseUrls(List<String> urls) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("urls is empty");
    }
    List<URI> parsed = urls.stream().map(URI::create).toList();
    for (URI url : parsed) {
      if (url.getHost() == null
          || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
        throw new IllegalArgumentException(
            "url=" + url + " is not http://host:port or https://host:port");
      }
    }
    return parsed;
  }

  private static InetSocketAddress getAddress(URI url) {
    int defaultPort = url.getScheme().equals("https") ? 443 : 80;
    return InetSocketAddress.createUnresolved(
        url.getHost(), url.getPort() < 0 ? defaultPort : url.getPort());
  }

  private static Duration checkPositive(String parameter, Duration duration) {
    if (duration.isNegative() || duration.isZero()) {
      throw new IllegalArgumentException(parameter + "=" + duration + " is not positive");
    }
    return duration;
  }
}

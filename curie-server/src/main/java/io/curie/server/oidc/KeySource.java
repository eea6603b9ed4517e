package io.curie.server.oidc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.JSONObjectUtils;
import io.curie.storage.FileSync;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a provider's public keys, and keeps the latest in a file. They never expire, so a node
 * that cannot reach the provider verifies JWTs also after a restart. Its methods block.
 */
final class KeySource implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KeySource.class);
  private static final int MAX_DOCUMENT_BYTES = 1 << 20;
  private static final String ISSUER = "issuer";

  /** Bounds a whole fetch, however slowly its responses arrive. */
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(4);

  private final String issuer;
  private final Path file;
  private final HttpClient client;
  private String savedText = "";

  KeySource(ProviderSettings settings, Path file) throws IOException {
    this.file = file;
    issuer = settings.issuer().toString();
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(FETCH_TIMEOUT)
            .followRedirects(HttpClient.Redirect.NORMAL);
    Path caCertificate = settings.caCertificate();
    client =
        (caCertificate == null ? builder : builder.sslContext(createSslContext(caCertificate)))
            .build();
  }

  /** Returns no keys unless the file holds those of this issuer. */
  JWKSet loadKeys() {
    try {
      Map<String, Object> saved = JSONObjectUtils.parse(Files.readString(file));
      return issuer.equals(saved.get(ISSUER)) ? parseKeys(saved) : new JWKSet();
    } catch (NoSuchFileException _) {
      return new JWKSet();
    } catch (IOException | ParseException e) {
      LOG.warn("ignoring {}: {}", file, e.toString());
      return new JWKSet();
    }
  }

  JWKSet fetchKeys() throws IOException, ParseException, InterruptedException {
    long deadlineNanos = System.nanoTime() + FETCH_TIMEOUT.toNanos();
    Map<String, Object> discovery =
        fetchObject(
            issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration", deadlineNanos);
    if (!issuer.equals(discovery.get(ISSUER))
        || !(discovery.get("jwks_uri") instanceof String url)) {
      throw new IOException("the discovery document lacks jwks_uri or issuer=" + issuer);
    }
    return parseKeys(fetchObject(url, deadlineNanos));
  }

  /** Skips each entry that cannot be used, as RFC 7517 asks. The result may be empty. */
  private static JWKSet parseKeys(Map<String, Object> document) throws ParseException {
    if (!(document.get("keys") instanceof List<?> entries)) {
      throw new ParseException("the key set lacks the array keys", 0);
    }
    List<JWK> keys = new ArrayList<>();
    for (Object entry : entries) {
      try {
        keys.addAll(JWKSet.parse(Map.of("keys", List.of(entry))).toPublicJWKSet().getKeys());
      } catch (ParseException | RuntimeException e) {
        LOG.debug("skipping a key of the provider: {}", e.toString());
      }
    }
    return new JWKSet(keys);
  }

  /** A failure deletes the former file if that holds a key which {@code keys} lacks. */
  void saveKeys(JWKSet keys) throws IOException {
    String text = new JWKSet(keys.getKeys(), Map.of(ISSUER, issuer)).toString();
    if (text.equals(savedText)) {
      return;
    }
    savedText = "";
    try {
      Path temporaryFile = file.resolveSibling(file.getFileName() + ".partial");
      FileSync.syncPath(Files.writeString(temporaryFile, text));
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      if (!keys.getKeys().containsAll(loadKeys().getKeys())) {
        Files.delete(file);
      }
      throw e;
    } finally {
      FileSync.syncPath(file.toAbsolutePath().resolveSibling("."));
    }
    savedText = text;
  }

  private Map<String, Object> fetchObject(String url, long deadlineNanos)
      throws IOException, ParseException, InterruptedException {
    CompletableFuture<HttpResponse<String>> pending =
        client.sendAsync(
            HttpRequest.newBuilder(ProviderSettings.parseUrl(url)).build(),
            BodyHandlers.limiting(BodyHandlers.ofString(UTF_8), MAX_DOCUMENT_BYTES));
    try {
      HttpResponse<String> response =
          pending.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (response.statusCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException("%s answered with status=%d".formatted(url, response.statusCode()));
      }
      return JSONObjectUtils.parse(response.body());
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("%s gave no complete response: %s".formatted(url, e), e);
    } finally {
      pending.cancel(true);
    }
  }

  private static SSLContext createSslContext(Path caCertificate) throws IOException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(caCertificate.toFile())
                .build();
    return context.context();
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}

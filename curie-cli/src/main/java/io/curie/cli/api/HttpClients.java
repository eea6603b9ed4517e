package io.curie.cli.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.curie.client.TrustedCertificates;
import io.curie.support.Polling;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One connection pool per set of trusted authorities, for the lifetime of the process. */
public final class HttpClients {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Map<Optional<TrustedCertificates>, HttpClient> CLIENTS = new HashMap<>();

  /** A complete response. */
  record Reply(int status, byte[] body) {}

  private HttpClients() {}

  /**
   * Sends {@code request}, and fails if no byte of the response arrives for the request's timeout.
   * The JDK ends that timeout at the headers, and would wait forever for a body that stalls.
   */
  static Reply send(HttpClient client, HttpRequest request) throws IOException {
    var body = new ByteArrayOutputStream();
    Future<HttpResponse<Void>> response =
        client.sendAsync(
            request, BodyHandlers.ofByteArrayConsumer(part -> part.ifPresent(body::writeBytes)));
    long timeoutNanos = request.timeout().orElseThrow().toNanos();
    try {
      for (int previousSize = -1; body.size() > previousSize; ) {
        previousSize = body.size();
        try {
          return new Reply(
              response.get(timeoutNanos, NANOSECONDS).statusCode(), body.toByteArray());
        } catch (TimeoutException _) {
          // The wait continues while bytes arrive.
        }
      }
      throw new HttpTimeoutException("request timed out");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      throw Polling.convertInterruption();
    } finally {
      response.cancel(true);
    }
  }

  /** Returns a client that trusts {@code caCertificate}, or the JVM's defaults if it is null. */
  public static synchronized HttpClient getClient(@Nullable Path caCertificate) throws IOException {
    Optional<TrustedCertificates> trusted =
        caCertificate == null
            ? Optional.empty()
            : Optional.of(TrustedCertificates.read(caCertificate));
    HttpClient client = CLIENTS.get(trusted);
    if (client == null) {
      HttpClient.Builder builder =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .connectTimeout(CONNECT_TIMEOUT);
      if (trusted.isPresent()) {
        builder.sslContext(trusted.get().createSslContext());
      }
      client = builder.build();
      CLIENTS.put(trusted, client);
    }
    return client;
  }
}

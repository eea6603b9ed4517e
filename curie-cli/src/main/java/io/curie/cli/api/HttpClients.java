package io.curie.cli.api;

import io.curie.client.TrustedCertificates;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One connection pool per set of trusted authorities, for the lifetime of the process. */
public final class HttpClients {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Map<Optional<TrustedCertificates>, HttpClient> CLIENTS = new HashMap<>();

  private HttpClients() {}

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

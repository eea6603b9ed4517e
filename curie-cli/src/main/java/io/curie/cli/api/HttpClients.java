package io.curie.cli.api;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** One connection pool per set of trusted authorities, for the lifetime of the process. */
public final class HttpClients {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Map<List<Certificate>, HttpClient> CLIENTS = new HashMap<>();

  private HttpClients() {}

  public static synchronized HttpClient getClient(@Nullable Path caCertificate) throws IOException {
    try {
      List<Certificate> authorities = caCertificate == null ? List.of() : read(caCertificate);
      HttpClient client = CLIENTS.get(authorities);
      if (client == null) {
        client =
            HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT_TIMEOUT)
                .sslContext(authorities.isEmpty() ? SSLContext.getDefault() : trust(authorities))
                .build();
        CLIENTS.put(authorities, client);
      }
      return client;
    } catch (GeneralSecurityException e) {
      throw new IOException(caCertificate + " is not a usable PEM certificate", e);
    }
  }

  private static List<Certificate> read(Path file) throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(file)) {
      return List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(input));
    }
  }

  private static SSLContext trust(List<Certificate> authorities)
      throws IOException, GeneralSecurityException {
    KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null, null);
    for (Certificate authority : authorities) {
      trustStore.setCertificateEntry("authority" + trustStore.size(), authority);
    }
    var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trustManagers.init(trustStore);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trustManagers.getTrustManagers(), null);
    return context;
  }
}

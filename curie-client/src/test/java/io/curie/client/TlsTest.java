package io.curie.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.CurieException;
import io.curie.protocol.Response;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class TlsTest {
  private static final String PASSWORD = "test-password";

  @TempDir Path directory;

  @Test
  void pipelinesSmallAndLargeFrames() throws Exception {
    try (var site = createSite("ip:127.0.0.1");
        var client =
            createBuilder(site)
                .trustedCertificates(getCertificateFile())
                .nodeTimeout(Duration.ofSeconds(10))
                .build()) {
      ClientAssertions.assertEchoes(site, client);
    }
  }

  @Test
  void rejectsCertificateOfUnknownAuthority() throws Exception {
    try (var site = createSite("ip:127.0.0.1")) {
      assertHandshakeFails(createBuilder(site), "certification path");
    }
  }

  @Test
  void rejectsCertificateOfAnotherHost() throws Exception {
    try (var site = createSite("dns:other.invalid")) {
      assertHandshakeFails(
          createBuilder(site).trustedCertificates(getCertificateFile()),
          "subject alternative names");
    }
  }

  @Test
  void trustsAuthorityThatReplacedTheConfiguredOne() throws Exception {
    createSite("ip:127.0.0.1").close();
    String oldAuthority = Files.readString(getCertificateFile());
    Files.delete(directory.resolve("node.p12"));
    try (var site = createSite("ip:127.0.0.1")) {
      String newAuthority = Files.readString(getCertificateFile());
      Files.writeString(getCertificateFile(), oldAuthority);
      site.handler = exchange -> exchange.respond(new Response.Tables(List.of()));
      try (var client =
          createBuilder(site)
              .trustedCertificates(getCertificateFile())
              .nodeTimeout(Duration.ofSeconds(10))
              .build()) {
        Files.writeString(getCertificateFile(), newAuthority);
        assertThat(client.listTables()).isEmpty();
      }
    }
  }

  private static void assertHandshakeFails(CurieClientBuilder builder, String expectedMessage) {
    try (var client =
        builder.requestTimeout(Duration.ofSeconds(3)).nodeTimeout(Duration.ofSeconds(10)).build()) {
      assertThatThrownBy(client::listTables)
          .isInstanceOf(CurieException.class)
          .hasMessageContaining(expectedMessage);
    }
  }

  private static CurieClientBuilder createBuilder(MockSite site) {
    return CurieClient.builder("https://" + site.nodes.get(0).getEndpoint()).token(MockSite.TOKEN);
  }

  private Path getCertificateFile() {
    return directory.resolve("ca.pem");
  }

  /** Starts a node with a new self-signed certificate, and writes that to the certificate file. */
  private MockSite createSite(String alternativeName) throws Exception {
    Path storeFile = directory.resolve("node.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process process =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-alias",
                "node",
                "-keyalg",
                "EC",
                "-dname",
                "CN=node",
                "-ext",
                "san=" + alternativeName,
                "-storepass",
                PASSWORD,
                "-keystore",
                storeFile.toString())
            .start();
    assertThat(process.waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
    String encoded =
        Base64.getMimeEncoder().encodeToString(store.getCertificate("node").getEncoded());
    Files.writeString(
        getCertificateFile(),
        "-----BEGIN CERTIFICATE-----\n" + encoded + "\n-----END CERTIFICATE-----\n");
    var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(store, PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keyManagers.getKeyManagers(), null, null);
    return new MockSite(1, context.getServerSocketFactory());
  }
}

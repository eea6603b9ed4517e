package io.curie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.curie.runtime.ClusterConfig;
import io.curie.server.ClusterInitializer;
import io.curie.server.NodeConfig;
import io.curie.support.FreePorts;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;

/** An OpenID Connect provider on loopback, with one signing key at a time. */
final class MockProvider implements AutoCloseable {
  final String issuer;
  final Path caCertificate;
  private final HttpsServer server;
  private volatile RSAKey key;

  /**
   * Borrows the authority and loopback certificate of a cluster that it initializes in {@code
   * directory}.
   */
  MockProvider(Path directory) throws Exception {
    var site =
        new ClusterConfig.Site(
            "provider", List.of(new ClusterConfig.Node(0, "a", "127.0.0.1:1", "127.0.0.1:2")));
    NodeConfig.Tls tls =
        ClusterInitializer.initialize(directory, List.of(site), 1, 1, true)
            .nodes()
            .getFirst()
            .config()
            .tls();
    caCertificate = tls.caCertificate();
    var context =
        (JdkSslContext)
            SslContextBuilder.forServer(tls.certificate().toFile(), tls.privateKey().toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    replaceKey("first");
    int port = FreePorts.findRange(1);
    issuer = "https://127.0.0.1:" + port + "/realm";
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    servePath(
        "/realm/.well-known/openid-configuration",
        () -> "{\"issuer\": \"%1$s\", \"jwks_uri\": \"%1$s/keys\"}".formatted(issuer));
    servePath("/realm/keys", () -> new JWKSet(key).toString());
    server.setHttpsConfigurator(new HttpsConfigurator(context.context()));
    server.start();
  }

  private void servePath(String path, Supplier<String> content) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(content.get().getBytes(UTF_8));
          }
        });
  }

  void replaceKey(String id) throws JOSEException {
    key = new RSAKeyGenerator(2048).keyID(id).generate();
  }

  JWTClaimsSet.Builder createClaims(String user, String... groups) {
    return new JWTClaimsSet.Builder()
        .issuer(issuer)
        .audience("curie")
        .subject(user)
        .claim("groups", List.of(groups))
        .claim("exp", Instant.now().getEpochSecond() + 600);
  }

  String signClaims(JWTClaimsSet.Builder claims) throws JOSEException {
    var jwt =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build(),
            claims.build());
    jwt.sign(new RSASSASigner(key));
    return jwt.serialize();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}

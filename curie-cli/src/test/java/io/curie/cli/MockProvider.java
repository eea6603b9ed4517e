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
import com.sun.net.httpserver.HttpServer;
import io.curie.support.FreePorts;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;

/** An OpenID Connect provider on loopback, with one signing key at a time. */
final class MockProvider implements AutoCloseable {
  final String issuer;
  private final HttpServer server;
  private volatile RSAKey key;

  MockProvider() throws Exception {
    replaceKey("first");
    int port = FreePorts.findRange(1);
    issuer = "http://127.0.0.1:" + port + "/realm";
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    servePath(
        "/realm/.well-known/openid-configuration",
        () -> "{\"issuer\": \"%1$s\", \"jwks_uri\": \"%1$s/keys\"}".formatted(issuer));
    servePath("/realm/keys", () -> new JWKSet(key).toString());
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

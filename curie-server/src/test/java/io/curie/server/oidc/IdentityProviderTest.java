package io.curie.server.oidc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Value;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class IdentityProviderTest {
  private static RSAKey firstKey;
  private static RSAKey secondKey;

  @TempDir private Path directory;
  private final ExecutorService handlers = Executors.newCachedThreadPool();
  private HttpServer server;
  private String issuer;
  private IdentityProvider provider;
  private volatile String keySet;
  private volatile CountDownLatch slowResponseStart;

  @BeforeAll
  static void generateKeys() throws JOSEException {
    firstKey = new RSAKeyGenerator(2048).keyID("first").generate();
    secondKey = new RSAKeyGenerator(2048).keyID("second").generate();
  }

  @BeforeEach
  void startProvider() throws IOException {
    publishKeys(formatKey(firstKey));
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    issuer = "http://127.0.0.1:" + server.getAddress().getPort();
    server.createContext("/", this::serveDocument);
    server.setExecutor(handlers);
    server.start();
    provider = openProvider();
  }

  private IdentityProvider openProvider() throws IOException {
    return new IdentityProvider(
        new ProviderSettings(URI.create(issuer), "curie", "email", "groups", null),
        directory.resolve("keys.json"),
        new PrometheusRegistry());
  }

  @AfterEach
  void stopProvider() {
    provider.close();
    server.stop(0);
    handlers.shutdownNow();
  }

  private void serveDocument(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      CountDownLatch start = slowResponseStart;
      slowResponseStart = null;
      while (start != null) {
        exchange.getResponseBody().write(' ');
        exchange.getResponseBody().flush();
        start.countDown();
        Thread.sleep(100);
      }
      String document =
          exchange.getRequestURI().getPath().equals("/keys")
              ? keySet
              : "{\"issuer\": \"%1$s\", \"jwks_uri\": \"%1$s/keys\"}".formatted(issuer);
      exchange.getResponseBody().write(document.getBytes(UTF_8));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void publishKeys(String entries) {
    keySet = "{\"keys\": [" + entries + "]}";
  }

  private static String formatKey(RSAKey key) {
    return key.toPublicJWK().toJSONString();
  }

  private static JWSHeader.Builder createHeader(RSAKey key) {
    return new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID());
  }

  private String signToken(RSAKey key, JWSHeader.Builder header, String extraClaims)
      throws Exception {
    var claims =
        new JWTClaimsSet.Builder()
            .issuer(issuer)
            .audience("curie")
            .subject("subject")
            .claim("email", "nurse@example.org")
            .claim("exp", Instant.now().getEpochSecond() + 600);
    JSONObjectUtils.parse("{" + extraClaims + "}").forEach(claims::claim);
    var jwt = new SignedJWT(header.build(), claims.build());
    jwt.sign(new RSASSASigner(key));
    return jwt.serialize();
  }

  /** The result is an {@link Identity} or an {@link ErrorCode}. */
  private CompletableFuture<Object> startVerification(String token) {
    return startVerification(token, System.currentTimeMillis(), 0);
  }

  private CompletableFuture<Object> startVerification(
      String token, long nowMillis, int lagSeconds) {
    var result = new CompletableFuture<Object>();
    provider.verifyToken(
        token,
        token,
        nowMillis,
        nowMillis - SECONDS.toMillis(lagSeconds),
        result::complete,
        error -> result.complete(error.code()));
    return result;
  }

  private Object verifyToken(String token) throws Exception {
    return startVerification(token).get(60, SECONDS);
  }

  private Object verifyTokenOf(RSAKey key) throws Exception {
    return verifyToken(signToken(key, createHeader(key), ""));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"kty\": \"EC\", \"crv\": \"BP-256\", \"x\": \"AQ\", \"y\": \"AQ\"}",
        "{\"kty\": \"RSA\", \"kid\": \"second\", \"n\": \"AQ\", \"e\": \"AQ\"}",
        "{\"kty\": \"RSA\"}",
        "{\"kty\": \"oct\", \"k\": \"AQ\"}",
        "{}",
        "null",
        "7"
      })
  void unusableEntryDoesNotBlockARotation(String entry) throws Exception {
    var identity = (Identity) verifyTokenOf(firstKey);
    publishKeys(entry + "," + formatKey(secondKey));

    assertThat(verifyTokenOf(secondKey)).isInstanceOf(Identity.class);
    assertThat(provider.isValid(identity, System.currentTimeMillis())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyKeySetWithdrawsTheLastKeyAlsoAfterARestart(boolean isSaveFailing) throws Exception {
    assertThat(verifyTokenOf(firstKey)).isInstanceOf(Identity.class);
    assertThat(verifyTokenOf(secondKey)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    if (isSaveFailing) {
      Files.createDirectory(directory.resolve("keys.json.partial"));
    }
    publishKeys("");

    assertThat(verifyTokenOf(secondKey)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(verifyTokenOf(firstKey)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    provider.close();
    server.stop(0);
    provider = openProvider();
    assertThat(verifyTokenOf(firstKey)).isEqualTo(ErrorCode.NO_QUORUM);
  }

  @ParameterizedTest(name = "ageSeconds={0}, lagSeconds={1}")
  @CsvSource({
    "-61,0,false",
    "-59,0,true",
    "659,0,true",
    "660,0,false",
    "1200,1200,true",
    "0,1200,true"
  })
  void checksTheLifetimeByTheSitesClock(int ageSeconds, int lagSeconds, boolean isVerified)
      throws Exception {
    for (long offsetSeconds : new long[] {-86_400, 86_400}) {
      long startSeconds = Instant.now().getEpochSecond() + offsetSeconds;
      String claims = "\"nbf\": %d, \"exp\": %d".formatted(startSeconds, startSeconds + 600);
      String token = signToken(firstKey, createHeader(firstKey), claims);
      long nowMillis = SECONDS.toMillis(startSeconds + ageSeconds);

      Object result = startVerification(token, nowMillis, lagSeconds).get(60, SECONDS);

      assertThat(result).isInstanceOf(isVerified ? Identity.class : ErrorCode.class);
      if (result instanceof Identity identity) {
        assertThat(provider.isValid(identity, nowMillis)).isEqualTo(ageSeconds < 660);
      }
    }
  }

  @Test
  void documentWithoutKeysIsAFailedFetch() throws Exception {
    assertThat(verifyTokenOf(firstKey)).isInstanceOf(Identity.class);
    keySet = "{\"error\": \"maintenance\"}";

    assertThat(verifyTokenOf(secondKey)).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(verifyTokenOf(firstKey)).isInstanceOf(Identity.class);
  }

  @Test
  void endlessResponseDelaysOnlyItsOwnFetch() throws Exception {
    assertThat(verifyTokenOf(secondKey)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    var start = new CountDownLatch(1);
    slowResponseStart = start;
    CompletableFuture<Object> delayed =
        startVerification(signToken(secondKey, createHeader(secondKey), ""));
    assertThat(start.await(20, SECONDS)).isTrue();
    publishKeys(formatKey(secondKey));

    assertThat(verifyTokenOf(secondKey)).isInstanceOf(Identity.class);
    assertThat(delayed.get()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void acceptsANewKeyJustAfterAFetch() throws Exception {
    assertThat(verifyTokenOf(secondKey)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    publishKeys(formatKey(secondKey));

    assertThat(verifyTokenOf(secondKey)).isInstanceOf(Identity.class);
  }

  @Test
  void followsARotationWithoutANewKeyId() throws Exception {
    assertThat(verifyTokenOf(firstKey)).isInstanceOf(Identity.class);
    RSAKey successor = new RSAKey.Builder(secondKey).keyID(firstKey.getKeyID()).build();
    publishKeys(formatKey(successor));

    assertThat(verifyTokenOf(successor)).isInstanceOf(Identity.class);
    assertThat(verifyTokenOf(firstKey)).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void ignoresAThumbprintThatTheKeyLacks() throws Exception {
    JWSHeader.Builder header =
        createHeader(firstKey).x509CertSHA256Thumbprint(Base64URL.encode(new byte[32]));

    assertThat(verifyToken(signToken(firstKey, header, ""))).isInstanceOf(Identity.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | JWT                | "typ": "Bearer", "azp": "curie", "nonce": "n"
          true  | JWT                | "scp": "cases", "ver": "2.0"
          true  |                    | "cid": "app", "scp": ["openid"], "nonce": "n"
          true  | application/jwt    | "scope": "cases"
          true  | application/at+JWT | "nonce": "n"
          true  |                    | "at_hash": "h", "nonce": "n"
          false | JWT                | "typ": "ID", "azp": "curie"
          false | JWT                | "typ": "Refresh", "scope": "openid"
          false | JWT                | "token_use": "id"
          false | JWT                | "nonce": "n", "ver": "2.0"
          false |                    | "at_hash": "h", "amr": ["pwd"]
          false | logout+jwt         | "sid": "s"
          false | at+jwt             | "cnf": {"jkt": "t"}
          """)
  void acceptsOnlyBearerAccessTokens(boolean isAccepted, String type, String claims)
      throws Exception {
    JWSHeader.Builder header =
        createHeader(firstKey).type(type == null ? null : new JOSEObjectType(type));

    assertThat(verifyToken(signToken(firstKey, header, claims)))
        .isInstanceOf(isAccepted ? Identity.class : ErrorCode.class);
  }

  @ParameterizedTest
  @CsvSource({"true, nurse@example.org", "false, subject", "'\"false\"', subject"})
  void unverifiedEmailDoesNotNameTheUser(String isVerified, String expectedUser) throws Exception {
    String token = signToken(firstKey, createHeader(firstKey), "\"email_verified\": " + isVerified);

    assertThat(((Identity) verifyToken(token)).getUser()).isEqualTo(expectedUser);
  }

  @Test
  void segmentOfAClaimsPathMayHaveDots() throws Exception {
    String claims = "\"resource_access\": {\"curie.example.org\": {\"roles\": [\"nurses\"]}}";
    var identity = (Identity) verifyToken(signToken(firstKey, createHeader(firstKey), claims));

    assertThat(identity.listClaimValues("resource_access.curie.example.org.roles"))
        .containsExactly(Value.of("nurses"));
  }
}

package io.curie.server.oidc;

import com.google.common.base.CharMatcher;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.factories.DefaultJWSVerifierFactory;
import com.nimbusds.jose.jwk.AsymmetricJWK;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Hello;
import io.curie.protocol.Response.Failure;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the JWTs of one provider, on a thread of its own so that signatures delay no shard.
 * Thread-safe.
 */
public final class IdentityProvider implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityProvider.class);
  private static final Duration REFRESH_PERIOD = Duration.ofMinutes(5);

  /** Bounds the fetches that JWTs of unknown keys cause. */
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_CLOCK_SKEW_SECONDS = 60;
  private static final int MAX_QUEUED_COUNT = 1024;
  private static final int MAX_CACHED_CHARACTER_COUNT = 8 << 20;
  private static final Set<JWSAlgorithm> ALGORITHMS =
      Set.of(
          JWSAlgorithm.RS256,
          JWSAlgorithm.RS384,
          JWSAlgorithm.RS512,
          JWSAlgorithm.PS256,
          JWSAlgorithm.PS384,
          JWSAlgorithm.PS512,
          JWSAlgorithm.ES256,
          JWSAlgorithm.ES384,
          JWSAlgorithm.ES512);

  private record Verified(Identity identity, int tokenLength) {}

  private final ProviderSettings settings;
  private final KeySource keySource;
  private final Gauge fetchTime;
  private final Cache<String, Verified> verifiedByHash =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTER_COUNT)
          .<String, Verified>weigher((_, verified) -> verified.tokenLength())
          .build();
  private final ScheduledExecutorService fetcher =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("oidc-keys").daemon().factory());
  private final ExecutorService verifier =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_COUNT),
          Thread.ofPlatform().name("oidc-verifier").daemon().factory());
  private volatile JWKSet keys;

  /** The fetch that is scheduled and has not started. */
  private @Nullable CompletableFuture<Boolean> pendingRefresh;

  private long nextRefreshNanos = System.nanoTime();

  /** Starts with the keys in {@code keyFile}, and fetches the current ones in the background. */
  public IdentityProvider(ProviderSettings settings, Path keyFile, PrometheusRegistry registry)
      throws IOException {
    this.settings = settings;
    keySource = new KeySource(settings, keyFile);
    keys = keySource.loadKeys();
    fetchTime =
        Gauge.builder()
            .name("curie_oidc_keys_fetched_timestamp_seconds")
            .help("When this process last fetched the OpenID Connect provider's keys, or 0")
            .register(registry);
    var _ =
        fetcher.scheduleWithFixedDelay(
            this::fetchKeys, 0, REFRESH_PERIOD.toSeconds(), TimeUnit.SECONDS);
  }

  /** Returns whether {@code token} has the form of a signed JWT. */
  public static boolean isJwt(String token) {
    return CharMatcher.is('.').countIn(token) == 2;
  }

  /** Returns false once the JWT has expired, or the provider has withdrawn its key. */
  public boolean isValid(Identity identity, long nowMillis) {
    return nowMillis < identity.getExpiryMillis()
        && keys.getKeys().contains(identity.getSigningKey());
  }

  /**
   * Returns the result of a recent {@link #verifyToken}, which may no longer be {@link #isValid
   * valid}.
   */
  public @Nullable Identity findVerified(String tokenHash) {
    Verified verified = verifiedByHash.getIfPresent(tokenHash);
    return verified == null ? null : verified.identity();
  }

  /**
   * Runs one of the callbacks, on any thread.
   *
   * @param nowMillis the site's time, at which {@code nbf} is checked
   * @param earliestMillis the earliest time that may be right, at which {@code exp} is checked. The
   *     caller must still test {@link #isValid}.
   */
  public void verifyToken(
      String token,
      String tokenHash,
      long nowMillis,
      long earliestMillis,
      Consumer<Identity> onSuccess,
      Consumer<Failure> onFailure) {
    var _ =
        CompletableFuture.completedFuture(token)
            .thenApplyAsync(IdentityProvider::parseToken, verifier)
            .thenComposeAsync(this::verifyJwt, verifier)
            .thenApply(identity -> checkLifetime(identity, nowMillis, earliestMillis))
            .whenComplete(
                (identity, error) -> {
                  if (error == null) {
                    verifiedByHash.put(tokenHash, new Verified(identity, token.length()));
                    onSuccess.accept(identity);
                  } else {
                    onFailure.accept(toFailure(error.getCause()));
                  }
                });
  }

  private static Identity checkLifetime(Identity identity, long nowMillis, long earliestMillis) {
    if (earliestMillis >= identity.getExpiryMillis()) {
      throw createRefusal("Expired JWT");
    }
    if (nowMillis < identity.getStartMillis()) {
      throw createRefusal("JWT before use time");
    }
    return identity;
  }

  private static Failure toFailure(@Nullable Throwable cause) {
    return switch (cause) {
      case CurieException refusal -> Failure.of(refusal);
      case RejectedExecutionException _ ->
          new Failure(ErrorCode.OVERLOADED, "the node has too many JWTs to verify");
      case null, default -> new Failure(ErrorCode.UNAUTHENTICATED, "the JWT is malformed");
    };
  }

  private static SignedJWT parseToken(String token) {
    if (token.length() > Hello.MAX_TOKEN_LENGTH) {
      throw createRefusal("it has more than " + Hello.MAX_TOKEN_LENGTH + " characters");
    }
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      if (!ALGORITHMS.contains(jwt.getHeader().getAlgorithm())) {
        throw createRefusal("alg must be one of RS, PS and ES with 256, 384 or 512");
      }
      return jwt;
    } catch (ParseException _) {
      throw createRefusal("it is malformed or not signed");
    }
  }

  /** A provider may replace a key without a new {@code kid}, so a wrong signature fetches too. */
  private CompletableFuture<Identity> verifyJwt(SignedJWT jwt) {
    JWK key = findSigningKey(jwt);
    if (key != null) {
      return CompletableFuture.completedFuture(verifyClaims(jwt, key));
    }
    return refreshKeys()
        .thenApplyAsync(
            areKeysCurrent -> {
              JWK currentKey = findSigningKey(jwt);
              if (currentKey != null) {
                return verifyClaims(jwt, currentKey);
              }
              if (!selectKeys(jwt.getHeader()).isEmpty()) {
                throw createRefusal("its signature is invalid");
              }
              throw areKeysCurrent
                  ? createRefusal("the provider has no key with its kid and alg")
                  : new CurieException(
                      ErrorCode.NO_QUORUM,
                      "the node lacks the JWT's key, and cannot fetch the provider's keys");
            },
            verifier);
  }

  /** A certificate's thumbprint is optional in the header and in the key, so it selects nothing. */
  private List<JWK> selectKeys(JWSHeader header) {
    var selectingHeader =
        new JWSHeader.Builder(header.getAlgorithm()).keyID(header.getKeyID()).build();
    return new JWKSelector(JWKMatcher.forJWSHeader(selectingHeader)).select(keys);
  }

  private @Nullable JWK findSigningKey(SignedJWT jwt) {
    for (JWK key : selectKeys(jwt.getHeader())) {
      try {
        if (jwt.verify(
            new DefaultJWSVerifierFactory()
                .createJWSVerifier(jwt.getHeader(), ((AsymmetricJWK) key).toPublicKey()))) {
          return key;
        }
      } catch (JOSEException e) {
        LOG.debug("kid={} cannot verify a JWT: {}", key.getKeyID(), e.toString());
      }
    }
    return null;
  }

  private Identity verifyClaims(SignedJWT jwt, JWK signingKey) {
    var claimsVerifier =
        new DefaultJWTClaimsVerifier<SecurityContext>(
            settings.audience(),
            new JWTClaimsSet.Builder().issuer(settings.issuer().toString()).build(),
            Sets.newHashSet("exp")) {
          // Disables the checks against the node's own clock.
          @Override
          protected @Nullable Date currentTime() {
            return null;
          }
        };
    try {
      JWTClaimsSet claims = jwt.getJWTClaimsSet();
      claimsVerifier.verify(claims, null);
      String refusal = TokenKind.findRefusal(jwt.getHeader().getType(), claims.getClaims());
      if (refusal != null) {
        throw createRefusal(refusal);
      }
      long expiryMillis =
          claims.getExpirationTime().toInstant().plusSeconds(MAX_CLOCK_SKEW_SECONDS).toEpochMilli();
      Date notBefore = claims.getNotBeforeTime();
      long startMillis =
          notBefore == null
              ? Long.MIN_VALUE
              : notBefore.toInstant().minusSeconds(MAX_CLOCK_SKEW_SECONDS).toEpochMilli();
      return new Identity(claims.getClaims(), settings, startMillis, expiryMillis, signingKey);
    } catch (BadJOSEException | ParseException e) {
      throw createRefusal(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Completes with the success of a fetch that starts after this call. Concurrent callers share
   * one.
   */
  private synchronized CompletableFuture<Boolean> refreshKeys() {
    if (pendingRefresh == null) {
      var refresh = new CompletableFuture<Boolean>();
      var _ =
          fetcher.schedule(
              () -> {
                markRefreshStarted();
                refresh.complete(fetchKeys());
              },
              nextRefreshNanos - System.nanoTime(),
              TimeUnit.NANOSECONDS);
      pendingRefresh = refresh;
    }
    if (pendingRefresh.getNumberOfDependents() >= MAX_QUEUED_COUNT) {
      throw new RejectedExecutionException("too many JWTs wait for the provider's keys");
    }
    return pendingRefresh;
  }

  private synchronized void markRefreshStarted() {
    pendingRefresh = null;
    nextRefreshNanos = System.nanoTime() + MIN_REFRESH_INTERVAL.toNanos();
  }

  private boolean fetchKeys() {
    try {
      keys = keySource.fetchKeys();
    } catch (IOException | ParseException | RuntimeException e) {
      LOG.warn("cannot update the keys of issuer={}: {}", settings.issuer(), e.toString());
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
    fetchTime.set((double) Instant.now().getEpochSecond());
    try {
      keySource.saveKeys(keys);
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot save the keys of issuer={}: {}", settings.issuer(), e.toString());
    }
    return true;
  }

  private static CurieException createRefusal(String reason) {
    return new CurieException(ErrorCode.UNAUTHENTICATED, "the JWT is not valid: " + reason);
  }

  @Override
  public void close() {
    fetcher.shutdownNow();
    verifier.shutdownNow();
    keySource.close();
  }
}

package io.curie.server.oidc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.jwk.JWK;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The user of a verified JWT. Immutable. */
public final class Identity {
  private static final int MAX_USER_LENGTH = 256;

  private final Map<String, Object> claims;
  private final String user;
  private final List<String> groups;
  private final long startMillis;
  private final long expiryMillis;
  private final JWK signingKey;

  /** Throws {@link CurieException} if the claim that names the user is unusable. */
  Identity(
      Map<String, Object> claims,
      ProviderSettings settings,
      long startMillis,
      long expiryMillis,
      JWK signingKey) {
    this.claims = claims;
    this.startMillis = startMillis;
    this.expiryMillis = expiryMillis;
    this.signingKey = signingKey;
    String userClaim = isUnverified(settings.userClaim()) ? "sub" : settings.userClaim();
    if (!(findClaim(userClaim) instanceof String name)
        || name.isEmpty()
        || name.length() > MAX_USER_LENGTH
        || !isEncodable(name)) {
      throw new CurieException(
          ErrorCode.UNAUTHENTICATED,
          "claim %s of the JWT must have 1 to %d characters".formatted(userClaim, MAX_USER_LENGTH));
    }
    user = name;
    groups =
        listClaimValues(settings.groupsClaim()).stream()
            .filter(Value.StringValue.class::isInstance)
            .map(Value::asString)
            .toList();
  }

  /** A user can choose an {@code email} that the provider has not verified, even another's. */
  private boolean isUnverified(String claim) {
    return String.valueOf(findClaim(claim + "_verified")).equals("false");
  }

  public String getUser() {
    return user;
  }

  public List<String> getGroups() {
    return groups;
  }

  /**
   * Returns the distinct strings and integers of a claim in ascending order; none if it is absent.
   */
  public List<Value> listClaimValues(String name) {
    Object claim = findClaim(name);
    Stream<?> items = claim instanceof List<?> list ? list.stream() : Stream.ofNullable(claim);
    return items
        .filter(item -> item instanceof Long || (item instanceof String text && isEncodable(text)))
        .map(Value::from)
        .distinct()
        .sorted(Value::compareScalars)
        .toList();
  }

  long getStartMillis() {
    return startMillis;
  }

  long getExpiryMillis() {
    return expiryMillis;
  }

  JWK getSigningKey() {
    return signingKey;
  }

  /** A name that no claim has literally is a dotted path, such as {@code realm_access.roles}. */
  private @Nullable Object findClaim(String name) {
    return findMember(claims, name);
  }

  /** A segment may have dots too, as a client's id in {@code resource_access} often has. */
  private static @Nullable Object findMember(Map<?, ?> members, String path) {
    if (members.containsKey(path)) {
      return members.get(path);
    }
    for (int index = path.indexOf('.'); index >= 0; index = path.indexOf('.', index + 1)) {
      Object value =
          members.get(path.substring(0, index)) instanceof Map<?, ?> nested
              ? findMember(nested, path.substring(index + 1))
              : null;
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  private static boolean isEncodable(String text) {
    return UTF_8.newEncoder().canEncode(text);
  }
}

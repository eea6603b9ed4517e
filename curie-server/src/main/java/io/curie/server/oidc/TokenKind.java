package io.curie.server.oidc;

import com.google.common.base.Ascii;
import com.nimbusds.jose.JOSEObjectType;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells a bearer access token from the other JWTs that a provider signs with the same keys. */
final class TokenKind {
  /** Values of Keycloak's claim {@code typ} and of Cognito's {@code token_use}, in lower case. */
  private static final Set<String> OTHER_USES = Set.of("id", "refresh", "offline", "logout");

  private static final Set<String> ID_TOKEN_CLAIMS = Set.of("nonce", "c_hash");

  /** Dex's access tokens have {@code at_hash} and may have {@code nonce}, but none of these. */
  private static final Set<String> LOGIN_CLAIMS = Set.of("amr", "auth_time", "idp", "sid", "ver");

  private static final Set<String> ACCESS_TOKEN_CLAIMS =
      Set.of("scope", "scp", "client_id", "cid", "appid");

  private TokenKind() {}

  /** Returns why a JWT with the header {@code type} is no bearer access token, or null. */
  static @Nullable String findRefusal(@Nullable JOSEObjectType type, Map<String, Object> claims) {
    // RFC 7515 makes the prefix optional, and media types ignore case.
    String mediaType =
        type == null ? "jwt" : Ascii.toLowerCase(type.getType()).replaceFirst("^application/", "");
    if (!mediaType.equals("jwt") && !mediaType.equals("at+jwt")) {
      return "typ must be JWT or at+jwt";
    }
    if (claims.containsKey("cnf")) {
      return "its claim cnf binds it to a sender, so it is no bearer token";
    }
    String use =
        Ascii.toLowerCase(String.valueOf(claims.getOrDefault("typ", claims.get("token_use"))));
    boolean isDeclaredAccessToken = mediaType.equals("at+jwt") || use.equals("bearer");
    boolean hasOnlyIdTokenClaims =
        !Collections.disjoint(
                claims.keySet(), claims.containsKey("at_hash") ? LOGIN_CLAIMS : ID_TOKEN_CLAIMS)
            && Collections.disjoint(claims.keySet(), ACCESS_TOKEN_CLAIMS);
    return OTHER_USES.contains(use) || (hasOnlyIdTokenClaims && !isDeclaredAccessToken)
        ? "it is an ID, refresh or logout token; send the access token"
        : null;
  }
}

package io.curie.server.oidc;

import com.google.common.net.InetAddresses;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The {@code oidc} section of a node's configuration.
 *
 * @param issuer the exact {@code iss} of the provider's JWTs, and the base of its discovery
 *     document
 * @param audience what their {@code aud} must contain
 * @param userClaim names the user in the audit log
 * @param groupsClaim lists the groups whose credentials apply
 * @param caCertificate null to trust the JDK's authorities
 */
public record ProviderSettings(
    URI issuer,
    String audience,
    String userClaim,
    String groupsClaim,
    @Nullable Path caCertificate) {
  public static final String DEFAULT_USER_CLAIM = "sub";
  public static final String DEFAULT_GROUPS_CLAIM = "groups";

  public ProviderSettings withCertificate(Path newCertificate) {
    return new ProviderSettings(issuer, audience, userClaim, groupsClaim, newCertificate);
  }

  /**
   * Parses a URL of the provider.
   *
   * @throws IllegalArgumentException if others could change what it returns
   */
  public static URI parseUrl(String text) {
    URI url = URI.create(text);
    String host = url.getHost();
    boolean isLoopback =
        host != null
            && (host.equals("localhost")
                || (InetAddresses.isUriInetAddress(host)
                    && InetAddresses.forUriString(host).isLoopbackAddress()));
    if (host == null
        || !("https".equals(url.getScheme()) || (isLoopback && "http".equals(url.getScheme())))) {
      throw new IllegalArgumentException("must be an https URL, or an http URL on loopback");
    }
    return url;
  }
}

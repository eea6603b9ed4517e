package io.curie.server.oidc;

import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.ResourceRetriever;
import io.curie.storage.FileSync;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.text.ParseException;
import java.util.Map;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a provider's public keys, and keeps the latest in a file. They never expire, so a node
 * that cannot reach the provider verifies JWTs also after a restart. Its methods block.
 */
final class KeySource {
  private static final Logger LOG = LoggerFactory.getLogger(KeySource.class);
  private static final int TIMEOUT_MILLIS = 2000;
  private static final int MAX_DOCUMENT_BYTES = 1 << 20;
  private static final String ISSUER = "issuer";

  private final String issuer;
  private final Path file;
  private final ResourceRetriever retriever;
  private String savedText = "";

  KeySource(ProviderSettings settings, Path file) throws IOException {
    this.file = file;
    issuer = settings.issuer().toString();
    retriever =
        new DefaultResourceRetriever(
            TIMEOUT_MILLIS,
            TIMEOUT_MILLIS,
            MAX_DOCUMENT_BYTES,
            true,
            createSocketFactory(settings.caCertificate()));
  }

  /** Returns no keys unless the file holds those of this issuer. */
  JWKSet loadKeys() {
    try {
      Map<String, Object> saved = JSONObjectUtils.parse(Files.readString(file));
      return issuer.equals(saved.get(ISSUER)) ? JWKSet.parse(saved) : new JWKSet();
    } catch (NoSuchFileException _) {
      return new JWKSet();
    } catch (IOException | ParseException e) {
      LOG.warn("ignoring {}: {}", file, e.toString());
      return new JWKSet();
    }
  }

  JWKSet fetchKeys() throws IOException, ParseException {
    Map<String, Object> discovery =
        fetchObject(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration");
    if (!issuer.equals(discovery.get(ISSUER))
        || !(discovery.get("jwks_uri") instanceof String url)) {
      throw new IOException("the discovery document lacks jwks_uri or issuer=" + issuer);
    }
    JWKSet keys = JWKSet.parse(fetchObject(url)).toPublicJWKSet();
    if (keys.isEmpty()) {
      throw new IOException("jwks_uri lists no public key");
    }
    return keys;
  }

  void saveKeys(JWKSet keys) throws IOException {
    String text = new JWKSet(keys.getKeys(), Map.of(ISSUER, issuer)).toString();
    if (!text.equals(savedText)) {
      Path temporaryFile = file.resolveSibling(file.getFileName() + ".partial");
      FileSync.syncPath(Files.writeString(temporaryFile, text));
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      FileSync.syncPath(file.toAbsolutePath().resolveSibling("."));
      savedText = text;
    }
  }

  private Map<String, Object> fetchObject(String url) throws IOException, ParseException {
    return JSONObjectUtils.parse(
        retriever.retrieveResource(ProviderSettings.parseUrl(url).toURL()).getContent());
  }

  private static @Nullable SSLSocketFactory createSocketFactory(@Nullable Path caCertificate)
      throws IOException {
    if (caCertificate == null) {
      return null;
    }
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(caCertificate.toFile())
                .build();
    return context.context().getSocketFactory();
  }
}

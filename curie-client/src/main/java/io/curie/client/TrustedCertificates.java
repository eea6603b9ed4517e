package io.curie.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The certificate authorities that a client trusts instead of the JVM's defaults. */
public record TrustedCertificates(List<Certificate> authorities) {
  public TrustedCertificates {
    authorities = List.copyOf(authorities);
  }

  /**
   * Reads every certificate of a PEM file.
   *
   * @throws IOException if {@code file} is unreadable or malformed, or has no certificate
   */
  public static TrustedCertificates read(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      var certificates = CertificateFactory.getInstance("X.509").generateCertificates(input);
      if (certificates.isEmpty()) {
        throw new IOException(file + " has no certificate");
      }
      return new TrustedCertificates(List.copyOf(certificates));
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is not a usable PEM certificate", e);
    }
  }

  /** Returns a context that trusts only these authorities. */
  public SSLContext createSslContext() throws IOException {
    try {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (Certificate authority : authorities) {
        trustStore.setCertificateEntry("authority" + trustStore.size(), authority);
      }
      var trustManagers =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trustManagers.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create a TLS context for the trusted certificates", e);
    }
  }
}

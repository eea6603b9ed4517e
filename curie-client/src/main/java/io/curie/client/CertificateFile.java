package io.curie.client;

import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/** A PEM file of trusted authorities, which a rotation may replace at any time. Thread-safe. */
final class CertificateFile {
  private final Path file;
  private TrustedCertificates certificates;
  private SSLContext sslContext;

  CertificateFile(Path file) throws IOException {
    this.file = file;
    certificates = TrustedCertificates.read(file);
    sslContext = certificates.createSslContext();
  }

  /** Returns a context for the last content of the file that was readable. */
  synchronized SSLContext loadSslContext() {
    try {
      TrustedCertificates current = TrustedCertificates.read(file);
      if (!current.equals(certificates)) {
        sslContext = current.createSslContext();
        certificates = current;
      }
    } catch (IOException e) {
      System.getLogger(CurieClient.class.getName())
          .log(System.Logger.Level.DEBUG, "cannot reload certificateFile=" + file, e);
    }
    return sslContext;
  }
}

package io.curie.server;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.server.net.Endpoint;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CertificateTest {
  private static final String AUTHORITY_NAME = "CN=Curie cluster CA";

  private final Instant tomorrow =
      Instant.now().plus(1, ChronoUnit.DAYS).truncatedTo(ChronoUnit.SECONDS);
  @TempDir private Path directory;
  private NodeConfig config;

  @BeforeEach
  void createConfig() throws IOException {
    config =
        ClusterInitializer.initialize(directory, TestSupport.createSites(1, 3), 2, 1, true)
            .nodes()
            .getFirst()
            .config();
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "host", "authority"})
  void refusesToStartWithCertificateOfAnother(String difference) throws IOException {
    NodeConfig.Tls own = config.tls();
    NodeConfig.Tls other =
        CertificateAuthority.load(directory)
            .issueCertificate("other", List.of("other.invalid"), directory.resolve("other"));
    CertificateAuthority.create(directory.resolve("foreign"));
    NodeConfig.Tls files =
        switch (difference) {
          case "key" ->
              new NodeConfig.Tls(own.caCertificate(), own.certificate(), other.privateKey());
          case "host" -> other;
          default ->
              new NodeConfig.Tls(
                  directory.resolve("foreign/ca.pem"), own.certificate(), own.privateKey());
        };

    assertThatThrownBy(() -> Server.start(config.withTls(files)).close())
        .isInstanceOf(ConfigurationException.class)
        .hasMessageStartingWith("tls: certificate must match private_key");
  }

  @Test
  void reportsExpiryOfCertificateInChain() throws Exception {
    appendCertificate(config.tls().certificate(), AUTHORITY_NAME);
    assertThat(TestSupport.loadTls(config).getCertificateExpiry()).isEqualTo(tomorrow);
  }

  @Test
  void reportsExpiryOfIssuingAuthorityOnly() throws Exception {
    appendCertificate(config.tls().caCertificate(), "CN=Previous CA");
    assertThat(TestSupport.loadTls(config).getCertificateExpiry()).isAfter(tomorrow);

    Files.writeString(config.tls().caCertificate(), "");
    appendCertificate(config.tls().caCertificate(), AUTHORITY_NAME);
    assertThat(TestSupport.loadTls(config).getCertificateExpiry()).isEqualTo(tomorrow);
  }

  @Test
  void loadsCertificateOnceItBecomesValid() throws Exception {
    try (var reloader =
        new CertificateReloader(config.tls(), Endpoint.parse(config.node().peerEndpoint()))) {
      var old = (X509CertificateHolder) readPem(config.tls().certificate());
      PrivateKey authorityKey =
          new JcaPEMKeyConverter()
              .getPrivateKey((PrivateKeyInfo) readPem(directory.resolve("ca-key.pem")));
      Instant start = Instant.now().plusSeconds(3);
      var builder =
          new X509v3CertificateBuilder(
              old.getIssuer(),
              BigInteger.ONE,
              Date.from(start),
              Date.from(tomorrow),
              old.getSubject(),
              old.getSubjectPublicKeyInfo());
      builder.addExtension(old.getExtension(Extension.subjectAlternativeName));
      try (var writer = new JcaPEMWriter(Files.newBufferedWriter(config.tls().certificate()))) {
        writer.writeObject(
            builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKey)));
      }
      reloader.reloadIfChanged();
      Thread.sleep(Duration.between(Instant.now(), start));
      reloader.reloadIfChanged();
      assertThat(reloader.getContexts().getCertificateExpiry()).isEqualTo(tomorrow);
    }
  }

  private static Object readPem(Path file) throws IOException {
    try (var parser = new PEMParser(Files.newBufferedReader(file))) {
      return parser.readObject();
    }
  }

  private void appendCertificate(Path file, String subject) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    var name = new X500Name(subject);
    try (var writer = new JcaPEMWriter(Files.newBufferedWriter(file, APPEND))) {
      writer.writeObject(
          new JcaX509v3CertificateBuilder(
                  name, BigInteger.ONE, new Date(0), Date.from(tomorrow), name, keys.getPublic())
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
    }
  }
}

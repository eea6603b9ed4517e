package io.curie.server;

import io.curie.storage.FileSync;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * The private authority that signs a cluster's node certificates (ECDSA P-256, PEM files). {@code
 * ca.pem} starts with its certificate. During a rotation, that of its successor or predecessor
 * follows.
 */
final class CertificateAuthority {
  static final String CERTIFICATE_FILE = "ca.pem";
  private static final String COMMON_NAME = "Curie cluster CA";
  private static final String KEY_FILE = "ca-key.pem";
  private static final String NODE_CERTIFICATE_FILE = "node.pem";
  private static final String SUCCESSOR_DIRECTORY = ".next-authority";
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  private static final Duration NODE_VALIDITY = Duration.ofDays(825);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);

  private final Path root;
  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  private CertificateAuthority(Path root, X509CertificateHolder certificate, PrivateKey key) {
    this.root = root;
    this.certificate = certificate;
    this.key = key;
  }

  /** Generates an authority and saves it in {@code directory}. */
  static CertificateAuthority create(Path directory) throws IOException {
    return create(directory, COMMON_NAME);
  }

  private static CertificateAuthority create(Path directory, String commonName) throws IOException {
    try {
      KeyPair keys = generateKeys();
      X500Name name = createName(commonName);
      X509v3CertificateBuilder builder =
          createBuilder(name, name, keys, AUTHORITY_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      X509CertificateHolder certificate = sign(builder, keys.getPrivate());
      writePem(directory.resolve(CERTIFICATE_FILE), certificate);
      writePem(directory.resolve(KEY_FILE), new JcaPKCS8Generator(keys.getPrivate(), null));
      return new CertificateAuthority(directory, certificate, keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("the JDK cannot create ECDSA certificates", e);
    }
  }

  /** Loads the authority that {@link #create} saved in {@code directory}. */
  static CertificateAuthority load(Path directory) throws IOException {
    return new CertificateAuthority(
        directory,
        (X509CertificateHolder) readPem(directory.resolve(CERTIFICATE_FILE)),
        new JcaPEMKeyConverter()
            .getPrivateKey((PrivateKeyInfo) readPem(directory.resolve(KEY_FILE))));
  }

  /** Writes a new key, its certificate for {@code hosts}, and the authority's certificate. */
  NodeConfig.Tls issueCertificate(String nodeName, Collection<String> hosts, Path directory)
      throws IOException {
    var names =
        new GeneralNames(
            hosts.stream().map(CertificateAuthority::createHostName).toArray(GeneralName[]::new));
    return issueCertificate(createName(nodeName), names, directory);
  }

  private NodeConfig.Tls issueCertificate(X500Name subject, GeneralNames names, Path directory)
      throws IOException {
    var files =
        new NodeConfig.Tls(
            directory.resolve(CERTIFICATE_FILE),
            directory.resolve(NODE_CERTIFICATE_FILE),
            directory.resolve("node-key.pem"));
    var purposes =
        new ExtendedKeyUsage(
            new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth});
    try {
      KeyPair keys = generateKeys();
      X509v3CertificateBuilder builder =
          createBuilder(certificate.getSubject(), subject, keys, NODE_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, purposes)
              .addExtension(Extension.subjectAlternativeName, false, names)
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate));
      copyTrustedCertificates(directory);
      writePem(files.certificate(), sign(builder, key));
      writePem(files.privateKey(), new JcaPKCS8Generator(keys.getPrivate(), null));
      return files;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("the JDK cannot create ECDSA certificates", e);
    }
  }

  /** Replaces the key and certificate in {@code directory}, and keeps the certificate's names. */
  void reissueCertificate(Path directory) throws IOException {
    var old = (X509CertificateHolder) readPem(directory.resolve(NODE_CERTIFICATE_FILE));
    issueCertificate(old.getSubject(), getHostNames(old), directory);
  }

  /** Returns the names and addresses of the certificate in {@code directory}, if it has one. */
  static List<String> listHosts(Path directory) throws IOException {
    Path file = directory.resolve(NODE_CERTIFICATE_FILE);
    List<String> hosts = new ArrayList<>();
    if (Files.exists(file) && readPem(file) instanceof X509CertificateHolder old) {
      for (GeneralName name : getHostNames(old).getNames()) {
        if (name.getName() instanceof ASN1OctetString address) {
          hosts.add(NetUtil.bytesToIpAddress(address.getOctets()));
        } else if (name.getTagNo() == GeneralName.dNSName) {
          hosts.add(name.getName().toString());
        }
      }
    }
    return hosts;
  }

  private static GeneralNames getHostNames(X509CertificateHolder certificate) {
    return GeneralNames.fromExtensions(
        certificate.getExtensions(), Extension.subjectAlternativeName);
  }

  void copyTrustedCertificates(Path directory) throws IOException {
    PrivateFiles.write(
        directory.resolve(CERTIFICATE_FILE), Files.readString(root.resolve(CERTIFICATE_FILE)));
  }

  boolean hasSuccessor() {
    return Files.exists(root.resolve(SUCCESSOR_DIRECTORY).resolve(KEY_FILE));
  }

  boolean hasPredecessor() throws IOException {
    return !hasSuccessor()
        && !Files.readString(root.resolve(CERTIFICATE_FILE)).equals(formatPem(certificate));
  }

  void addSuccessor() throws IOException {
    Path directory = root.resolve(SUCCESSOR_DIRECTORY);
    CertificateAuthority successor =
        hasSuccessor() ? load(directory) : create(directory, COMMON_NAME + " " + Instant.now());
    writePem(root.resolve(CERTIFICATE_FILE), certificate, successor.certificate);
  }

  void switchToSuccessor() throws IOException {
    if (hasSuccessor()) {
      CertificateAuthority successor = load(root.resolve(SUCCESSOR_DIRECTORY));
      if (!successor.certificate.equals(certificate)) {
        writePem(root.resolve(CERTIFICATE_FILE), successor.certificate, certificate);
      }
      Files.move(
          successor.root.resolve(KEY_FILE), root.resolve(KEY_FILE), StandardCopyOption.ATOMIC_MOVE);
      FileSync.syncPath(root);
    }
  }

  void removePredecessor() throws IOException {
    writePem(root.resolve(CERTIFICATE_FILE), certificate);
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
      throws GeneralSecurityException, IOException {
    Instant start = Instant.now().minus(CLOCK_SKEW);
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            new Time(Date.from(start)),
            new Time(Date.from(start.plus(validity))),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder builder, PrivateKey key)
      throws OperatorCreationException {
    return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
  }

  private static X500Name createName(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
  }

  private static GeneralName createHostName(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static void writePem(Path file, Object... contents) throws IOException {
    PrivateFiles.write(file, formatPem(contents));
  }

  private static String formatPem(Object... contents) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      for (Object content : contents) {
        writer.writeObject(content);
      }
    }
    return text.toString();
  }

  private static Object readPem(Path file) throws IOException {
    try (var parser = new PEMParser(new StringReader(Files.readString(file)))) {
      return parser.readObject();
    }
  }
}

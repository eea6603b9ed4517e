package io.curie.server.net;

import com.google.common.base.Throwables;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** TLS for each role of a node. Netty uses BoringSSL if it is available, and the JDK otherwise. */
public final class TlsContexts {
  private volatile SslContext clientAcceptor;
  private volatile SslContext peerAcceptor;
  private volatile SslContext peerDialer;
  private volatile Instant certificateExpiry;

  /**
   * Loads the PEM files.
   *
   * @throws IllegalArgumentException naming a file that is missing or malformed
   */
  public TlsContexts(Path caCertificate, Path certificate, Path privateKey) throws IOException {
    File authority = caCertificate.toFile();
    File chain = certificate.toFile();
    File key = privateKey.toFile();
    // One read for both acceptors, since checkOwnCertificate tests only the second.
    SslContextBuilder acceptorBuilder = SslContextBuilder.forServer(chain, key);
    clientAcceptor = acceptorBuilder.protocols("TLSv1.3", "TLSv1.2").build();
    peerAcceptor =
        acceptorBuilder
            .protocols("TLSv1.3")
            .trustManager(authority)
            .clientAuth(ClientAuth.REQUIRE)
            .build();
    peerDialer =
        SslContextBuilder.forClient()
            .protocols("TLSv1.3")
            .keyManager(chain, key)
            .trustManager(authority)
            .endpointIdentificationAlgorithm("HTTPS")
            .build();
    certificateExpiry =
        computeExpiry(readCertificates(certificate), readCertificates(caCertificate));
  }

  /**
   * Runs the handshake between two nodes in memory, with this node's files at both ends.
   *
   * @throws IllegalArgumentException if the private key does not match the certificate, or if that
   *     is expired, untrusted or not valid for the host of {@code ownEndpoint}
   */
  public void checkOwnCertificate(Endpoint ownEndpoint) {
    var dialer = new EmbeddedChannel();
    var acceptor = new EmbeddedChannel();
    try {
      secureInboundPeer(acceptor);
      secureOutboundPeer(dialer, ownEndpoint);
      while (!dialer.outboundMessages().isEmpty()) {
        forwardMessages(dialer, acceptor);
        forwardMessages(acceptor, dialer);
      }
    } catch (DecoderException e) {
      throw new IllegalArgumentException(
          "certificate must match private_key, chain to ca_certificate, and be valid now for host %s: %s"
              .formatted(ownEndpoint.host(), Throwables.getRootCause(e).getMessage()),
          e);
    } finally {
      for (EmbeddedChannel channel : List.of(dialer, acceptor)) {
        channel.close();
        channel.releaseOutbound();
      }
    }
  }

  /** Makes new connections use the certificates of {@code other}. Thread-safe. */
  public void replaceWith(TlsContexts other) {
    clientAcceptor = other.clientAcceptor;
    peerAcceptor = other.peerAcceptor;
    peerDialer = other.peerDialer;
    certificateExpiry = other.certificateExpiry;
  }

  private static void forwardMessages(EmbeddedChannel source, EmbeddedChannel destination) {
    while (!source.outboundMessages().isEmpty()) {
      destination.writeInbound(source.outboundMessages().remove());
    }
  }

  private static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (CertificateException e) {
      throw new IllegalArgumentException(file + " is not a list of certificates", e);
    }
  }

  /** Ignores the authorities that did not issue {@code chain}, such as one being replaced. */
  private static Instant computeExpiry(
      List<X509Certificate> chain, List<X509Certificate> authorities) {
    Optional<X509Certificate> issuer =
        authorities.stream()
            .filter(
                authority ->
                    authority
                        .getSubjectX500Principal()
                        .equals(chain.getLast().getIssuerX500Principal()))
            .max(Comparator.comparing(X509Certificate::getNotAfter));
    return Stream.concat(chain.stream(), issuer.stream())
        .map(member -> member.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Returns the earliest expiry among the node's certificate, its chain and its authority. */
  public Instant getCertificateExpiry() {
    return certificateExpiry;
  }

  public void secureClientConnection(Channel channel) {
    channel.pipeline().addFirst(clientAcceptor.newHandler(channel.alloc()));
  }

  /** Demands a certificate that the cluster's authority signed. */
  public void secureInboundPeer(Channel channel) {
    channel.pipeline().addFirst(peerAcceptor.newHandler(channel.alloc()));
  }

  /** Demands a certificate that the cluster's authority signed for the host of {@code peer}. */
  public void secureOutboundPeer(Channel channel, Endpoint peer) {
    channel.pipeline().addFirst(peerDialer.newHandler(channel.alloc(), peer.host(), peer.port()));
  }
}

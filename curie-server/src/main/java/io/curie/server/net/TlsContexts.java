package io.curie.server.net;

import io.netty.channel.Channel;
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

/** TLS for each role of a node. Netty uses BoringSSL if it is available, and the JDK otherwise. */
public final class TlsContexts {
  private final SslContext clientAcceptor;
  private final SslContext peerAcceptor;
  private final SslContext peerDialer;
  private final Instant certificateExpiry;

  /**
   * Loads the PEM files.
   *
   * @throws IllegalArgumentException naming a file that is missing or malformed
   */
  public TlsContexts(Path caCertificate, Path certificate, Path privateKey) throws IOException {
    File authority = caCertificate.toFile();
    File chain = certificate.toFile();
    File key = privateKey.toFile();
    clientAcceptor =
        SslContextBuilder.forServer(chain, key).protocols("TLSv1.3", "TLSv1.2").build();
    peerAcceptor =
        SslContextBuilder.forServer(chain, key)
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
    try (InputStream input = Files.newInputStream(certificate)) {
      var parsed =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      certificateExpiry = parsed.getNotAfter().toInstant();
    } catch (CertificateException e) {
      throw new IllegalArgumentException(certificate + " does not start with a certificate", e);
    }
  }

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

package io.curie.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.server.net.Endpoint;
import io.curie.server.net.TlsContexts;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Loads a node's TLS files while its private key is being replaced. */
@Timeout(120)
final class CertificateRaceTest {
  private static final Endpoint ENDPOINT = new Endpoint("127.0.0.1", 1);

  @Test
  void checkedContextsAlsoServeClients(@TempDir Path directory) throws Exception {
    var nodes =
        ClusterInitializer.initialize(directory, TestSupport.createSites(1, 3), 4, 1, true).nodes();
    NodeConfig config = nodes.getFirst().config();
    Path keyFile = config.tls().privateKey();
    List<byte[]> keys =
        List.of(
            Files.readAllBytes(nodes.getLast().config().tls().privateKey()),
            Files.readAllBytes(keyFile));
    var isDone = new AtomicBoolean();
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<?> replacer =
          executor.submit(
              () -> {
                while (!isDone.get()) {
                  for (byte[] key : keys) {
                    Files.move(
                        Files.write(directory.resolve("next.pem"), key), keyFile, ATOMIC_MOVE);
                  }
                }
                return null;
              });
      try {
        int acceptedCount = 0;
        while (acceptedCount < 20
            && !replacer.isDone()
            && !Thread.currentThread().isInterrupted()) {
          TlsContexts tls = TestSupport.loadTls(config);
          if (isAccepted(tls)) {
            verifyClientHandshake(tls);
            acceptedCount++;
          }
        }
      } finally {
        isDone.set(true);
      }
      replacer.get();
    }
  }

  private static boolean isAccepted(TlsContexts tls) {
    try {
      tls.checkOwnCertificate(ENDPOINT);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private static void verifyClientHandshake(TlsContexts tls) {
    var client = new EmbeddedChannel();
    var server = new EmbeddedChannel();
    tls.secureClientConnection(server);
    tls.secureOutboundPeer(client, ENDPOINT);
    while (!client.outboundMessages().isEmpty()) {
      server.writeInbound(client.outboundMessages().remove());
      while (!server.outboundMessages().isEmpty()) {
        client.writeInbound(server.outboundMessages().remove());
      }
    }
    assertThat(server.pipeline().get(SslHandler.class).handshakeFuture().isSuccess()).isTrue();
    client.finishAndReleaseAll();
    server.finishAndReleaseAll();
  }
}

package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.cli.api.ClusterFile;
import io.curie.client.TrustedCertificates;
import io.curie.server.NodeConfig;
import io.curie.server.Server;
import io.curie.support.FreePorts;
import io.curie.support.Polling;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replaces the keys of a running site of three nodes with TLS. */
@Timeout(300)
final class KeyRotationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Map<Path, Server> SERVERS = new LinkedHashMap<>();

  @TempDir private static Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    int port = FreePorts.findRange(6);
    String nodes = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 2, port + 4);
    execute("init --partitions 4 --shards 1 --site site0=" + nodes).assertSuccess();
    for (Path file : ClusterFile.read(directory).listConfigFiles(directory)) {
      SERVERS.put(file, Server.start(NodeConfig.read(file)));
    }
    execute("table create cases").assertSuccess();
  }

  @AfterAll
  static void stopCluster() {
    SERVERS.values().parallelStream().forEach(Server::close);
  }

  @Test
  void authorityIsReplacedWithoutARestart() throws IOException {
    Path oldAuthority = Files.copy(directory.resolve("ca.pem"), directory.resolve("old-ca.pem"));
    execute("rotate authority switch").assertFailure(2, "the next stage is add");
    for (String stage : List.of("add", "add", "switch", "switch", "finish")) {
      execute("rotate authority " + stage).assertSuccess();
      if (stage.equals("switch")) {
        for (Path file : SERVERS.keySet()) {
          URI url = URI.create(NodeConfig.read(file).getClientUrl());
          Polling.waitUntil(
              url + " has a new certificate", TIMEOUT, () -> !isTrusted(url, oldAuthority));
        }
      }
      execute("update cases authority --increment count=1").assertSuccess();
    }

    assertThat(directory.resolve("site0/node0/ca.pem"))
        .content()
        .doesNotContain(Files.readString(oldAuthority));
    restartNodes();
  }

  @Test
  void secretIsReplacedNodeByNodeAndKeepsDataAndBackups() throws IOException {
    execute("update cases secret --set status=open").assertSuccess();
    execute("backup create " + directory.resolve("backups")).assertSuccess();
    String context = execute("get cases secret").parseJson().path("context").asText();
    String update = "update cases secret --increment count=1 --context=" + context;
    for (String stage : List.of("add", "switch")) {
      execute("rotate secret " + stage).assertSuccess();
      restartNodes();
      execute(update).assertSuccess();
    }
    execute("rotate secret add").assertFailure(2, "the next stage is finish");
    execute("rotate secret finish").assertSuccess();
    restartNodes();

    execute(update).assertFailure(2, "context is not from a read");
    assertThat(execute("get cases secret").parseJson().at("/fields/count").asInt()).isEqualTo(2);
    execute("backup restore " + directory.resolve("backups")).assertSuccess();
  }

  private static boolean isTrusted(URI url, Path authority) throws IOException {
    var factory = TrustedCertificates.read(authority).createSslContext().getSocketFactory();
    try (var socket = (SSLSocket) factory.createSocket(url.getHost(), url.getPort())) {
      socket.startHandshake();
      return true;
    } catch (SSLHandshakeException _) {
      return false;
    }
  }

  /** A node becomes ready only if it can connect to a node that has not restarted yet. */
  private static void restartNodes() throws IOException {
    for (Map.Entry<Path, Server> entry : SERVERS.entrySet()) {
      entry.getValue().close();
      NodeConfig config = NodeConfig.read(entry.getKey());
      entry.setValue(Server.start(config));
      execute("update cases restarts --increment count=1 --url " + config.getClientUrl())
          .assertSuccess();
    }
  }

  private static CommandResult execute(String command) {
    return CommandResult.execute(command + " -d " + directory);
  }
}

package io.curie.server;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.runtime.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The settings that a new node gets from an existing one. */
final class NewNodeConfigTest {
  @TempDir private Path directory;

  @ParameterizedTest(name = "listen_host={0} host={1}")
  @CsvSource({"10.0.0.1, e4,", "10.0.0.1, e1, 10.0.0.1", "0.0.0.0, e4, 0.0.0.0", "::, e4, ::"})
  void listenHostIsKeptOnlyIfTheNewMachineCanBindIt(
      String listenHost, String host, @Nullable String expected) throws IOException {
    NodeConfig template = NodeConfig.read(createFile("listen_host: '" + listenHost + "'\n"));

    NodeConfig added =
        ClusterInitializer.addNode(directory, template, 0, createNode(3, host)).config();

    assertThat(added.listenHost()).isEqualTo(expected);
  }

  @Test
  void dialOverridesAreKeptOnlyWithinASite() throws IOException {
    Path file = createFile("dial_overrides: [{site: east, node: 0, endpoint: 'tunnel:7101'}]\n");

    NodeConfig sibling =
        ClusterInitializer.addNode(directory, NodeConfig.read(file), 0, createNode(3, "e4"))
            .config();
    var west = new ClusterConfig.Site("west", List.of(createNode(0, "w1")));
    NodeConfig remote =
        ClusterInitializer.addSite(directory, List.of(file), west).getFirst().config();

    assertThat(sibling.dialOverrides()).hasSize(1);
    assertThat(remote.dialOverrides()).isEmpty();
  }

  private Path createFile(String settings) throws IOException {
    var east = new ClusterConfig.Site("east", List.of(createNode(0, "e1")));
    Path file =
        ClusterInitializer.initialize(directory, List.of(east), 4, 1, /* useTls= */ true)
            .nodes()
            .getFirst()
            .file();
    return Files.writeString(file, settings, APPEND);
  }

  private static ClusterConfig.Node createNode(int id, String host) {
    return new ClusterConfig.Node(
        id, host, host + ":" + (7101 + 2 * id), host + ":" + (7100 + 2 * id));
  }
}

package io.curie.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SmallSiteTest {
  @Test
  void siteOfOneNodeIsAConfigurationError(@TempDir Path directory) throws IOException {
    String node = "{id: 0, zone: a, peer_endpoint: '127.0.0.1:1', client_endpoint: '127.0.0.1:2'}";
    // The data directory is a file, so that no version of the server starts in this process.
    String text =
        """
        site: east
        node: %s
        data_directory: curie.yaml
        cluster:
          secret: "%s"
          partition_count: 8
          shard_count: 1
          sites: [{name: east, nodes: [%s]}]
        """
            .formatted(node, "5e".repeat(32), node);
    NodeConfig config = NodeConfig.read(Files.writeString(directory.resolve("curie.yaml"), text));

    assertThatThrownBy(() -> Server.start(config))
        .isInstanceOf(ConfigurationException.class)
        .hasMessage("cluster.sites[0].nodes: lists 1, but a site needs at least 3 nodes");
  }
}

package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.cli.api.Json;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.NodeId;
import io.curie.cli.dev.RunOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class SingleNodeSiteTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void sitesOfOneNodeReplicateAndKeepATableThroughARestart() throws IOException {
    try (DevCluster cluster = DevCluster.create(directory, ClusterShape.of(2, 1))) {
      cluster.start(RunOptions.SMALL);
      runBenchmark("--split 1");

      cluster.stop();
      cluster.start(RunOptions.SMALL);

      runBenchmark("--split 0 --reuse-table");
      assertThatThrownBy(() -> cluster.addNode(new NodeId(0, 1)))
          .hasMessageContaining("a development site of one node cannot get more nodes");
    }
  }

  private void runBenchmark(String options) throws IOException {
    Path report = directory.resolve("report.json");
    CommandResult.execute(
            "bench -d %s --json %s --workload registry --table cases --records 300 --warmup 0 --duration 1 --rate 200 %s"
                .formatted(directory, report, options))
        .assertSuccess();
    assertThat(Json.parse(Files.readString(report)).path("phases"))
        .isNotEmpty()
        .allSatisfy(phase -> assertThat(phase.get("error_count")).hasToString("0"));
  }
}

package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.cli.api.Json;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code curie check} for about two rounds of faults, on five sites of three processes. */
@Timeout(900)
final class HistoryCheckTest {
  @Test
  void historyUnderFaultsKeepsEveryPromise(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    try (DevCluster cluster = DevCluster.create(directory, ClusterShape.of(5, 3))) {
      cluster.start(RunOptions.SMALL);
      CommandResult result =
          CommandResult.execute(
              "check -d %1$s --seed 1 --duration 30 --clients 3 --json %1$s/report.json --history %1$s/history.jsonl"
                  .formatted(directory));
      assertThat(result.exitCode()).as("%s%s", result.errors(), result.output()).isZero();
    }
    assertThat(Json.parse(Files.readString(directory.resolve("report.json"))).path("verdicts"))
        // Only the faults of --membership test the first two, and only --reverts the third.
        .filteredOn(
            verdict -> !verdict.path("promise").asText().matches("FIRST_SYNC|SITE_FAILOVER|REVERT"))
        .isNotEmpty()
        .allSatisfy(
            verdict ->
                assertThat(verdict.path("assertion_count").asLong())
                    .as("%s", verdict)
                    .isPositive());
  }

  @Test
  void revertsUnderFaultsLeaveOnlyTheWritesOfUsers(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    try (DevCluster cluster = DevCluster.create(directory, ClusterShape.of(2, 3))) {
      cluster.start(RunOptions.SMALL);
      CommandResult result =
          CommandResult.execute(
              "check -d %s --seed 1 --duration 15 --clients 1 --faults split,kill --reverts"
                  .formatted(directory));
      assertThat(result.exitCode()).as("%s%s", result.errors(), result.output()).isZero();
      assertThat(result.output()).containsPattern("REVERT +[1-9]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"site_failover", "site_drain"})
  void clientLeavesASiteAndReturns(
      String fault, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    try (DevCluster cluster = DevCluster.create(directory, ClusterShape.of(2, 3))) {
      cluster.start(RunOptions.SMALL);
      CommandResult result =
          CommandResult.execute(
              "check -d %s --seed 1 --duration 15 --clients 1 --faults %s"
                  .formatted(directory, fault));
      assertThat(result.exitCode()).as("%s%s", result.errors(), result.output()).isZero();
      assertThat(result.output()).containsPattern("SITE_FAILOVER +[1-9]");
    }
  }
}

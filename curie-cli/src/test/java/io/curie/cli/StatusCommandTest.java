package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.cli.api.Json;
import org.junit.jupiter.api.Test;

final class StatusCommandTest {
  @Test
  void asksToRetireAFormerIncarnation() {
    assertThat(StatusCommand.formatStatus(Json.parse("{\"former_incarnation_sites\": [\"west\"]}")))
        .contains("tombstones", "`curie site retire west`");
  }

  @Test
  void namesFullSyncs() {
    String status =
        """
        {"partitions": {"change_index_percent": 62, "change_index_dropped_count": 3},
         "peers": [{"catch_up": {"state": "transferring", "round": 2, "full_sync_count": 5}}]}
        """;
    assertThat(StatusCommand.formatStatus(Json.parse(status)))
        .contains(
            "change index is 62% full",
            "needs a full sync of 3 partitions",
            "transferring, round 2, full sync of 5 partitions");
  }

  @Test
  void showsCatchUpProgressAndUnknownValues() {
    String status =
        """
        {"site": "east", "state": "degraded", "epoch": 7, "coordinator": 0,
         "partitions": {"count": 12, "available_count": 11, "moving_count": 0, "backlog_bytes": 1536},
         "nodes": [{"id": 0, "state": "up", "endpoint": "e1:7100", "zone": "a", "replica_count": 13,
                    "leader_count": null, "release": "0.3.0"}],
         "peers": [{"site": "west", "link": "up", "lag_ms": 61500, "backlog_epochs": 40, "catch_up":
                    {"state": "transferring", "percent": 25, "bytes": 3145728, "remaining_s": 9,
                     "slowest_node": 2}},
                   {"site": "north", "link": "down", "lag_ms": null, "catch_up": null}]}
        """;
    assertThat(StatusCommand.formatStatus(Json.parse(status)))
        .isEqualTo(
            """
            Site east is degraded, at epoch 7
            Partitions: 11 of 12 available, 0 moving; backlog 1.5 KiB

            NODE  STATE  ENDPOINT  ZONE  REPLICAS  LEADERS  RELEASE  ROLE
            0     up     e1:7100   a     13        -        0.3.0    coordinator

            PEER   LINK  LAG     BACKLOG (EPOCHS)  CATCH-UP
            west   up    61.5 s  40                transferring, 25%, 3.0 MiB, 9 s left, waits for node 2
            north  down  -       -\
            """);
  }

  @Test
  void namesTheSlowestStageOfAHighLag() {
    String status =
        """
        {"peers": [{"lag_ms": 7000, "slowest_stage": "sent", "lag_stages":
                    [{"stage": "ended", "node": null}, {"stage": "sent", "node": 4}]},
                   {"lag_ms": 300, "slowest_stage": "ended", "lag_stages": [{"stage": "ended"}]}]}
        """;
    assertThat(StatusCommand.formatStatus(Json.parse(status)))
        .contains("7.0 s (to be sent on node 4)")
        .doesNotContain("ended");
  }

  @Test
  void namesTheOutageOfAnotherSiteAndWarnings() {
    String status =
        """
        {"warnings": [{"code": "zone_loss", "message": "Zone a holds the majority."}],
         "peers": [{"site": "west", "outage": {"partitions": [3, 4, 5, 9], "nodes_to_start": [1, 2]}}]}
        """;
    assertThat(StatusCommand.formatStatus(Json.parse(status)))
        .contains(
            "Site west does not replicate, because its partitions 3-5, 9 have no majority. Start its nodes 1, 2.",
            "Warning: Zone a holds the majority.");
  }
}

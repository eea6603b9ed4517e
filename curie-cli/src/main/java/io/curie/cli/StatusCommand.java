package io.curie.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.text.TextTable;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Print a site's nodes, partitions and replication state.")
final class StatusCommand extends SiteCommand {
  private static final String UNKNOWN = "-";
  private static final long MAX_IDLE_LAG_MILLIS = 2500;

  @Option(names = "--json", description = "Print the document of GET /v1/status.")
  private boolean json;

  @Override
  void run() throws IOException {
    JsonNode status = send(ApiRequest.getStatus());
    printResult(json ? status : formatStatus(status));
    JsonNode partitions = status.path("partitions");
    if (partitions.path("available_count").asInt() < partitions.path("count").asInt()) {
      throw new ApiException(
          503, "no_quorum", "some partitions of the site have no known majority");
    }
  }

  static String formatStatus(JsonNode status) {
    JsonNode partitions = status.path("partitions");
    var sections = new StringJoiner(System.lineSeparator().repeat(2));
    sections.add(
        "Site %s is %s, at epoch %s%nPartitions: %s of %s available, %s moving; backlog %s"
            .formatted(
                getText(status, "site"),
                getText(status, "state"),
                getText(status, "epoch"),
                getText(partitions, "available_count"),
                getText(partitions, "count"),
                getText(partitions, "moving_count"),
                formatBytes(partitions.path("backlog_bytes"))));
    describeAvailability(status, sections);
    if (partitions.path("change_index_percent").asInt() > 0) {
      sections.add(
          "The fullest change index is %s%% full. Beyond 100%%, a site that lags needs a full sync."
              .formatted(getText(partitions, "change_index_percent")));
    }
    if (partitions.path("change_index_dropped_count").asInt() > 0) {
      sections.add(
          "A site that lags needs a full sync of %s partitions, whose change indexes overflowed."
              .formatted(getText(partitions, "change_index_dropped_count")));
    }
    JsonNode scrub = status.path("scrub");
    if (scrub.path("replica_mismatch_count").asInt() + scrub.path("index_mismatch_count").asInt()
        > 0) {
      sections.add(
          "Scrub: %s replica and %s index mismatches in the last 24 hours"
              .formatted(
                  getText(scrub, "replica_mismatch_count"),
                  getText(scrub, "index_mismatch_count")));
    }
    if (status.path("awaiting_first_sync").asBoolean()) {
      sections.add(
          "This site has not had its first sync, so it refuses clients; see `curie site open --help`.");
    }
    for (JsonNode site : status.path("former_incarnation_sites")) {
      sections.add(
          "The tombstones of deleted records are kept for a former incarnation of %1$s. Once its writes are restored or given up, run `curie site retire %1$s`."
              .formatted(site.asText()));
    }
    for (JsonNode peer : status.path("peers")) {
      JsonNode stall = peer.path("stall");
      if (stall.isObject()) {
        sections.add(
            "Replication from %s has stalled: cause %s, in %s partitions on the nodes %s."
                .formatted(
                    getText(peer, "site"),
                    getText(stall, "cause"),
                    getText(stall, "partition_count"),
                    stall.path("nodes")));
      }
    }
    for (JsonNode node : status.path("nodes")) {
      List<String> peers =
          node.path("relayed_links")
              .valueStream()
              .map(link -> "node %s of %s".formatted(getText(link, "node"), getText(link, "site")))
              .toList();
      if (!peers.isEmpty()) {
        sections.add(
            "Node %s has a cut or slow link to %s; other nodes relay its messages."
                .formatted(getText(node, "id"), String.join(", ", peers)));
      }
    }
    sections.add(tabulateNodes(status).toString());
    if (!status.path("peers").isEmpty()) {
      sections.add(tabulatePeers(status).toString());
    }
    return sections.toString();
  }

  private static void describeAvailability(JsonNode status, StringJoiner sections) {
    Stream.concat(Stream.of(status), status.path("peers").valueStream())
        .filter(site -> site.path("outage").isObject())
        .forEach(site -> sections.add(describeOutage(site)));
    if (status.path("catching_up").isObject()) {
      sections.add(
          "After its outage, this site is catching up with %s: %s%%. It serves, but clients should use other sites."
              .formatted(
                  joinElements(status.at("/catching_up/sites")),
                  status.at("/catching_up/percent")));
    }
    if (getText(status, "availability").equals("drained")) {
      sections.add("This site is drained. `curie site resume` lets its clients return.");
    }
    status
        .path("warnings")
        .forEach(warning -> sections.add("Warning: " + getText(warning, "message")));
  }

  private static String describeOutage(JsonNode site) {
    JsonNode nodeIds = site.at("/outage/nodes_to_start");
    RangeSet<Integer> partitions = TreeRangeSet.create();
    site.at("/outage/partitions")
        .forEach(
            partition ->
                partitions.add(Range.closedOpen(partition.asInt(), partition.asInt() + 1)));
    return "Site %s does not replicate, because its partitions %s have no majority. %s"
        .formatted(
            getText(site, "site"),
            partitions.asRanges().stream()
                .map(StatusCommand::formatRange)
                .collect(Collectors.joining(", ")),
            nodeIds.isEmpty()
                ? "Check its recovering nodes."
                : "Start its nodes " + joinElements(nodeIds) + ".");
  }

  private static String formatRange(Range<Integer> range) {
    int last = range.upperEndpoint() - 1;
    return range.lowerEndpoint() == last
        ? String.valueOf(last)
        : range.lowerEndpoint() + "-" + last;
  }

  private static String joinElements(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
  }

  private static TextTable tabulateNodes(JsonNode status) {
    var table =
        new TextTable(
            "NODE", "STATE", "ENDPOINT", "ZONE", "REPLICAS", "LEADERS", "RELEASE", "ROLE");
    for (JsonNode node : status.path("nodes")) {
      String memberRole = node.path("control_member").asBoolean() ? "control member" : "";
      table.addRow(
          getText(node, "id"),
          getText(node, "state")
              + (node.path("rebuild_in_s").asInt() > 0
                  ? " (rebuild in " + getText(node, "rebuild_in_s") + " s)"
                  : "")
              + (node.path("disk_full").asBoolean() ? " (disk full)" : "")
              + (node.path("recovering").asBoolean() ? " (recovering)" : "")
              + (node.path("diverged").asBoolean() ? " (diverged: salvage the site)" : "")
              + (getText(node, "state").equals("up") && node.path("weight_percent").asInt(100) < 100
                  ? " (reduced load)"
                  : "")
              + (node.path("drained").asBoolean() ? " (drained)" : ""),
          getText(node, "endpoint"),
          getText(node, "zone"),
          getText(node, "replica_count"),
          getText(node, "leader_count"),
          getText(node, "release"),
          node.path("id").equals(status.path("coordinator")) ? "coordinator" : memberRole);
    }
    return table;
  }

  private static TextTable tabulatePeers(JsonNode status) {
    var table = new TextTable("PEER", "LINK", "LAG", "BACKLOG (EPOCHS)", "CATCH-UP");
    for (JsonNode peer : status.path("peers")) {
      JsonNode lagMillis = peer.path("lag_ms");
      table.addRow(
          getText(peer, "site"),
          getText(peer, "link")
              + (List.of("ready", UNKNOWN).contains(getText(peer, "availability"))
                  ? ""
                  : " (" + getText(peer, "availability") + ")"),
          lagMillis.isNumber()
              ? String.format(Locale.ROOT, "%.1f s", lagMillis.asDouble() / 1000)
                  + (lagMillis.asLong() > MAX_IDLE_LAG_MILLIS ? describeSlowestStage(peer) : "")
              : UNKNOWN,
          getText(peer, "backlog_epochs"),
          describeCatchUp(peer));
    }
    return table;
  }

  private static String describeSlowestStage(JsonNode peer) {
    return peer.path("lag_stages")
        .valueStream()
        .filter(stage -> stage.path("stage").equals(peer.path("slowest_stage")))
        .map(
            stage ->
                " (to be %s%s)"
                    .formatted(
                        getText(stage, "stage"),
                        stage.hasNonNull("node") ? " on node " + getText(stage, "node") : ""))
        .collect(Collectors.joining());
  }

  private static String describeCatchUp(JsonNode peer) {
    var parts = new StringJoiner(", ");
    JsonNode catchUp = peer.path("catch_up");
    if (catchUp.isObject()) {
      parts.add(getText(catchUp, "state"));
    }
    if (catchUp.path("round").asInt() > 1) {
      parts.add("round " + getText(catchUp, "round"));
    }
    if (catchUp.path("full_sync_count").asInt() > 0) {
      parts.add("full sync of " + getText(catchUp, "full_sync_count") + " partitions");
    }
    if (catchUp.hasNonNull("percent")) {
      parts.add(getText(catchUp, "percent") + "%").add(formatBytes(catchUp.path("bytes")));
    }
    if (catchUp.hasNonNull("remaining_s")) {
      parts.add(getText(catchUp, "remaining_s") + " s left");
    }
    if (catchUp.hasNonNull("slowest_node")) {
      parts.add("waits for node " + getText(catchUp, "slowest_node"));
    }
    if (peer.path("sending_catch_up").asBoolean()) {
      parts.add("sending");
    }
    return parts.toString();
  }

  private static String getText(JsonNode object, String name) {
    return object.hasNonNull(name) ? object.path(name).asText() : UNKNOWN;
  }

  private static String formatBytes(JsonNode byteCount) {
    return byteCount.isNumber() ? TextTable.formatBytes(byteCount.asLong()) : UNKNOWN;
  }
}

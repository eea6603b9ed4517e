package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import io.curie.storage.wal.MemoryDisk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each surviving node has a corrupt frame before acknowledged writes. */
final class SalvageAfterGapTest {
  private final ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(2, 3, 1, 1, Tuning.DEFAULT));
  private final Backups backups = new Backups(sites.cluster, new AdminCalls(sites.cluster));

  @ParameterizedTest(name = "isDiskFull={0}, survivorCount={1}")
  @CsvSource({"false, 1", "true, 1", "false, 2"})
  void writesAfterTheGapAreSavedAsEstimates(boolean isDiskFull, int survivorCount) {
    for (String key : List.of("unchanged", "counted", "deleted")) {
      sites.update(0, key, Update.builder().increment("count", 1));
    }
    sites.update(0, "damaged", Update.builder().set("status", "open"));
    deleteOnlyLostEntry();
    sites.update(0, "counted", Update.builder().increment("count", 20));
    sites.delete(0, "deleted");
    sites.update(1, "edited", Update.builder().set("status", "open").set("name", "A"));
    sites.runSeconds(2);
    sites.isolate(1);
    for (String status : List.of("closed", "reopened")) {
      var found = (Response.Found) sites.call(0, new Request.Get(TABLE, "edited", null));
      sites.update(
          0,
          "edited",
          Update.builder()
              .set("status", status)
              .context(found.record().context())
              .require(Requirement.UNCHANGED));
      Update stale =
          Update.builder()
              .set("status", "stale")
              .context(found.record().context())
              .require(Requirement.UNCHANGED)
              .build();
      assertThat(sites.call(0, new Request.UpdateRecord(TABLE, "edited", stale, null)))
          .isInstanceOf(Response.Failure.class);
    }
    sites.update(0, "plain", Update.builder().set("status", "open"));
    for (String status : List.of("closed", "reopened")) {
      var found = (Response.Found) sites.call(0, new Request.Get(TABLE, "plain", null));
      sites.update(
          0, "plain", Update.builder().set("status", status).context(found.record().context()));
    }
    deleteAfterAnUnreadWrite();
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);
    sites.runSeconds(0.1);
    nodes.forEach(SimulatedNode::crash);
    for (SimulatedNode survivor : nodes.subList(0, survivorCount)) {
      MemoryDisk log = survivor.getLogDisk(0);
      for (String name : log.listFiles()) {
        int offset = Bytes.indexOf(log.readFile(name), "damaged".getBytes(UTF_8));
        if (offset >= 0) {
          log.corrupt(name, offset);
        }
      }
      survivor.setDiskFull(isDiskFull);
      survivor.start();
    }
    sites.runSeconds(3);

    Map<String, Value> stop = backups.admin().call(0, "salvage.stop", Map.of());

    assertThat(stop)
        .containsEntry(
            "detached_nodes",
            Value.from(IntStream.range(0, survivorCount).mapToObj(List::of).toList()));
    Map<String, Object> estimates = new TreeMap<>();
    backups
        .tryRead(0, "salvage.read", stop, _ -> Map.of("node", 0, "detached", true))
        .partitions()
        .getFirst()
        .records()
        .forEach(
            (key, record) ->
                estimates.put(
                    key.getKey(),
                    record.isPresent()
                        ? RecordBody.fromBytes(record.render(null, List.of())).fields()
                        : "absent"));
    assertThat(Value.from(estimates))
        .isEqualTo(
            Value.from(
                Map.of(
                    "counted",
                    Map.of("count", 21),
                    "damaged",
                    Map.of("lab", "positive"),
                    "deleted",
                    "absent",
                    "filler",
                    Map.of("count", 9),
                    "spared",
                    Map.of("lab", "positive"),
                    "plain",
                    Map.of("status", "reopened"),
                    "edited",
                    Map.of("status", "reopened", "name", "A"))));
  }

  @Test
  void repeatedRevocationSparesALaterTokenOfItsName() {
    var operator = new SiteOperator(sites, 0);
    operator.execute(
        "credential.create", Map.of("name", "lab", "role", "read", "token_hash", "a".repeat(64)));
    sites.runSeconds(3);
    sites.isolate(1);
    new SiteOperator(sites, 1).execute("credential.revoke", Map.of("name", "lab"));
    List<String> lineages =
        backups.createBackup(1).partitions().getFirst().records().keySet().stream()
            .filter(key -> key.getKey().startsWith("revocation/"))
            .map(key -> key.getKey().replace("revocation/", ""))
            .toList();

    operator.execute("credential.revoke", Map.of("lineages", lineages));
    assertThat(operator.listTokenStates()).isEmpty();
    operator.execute(
        "credential.create", Map.of("name", "lab", "role", "read", "token_hash", "b".repeat(64)));
    operator.execute("credential.revoke", Map.of("lineages", lineages));

    assertThat(operator.listTokenStates()).containsExactly("lab=valid");
  }

  private void deleteAfterAnUnreadWrite() {
    sites.update(0, "spared", Update.builder().set("status", "open"));
    // More writes than the refused and lost entries, which leave each dot in doubt.
    IntStream.range(0, 9)
        .forEach(_ -> sites.update(0, "filler", Update.builder().increment("count", 1)));
    sites.update(0, "spared", Update.builder().set("name", "B"));
    var read = (Response.Found) sites.call(0, new Request.Get(TABLE, "spared", null));
    sites.update(0, "spared", Update.builder().set("lab", "positive"));
    assertThat(
            sites.call(
                0,
                new Request.DeleteRecord(
                    TABLE, "spared", read.record().context(), Requirement.NONE, false, null)))
        .isInstanceOf(Response.Written.class);
  }

  /** Deletes with a context that observes only the entry that the log loses. */
  private void deleteOnlyLostEntry() {
    var lostRead = (Response.Found) sites.call(0, new Request.Get(TABLE, "damaged", null));
    sites.update(0, "damaged", Update.builder().set("lab", "positive"));
    var delete = new Request.DeleteRecord(TABLE, "damaged", lostRead.record().context(), null);
    assertThat(sites.call(0, delete)).isInstanceOf(Response.Written.class);
  }
}

package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent edits that users of other replicated stores have reported as lost or unbounded. */
final class MergeScenarioTest {
  private static final int CLIENT_COUNT = 7;

  @Test
  void clientsThatRewriteWithTheirContextsCauseNoSiblingExplosion() {
    var sites = new ScriptedCluster(1, 2, Tuning.DEFAULT);
    sites.update(0, "k", Update.builder().set("f", 10_000));
    byte[][] contexts = new byte[CLIENT_COUNT][];
    Arrays.fill(contexts, readRecord(sites).context());
    int earlySize = 0;
    for (int step = 1; step <= 1000 * CLIENT_COUNT; step++) {
      int client = step % CLIENT_COUNT;
      sites.update(0, "k", Update.builder().set("f", 10_000 + step).context(contexts[client]));
      RecordData record = readRecord(sites);
      contexts[client] = record.context();
      assertThat(record.decodeBody().conflicts().values())
          .allSatisfy(values -> assertThat(values).hasSizeLessThanOrEqualTo(CLIENT_COUNT));
      int size = record.body().length + record.context().length;
      earlySize = step <= 200 ? size : earlySize;
      assertThat(size).isLessThanOrEqualTo(earlySize);
    }
    sites.update(0, "k", Update.builder().set("f", 0).context(readRecord(sites).context()));
    assertThat(sites.awaitQuiescence().get("k").conflicts()).isEmpty();
  }

  @Test
  void statusNamesARebuiltSiteForAsLongAsTombstonesWaitForIt() {
    var sites = new ScriptedCluster(3, 2, Tuning.DEFAULT);
    var operator = new SiteOperator(sites, 0);
    sites.update(0, "deleted", Update.builder().set("status", "open"));
    assertThat(operator.getStatus("former_incarnation_sites").asList()).isEmpty();
    sites.cluster.wipeSite(1);
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.runSeconds(10);
    sites.delete(0, "deleted");
    sites.runSeconds(30);
    assertThat(operator.execute("verify", Map.of())).containsEntry("tombstone_count", Value.of(1));
    for (int site = 0; site < 2; site++) {
      assertThat(new SiteOperator(sites, site).getStatus("former_incarnation_sites").asList())
          .containsExactly(Value.of("site1"));
    }

    SiteOperations.retireFormerIncarnations(sites.cluster, 1);
    sites.runSeconds(30);

    assertThat(operator.execute("verify", Map.of())).containsEntry("tombstone_count", Value.of(0));
    assertThat(operator.getStatus("former_incarnation_sites").asList()).isEmpty();
  }

  @Test
  void tombstoneRemainsOnlyUntilEachSiteHasTheDelete() {
    var sites = new ScriptedCluster(3, 2, Tuning.DEFAULT);
    var operator = new SiteOperator(sites, 0);
    sites.update(1, "with-counter", Update.builder().increment("f", 5));
    sites.update(1, "without-counter", Update.builder().set("f", 5));
    sites.awaitQuiescence();
    sites.isolate(0);
    sites.delete(0, "with-counter");
    sites.delete(0, "without-counter");
    sites.runSeconds(30);
    assertThat(operator.execute("verify", Map.of())).containsEntry("tombstone_count", Value.of(2));

    sites.heal();
    sites.runSeconds(30);
    assertThat(operator.execute("verify", Map.of())).containsEntry("tombstone_count", Value.of(0));
  }

  @Test
  void typeChangeConcurrentWithAnIncrementKeepsBothEdits() {
    var sites = new ScriptedCluster(2, 3, Tuning.DEFAULT);
    sites.update(0, "k", Update.builder().increment("f", 5));
    sites.awaitQuiescence();
    sites.isolate(2);
    sites.update(0, "k", Update.builder().unset("f"));
    sites.update(0, "k", Update.builder().add("f", "fever"));
    sites.update(2, "k", Update.builder().increment("f", 2));
    sites.heal();
    assertThat(sites.awaitQuiescence().get("k").conflicts().get(FieldPath.parse("f")))
        .extracting(RecordBody.Candidate::value)
        .containsExactly(Value.from(List.of("fever")), Value.of(2));
    sites.update(2, "next", Update.builder().set("status", "open"));
    assertThat(sites.awaitQuiescence()).containsKey("next");
  }

  @Test
  void incrementConcurrentWithAnUnsetBringsBackOnlyItself() {
    var sites = new ScriptedCluster(3, 2, Tuning.DEFAULT);
    sites.update(0, "k", Update.builder().increment("f", 10));
    sites.awaitQuiescence();
    sites.isolate(0);
    sites.update(1, "k", Update.builder().unset("f"));
    sites.update(0, "k", Update.builder().increment("f", 1));
    sites.runSeconds(5);
    sites.heal();
    assertThat(sites.awaitQuiescence().get("k").fields().get("f")).isEqualTo(Value.of(1));
  }

  @ParameterizedTest(name = "requireContext={0}")
  @NullSource
  @ValueSource(booleans = false)
  void laterDeclarationDuringASplitDoesNotWeakenRequireContext(Boolean requireContext) {
    var sites = new ScriptedCluster(5, 2, Tuning.DEFAULT);
    sites.isolate(0);
    sites.call(0, new Request.PutTable("visits", true));
    sites.runSeconds(5);
    sites.call(1, new Request.PutTable("visits", requireContext));
    sites.heal();
    sites.awaitQuiescence();
    assertRequireContext(sites, true);

    sites.call(1, new Request.PutTable("visits", false));
    sites.awaitQuiescence();
    assertRequireContext(sites, false);
  }

  /** Each record takes about 60 MB of heap, over all replicas, logs and messages. */
  @Test
  void largestRecordsDoNotBlockASmallOneAfterASplit() {
    int recordCount = Integer.getInteger("largeRecordCount", 12);
    String value = "x".repeat(Limits.MAX_RECORD_BYTES - 32);
    var sites = new ScriptedCluster(4, 2, Tuning.DEFAULT);
    sites.isolate(0);
    for (int index = 0; index < recordCount; index++) {
      sites.update(0, "k" + index, Update.builder().set("f", value));
    }
    sites.update(0, "small", Update.builder().set("f", "x"));
    sites.runSeconds(5);
    sites.heal();
    new SiteOperator(sites, 1).waitUntil(_ -> sites.get(1, "small") != null);
    for (int index = 0; index < recordCount; index++) {
      assertThat(Value.of(value).equals(sites.get(1, "k" + index).fields().get("f"))).isTrue();
    }
  }

  private static RecordData readRecord(ScriptedCluster sites) {
    return ((Response.Found) sites.call(0, new Request.Get(ScriptedCluster.TABLE, "k", null)))
        .record();
  }

  private static void assertRequireContext(ScriptedCluster sites, boolean expected) {
    for (int site = 0; site < 2; site++) {
      assertThat(sites.call(site, new Request.GetTable("visits")))
          .isEqualTo(new Response.TableInfo("visits", expected));
    }
  }
}

package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Imports under faults. A row with conflicts is several deltas, of which no site shows only some.
 */
final class ImportScenarioTest {
  private static final int ROW_COUNT = 200;
  private static final RecordContent CONTENT =
      new RecordContent(
          new TreeMap<>(
              Map.of(
                  FieldPath.of("lab"),
                  IntStream.range(0, 5)
                      .mapToObj(
                          index ->
                              TypedValue.plain(
                                  Value.from(Map.of("result", index + "x".repeat(200)))))
                      .toList(),
                  FieldPath.of("lab", "result"),
                  List.of(TypedValue.plain(Value.of("0" + "x".repeat(200)))))),
          false);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void rowsStayWholeThroughLostMessagesCrashesAndACatchUp(long seed) {
    var sites = new ScriptedCluster(seed, 2, ScriptedCluster.SMALL_BOUNDS);
    var random = new Random(seed);
    List<String> writtenKeys = new ArrayList<>();
    Set<RecordContent> reads = new HashSet<>();
    sites.addPacketFaults(0.02);

    for (int index = 0; index < ROW_COUNT; index++) {
      String key = "case-" + index;
      var row = new RecordImport(RecordImport.Mode.CREATE, CONTENT);
      sites.cluster.submit(
          0,
          new Request.ImportRecord(TABLE, key, row, null, null),
          response -> {
            if (response instanceof Response.Written) {
              writtenKeys.add(key);
            }
          });
      submitScan(sites, index % 2, reads);
      sites.runSeconds(random.nextDouble(0.1));
      if (index % 70 == 30) {
        SimulatedNode node = sites.cluster.getNodes(0).get(random.nextInt(3));
        node.crash();
        node.start();
      } else if (index == ROW_COUNT / 4) {
        sites.isolate(0);
      }
    }
    sites.heal();

    assertThat(sites.awaitQuiescence().keySet()).containsAll(writtenKeys);
    submitScan(sites, 1, reads);
    sites.cluster.awaitResponses();
    assertThat(writtenKeys).hasSizeGreaterThan(ROW_COUNT / 2);
    assertThat(reads).containsOnly(CONTENT);
  }

  @Test
  void exportOfALostSiteIsPreviewedIfItsWritesWereReplicated() {
    assertThat(previewExportOfLostSite(/* isReplicated= */ true))
        .isInstanceOf(Response.ImportPreviews.class);
  }

  @Test
  void rowWithALostWriteIsRefusedByItself() {
    assertThat(previewExportOfLostSite(/* isReplicated= */ false))
        .isInstanceOfSatisfying(
            Response.ImportPreviews.class,
            result ->
                assertThat(result.previews().getFirst().outcome())
                    .isEqualTo(ImportPreview.Outcome.INVALID_CONTEXT));
  }

  private static Response previewExportOfLostSite(boolean isReplicated) {
    var sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
    sites.update(0, "case", Update.builder().set("name", "Ann"));
    sites.awaitQuiescence();
    if (!isReplicated) {
      sites.isolate(1);
    }
    sites.update(1, "case", Update.builder().set("status", "open"));
    var read = (Response.Found) sites.call(1, new Request.Get(TABLE, "case", null));
    sites.runSeconds(2);
    sites.cluster.getNodes(1).forEach(SimulatedNode::wipe);
    sites.cluster.getNodes(1).forEach(SimulatedNode::start);
    sites.heal();
    sites.awaitConvergence();
    SiteOperations.retireFormerIncarnations(sites.cluster, 1);
    sites.runSeconds(3); // The sites agree on the retired incarnation's last epoch.

    var export = new RecordImport.Export(1, List.of(), RecordContent.EMPTY);
    var row = new RecordImport(RecordImport.Mode.EDIT, CONTENT, List.of(), export);
    var write = new Request.ImportRecord(TABLE, "case", row, read.record().context(), null);
    return sites.cluster.call(0, new Request.PreviewImports(TABLE, List.of(write)));
  }

  private static void submitScan(ScriptedCluster sites, int site, Set<RecordContent> reads) {
    sites.cluster.submit(
        site,
        new Request.Scan(TABLE, ROW_COUNT, null, null),
        response -> {
          if (response instanceof Response.RecordPage page) {
            page.records().forEach(record -> reads.add(record.decodeContent()));
          }
        });
  }
}

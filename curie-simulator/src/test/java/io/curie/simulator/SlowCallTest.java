package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read takes its replica 6 s, which exceeds the 4 s for which a gateway retries. */
final class SlowCallTest {
  private static final int NODE_COUNT = 4;

  @ParameterizedTest(name = "secondsBeforeCrash={0}")
  @ValueSource(ints = {1, 5})
  void readOutlastsTheCrashOfAnyOtherNode(int secondsBeforeCrash) {
    for (int crashedIndex = 0; crashedIndex < NODE_COUNT - 1; crashedIndex++) {
      var sites = new ScriptedCluster(1, ClusterSettings.of(1, NODE_COUNT, 4, 1, Tuning.DEFAULT));
      List<SimulatedNode> nodes = sites.cluster.getNodes(0);
      nodes.get(crashedIndex).setMinWorkerNanos(Duration.ofSeconds(6).toNanos());
      List<Response> responses = new ArrayList<>();
      for (int partition = 0; partition < 4; partition++) {
        nodes.getLast().submit(createPreview(sites.findKey(partition)), responses::add);
      }
      sites.runSeconds(secondsBeforeCrash);

      nodes.get(crashedIndex).crash();
      sites.runSeconds(5);

      assertThat(responses).hasSize(4).filteredOn(Response.Failure.class::isInstance).isEmpty();
    }
  }

  /** The row is so large that the replica's worker thread evaluates it. */
  private static Request createPreview(String key) {
    var note = TypedValue.plain(Value.of("x".repeat(1 << 20)));
    var content =
        new RecordContent(
            new TreeMap<>(Map.of(FieldPath.of("note"), List.of(note))),
            /* deletedConcurrently= */ false);
    var row = new RecordImport(RecordImport.Mode.CREATE, content);
    return new Request.PreviewImports(
        Schema.TABLE, List.of(new Request.ImportRecord(Schema.TABLE, key, row, null, null)));
  }
}

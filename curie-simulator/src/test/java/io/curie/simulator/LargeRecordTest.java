package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writes and reads more than the smallest heap holds at once. */
final class LargeRecordTest {
  private static final String VALUE = "x".repeat(1 << 20);
  private static final Tuning TUNING =
      Tuning.forHeap(128 << 20, Duration.ofDays(1), Tuning.DEFAULT.feedRetention());
  private static final List<String> KEYS = IntStream.range(0, 30).mapToObj(i -> "k" + i).toList();

  private final ScriptedCluster sites = new ScriptedCluster(1, 1, TUNING);

  @Test
  void pagesThatEndAtTheSizeLimitOmitNothing() {
    byte[] feedCursor = readChanges(null).cursor();
    KEYS.forEach(key -> sites.update(0, key, Update.builder().set("f", VALUE)));

    List<String> scannedKeys = new ArrayList<>();
    byte[] cursor = null;
    do {
      var page = (Response.RecordPage) sites.call(0, new Request.Scan(TABLE, 100, cursor, null));
      assertThat(page.records()).hasSizeBetween(1, 10);
      page.records().stream().map(RecordData::key).forEach(scannedKeys::add);
      cursor = page.cursor();
    } while (cursor != null);
    assertThat(scannedKeys).containsExactlyInAnyOrderElementsOf(KEYS);

    List<String> changedKeys = new ArrayList<>();
    for (var page = readChanges(feedCursor);
        !page.changes().isEmpty();
        page = readChanges(page.cursor())) {
      assertThat(page.changes()).hasSizeLessThanOrEqualTo(10);
      page.changes().forEach(change -> changedKeys.add(change.key()));
    }
    assertThat(changedKeys).containsExactlyInAnyOrderElementsOf(KEYS);
  }

  /** Each gateway admits its own budget, so together they exceed that of a shard's log. */
  @Test
  void unappliedWritesAreBoundedOverAllPartitionsOfAShard() {
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);
    List<Response> responses = new ArrayList<>();
    Update update = Update.builder().set("f", VALUE).build();
    nodes.forEach(node -> node.setSyncNanos(Duration.ofMillis(400).toNanos()));
    for (int index = 0; index < 54; index++) {
      nodes
          .get(index % 3)
          .submit(new Request.UpdateRecord(TABLE, "k" + index, update, null), responses::add);
      sites.runSeconds(0.005);
    }
    nodes.forEach(node -> node.setSyncNanos(sites.cluster.getSettings().syncNanos()));
    sites.runSeconds(5);

    List<Response> refusals =
        responses.stream().filter(Response.Failure.class::isInstance).toList();
    assertThat(responses).hasSize(54);
    assertThat(refusals)
        .isNotEmpty()
        .containsOnly(
            new Response.Failure(
                ErrorCode.OVERLOADED, "the shard's log has too many pending writes"));
    sites.update(0, "k0", Update.builder().set("f", VALUE));
  }

  private Response.ChangePage readChanges(byte[] cursor) {
    return (Response.ChangePage) sites.call(0, new Request.ReadChanges(TABLE, 100, cursor, 0));
  }
}

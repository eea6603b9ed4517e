package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index by_area sorts by age at first, and in the opposite order after its replacement. */
final class IndexReplacementTest {
  private static final int RECORD_COUNT = 3000;
  private static final String FIRST_BY_AGE = "k0";
  private static final String FIRST_BY_ONSET = "k" + (RECORD_COUNT - 1);

  private final ScriptedCluster sites = new ScriptedCluster(1, 2, Tuning.DEFAULT);

  @BeforeEach
  void loadRecords() {
    List<Request.RecordWrite> writes =
        IntStream.range(0, RECORD_COUNT)
            .<Request.RecordWrite>mapToObj(
                id ->
                    new Request.UpdateRecord(
                        TABLE,
                        "k" + id,
                        Update.builder().set("area", 1).set("age", id).set("onset", -id).build(),
                        null))
            .toList();
    sites.call(0, new Request.Bulk(TABLE, writes, null));
    defineIndex("area", "age");
    sites.runSeconds(10);
  }

  private void defineIndex(String... fields) {
    assertThat(
            sites.call(
                0, new Request.PutIndex(TABLE, "by_area", FieldPath.parseAll(List.of(fields)))))
        .isEqualTo(new Response.Done());
  }

  private Response queryPage(SimulatedNode node, byte[] cursor) {
    return sites.call(
        node,
        new Request.Query(
            TABLE, "by_area", Where.equal("area", 1), Order.ASCENDING, 1, cursor, null));
  }

  /** Returns the first key of each page that {@code node} answers in the next seconds. */
  private List<String> listFirstKeys(SimulatedNode node) {
    assertThat(sites.cluster.getEvents().runUntil(node::acceptsRequests, Duration.ofSeconds(60)))
        .isTrue();
    return IntStream.range(0, 100)
        .mapToObj(
            _ -> {
              sites.runSeconds(0.05);
              return queryPage(node, null);
            })
        .filter(Response.QueryPage.class::isInstance)
        .map(page -> ((Response.QueryPage) page).keys().getFirst())
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void nodeThatMissedTheSwitchAnswersFromTheSuccessor(int site) {
    SimulatedNode node = sites.cluster.getNodes(site).getLast();
    node.crash();
    defineIndex("area", "onset");
    sites.runSeconds(90);
    node.setCpuSlowdown(50);
    node.start();

    assertThat(listFirstKeys(node)).isNotEmpty().containsOnly(FIRST_BY_ONSET);
  }

  @Test
  void nodeThatMissedADropAnswersFromTheNewIndex() {
    SimulatedNode node = sites.cluster.getNodes(0).getLast();
    node.crash();
    sites.call(0, new Request.DropIndex(TABLE, "by_area"));
    defineIndex("area", "onset");
    sites.runSeconds(10);
    node.setCpuSlowdown(50);
    node.start();

    assertThat(listFirstKeys(node)).isNotEmpty().containsOnly(FIRST_BY_ONSET);
  }

  @Test
  void losingDefinitionServesUntilTheWinnerIsBuilt() {
    sites.call(0, new Request.DropIndex(TABLE, "by_area"));
    sites.runSeconds(5);
    sites.isolate(0);
    defineIndex("area", "age");
    sites.call(
        1, new Request.PutIndex(TABLE, "by_area", FieldPath.parseAll(List.of("area", "onset"))));
    sites.runSeconds(10);
    SimulatedNode node = sites.cluster.getNodes(0).getFirst();
    byte[] cursor = ((Response.QueryPage) queryPage(node, null)).cursor();
    sites.heal();
    sites.runSeconds(20);

    assertThat(((Response.QueryPage) queryPage(node, null)).keys()).containsExactly(FIRST_BY_ONSET);
    assertThat(queryPage(node, cursor)).isInstanceOf(Response.QueryPage.class);
  }

  @Test
  void cursorOutlastsTwoReplacements() {
    SimulatedNode node = sites.cluster.getNodes(1).getFirst();
    var first = (Response.QueryPage) queryPage(node, null);
    assertThat(first.keys()).containsExactly(FIRST_BY_AGE);
    for (String field : List.of("onsat", "onset")) {
      defineIndex("area", field);
      sites.runSeconds(10);
    }

    assertThat(((Response.QueryPage) queryPage(node, first.cursor())).keys()).containsExactly("k1");
    assertThat(((Response.QueryPage) queryPage(node, null)).keys()).containsExactly(FIRST_BY_ONSET);
  }

  @Test
  void cursorOfAFormerDefinitionOutlastsRestarts() {
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);
    byte[] cursor = ((Response.QueryPage) queryPage(nodes.getFirst(), null)).cursor();
    defineIndex("area", "onset");
    sites.runSeconds(35); // A restart from an earlier checkpoint would see the switch again.

    for (SimulatedNode node : nodes) {
      node.crash();
      node.start();
      sites.runSeconds(5);
      assertThat(queryPage(node, cursor))
          .isInstanceOfSatisfying(
              Response.QueryPage.class, page -> assertThat(page.keys()).containsExactly("k1"));
    }
  }

  @Test
  void cursorExpiresAtANodeThatAloneRetainsItsDefinition() {
    SimulatedNode node = sites.cluster.getNodes(0).getFirst();
    byte[] cursor = ((Response.QueryPage) queryPage(node, null)).cursor();
    defineIndex("area", "onset");
    sites.runSeconds(35);
    node.crash();
    sites.runSeconds(40);
    node.start();

    for (int count = 0; count < 80; count++) {
      sites.runSeconds(1);
      if (node.acceptsRequests() && queryPage(node, cursor) instanceof Response.Failure failure) {
        assertThat(failure.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
      }
    }
    assertThat(queryPage(node, cursor)).isInstanceOf(Response.Failure.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cursorOfAFormerDefinitionExpires(boolean isDropped) {
    SimulatedNode node = sites.cluster.getNodes(0).getFirst();
    byte[] cursor = ((Response.QueryPage) queryPage(node, null)).cursor();
    if (isDropped) {
      sites.call(0, new Request.DropIndex(TABLE, "by_area"));
    }
    defineIndex("onset", "area");
    sites.runSeconds(70);

    assertThat(((Response.Failure) queryPage(node, cursor)).code())
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void snapshotOutlastsTheReplacementOfItsIndex() {
    byte[] snapshot =
        ((Response.SnapshotInfo) sites.call(0, new SnapshotRequest.Open(600))).snapshot();
    defineIndex("area", "onset");
    sites.runSeconds(70);

    assertThat(
            sites.call(
                0,
                new SnapshotRequest.Read(
                    snapshot, new Request.Count(TABLE, "by_area", Where.ALL, null))))
        .isInstanceOf(Response.Counts.class);
  }

  @Test
  void snapshotKeepsTheOrderAndCursorsOfTheDefinitionThatServedAtItsOpening() {
    defineIndex("area", "onset");
    sites.runSeconds(10);
    byte[] snapshot = openSnapshot();
    var first = (Response.QueryPage) sites.call(0, readPage(snapshot, null));
    defineIndex("area", "age");
    sites.runSeconds(70);

    assertThat(first.keys()).containsExactly(FIRST_BY_ONSET);
    for (SimulatedNode node : sites.cluster.getNodes(0)) {
      assertThat(((Response.QueryPage) sites.call(node, readPage(snapshot, first.cursor()))).keys())
          .containsExactly("k" + (RECORD_COUNT - 2));
    }
  }

  @Test
  void snapshotOutlastsTheDropsOfItsIndexAndTable() {
    byte[] snapshot = openSnapshot();
    assertThat(sites.call(0, new Request.DropIndex(TABLE, "by_area")))
        .isEqualTo(new Response.Done());
    sites.runSeconds(5);
    assertThat(((Response.QueryPage) sites.call(0, readPage(snapshot, null))).keys())
        .containsExactly(FIRST_BY_AGE);

    List<Request.RecordWrite> deletes =
        IntStream.range(0, RECORD_COUNT)
            .<Request.RecordWrite>mapToObj(
                id -> new Request.DeleteRecord(TABLE, "k" + id, null, Requirement.NONE, true, null))
            .toList();
    sites.call(0, new Request.Bulk(TABLE, deletes, null));
    sites.runSeconds(5);
    new SiteOperator(sites, 0).execute("table.drop", Map.of("table", TABLE));
    sites.runSeconds(70);

    var get = new Request.Get(TABLE, FIRST_BY_AGE, null);
    assertThat(((Response.Failure) sites.call(0, get)).code()).isEqualTo(ErrorCode.UNKNOWN_TABLE);
    for (SimulatedNode node : sites.cluster.getNodes(0)) {
      assertThat(sites.call(node, new SnapshotRequest.Read(snapshot, get)))
          .isInstanceOf(Response.Found.class);
      assertThat(((Response.QueryPage) sites.call(node, readPage(snapshot, null))).keys())
          .containsExactly(FIRST_BY_AGE);
    }
  }

  @Test
  void snapshotReadsSucceedWhileAnotherSitesDropArrives() {
    sites.call(0, new Request.PutTable("visits", false));
    sites.call(
        0, new Request.UpdateRecord("visits", "k", Update.builder().set("a", 1).build(), null));
    var read = new SnapshotRequest.Read(openSnapshot(), new Request.Get("visits", "k", null));
    sites.call(0, new Request.DeleteRecord("visits", "k", null, Requirement.NONE, true, null));
    sites.runSeconds(5);
    sites.cluster.submit(
        1, new Request.Admin("table.drop", Value.from(Map.of("table", "visits"))), _ -> {});

    List<Response> responses = new ArrayList<>();
    for (int round = 0; round < 2000; round++) {
      sites.cluster.getNodes(0).forEach(node -> sites.cluster.submit(node, read, responses::add));
      sites.runSeconds(0.002);
    }

    assertThat(responses).hasOnlyElementsOfType(Response.Found.class);
    assertThat(((Response.Failure) sites.call(0, new Request.Get("visits", "k", null))).code())
        .isEqualTo(ErrorCode.UNKNOWN_TABLE);
  }

  @Test
  void snapshotKeepsItsAnswerThroughTheSwitchToAConcurrentDefinition() {
    sites.isolate(1);
    for (int site = 0; site < 2; site++) {
      List<FieldPath> fields = FieldPath.parseAll(List.of("area", site == 0 ? "age" : "onset"));
      sites.call(site, new Request.PutIndex(TABLE, "raced", fields));
    }
    sites.runSeconds(10);
    sites.update(1, "marker", Update.builder().set("area", 2));
    // The switch waits for the answer of a paused node.
    sites.cluster.getNodes(0).getLast().setPaused(true);
    sites.cluster.getNodes(1).getLast().setPaused(true);
    sites.runSeconds(10);
    sites.heal();
    var query =
        new Request.Query(TABLE, "raced", Where.equal("area", 1), Order.ASCENDING, 1, null, null);
    record Answer(int site, Request read, List<String> keys) {}
    List<Answer> answers = new ArrayList<>();
    while (sites.get(0, "marker") == null) {
      sites.runSeconds(0.001);
    }
    for (int round = 0; round < 6; round++) {
      int site = round % 2;
      if (sites.call(site, new SnapshotRequest.Open(600)) instanceof Response.SnapshotInfo info) {
        var read = new SnapshotRequest.Read(info.snapshot(), query);
        if (sites.call(site, read) instanceof Response.QueryPage page) {
          answers.add(new Answer(site, read, page.keys()));
        }
      }
    }
    sites.runSeconds(20);

    assertThat(answers)
        .isNotEmpty()
        .allSatisfy(
            answer ->
                assertThat(sites.call(answer.site(), answer.read()))
                    .isInstanceOfSatisfying(
                        Response.QueryPage.class,
                        page -> assertThat(page.keys()).isEqualTo(answer.keys())));
  }

  private byte[] openSnapshot() {
    return ((Response.SnapshotInfo) sites.call(0, new SnapshotRequest.Open(600))).snapshot();
  }

  private static Request readPage(byte[] snapshot, byte[] cursor) {
    return new SnapshotRequest.Read(
        snapshot,
        new Request.Query(
            TABLE, "by_area", Where.equal("area", 1), Order.ASCENDING, 1, cursor, null));
  }
}

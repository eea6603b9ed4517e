package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests through whole sites in which most partitions are not on the gateway's shard. */
final class RoutingTest {
  private static final String TABLE = "cases";
  private static final List<FieldPath> PATIENT = List.of(FieldPath.of("patient"));

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, ClusterSettings.of(2, 7, 28, 2, Tuning.DEFAULT));
  private final Random random = new Random(1);

  @BeforeEach
  void createTable() {
    assertThat(cluster.startNodes()).isTrue();
    call(0, new Request.PutTable(TABLE, false), Response.Done.class);
    call(0, new Request.PutIndex(TABLE, "by_patient", PATIENT), Response.Done.class);
    runSeconds(3);
  }

  @Test
  void pagesAndWritesSurviveCrashes() {
    List<String> expected = IntStream.range(0, 120).mapToObj(id -> "case" + id).toList();
    expected.forEach(key -> write(0, key, Update.builder().set("patient", 1)));
    List<String> keys = new ArrayList<>();
    byte[] cursor = null;
    do {
      cluster.getNodes(0).get(random.nextInt(7)).crash();
      IntStream.range(0, 10)
          .forEach(id -> write(0, "other" + id, Update.builder().increment("n", 1)));
      var page = call(0, createLookup(TABLE, 1, 20, cursor), Response.QueryPage.class);
      keys.addAll(page.keys());
      cursor = page.cursor();
      assertThat(cluster.startNodes()).isTrue();
      runSeconds(3);
    } while (cursor != null);

    assertThat(keys).containsExactlyInAnyOrderElementsOf(expected);
    for (int id = 0; id < 10; id++) {
      var found = call(0, new Request.Get(TABLE, "other" + id, null), Response.Found.class);
      assertThat(found.record().decodeBody().fields().get("n").asLong()).isEqualTo(6);
    }
  }

  @Test
  void multiGetShowsNoEffectWithoutItsCauseInEitherSite() {
    List<String> keys = List.of("a", "b", "c", "d", "e");
    keys.forEach(key -> write(0, key, Update.builder().set("step", keys.indexOf(key))));
    runSeconds(1);
    startWriteChain(keys, keys.size());

    for (int round = 0; round < 200; round++) {
      var steps =
          call(round % 2, new Request.MultiGet(TABLE, keys, null), Response.Records.class)
              .records()
              .stream()
              .mapToLong(record -> record.decodeBody().fields().get("step").asLong())
              .summaryStatistics();
      assertThat(steps.getMax() - steps.getMin()).isEqualTo(keys.size() - 1);
    }
  }

  @Test
  void versionCarriesAWriteToAnotherSite() {
    byte[] feedCursor =
        call(1, new Request.ReadChanges(TABLE, 10, null, 0), Response.ChangePage.class).cursor();
    cluster.getNetwork().cut((from, to) -> from.site() != to.site());
    byte[] version = write(0, "case", Update.builder().set("patient", 7)).version();
    var lookup = new Request.After(List.of(version), createLookup(TABLE, 7, 10, null));
    assertThat(call(1, lookup, Response.Failure.class).code()).isEqualTo(ErrorCode.SITE_BEHIND);

    cluster.getNetwork().heal();

    assertThat(call(1, lookup, Response.QueryPage.class).keys()).containsExactly("case");
    var changes = new Request.ReadChanges(TABLE, 10, feedCursor, 0);
    assertThat(call(1, changes, Response.ChangePage.class).changes())
        .extracting(Response.Change::key)
        .containsExactly("case");
    assertThat(call(0, changes, Response.Failure.class).code())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void lookupsAndCountsMissNothingOlderThanASecondWhileNodesCrash() {
    int patientCount = 240;
    int[] checkedCount = {0};
    for (int patient = 0; patient < patientCount; patient++) {
      if (patient % 60 == 20) {
        cluster.getNodes(0).get(random.nextInt(7)).crash();
      } else if (patient % 60 == 40) {
        assertThat(cluster.startNodes()).isTrue();
      }
      write(0, "case" + patient, Update.builder().set("patient", patient));
      int expectedPatient = patient;
      cluster
          .getEvents()
          .schedule(
              Duration.ofSeconds(1).toNanos(),
              () -> {
                for (int round = 0; round < 10; round++) {
                  cluster.submit(
                      0,
                      createLookup(TABLE, expectedPatient, 10, null),
                      response -> {
                        if (response instanceof Response.QueryPage page) {
                          assertThat(page.keys()).containsExactly("case" + expectedPatient);
                          checkedCount[0]++;
                        }
                      });
                }
                cluster.submit(
                    0,
                    new Request.Count(TABLE, "by_patient", Where.ALL, null),
                    response -> {
                      if (response instanceof Response.Counts counts) {
                        assertThat(counts.count()).isGreaterThan(expectedPatient);
                      }
                    });
              });
      cluster.getEvents().runFor(Duration.ofMillis(50));
    }
    runSeconds(3);

    assertThat(checkedCount[0]).isGreaterThan(8 * patientCount);
  }

  @Test
  void lookupMissesNoNewWriteWhileNoLeaderIsLate() {
    List<SimulatedNode> nodes = cluster.getNodes(0);
    for (int patient = 0; patient < 20; patient++) {
      cluster.getEvents().runFor(Duration.ofMillis(200));
      write(0, "case" + patient, Update.builder().set("patient", patient));
      Request lookup = createLookup(TABLE, patient, 10, null);

      for (SimulatedNode gateway : List.of(nodes.getFirst(), nodes.getLast())) {
        assertThat(((Response.QueryPage) cluster.call(gateway, lookup)).keys())
            .containsExactly("case" + patient);
      }
    }
  }

  private void startWriteChain(List<String> keys, int step) {
    Update update = Update.builder().set("step", step).build();
    var request = new Request.UpdateRecord(TABLE, keys.get(step % keys.size()), update, null);
    cluster
        .getNodes(0)
        .getFirst()
        .submit(
            request, _ -> cluster.getEvents().schedule(1, () -> startWriteChain(keys, step + 1)));
  }

  private static Request createLookup(String table, int patient, int limit, byte[] cursor) {
    return new Request.Query(
        table, "by_patient", Where.equal("patient", patient), Order.ANY, limit, cursor, null);
  }

  private Response.Written write(int site, String key, Update.Builder update) {
    return call(
        site, new Request.UpdateRecord(TABLE, key, update.build(), null), Response.Written.class);
  }

  private <R extends Response> R call(int site, Request request, Class<R> responseType) {
    List<SimulatedNode> nodes =
        cluster.getNodes(site).stream().filter(SimulatedNode::isRunning).toList();
    List<Response> responses = new ArrayList<>();
    nodes.get(random.nextInt(nodes.size())).submit(request, responses::add);
    cluster.getEvents().runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(30));
    assertThat(responses).singleElement().isInstanceOf(responseType);
    return responseType.cast(responses.getFirst());
  }

  private void runSeconds(int seconds) {
    cluster.getEvents().runFor(Duration.ofSeconds(seconds));
  }
}

package io.curie.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.bench.measure.Clock;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.RecordBodyWriter;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Request.RecordWrite;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Each test builds a history of one record in two sites, and tries possible and impossible answers.
 */
final class OracleTest {
  private static final String TABLE = "cases";
  private static final String KEY = "case-1";
  private static final Response WRITTEN = new Response.Written(new byte[0]);

  private final Visibility visibility = new Visibility(2);
  private final List<String> faults = new ArrayList<>();
  private final Oracle oracle = new Oracle(visibility, Integer.MAX_VALUE, faults::add);

  @Test
  void aSiteMustReadItsOwnWrites() {
    write(0, setStatus("open"));
    write(0, setStatus("closed"));

    assertThat(isPossible(0, Map.of("status", "closed"))).isTrue();
    assertThat(isPossible(0, Map.of("status", "open"))).isFalse();
    assertThat(isPossible(0, Map.of())).isFalse();
    assertThat(isPossible(0, Map.of("status", "invented"))).isFalse();
    assertThat(isPossible(0, Map.of("status", "closed", "invented", 1))).isFalse();
  }

  @Test
  void anExistingRecordKeepsItsConflictUntilAWrite() {
    oracle.addExistingRecord(
        KEY,
        Stream.of("open", "closed")
            .<FieldEdit>map(
                status -> new FieldEdit.SetValue(FieldPath.of("status"), Value.of(status)))
            .toList(),
        openView(0));
    converge();
    assertThat(isPossible(1, Map.of("status", "open"), "open", "closed")).isTrue();
    assertThat(isPossible(1, Map.of("status", "open"))).isFalse();
    assertThat(isPossible(1, Map.of())).isFalse();

    write(1, setStatus("confirmed"));
    assertThat(isPossible(1, Map.of("status", "confirmed"))).isTrue();
    assertThat(isPossible(1, Map.of("status", "open"), "open", "closed")).isFalse();
  }

  @Test
  void anotherSiteMayLagUntilItIsKnownToHaveCaughtUp() {
    write(0, setStatus("open"));
    write(0, setStatus("closed"));
    assertThat(isPossible(1, Map.of())).isTrue();
    assertThat(isPossible(1, Map.of("status", "open"))).isTrue();

    converge();
    assertThat(isPossible(1, Map.of())).isFalse();
    assertThat(isPossible(1, Map.of("status", "open"))).isFalse();
  }

  @Test
  void overlappingWritesMayApplyInEitherOrder() {
    Write first = oracle.beginWrite(setStatus("open"), openView(0));
    write(0, setStatus("closed"));
    oracle.endWrite(first, WRITTEN);

    assertThat(isPossible(0, Map.of("status", "open"))).isTrue();
    assertThat(isPossible(0, Map.of("status", "closed"))).isTrue();
  }

  @Test
  void aRejectedWriteMustNotApplyAndAnUnknownOneMayApplyLate() {
    oracle.endWrite(
        oracle.beginWrite(setStatus("rejected"), openView(0)),
        new Response.Failure(ErrorCode.NO_QUORUM, ""));
    oracle.endWrite(
        oracle.beginWrite(setStatus("unknown"), openView(0)),
        new Response.Failure(ErrorCode.OUTCOME_UNKNOWN, ""));
    write(0, setStatus("open"));

    assertThat(isPossible(0, Map.of("status", "rejected"))).isFalse();
    assertThat(isPossible(0, Map.of("status", "unknown"))).isTrue();
    assertThat(isPossible(0, Map.of("status", "open"))).isTrue();
  }

  @Test
  void bothEditsOfASplitMustSurvive() {
    cutLinks();
    write(0, setStatus("open"));
    write(1, setStatus("closed"));
    converge();

    assertThat(isPossible(0, Map.of("status", "closed"))).isFalse();
    assertThat(isPossible(0, Map.of("status", "closed"), "closed", "open")).isTrue();
  }

  @Test
  void anAdditionSurvivesADeleteAcrossASplitAndTheRestDoesNot() {
    write(0, createUpdate(Update.builder().set("status", "open").add("symptoms", "cough")));
    converge();
    cutLinks();
    write(1, createUpdate(Update.builder().add("symptoms", "fever")));
    write(0, new Request.DeleteRecord(TABLE, KEY, null, null));
    converge();

    assertThat(isPossible(0, Map.of("symptoms", List.of("fever")))).isTrue();
    assertThat(isPossible(0, Map.of())).isFalse();
    assertThat(isPossible(0, Map.of("symptoms", List.of("cough", "fever")))).isFalse();
    assertThat(isPossible(0, Map.of("symptoms", List.of("fever"), "status", "open"))).isFalse();
  }

  @Test
  void aWriteWithAnOldContextNeedNotReplaceANewerValue() {
    write(0, setStatus("open"));
    View readView = openView(0);
    write(0, setStatus("closed"));
    oracle.endWrite(oracle.beginWrite(setStatus("recovered"), readView), WRITTEN);

    assertThat(isPossible(0, Map.of("status", "recovered"), "recovered", "closed")).isTrue();
    assertThat(isPossible(0, Map.of("status", "recovered"), "recovered", "open")).isFalse();
  }

  @Test
  void aCounterLiesBetweenItsVisibleAndItsSentIncrements() {
    write(0, createUpdate(Update.builder().increment("count", 5)));
    write(1, createUpdate(Update.builder().increment("count", -2)));
    assertThat(IntStream.range(0, 9).filter(count -> isPossible(0, Map.of("count", count))))
        .containsExactly(3, 4, 5);

    converge();
    assertThat(IntStream.range(0, 9).filter(count -> isPossible(0, Map.of("count", count))))
        .containsExactly(3);
  }

  @Test
  void pruningKeepsTheExpectedValues() {
    var register = new EventLog();
    var counter = new EventLog();
    for (int number = 1; number <= 1000; number++) {
      var write = new Write(openView(number % 2));
      long settledNanos = visibility.getCommonHorizonNanos();
      register.append(new EventLog.Event(write, EventLog.Kind.PUT, number), settledNanos);
      counter.append(new EventLog.Event(write, EventLog.Kind.INCREMENT, number), settledNanos);
      oracle.endWrite(write, WRITTEN);
      converge();
    }

    var observation = new Observation(openView(0), true);
    assertThat(register.getEvents()).hasSizeLessThan(10);
    assertThat(register.mayHold(put -> put < 1000, observation.view())).isFalse();
    assertThat(register.hasLostPut(put -> put == 1000, observation)).isFalse();
    assertThat(register.hasLostPut(_ -> false, observation)).isTrue();
    assertThat(counter.getEvents()).hasSizeLessThan(10);
    assertThat(LongStream.range(500_499, 500_502).filter(sum -> counter.maySumTo(sum, observation)))
        .containsExactly(500_500L);
  }

  @Test
  void anIndexHitMustBeAbleToMatch() {
    write(0, setStatus("open"));
    write(0, setStatus("closed"));

    assertThat(isPossibleHit(0, "closed", KEY)).isTrue();
    assertThat(isPossibleHit(0, "open", KEY)).isFalse();
    assertThat(isPossibleHit(1, "open", KEY)).isTrue();
    assertThat(isPossibleHit(0, "closed", KEY, KEY)).isFalse();
    assertThat(isPossibleHit(0, "closed", "never-written")).isFalse();
  }

  @Test
  void aScanMustHaveEveryAcknowledgedRecordUnlessOnlyAWipedSiteHeldIt() {
    write(1, setStatus("open"));
    oracle.checkScan(Stream.empty(), openView(1), (_, _) -> {});
    assertThat(faults)
        .containsExactly(
            "scan of site 1: case-1 (absent): field status lacks an acknowledged value");

    oracle.beginWipe(1);
    oracle.endWipe();
    assertThat(isPossible(1, Map.of())).isTrue();
  }

  private static RecordWrite setStatus(String status) {
    return createUpdate(Update.builder().set("status", status));
  }

  private static RecordWrite createUpdate(Update.Builder update) {
    return new Request.UpdateRecord(TABLE, KEY, update.build(), null);
  }

  private void write(int site, RecordWrite request) {
    oracle.endWrite(oracle.beginWrite(request, openView(site)), WRITTEN);
  }

  private View openView(int site) {
    advanceClock();
    return visibility.openView(site);
  }

  private void cutLinks() {
    visibility.recordCut(0, 1);
    visibility.recordCut(1, 0);
  }

  private void converge() {
    visibility.recordHeal();
    advanceClock();
    for (int route = 0; route < 4; route++) {
      visibility.advanceHorizon(route / 2, route % 2, Clock.getNanos());
    }
  }

  /** The oracle treats equal times as concurrent. */
  private static void advanceClock() {
    Clock.sleepUntil(Clock.getNanos() + 1);
  }

  private boolean isPossible(int site, Map<String, ?> fields, String... conflictingStatuses) {
    var body = new RecordBodyWriter(64);
    Value.from(fields)
        .asMap()
        .forEach(
            (name, value) -> {
              body.writeName(name);
              body.writeValue(value);
            });
    body.endFields();
    if (conflictingStatuses.length > 0) {
      body.beginConflict(FieldPath.of("status"));
      for (String status : conflictingStatuses) {
        body.beginCandidate("site", 0);
        body.writeValue(Value.of(status));
      }
      body.endConflict();
    }
    var record = new RecordData(KEY, body.finish(false), new byte[0], new byte[0]);
    return isAccepted(site, new Request.Get(TABLE, KEY, null), new Response.Found(record));
  }

  private boolean isPossibleHit(int site, String status, String... keys) {
    var query =
        new Request.Query(
            TABLE, "by_status", Where.equal("status", status), Order.ANY, 9, null, null);
    return isAccepted(
        site, query, new Response.QueryPage(List.of(keys), null, null, false, Map.of()));
  }

  private boolean isAccepted(int site, Request request, Response response) {
    faults.clear();
    oracle.checkAnswer(request, response, openView(site));
    return faults.isEmpty();
  }
}

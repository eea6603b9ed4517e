package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldType;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The messages of a laboratory, which arrive late, twice and in either of two sites. */
final class SourceFeedTest {
  private static final String TABLE = ScriptedCluster.TABLE;
  private static final Map<FieldPath, FieldType> TYPES =
      Map.of(
          FieldPath.of("onset"), FieldType.DATE, FieldPath.of("doses", "count"), FieldType.INTEGER);

  private final ScriptedCluster sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);

  private static Update.Builder createMessage(int second, String result) {
    return Update.builder()
        .set("lab", Map.of("result", result, "sequence", second))
        .set("result", result)
        .overwrite(true)
        .eventTime(Instant.ofEpochSecond(second));
  }

  private ErrorCode findError(int site, Update.Builder update) {
    return sites.call(site, new Request.UpdateRecord(TABLE, "k", update.build(), null))
            instanceof Response.Failure failure
        ? failure.code()
        : null;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200}) // The second needs a catch-up.
  void redeliveryInASplitDoesNotHideTheNewerResult(int otherWriteCount) {
    sites.isolate(0);
    sites.update(0, "k", createMessage(1, "negative"));
    sites.update(0, "k", createMessage(2, "positive"));
    for (int index = 0; index < otherWriteCount; index++) {
      sites.update(0, "other" + index, Update.builder().set("text", "x".repeat(1000)));
    }
    sites.runSeconds(5);
    sites.update(1, "k", createMessage(1, "negative"));
    sites.heal();

    RecordBody record = sites.awaitConvergence().get("k");

    assertThat(record.fields())
        .isEqualTo(
            Value.from(
                Map.of("result", "positive", "lab", Map.of("result", "positive", "sequence", 2))));
    assertThat(record.conflicts().get(FieldPath.of("result")))
        .map(RecordBody.Candidate::timeMillis)
        .containsExactly(2000L, 1000L);
    assertThat(findError(1, createMessage(1, "negative"))).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(findError(1, createMessage(2, "positive"))).isNull();
    assertThat(sites.get(1, "k").conflicts()).isEmpty();
  }

  @Test
  void onlyALaterEventRefusesAMessage() {
    sites.update(0, "k", Update.builder().set("result", "pending"));
    assertThat(findError(0, createMessage(2, "positive"))).isNull();

    assertThat(findError(0, Update.builder().set("lab.note", "old").eventTime(Instant.EPOCH)))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(findError(0, createMessage(3, "x").eventTime(Instant.parse("2999-01-01T00:00:00Z"))))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    byte[] context =
        ((Response.Found) sites.call(0, new Request.Get(TABLE, "k", null))).record().context();
    assertThat(findError(0, createMessage(1, "corrected").overwrite(false).context(context)))
        .isNull();
  }

  @Test
  void typesRefuseLocalWritesButNoMerge() {
    sites.isolate(0);
    sites.call(0, new Request.PutTable(TABLE, null, TYPES, null));
    sites.call(1, new Request.PutTable(TABLE, true));
    sites.update(1, "merged", Update.builder().set("onset", "31/12/2026"));
    sites.heal();
    assertThat(sites.awaitConvergence()).containsKey("merged");
    sites.runSeconds(3);

    assertThat(sites.call(1, new Request.GetTable(TABLE)))
        .isEqualTo(new Response.TableInfo(TABLE, true, TYPES, 0));
    assertThat(
            List.of(
                Update.builder().set("onset", "2026-02-29"),
                Update.builder().set("onset.day", 3),
                Update.builder().add("onset", "soon"),
                Update.builder().increment("onset", 1),
                Update.builder().set("doses", List.of(Map.of("count", 1), Map.of("count", 1.5))),
                Update.builder().form(Map.of("doses", Map.of("count", "2")))))
        .allSatisfy(update -> assertThat(findError(1, update)).isEqualTo(ErrorCode.TYPE_MISMATCH));
    assertThat(
            findError(
                1, Update.builder().form(Map.of("onset", "", "doses.count", 2, "note", "any"))))
        .isNull();
    assertThat(sites.get(1, "k").fields().members()).containsOnlyKeys("doses", "note");
  }

  @Test
  void recreatedTableHasNoTypes() {
    sites.call(0, new Request.PutTable("other", null, TYPES, null));
    sites.call(
        0, new Request.Admin(AdminOperation.TABLE_DROP, Value.from(Map.of("table", "other"))));
    sites.runSeconds(3);

    sites.call(0, new Request.PutTable("other", null));

    assertThat(sites.call(0, new Request.GetTable("other")))
        .isEqualTo(new Response.TableInfo("other", true));
  }
}

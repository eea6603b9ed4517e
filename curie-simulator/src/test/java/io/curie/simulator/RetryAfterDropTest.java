package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Writes with an idempotency key to a table that has been dropped. */
final class RetryAfterDropTest {
  private static final String TABLE = "dropped";
  private static final List<String> KEYS = List.of("a", "b", "c");

  enum Kind {
    SINGLE,
    BULK,
    BATCH;

    Request createWrite(String idempotencyKey) {
      IdempotencyKey key = IdempotencyKey.of(idempotencyKey);
      Update update = Update.builder().increment("doses", 1).build();
      List<Request.RecordWrite> operations =
          KEYS.stream()
              .<Request.RecordWrite>map(each -> new Request.UpdateRecord(TABLE, each, update, null))
              .toList();
      return this == SINGLE
          ? new Request.UpdateRecord(TABLE, KEYS.getFirst(), update, key)
          : new Request.Bulk(TABLE, operations, key, this == BATCH);
    }
  }

  private final ScriptedCluster sites = new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS);

  @ParameterizedTest
  @EnumSource
  void onlyTheRetryOfAnAppliedWriteSucceeds(Kind kind) {
    sites.call(0, new Request.PutTable(TABLE, null));
    Response expected = sites.call(0, kind.createWrite("applied"));
    assertThat(expected).isNotInstanceOf(Response.Failure.class);
    for (String key : KEYS) {
      sites.call(0, new Request.DeleteRecord(TABLE, key, null, Requirement.NONE, true, null));
    }
    sites.call(0, new Request.Admin(AdminOperation.TABLE_DROP, Value.from(Map.of("table", TABLE))));
    sites.runSeconds(3);

    assertThat(sites.call(0, kind.createWrite("applied")))
        .usingRecursiveComparison()
        .isEqualTo(expected);
    assertTableIsUnknown(kind.createWrite("new"));
    assertTableIsUnknown(new Request.GetTable(TABLE));

    // The refusal is not the result of its key.
    sites.call(0, new Request.PutTable(TABLE, null));
    sites.call(0, kind.createWrite("new"));
    assertThat(sites.call(0, new Request.Get(TABLE, KEYS.getFirst(), null)))
        .isInstanceOf(Response.Found.class);
  }

  private void assertTableIsUnknown(Request request) {
    assertThat(sites.call(0, request))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNKNOWN_TABLE));
  }
}

package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A write that is sent again under its idempotency key applies once. */
final class RetriedWriteTest {
  private static final IdempotencyKey KEY = IdempotencyKey.of("retried");

  /** Exceeds the longest lifetime of an idempotency record. */
  private static final Duration EXPIRY = Duration.ofSeconds(1300);

  private final ScriptedCluster script = new ScriptedCluster(1, 1, Tuning.DEFAULT);

  @Test
  void operationOfBulkAppliesOnceAtAnyPosition() {
    for (String keys : List.of("abccd", "abccd", "d", "cbc", "dccbae")) {
      var results = (Response.BulkResults) script.call(0, createBulk(keys));
      assertThat(results.countFailures()).as(keys).isZero();
    }
    assertThat(script.call(0, createIncrement("b", KEY))).isInstanceOf(Response.Written.class);

    assertThat(script.awaitTotalCount()).isEqualTo(6);
  }

  @Test
  void partOfOneRecordsOperationsIsRefused() {
    Update invalid = Update.builder().set("status", "open").context(new byte[40]).build();
    List<Request.RecordWrite> operations =
        List.of(new Request.UpdateRecord(TABLE, "a", invalid, null), createIncrement("a", null));
    script.call(0, new Request.Bulk(TABLE, operations, KEY));
    script.call(0, createBulk("bb"));

    for (String keys : List.of("a", "b", "bbb")) {
      assertThat(script.call(0, createBulk(keys)))
          .isInstanceOfSatisfying(
              Response.Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(ErrorCode.IDEMPOTENCY_KEY_REUSED));
    }
    assertThat(script.awaitTotalCount()).isEqualTo(3);
  }

  @Test
  void retryWhoseContextIsNoLongerAcceptedGetsTheFirstResult() {
    var key = new IdempotencyKey.Serial(new UUID(1, 2), 0);
    script.call(0, createIncrement("a", key));
    Update retry = Update.builder().increment("count", 1).context(new byte[40]).build();

    assertThat(script.call(0, new Request.UpdateRecord(TABLE, "a", retry, key)))
        .isInstanceOf(Response.Written.class);
    assertThat(script.awaitTotalCount()).isOne();
  }

  @Test
  void retryWhoseVersionIsNoLongerAcceptedGetsTheFirstResult() {
    List<byte[]> invalid = List.of(new byte[40]);
    List<Request.RecordWrite> operations =
        List.of(createIncrement(script.findKey(0), null), createIncrement(script.findKey(1), null));
    for (Request write :
        List.of(
            createIncrement("a", IdempotencyKey.of("single")),
            createBulk("bc"),
            new Request.Bulk(
                TABLE, operations, IdempotencyKey.of("atomic"), /* isAtomic= */ true))) {
      Request outdated = new Request.After(invalid, write);
      assertThat(script.call(0, outdated))
          .isInstanceOfSatisfying(
              Response.Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_REQUEST));

      // The clients repeat a refused write without its versions, under the same key.
      for (Request attempt : List.of(write, outdated)) {
        Response response = script.call(0, attempt);
        assertThat(
                response instanceof Response.BulkResults bulk ? bulk.results() : List.of(response))
            .allMatch(Response.Written.class::isInstance);
      }
    }
    assertThat(script.awaitTotalCount()).isEqualTo(5);
  }

  @Test
  void leaderDropsForwardedWritesThatArriveLate() {
    List<Request> writes = createIncrements(100);
    SimulatedNode gateway = script.cluster.getNodes(0).get(2);
    for (int partition = 0; partition < 4; partition++) {
      script.cluster.call(gateway, createIncrement(script.findKey(partition), null));
    }
    Duration maxDelay = EXPIRY.multipliedBy(3).dividedBy(2);
    script
        .cluster
        .getNetwork()
        .addFault(
            new SimulatedNetwork.LinkFault(
                (from, _) -> gateway.hasAddress(from),
                Traffic.CALL_REQUESTS,
                0,
                0,
                1,
                maxDelay.toNanos()));
    writes.forEach(write -> gateway.submit(write, _ -> {}));
    script.runSeconds(0.1);
    script.heal();
    retryWrites(writes);
    script.runSeconds(maxDelay.toSeconds());

    assertThat(script.awaitTotalCount()).isEqualTo(writes.size() + 4);
  }

  @Test
  void retryReturnsTheFirstVersion() {
    var first = (Response.Written) script.call(0, createIncrement("a", KEY));
    script.runSeconds(1);
    var retry = (Response.Written) script.call(0, createIncrement("a", KEY));

    assertThat(retry.version()).isEqualTo(first.version());
  }

  private void retryWrites(List<Request> writes) {
    writes.forEach(write -> assertThat(script.call(0, write)).isInstanceOf(Response.Written.class));
  }

  private static List<Request> createIncrements(int count) {
    return IntStream.range(0, count)
        .<Request>mapToObj(index -> createIncrement("key" + index, KEY))
        .toList();
  }

  /** Returns a bulk with one increment for each character of {@code keys}. */
  private static Request createBulk(String keys) {
    return new Request.Bulk(
        TABLE,
        keys.chars().mapToObj(key -> createIncrement(Character.toString(key), null)).toList(),
        KEY);
  }

  private static Request.RecordWrite createIncrement(String key, IdempotencyKey idempotencyKey) {
    return new Request.UpdateRecord(
        TABLE, key, Update.builder().increment("count", 1).build(), idempotencyKey);
  }
}

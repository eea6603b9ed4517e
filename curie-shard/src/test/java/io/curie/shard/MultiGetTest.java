package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.shard.gateway.LocalCaller;
import io.curie.shard.rpc.RecordStamp;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class MultiGetTest {
  private static final List<String> KEYS = List.of("a", "b", "c", "d", "e", "f");

  private final FakeSite site = new FakeSite(6, 2, 24, 1);

  /** Writes {@code step} to the next key in turn, each write after the one before it. */
  private void startWriteChain(int step) {
    Update update = Update.builder().set("step", step).build();
    var write = new Request.UpdateRecord(TABLE, KEYS.get(step % KEYS.size()), update, null);
    site.getRouter(0).submit(write, LocalCaller.NODE, _ -> startWriteChain(step + 1));
  }

  private List<RecordData> multiGet(List<String> keys) {
    return site.execute(new Request.MultiGet(TABLE, keys, null), Response.Records.class).records();
  }

  @Test
  void resultsFollowTheRequestedKeys() {
    site.update("a", Update.builder().set("step", 1));

    assertThat(multiGet(List.of("b", "a", "c", "a")))
        .extracting(record -> record == null ? null : record.key())
        .containsExactly(null, "a", null, "a");
    assertThat(multiGet(List.of())).isEmpty();
    assertThat(site.holdAccessCount).isZero();
  }

  @Test
  void noEffectAppearsWithoutItsCause() {
    KEYS.forEach(key -> site.update(key, Update.builder().set("step", KEYS.indexOf(key))));
    startWriteChain(KEYS.size());

    for (int round = 0; round < 300; round++) {
      var steps =
          multiGet(KEYS).stream()
              .mapToLong(record -> record.decodeBody().fields().get("step").asLong())
              .summaryStatistics();
      assertThat(steps.getMax() - steps.getMin()).isEqualTo(KEYS.size() - 1);
    }
    assertThat(site.holdAccessCount).isPositive();
  }

  @Test
  void oneChangingKeyNeedsNoHold() {
    KEYS.forEach(key -> site.update(key, Update.builder().set("step", 0)));
    startIncrementChain(KEYS.getFirst());

    for (int round = 0; round < 100; round++) {
      assertThat(multiGet(KEYS)).doesNotContainNull();
    }

    assertThat(site.holdAccessCount).isZero();
  }

  private void startIncrementChain(String key) {
    Update update = Update.builder().increment("count", 1).build();
    site.getRouter(0)
        .submit(
            new Request.UpdateRecord(TABLE, key, update, null),
            LocalCaller.NODE,
            _ -> startIncrementChain(key));
  }

  @Test
  void holdsDoNotExpireBehindLargeReads() {
    assertThat(
            readChangingKeysBesideLargeReads(Duration.ofNanos(200_000), /* changingKeyCount= */ 3))
        .isInstanceOf(Response.Records.class);
  }

  @Test
  void expiredHoldsInAHealthySiteCauseNoErrorButOverloaded() {
    assertThat(readChangingKeysBesideLargeReads(Duration.ofMillis(3), /* changingKeyCount= */ 3))
        .satisfiesAnyOf(
            response -> assertThat(response).isInstanceOf(Response.Records.class),
            response ->
                assertThat(response)
                    .isEqualTo(
                        new Response.Failure(
                            ErrorCode.OVERLOADED,
                            "the keys keep changing, and their leaders did not answer in time")));
  }

  @Test
  @ExpectedToFail("a hold lasts for at most 2 s, which is less than one attempt takes")
  void changingKeysOfSeveralPartitionsAreReadOnVerySlowNodes() {
    // With some seeds an attempt happens to be quick enough.
    for (long seed = 1; seed <= 5; seed++) {
      assertThat(
              readChangingKeysBesideLargeReads(
                  Duration.ofMillis(3), /* changingKeyCount= */ 3, seed))
          .isInstanceOf(Response.Records.class);
    }
  }

  @Test
  void changingKeysAreReadOnVerySlowNodes() {
    assertThat(readChangingKeysBesideLargeReads(Duration.ofMillis(3), /* changingKeyCount= */ 1))
        .isInstanceOf(Response.Records.class);
  }

  @Test
  void holdsLastAsLongAsSlowNodesNeed() {
    assertThat(readChangingKeysBesideLargeReads(Duration.ofMillis(1), /* changingKeyCount= */ 3))
        .isInstanceOf(Response.Records.class);
  }

  private static Response readChangingKeysBesideLargeReads(
      Duration recordReadTime, int changingKeyCount) {
    return readChangingKeysBesideLargeReads(recordReadTime, changingKeyCount, /* seed= */ 1);
  }

  /** Each iteration lasts for {@code recordReadTime} per record that the site has read in it. */
  private static Response readChangingKeysBesideLargeReads(
      Duration recordReadTime, int changingKeyCount, long seed) {
    var busySite = new FakeSite(3, 1, 96, seed);
    busySite.areEpochsPaused = true; // The reads of one hold must share an epoch.
    List<String> largeKeys = IntStream.range(0, 60).mapToObj(index -> "large" + index).toList();
    Update.Builder notes = Update.builder().set("notes", "x".repeat(30_000));
    largeKeys.forEach(key -> busySite.update(key, notes));
    var largeRead = new Request.MultiGet(TABLE, largeKeys, List.of(FieldPath.of("count")));
    IntStream.range(0, 9).forEach(client -> startReadChain(busySite, client % 3, largeRead));
    List<String> keys = IntStream.range(0, 200).mapToObj(index -> "k" + index).toList();
    Update increment = Update.builder().increment("count", 1).build();

    List<Response> responses = busySite.submit(0, new Request.MultiGet(TABLE, keys, null));
    while (responses.isEmpty()) {
      for (String key : keys.subList(0, changingKeyCount)) {
        busySite.submit(1, new Request.UpdateRecord(TABLE, key, increment, null));
      }
      busySite.recordReadCount = 0;
      busySite.scheduler.runTasks();
      busySite.pauseFor(recordReadTime.multipliedBy(busySite.recordReadCount).plusMillis(10));
    }
    return responses.getFirst();
  }

  private static void startReadChain(FakeSite busySite, int node, Request read) {
    busySite
        .getRouter(node)
        .submit(read, LocalCaller.NODE, _ -> startReadChain(busySite, node, read));
  }

  @Test
  void stampOfAnAbsentKeyDetectsCreationFollowedByDeletion() {
    var single = new FakeSite(3, 1, 1, 1);
    Partition replica = single.groups.getFirst().new Replica(0);
    var key = RecordKey.of(TABLE, "a");
    RecordStamp stamp = RecordStamp.of(replica, key, replica.getRecord(key));

    single.update("other", Update.builder().set("step", 1));
    assertThat(stamp.isCurrent(replica, key, replica.getRecord(key))).isTrue();

    single.update("a", Update.builder().set("step", 1));
    single.execute(new Request.DeleteRecord(TABLE, "a", null, null), Response.Written.class);
    assertThat(stamp.isCurrent(replica, key, replica.getRecord(key))).isFalse();
  }
}

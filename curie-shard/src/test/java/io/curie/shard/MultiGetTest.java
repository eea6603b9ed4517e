package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.shard.rpc.RecordStamp;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MultiGetTest {
  private static final List<String> KEYS = List.of("a", "b", "c", "d", "e", "f");

  private final FakeSite site = new FakeSite(6, 2, 24, 1);

  /** Writes {@code step} to the next key in turn, each write after the one before it. */
  private void startWriteChain(int step) {
    Update update = Update.builder().set("step", step).build();
    var write = new Request.UpdateRecord(TABLE, KEYS.get(step % KEYS.size()), update, null);
    site.getRouter(0).submit(write, _ -> startWriteChain(step + 1));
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

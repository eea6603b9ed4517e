package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Update;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ReadCacheTest {
  private static final RecordKey KEY = RecordKey.of("cases", "case-1");

  private final ReadCache cache = new ReadCache(Replica.SITE_NAMES);
  private final ContextAuthenticator authenticator = new ContextAuthenticator(new byte[32]);

  @Test
  void resultsEqualUncachedOnesWhileARecordChanges() {
    var random = new Random(1);
    var replica = new Replica(0);
    for (int step = 1; step <= 1000; step++) {
      if (step == 1 || random.nextInt(3) == 0) {
        replica.update(Update.builder().add("members", "member-" + random.nextInt(200)));
      }
      verifyRead(replica.record, replica.sequences.with(new Replica(1).actor, step));
    }
    assertThat(replica.record.isFragmented()).isTrue();
  }

  @Test
  void distinguishesBranchesThatReuseDots() {
    var lost = new Replica(0);
    var current = new Replica(0);
    lost.update(Update.builder().set("status", "open"));
    current.update(Update.builder().set("status", "done"));

    verifyRead(lost.record, lost.sequences);
    verifyRead(lost.record, lost.sequences);
    verifyRead(current.record, current.sequences);
  }

  @Test
  void reusesTheBodyFromTheSecondRead() {
    var replica = new Replica(0);
    replica.update(Update.builder().set("status", "open"));
    CrdtRecord copy = CrdtRecord.fromBytes(replica.record.toBytes().clone());

    byte[] first = verifyRead(replica.record, replica.sequences);
    byte[] second = verifyRead(replica.record, replica.sequences);

    assertThat(verifyRead(copy, replica.sequences)).isSameAs(second).isNotSameAs(first);
  }

  private byte[] verifyRead(CrdtRecord record, VersionVector sequences) {
    ReadCache.Result result = cache.read(KEY, record, sequences, null);
    assertThat(result.body()).isEqualTo(record.render(null, Replica.SITE_NAMES));
    assertThat(authenticator.sign(KEY, result.context()))
        .isEqualTo(authenticator.sign(KEY, record.getContext(sequences, null)));
    return result.body();
  }
}

package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Value;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Reverts of a job whose name is used again after the entries of its earlier runs have expired. */
final class RevertExpiryTest {
  private static final String JOB = "job";

  private final HistoryReplica site = new HistoryReplica(0);

  @Test
  void keepsTheSubtractionOfExpiredIncrements() {
    revertAndExpire();
    increment(site, JOB, 5);

    assertThat(site.revert(JOB).keptFields()).isEmpty();

    assertCount(site, 7);
    assertThat(site.planRevert(JOB).mutation()).isNull();
  }

  @Test
  void restoredAssignmentOmitsExpiredIncrementsThatWereCancelled() {
    revertAndExpire();
    site.update(JOB, builder().unset("count"));

    site.revert(JOB);

    assertCount(site, 7);
    assertThat(site.planRevert(JOB).mutation()).isNull();
  }

  @Test
  void undoesTheWritesAfterARevertWhoseOldestWriteHasExpired() {
    increment(site, null, 7);
    increment(site, JOB, 100);
    increment(site, JOB, 1000);
    site.revert(JOB);
    site.expireOldestEntries(2);
    increment(site, JOB, 5);

    assertThat(site.revert(JOB).failure()).isNull();

    assertCount(site, 7);
    assertThat(site.planRevert(JOB).mutation()).isNull();
  }

  @Test
  void recurringJobLeavesOnlyForeignIncrements() {
    Seeds.runEach(200, RevertExpiryTest::runRecurringJob);
  }

  private static void runRecurringJob(long seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var sites = new HistoryReplica[] {new HistoryReplica(0), new HistoryReplica(1)};
    long expected = 7;
    increment(sites[0], null, expected);
    for (int runIndex = 0; runIndex < 5; runIndex++) {
      for (int count = random.nextInt(50); count >= 0; count--) {
        long amount = 1 + random.nextInt(1000);
        boolean isForeign = count > 0 && random.nextInt(4) == 0;
        increment(sites[random.nextInt(2)], isForeign ? null : JOB, amount);
        expected += isForeign ? amount : 0;
      }
      sites[0].converge(sites[1]);
      if (random.nextInt(4) == 0) {
        sites[0].update(JOB, builder().unset("count"));
      }
      sites[0].revert(JOB);
      assertCount(sites[0], expected);
      assertThat(sites[0].planRevert(JOB).mutation()).isNull();
      sites[0].converge(sites[1]);
      for (HistoryReplica each : sites) {
        each.expireOldestEntries(each.listWrites().size());
      }
    }
  }

  private void revertAndExpire() {
    increment(site, null, 7);
    increment(site, JOB, 100);
    site.revert(JOB);
    site.expireOldestEntries(3);
  }

  private static void increment(HistoryReplica site, @Nullable String job, long amount) {
    site.update(job, builder().increment("count", amount));
  }

  private static void assertCount(HistoryReplica site, long expected) {
    assertThat(site.getFields()).isEqualTo(Value.from(Map.of("count", expected)));
  }
}

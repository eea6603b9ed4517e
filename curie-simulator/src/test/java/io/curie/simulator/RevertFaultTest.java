package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Attribution;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reverts that race with their job and with users, while nodes crash and sites are cut off. */
final class RevertFaultTest {
  private static final String JOB = "recode";
  private static final RevertJob REVERT = new RevertJob(TABLE, JOB, false, null, 100, null);
  private static final int SITE_COUNT = 3;

  private ScriptedCluster sites;
  private int writeCount;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void lastRevertLeavesExactlyTheWritesOfUsers(long seed) {
    var random = new Random(seed);
    sites = new ScriptedCluster(seed, SITE_COUNT, ScriptedCluster.SMALL_BOUNDS);
    sites.call(0, new Request.PutTable(TABLE, null, null, 30));
    List<String> keys = IntStream.range(0, 4).mapToObj(sites::findKey).toList();
    Map<String, Integer> counts = new HashMap<>();
    for (String key : keys) {
      write(0, key, null, Update.builder().set("status", "open").increment("count", 1));
      counts.put(key, 1);
    }
    sites.awaitConvergence();

    for (int step = 0; step < 150; step++) {
      int site = random.nextInt(SITE_COUNT);
      String key = keys.get(random.nextInt(keys.size()));
      switch (random.nextInt(20)) {
        case 0 -> sites.isolate(site);
        case 1 -> sites.heal();
        case 2 -> restartNode(sites.cluster.getNodes(site).get(random.nextInt(3)));
        case 3, 4, 5, 6 ->
            sites
                .cluster
                .getEvents()
                .schedule(
                    Duration.ofMillis(random.nextInt(50)),
                    () -> sites.cluster.submit(site, REVERT, _ -> {}));
        case 7, 8, 9, 10, 11 -> {
          write(site, key, null, Update.builder().increment("count", 1));
          counts.merge(key, 1, Integer::sum);
        }
        case 12, 13 -> write(site, key, JOB, Update.builder().unset("count").unset("status"));
        case 14, 15 ->
            write(site, key, JOB, Update.builder().set("status", step).add("tags", step));
        default -> write(site, key, JOB, Update.builder().increment("count", 1000));
      }
    }
    sites.heal();
    sites.awaitConvergence();
    new SiteOperator(sites, 0).waitUntil(_ -> isReverted());

    Map<String, RecordBody> records = sites.awaitConvergence();
    for (String key : keys) {
      assertThat(records.get(key).fields())
          .isEqualTo(Value.from(Map.of("status", "open", "count", counts.get(key))));
      assertThat(records.get(key).conflicts()).isEmpty();
    }
  }

  private void restartNode(SimulatedNode node) {
    node.crash();
    sites.runSeconds(0.5);
    node.start();
    sites.runSeconds(3);
  }

  /** Reverts the job, and returns whether that has left nothing to undo. */
  private boolean isReverted() {
    return sites.call(0, REVERT) instanceof RevertPage page
        && page.cursor() == null
        && page.results().stream().allMatch(each -> each.failure() == null && !each.isChanged());
  }

  private void write(int site, String key, @Nullable String job, Update.Builder update) {
    var id = IdempotencyKey.of("write-" + writeCount++);
    Request request =
        new Attribution(null, job)
            .applyTo(new Request.UpdateRecord(TABLE, key, update.build(), id));
    new SiteOperator(sites, site)
        .waitUntil(_ -> sites.call(site, request) instanceof Response.Written);
  }
}

package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A closed loop of bulks saturates a site of three nodes, whose logs retain 4 MiB. */
final class BulkPacingTest {
  private static final int BULK_SIZE = 50;
  private static final int CONCURRENT_BULK_COUNT = 4;
  private static final Update UPDATE = Update.builder().set("notes", "n".repeat(2000)).build();
  private static final Tuning TUNING =
      new Tuning(
          8 << 20, 4 << 20, 512, 1 << 20, 64 << 10, 64 << 10, 2000, 256 << 20, Duration.ofDays(1));

  private final ScriptedCluster site =
      new ScriptedCluster(1, ClusterSettings.of(1, 3, 6, 1, TUNING).withCosts(CostModel.of(10)));
  private final List<SimulatedNode> nodes = site.cluster.getNodes(0);
  private int nextKeyNumber;
  private int writtenCount;
  private int snapshotOfferCount;

  @Test
  void slowFollowerStaysWithinTheLog() {
    site.cluster
        .getNetwork()
        .addObserver(
            (_, _, message) ->
                snapshotOfferCount += Traffic.STATE_TRANSFER_OFFERS.includes(message) ? 1 : 0);
    startLoad();
    int normalCount = countWrites(1);
    nodes.get(2).setCpuSlowdown(4);
    int slowCount = countWrites(15);

    assertThat(snapshotOfferCount).isZero();
    assertThat(slowCount / 15).isGreaterThan(normalCount / 5);
  }

  @Test
  void stoppedFollowerDelaysNoBulk() {
    startLoad();
    int normalCount = countWrites(1);
    nodes.get(2).kill();
    countWrites(2);

    assertThat(countWrites(1)).isGreaterThan(normalCount * 2 / 3);
  }

  private int countWrites(int seconds) {
    writtenCount = 0;
    site.runSeconds(seconds);
    return writtenCount;
  }

  private void startLoad() {
    IntStream.range(0, CONCURRENT_BULK_COUNT).forEach(index -> sendBulks(nodes.get(index % 2)));
  }

  private void sendBulks(SimulatedNode gateway) {
    List<Request.RecordWrite> writes =
        IntStream.range(0, BULK_SIZE)
            .<Request.RecordWrite>mapToObj(
                _ ->
                    new Request.UpdateRecord(
                        ScriptedCluster.TABLE, "key" + nextKeyNumber++, UPDATE, null))
            .toList();
    site.cluster.submit(
        gateway,
        new Request.Bulk(ScriptedCluster.TABLE, writes, null),
        response -> {
          writtenCount += BULK_SIZE - (int) ((Response.BulkResults) response).countFailures();
          sendBulks(gateway);
        });
  }
}

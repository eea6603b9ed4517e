package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.RestoreChunks;
import io.curie.partition.catchup.Row;
import io.curie.partition.history.HistoryCoverage;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restore whose client stops after it has pushed many rows. */
final class AbandonedRestoreTest {
  private static final int ACTOR = Actor.create(0, new Random(1));
  private static final VersionVector VECTOR = VersionVector.EMPTY.with(ACTOR, 1);

  private final ScriptedCluster sites = new ScriptedCluster(1, 1, Tuning.DEFAULT);
  private final SiteOperator operator = new SiteOperator(sites, 0);

  @Test
  void nextRestoreStartsOnceTheRowsAreDiscarded() {
    createChunks(startRestore()).forEach(this::pushChunk);
    // The discarding then outlasts the retries of a chunk.
    sites.cluster.getNodes(0).forEach(node -> node.setSyncNanos(Duration.ofMillis(100).toNanos()));
    sites.runSeconds(62);

    long startNanos = sites.cluster.getEvents().getNowNanos();
    pushChunk(createChunks(startRestore()).getFirst());
    assertThat(Duration.ofNanos(sites.cluster.getEvents().getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(25));

    assertThat(sites.scan(0)).isEmpty();
  }

  private long startRestore() {
    Map<String, ?> arguments =
        Map.of(
            "vector", AdminArguments.encode(VECTOR::encode),
            "cluster", sites.cluster.getConfig().getFingerprint());
    operator.waitUntil(site -> site.execute("backup.restore", arguments).containsKey("id"));
    return operator.execute("backup.restore", arguments).get("id").asLong();
  }

  /** Fails unless the site stages {@code chunk}. */
  private void pushChunk(RowChunk chunk) {
    assertThat(new AdminCalls(sites.cluster).tryWriteChunk(0, chunk)).isTrue();
  }

  private static List<RowChunk> createChunks(long restoreId) {
    var chunks =
        new RestoreChunks(0, restoreId, VECTOR, /* isFullSync= */ true, HistoryCoverage.NONE);
    Mutation mutation = Mutation.of(Update.builder().set("status", "open").build());
    RecordDiff diff =
        CrdtRecord.EMPTY
            .apply(CrdtRecord.EMPTY.evaluate(mutation, null, new Dot(ACTOR, 1), 0))
            .diff(VersionVector.EMPTY);
    return IntStream.range(100_000, 200_000)
        .mapToObj(Integer::toString)
        .filter(key -> Partitioner.getPartition(TABLE, key, 4) == 0)
        .map(key -> chunks.add(new Row(RecordKey.of(TABLE, key), diff)))
        .filter(Objects::nonNull)
        .toList();
  }
}

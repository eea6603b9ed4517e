package io.curie.partition.purge;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.storage.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PurgeQueueTest {
  private final PurgeQueue queue = new PurgeQueue(new MemoryStorage().openStore(Runnable::run));

  @Test
  void pollingMoreKeysThanTheQueueRemembersEnds() {
    List<FormerValues> pendingValues = createValues("polled", 3000);

    for (int pass = 0; pass < 4; pass++) {
      pollAndPurge(pendingValues, /* nowNanos= */ 0);
    }

    assertThat(pendingValues.size()).isZero();
  }

  @Test
  void abandonedRequestsExpire() {
    pollAndPurge(createValues("abandoned", 3000), /* nowNanos= */ 0);
    List<FormerValues> pendingValues = createValues("polled", 10);

    for (int pass = 0; pass < 2; pass++) {
      pollAndPurge(pendingValues, Duration.ofMinutes(5).toNanos());
    }

    assertThat(pendingValues).isEmpty();
  }

  private static List<FormerValues> createValues(String table, int count) {
    return new ArrayList<>(
        IntStream.range(0, count)
            .mapToObj(index -> new FormerValues(index % 16, RecordKey.of(table, "k" + index), null))
            .toList());
  }

  /** Removes the purged elements of {@code pendingValues}, and runs the purge of the others. */
  private void pollAndPurge(List<FormerValues> pendingValues, long nowNanos) {
    for (FormerValues values : List.copyOf(pendingValues)) {
      if (!queue.hasRequested(values)) {
        queue.tryAddFormerValues(values, nowNanos);
      } else if (queue.pollRequest(values, nowNanos) == FormerValues.State.PURGED) {
        pendingValues.remove(values);
      }
    }
    if (!queue.startBatch(_ -> true).isEmpty()) {
      queue.finishBatch();
    }
  }
}

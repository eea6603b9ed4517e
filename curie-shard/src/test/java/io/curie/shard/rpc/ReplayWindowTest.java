package io.curie.shard.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ReplayWindowTest {
  @Test
  void acceptsExactlyTheNewIdsWithinTheWindow() {
    var random = new Random(1);
    var window = new ReplayWindow(0);
    Set<Long> seenIds = new HashSet<>();
    long highestId = 0;
    for (int step = 0; step < 200_000; step++) {
      int spread = random.nextInt(2000) == 0 ? 2 * ReplayWindow.SIZE : 20;
      long id = Math.max(1, highestId + random.nextInt(-spread, spread));
      boolean isExpected = highestId - id < ReplayWindow.SIZE && seenIds.add(id);
      assertThat(window.add(id)).as("step=%d", step).isEqualTo(isExpected);
      highestId = Math.max(highestId, id);
    }
  }
}

package io.curie.partition.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.curie.control.api.Epoch;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.Group;
import io.curie.partition.state.PartitionView;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SealerTest {
  private static final Epoch EPOCH =
      new Epoch(2, 0, VersionVector.EMPTY, List.of(), null, List.of(), List.of(), 0);

  private long appliedIndex = 6;
  private boolean isBetweenEpochs;

  @Test
  void sealWaitsForTheLastStepOfAnAppliedAdvance() {
    Group<?> group =
        Reflection.newProxy(
            Group.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "getLastIndex" -> 7L;
                  case "getAppliedIndex" -> appliedIndex;
                  case "awaitReadBarrier" -> null;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    PartitionView state = Reflection.newProxy(PartitionView.class, (_, _, _) -> isBetweenEpochs);
    var sealer = new Sealer(group, state, () -> {});
    assertThat(sealer.poll(EPOCH)).isNull();
    sealer.onReady(/* readTag= */ 0);
    assertThat(sealer.poll(EPOCH)).as("before the advance's entry").isNull();

    appliedIndex = 7;
    isBetweenEpochs = true;
    assertThat(sealer.poll(EPOCH)).as("during the admission").isNull();

    isBetweenEpochs = false;
    assertThat(sealer.poll(EPOCH)).isEqualTo(EPOCH);
  }
}

package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WriteReplayTest {
  @Test
  void copyEqualsSource() {
    Seeds.runEach(
        300,
        seed -> {
          var history = new RandomHistory(seed);
          for (int step = 0; step < 60; step++) {
            Replica source = history.chooseReplica();
            history.runStep(source);
            if (source.record.isPresent() && !source.record.toContent().fields().isEmpty()) {
              var copy = new Replica(0);
              for (List<FieldEdit> edits : WriteReplay.listSteps(source.record)) {
                copy.clockMillis -= 1000;
                copy.write(Mutation.of(new Update(edits, false, null, Requirement.NONE)), null);
              }
              assertThat(copy.record.toContent()).isEqualTo(source.record.toContent());
            }
          }
        });
  }
}

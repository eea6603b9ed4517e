package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The revert of a job that has changed one counter in both sites of a split. */
final class SplitFormRevertTest {
  private static final String JOB = "job";

  @Test
  void undoesAnIncrementBeforeAFormThatWasConcurrentWithARemoval() {
    var east = new HistoryReplica(0);
    var west = new HistoryReplica(1);
    east.update(null, builder().increment("count", 76));
    east.converge(west);
    save(east, builder().increment("count", 55));
    save(east, builder().form(Map.of("count", 58)));
    save(west, builder().unset("count"));
    east.converge(west);

    west.revert(JOB);

    assertThat(west.getFields()).isEqualTo(Value.from(Map.of("count", 76)));
  }

  private static void save(HistoryReplica site, Update.Builder update) {
    Update built = update.context(new byte[0]).build();
    site.write(JOB, Mutation.of(built, Protection.TYPES), site.replica.getContext());
  }
}

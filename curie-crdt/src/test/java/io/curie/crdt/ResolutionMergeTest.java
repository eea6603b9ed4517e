package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Update;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ResolutionMergeTest {
  private static final int ACTOR = 16;

  /**
   * A fork adds the continuation of each discarded run to a resolution, whether it has a floor or
   * not.
   */
  @Test
  void discardOfAnUnobservedContinuationSuppressesNothing() {
    Entry start = createTotal(ACTOR);
    Entry continuation = createTotal(Actor.getSalvageActor(ACTOR));
    var resolution =
        new Resolution(
            VersionVector.EMPTY.with(ACTOR, 1),
            Set.of(Resolution.Source.of(continuation)),
            List.of(Counters.createFloor(start)),
            Set.of("kept"));
    Entry choice =
        Entry.of(
            EntryKey.appendKind(start.copyPrefix(start.pathLength()), EntryKey.RESOLUTION),
            resolution.toBytes(),
            new Stamp(new Dot(ACTOR, 2), 0));

    var merge = new ResolutionMerge(Stream.of(start, continuation, choice).sorted().toList());

    assertThat(merge.getVisibleEntries()).containsExactly(start, continuation);
  }

  private static Entry createTotal(int actor) {
    Mutation increment = Mutation.of(Update.builder().increment("doses", 1).build());
    CrdtRecord record =
        CrdtRecord.EMPTY.apply(CrdtRecord.EMPTY.evaluate(increment, null, new Dot(actor, 1), 0));
    return Entries.filter(record.listStoredEntries(), Entry::isTotal).getFirst();
  }
}

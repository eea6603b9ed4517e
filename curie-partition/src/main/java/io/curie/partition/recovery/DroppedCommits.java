package io.curie.partition.recovery;

import io.curie.crdt.Dot;
import io.curie.crdt.RepeatedEntries;
import java.util.List;

/** The {@link RepeatedCommits} that a rejoin drops from one copy of a partition. */
public record DroppedCommits(List<RepeatedEntries> commits) {
  boolean containsDot(Dot dot) {
    return commits.stream().anyMatch(commit -> commit.droppedDots().contains(dot));
  }
}

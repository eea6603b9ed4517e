package io.curie.partition.state;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RepeatedEntries;
import java.util.List;

/** The {@link RepeatedCommits} that a rejoin drops from one copy of a partition. */
public record DroppedCommits(List<RepeatedEntries> commits) {
  boolean containsDot(Dot dot) {
    return commits.stream().anyMatch(commit -> commit.isDropped().test(dot));
  }

  /** See {@link RepeatedEntries#removeReplacedEntries}. */
  CrdtRecord removeReplacedEntries(
      RecordKey key, CrdtRecord target, CrdtRecord kept, CrdtRecord dropped) {
    CrdtRecord result = target;
    for (RepeatedEntries commit : commits) {
      result = commit.removeReplacedEntries(key, result, kept, dropped);
    }
    return result;
  }

  /** See {@link RepeatedEntries#mayKeepRemovedValue}. */
  boolean mayKeepRemovedValue(RecordKey key, CrdtRecord kept, CrdtRecord dropped) {
    return commits.stream().anyMatch(commit -> commit.mayKeepRemovedValue(key, kept, dropped));
  }
}

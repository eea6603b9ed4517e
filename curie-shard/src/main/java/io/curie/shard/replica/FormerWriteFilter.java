package io.curie.shard.replica;

import io.curie.crdt.RecordedWrite;
import io.curie.crdt.RevertPlanner.StoredWrite;
import io.curie.crdt.VersionVector;
import io.curie.shard.rpc.ReplicaRequest.HistoryScope;

/**
 * Finds the writes to a dropped table in one record's history, from the newest write to the oldest;
 * see {@link io.curie.shard.catalog.FormerWrites}.
 */
public final class FormerWriteFilter {
  private final HistoryScope scope;

  /** What the deletions from before {@link HistoryScope#recreationMillis} have observed. */
  private VersionVector foundSequences = VersionVector.EMPTY;

  public FormerWriteFilter(HistoryScope scope) {
    this.scope = scope;
  }

  /** Tests the next older write. */
  public boolean isFormer(StoredWrite stored) {
    RecordedWrite write = stored.write();
    // A delete and the drop can have the same time, but no record of the new table ends so early.
    // A site of version 4 has received no write of a later version, whatever its time.
    if (scope.recreationMillis() > 0
        && write.timeMillis() <= scope.recreationMillis()
        && write.removesRecord()
        && write.mayBeVersion4()) {
      foundSequences =
          foundSequences
              .max(write.sequences())
              .max(VersionVector.EMPTY.with(stored.dot().actor(), stored.dot().sequence()));
    }
    return stored.dot().isCoveredBy(scope.formerSequences())
        || stored.dot().isCoveredBy(foundSequences);
  }

  VersionVector getFoundSequences() {
    return foundSequences;
  }
}

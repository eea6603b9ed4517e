package io.curie.crdt;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The deltas of one actor after {@code lastCommonSequence} in a deposed leader's copy of a
 * partition. They were never committed, and the other copy may hold their retries.
 */
public final class ReplacedSuffix {
  private final int actor;
  private final long lastCommonSequence;
  private final Set<RemovedEntries.EntryId> removedIds = new HashSet<>();

  /** Ignores those of the actor's {@code removals} that precede the suffix. */
  public ReplacedSuffix(int actor, long lastCommonSequence, List<RemovedEntries.Removal> removals) {
    this.actor = actor;
    this.lastCommonSequence = lastCommonSequence;
    for (RemovedEntries.Removal removal : removals) {
      if (removal.sequence() > lastCommonSequence) {
        removedIds.add(removal.id());
      }
    }
  }

  public VersionVector removeFrom(VersionVector sequences) {
    return sequences.with(actor, Math.min(sequences.get(actor), lastCommonSequence));
  }

  /**
   * Returns the complete {@code state} of a record without the entries that the suffix wrote, and
   * with those of {@code other} that only the suffix removed.
   */
  public RecordDiff revert(RecordDiff state, CrdtRecord other) {
    List<Entry> entries =
        Entries.merge(
            Entries.filter(state.getNewEntries(), entry -> !contains(entry.getDot())),
            Entries.filter(
                other.listStoredEntries(),
                entry -> removedIds.contains(RemovedEntries.EntryId.of(entry))));
    VersionVector frontier = removeFrom(state.getFrontier()).max(other.getFrontier());
    return RecordDiff.create(entries, frontier, VersionVector.EMPTY);
  }

  private boolean contains(Dot dot) {
    return dot.actor() == actor && dot.sequence() > lastCommonSequence;
  }
}

package io.curie.crdt;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The deltas of {@code actor} after {@code lastCommonSequence} in a deposed leader's copy of a
 * partition. They were never committed, and the other copy may hold their retries.
 */
public record ReplacedSuffix(int actor, long lastCommonSequence) {
  public VersionVector removeFrom(VersionVector sequences) {
    return sequences.with(actor, Math.min(sequences.get(actor), lastCommonSequence));
  }

  /**
   * Returns the complete {@code state} of a record without the entries that the suffix wrote, and
   * with those of {@code other} that they may have replaced.
   */
  public RecordDiff revert(RecordDiff state, CrdtRecord other) {
    List<Entry> otherEntries = other.listStoredEntries();
    SortedSet<Entry> entries = new TreeSet<>();
    for (Entry entry : state.getNewEntries()) {
      if (contains(entry.getDot())) {
        entries.addAll(Entries.selectPrefix(otherEntries, getReplacedPrefix(entry)));
      } else {
        entries.add(entry);
      }
    }
    VersionVector frontier = removeFrom(state.getFrontier()).max(other.getFrontier());
    return RecordDiff.create(List.copyOf(entries), frontier, VersionVector.EMPTY);
  }

  private boolean contains(Dot dot) {
    return dot.actor() == actor && dot.sequence() > lastCommonSequence;
  }

  private static byte[] getReplacedPrefix(Entry entry) {
    if (entry.getKind() == EntryKey.COUNTER) {
      return entry.copyPrefix(entry.keyLength() - 1); // The run's total and floor.
    }
    boolean replacesOwnKey =
        entry.getKind() == EntryKey.ELEMENT || entry.compareKey(EntryKey.EXISTENCE_KEY) == 0;
    return entry.copyPrefix(replacesOwnKey ? entry.keyLength() : entry.pathLength());
  }
}

package io.curie.crdt;

import io.curie.crdt.RemovedEntries.EntryId;
import io.curie.protocol.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The entries that writes leave if they only remove or discard values. Without them, such a write
 * could return a record to an earlier state, and so to an earlier entity tag. The next write that
 * changes the record removes them.
 *
 * <p>The value of one is the frontier that its write found. It is <em>effective</em> while an entry
 * that this frontier covers remains. After that, no earlier state can return, and it is pruned. So
 * an entity tag depends on nothing that only some sites have pruned.
 */
final class RemovalEntries {
  private RemovalEntries() {}

  static Entry createEntry(VersionVector frontier, Stamp stamp) {
    var value = new ByteWriter();
    frontier.encode(value);
    return Entry.of(EntryKey.REMOVAL_KEY, value.toByteArray(), stamp);
  }

  /** Returns whether a write adds no value, and leaves one of the entries of {@code reader}. */
  static boolean isNeeded(EntryReader reader, List<Entry> added, List<Entry> removed) {
    for (Entry entry : added) {
      if (!entry.isFloor() && !entry.isResolution()) {
        return false;
      }
    }
    Set<EntryId> removedIds = HashSet.newHashSet(removed.size());
    for (Entry entry : removed) {
      removedIds.add(EntryId.of(entry));
    }
    return reader.scan(
            EntryKey.ROOT_PATH, entry -> entry.isFloor() || removedIds.contains(EntryId.of(entry)))
        != null;
  }

  static VersionVector getFrontier(Entry removal) {
    return VersionVector.decode(removal.readValue());
  }

  /** Returns the removal entries of {@code record}, also those that are not effective. */
  static List<Entry> listEntries(CrdtRecord record) {
    if (!record.hasOrphanFloors()) {
      return List.of();
    }
    return record.openReader().listWithOrphans(EntryKey.REMOVAL_KEY);
  }

  static boolean isEffective(Entry removal, CrdtRecord record) {
    VersionVector frontier = getFrontier(removal);
    return record.openReader().scan(EntryKey.ROOT_PATH, entry -> !isCovered(entry, frontier))
            != null
        || record.getSuppressedEntries().entries().stream()
            .anyMatch(entry -> isCovered(entry, frontier));
  }

  /** Returns a hash of the ids of the effective entries, which is equal in converged sites. */
  static long computeDigest(CrdtRecord record) {
    long digest = 0;
    for (Entry removal : listEntries(record)) {
      if (isEffective(removal, record)) {
        digest += Summary.hashId(removal.getDot().actor(), removal.getDot().sequence(), 0);
      }
    }
    return digest;
  }

  private static boolean isCovered(Entry entry, VersionVector frontier) {
    return !entry.isFloor() && entry.getDot().isCoveredBy(frontier);
  }
}

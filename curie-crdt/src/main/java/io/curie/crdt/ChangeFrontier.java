package io.curie.crdt;

import java.util.List;
import java.util.OptionalLong;

/**
 * A record's frontier without the writes that added only a tombstone or conditional floors. Each of
 * those holds the sequence of its actor's last change. Those that can be pruned are ignored, so
 * pruning does not change the result. The exception is one of the {@link ElementTombstones}, whose
 * write counts as a change once it is pruned.
 */
final class ChangeFrontier {
  private ChangeFrontier() {}

  /** The {@code entries} are the stored outline of {@code record}. */
  static VersionVector compute(CrdtRecord record, List<Entry> entries) {
    VersionVector changes = record.getFrontier();
    for (Entry floor : Entries.filter(entries, Entry::isFloor)) {
      Dot dot = floor.getDot();
      if (dot.sequence() != record.getFrontier().get(dot.actor())) {
        continue;
      }
      OptionalLong lastChange = ElementTombstones.findLastChange(floor);
      if (lastChange.isPresent()) {
        changes = changes.with(dot.actor(), lastChange.getAsLong());
      } else if (!floor.isRemoval()
          && !floor.isAccess()
          && (floor.isTombstone()
              ? Existence.needsTombstones(record.openReader())
              : ConditionalFloors.isEffective(floor, entries))) {
        changes = changes.with(dot.actor(), Counters.getLastSequence(floor));
      }
    }
    return changes;
  }
}

package io.curie.crdt;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Proves that the site of a write of format version 4 had not discarded a value. Such a write
 * stores no {@link DiscardedValues}, so the evidence is in the record and in the older writes.
 */
final class Version4Presence {
  private final List<Entry> resolutions;
  private final Set<Integer> displayedHashes = new HashSet<>();
  private final ListMultimap<Integer, Dot> additionsByHash = ArrayListMultimap.create();
  private final ListMultimap<Integer, Dot> removalsByHash = ArrayListMultimap.create();

  /**
   * Indexes the {@code values} of {@code record} and {@code writes}.
   *
   * @param writes consecutive writes of the history, which start no later than any tested one
   * @param values selects the entries that may be tested
   */
  Version4Presence(
      CrdtRecord record, List<RecordedWrite> writes, UnaryOperator<List<Entry>> values) {
    resolutions = Entries.filter(record.getSuppressedEntries().entries(), Entry::isResolution);
    values
        .apply(record.openReader().listAll())
        .forEach(entry -> displayedHashes.add(DiscardedValues.hashValue(entry)));
    for (RecordedWrite write : writes) {
      if (write.isEffectOmitted()) {
        break; // It may have discarded any older value.
      }
      WriteEffect effect = write.decodeEffect();
      Dot dot = write.getWrittenDot();
      for (Slot slot :
          Slot.groupEntries(values.apply(effect.before()), values.apply(effect.after()))) {
        slot.listAdded()
            .forEach(entry -> additionsByHash.put(DiscardedValues.hashValue(entry), dot));
        slot.listRemoved()
            .forEach(entry -> removalsByHash.put(DiscardedValues.hashValue(entry), dot));
      }
    }
  }

  /** Returns whether the value of {@code anchor} was displayed before or after {@code write}. */
  boolean provesPresence(HistoryAccess.Anchor anchor, RecordedWrite write, boolean isBefore) {
    List<Dot> removals = removalsByHash.get(anchor.valueHash());
    if (removals.contains(write.getWrittenDot())) {
      return isBefore;
    }
    if (removals.stream().anyMatch(write::hasObserved)) {
      return false;
    }
    // Only a later resolution removes the resolution of a value that stays.
    return additionsByHash.get(anchor.valueHash()).stream().anyMatch(write::hasObserved)
        || (displayedHashes.contains(anchor.valueHash())
            && resolutions.stream()
                .filter(entry -> DiscardedValues.hashField(entry) == anchor.fieldHash())
                .allMatch(entry -> write.hasObserved(entry.getDot())));
  }
}

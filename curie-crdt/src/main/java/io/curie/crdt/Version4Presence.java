package io.curie.crdt;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Proves that the site of a write of format version 4 had not discarded a value. Such a write
 * stores no {@link DiscardedValues}, so the evidence is in the record and in the older writes.
 */
final class Version4Presence {
  /**
   * A value in the record or in a write's effect.
   *
   * @param element distinguishes the elements that one write has added, which share a hash
   * @param dot that of the history entry, or that of the value if the record displays it
   */
  private record Occurrence(int valueActor, ByteBuffer element, Dot dot) {}

  private final List<Entry> resolutions;
  private final ListMultimap<Integer, Occurrence> displayedByHash = ArrayListMultimap.create();
  private final ListMultimap<Integer, Occurrence> additionsByHash = ArrayListMultimap.create();
  private final ListMultimap<Integer, Occurrence> removalsByHash = ArrayListMultimap.create();

  /**
   * Indexes the {@code values} of {@code record} and {@code writes}.
   *
   * @param writes consecutive writes of the history, which start no later than any tested one
   * @param values selects the slots of the limited field
   * @param matcher selects the entries that meet the limit
   */
  Version4Presence(
      CrdtRecord record,
      List<RecordedWrite> writes,
      UnaryOperator<List<Entry>> values,
      Predicate<Entry> matcher) {
    resolutions = Entries.filter(record.getSuppressedEntries().entries(), Entry::isResolution);
    values.apply(record.openReader().listAll()).stream()
        .filter(matcher)
        .forEach(entry -> addOccurrence(displayedByHash, entry, entry.getDot()));
    for (RecordedWrite write : writes) {
      if (write.isEffectOmitted()) {
        break; // It may have discarded any older value.
      }
      WriteEffect effect = write.decodeEffect();
      Dot dot = write.getWrittenDot();
      for (Slot slot :
          Slot.groupEntries(values.apply(effect.before()), values.apply(effect.after()))) {
        slot.listAdded().stream()
            .filter(matcher)
            .forEach(entry -> addOccurrence(additionsByHash, entry, dot));
        slot.listRemoved().stream()
            .filter(matcher)
            .forEach(entry -> addOccurrence(removalsByHash, entry, dot));
      }
    }
  }

  private static void addOccurrence(ListMultimap<Integer, Occurrence> index, Entry entry, Dot dot) {
    byte[] element = entry.copyPrefix(entry.getKind() == EntryKey.ELEMENT ? entry.keyLength() : 0);
    index.put(
        DiscardedValues.hashValue(entry),
        new Occurrence(entry.getDot().actor(), ByteBuffer.wrap(element), dot));
  }

  /**
   * Returns whether a matching value with the dot of {@code anchor} was displayed before or after
   * {@code write}.
   */
  boolean provesPresence(HistoryAccess.Anchor anchor, RecordedWrite write, boolean isBefore) {
    return Stream.concat(
            findOccurrences(displayedByHash, anchor), findOccurrences(removalsByHash, anchor))
        .map(Occurrence::element)
        .anyMatch(element -> provesElement(anchor, element, write, isBefore));
  }

  private boolean provesElement(
      HistoryAccess.Anchor anchor, ByteBuffer element, RecordedWrite write, boolean isBefore) {
    // A removal counts under any actor, so that no renaming of the value can conceal it.
    List<Dot> removals = listDots(removalsByHash.get(anchor.valueHash()).stream(), element);
    if (removals.contains(write.getWrittenDot())) {
      return isBefore;
    }
    if (removals.stream().anyMatch(write::hasObserved)) {
      return false;
    }
    // Only a later resolution removes the resolution of a value that stays.
    return listDots(findOccurrences(additionsByHash, anchor), element).stream()
            .anyMatch(write::hasObserved)
        || (!listDots(findOccurrences(displayedByHash, anchor), element).isEmpty()
            && resolutions.stream()
                .filter(entry -> DiscardedValues.hashField(entry) == anchor.fieldHash())
                .allMatch(entry -> write.hasObserved(entry.getDot())));
  }

  private static List<Dot> listDots(Stream<Occurrence> occurrences, ByteBuffer element) {
    return occurrences.filter(each -> each.element().equals(element)).map(Occurrence::dot).toList();
  }

  /** The incarnations of a site share a hash too. */
  private static Stream<Occurrence> findOccurrences(
      ListMultimap<Integer, Occurrence> index, HistoryAccess.Anchor anchor) {
    return index.get(anchor.valueHash()).stream()
        .filter(each -> Actor.isSameWriter(each.valueActor(), anchor.dot().actor()));
  }
}

package io.curie.crdt;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The entries that the join of a {@link RecordDiff} adds to a record, and those that it keeps. */
final class DiffJoin {
  private static final BitSet NO_ORDINALS = new BitSet(0);

  private final List<Entry> addedEntries;
  private final Map<Dot, BitSet> oldOrdinals;
  private final VersionVector remoteSequences;

  /** The ids of the diff's new entries that the receiver has seen by now. */
  private final Map<Dot, BitSet> seenOrdinals = new HashMap<>();

  DiffJoin(
      List<Entry> newEntries,
      Map<Dot, BitSet> oldOrdinals,
      VersionVector localSequences,
      VersionVector remoteSequences) {
    this.oldOrdinals = oldOrdinals;
    this.remoteSequences = remoteSequences;
    addedEntries = new ArrayList<>(newEntries.size());
    for (Entry entry : newEntries) {
      if (entry.getDot().isCoveredBy(localSequences) && entry.getKind() != EntryKey.ERASURE) {
        RecordDiff.addId(seenOrdinals, entry);
      } else {
        addedEntries.add(entry);
      }
    }
  }

  /**
   * Returns the result of {@link CrdtRecord#join} without decoding the entries of {@code record},
   * or null unless that is a single fragment, and the join only adds and removes plain entries.
   */
  static @Nullable CrdtRecord tryJoinFragment(
      CrdtRecord record,
      VersionVector localSequences,
      RecordDiff diff,
      VersionVector remoteSequences) {
    List<Entry> newEntries = diff.getNewEntries();
    if (!record.isPresent()
        || record.isFragmented()
        || !record.getSuppressedEntries().isEmpty()
        || record.openReader().getFragmentCount() != 1
        || newEntries.size() > Fragment.MAX_ENTRY_COUNT) {
      return null;
    }
    Fragment fragment = record.openReader().getFragment(0);
    if (fragment.size() <= 1 || !newEntries.stream().allMatch(DiffJoin::isPlain)) {
      return null;
    }
    return diff.openJoin(localSequences, remoteSequences)
        .tryApplyTo(record, fragment, record.getFrontier().max(diff.getFrontier()));
  }

  List<Entry> applyTo(List<Entry> local) {
    List<Entry> kept =
        Entries.filter(
            local,
            entry ->
                contains(findSurvivors(entry.getDot()), entry.ordinal())
                    || entry.getKind() == EntryKey.ERASURE);
    return Entries.merge(kept, addedEntries);
  }

  private @Nullable CrdtRecord tryApplyTo(
      CrdtRecord record, Fragment fragment, VersionVector frontier) {
    var survivorsByStamp = new @Nullable BitSet[fragment.getStampCount()];
    for (int stamp = 0; stamp < survivorsByStamp.length; stamp++) {
      var dot = new Dot(fragment.getActor(stamp), fragment.getSequence(stamp));
      for (Entry entry : addedEntries) {
        if (entry.getDot().equals(dot)) {
          return null; // The entry may replace itself, which is no change.
        }
      }
      survivorsByStamp[stamp] = findSurvivors(dot);
    }
    var table = new SlotTable();
    table.loadFragment(fragment, /* tracksFlags= */ false);
    long fieldMask = 0;
    for (int index = fragment.size() - 1; index >= 0; index--) {
      if (!contains(survivorsByStamp[fragment.getStampIndex(index)], fragment.getOrdinal(index))) {
        fieldMask |=
            EntryKey.getFieldMask(
                table.getBytes(), table.getKeyOffset(index), table.getKeyLength(index));
        table.removeSlot(index);
      }
    }
    for (Entry entry : addedEntries) {
      if (table.mergeEntry(entry)) {
        fieldMask |= EntryKey.getFieldMask(entry.bytes(), entry.offset(), entry.keyLength());
      }
    }
    return table.isChanged()
        ? record.createSuccessor(frontier, table, SuppressedEntries.NONE, fieldMask, null)
        : record;
  }

  /** Returns the ordinals of the local entries with {@code dot} that stay, or null if all do. */
  private @Nullable BitSet findSurvivors(Dot dot) {
    if (!dot.isCoveredBy(remoteSequences)) {
      return null;
    }
    BitSet old = oldOrdinals.get(dot);
    BitSet seen = seenOrdinals.get(dot);
    if (old == null || seen == null) {
      return old != null ? old : seen != null ? seen : NO_ORDINALS;
    }
    var union = (BitSet) old.clone();
    union.or(seen);
    return union;
  }

  private static boolean contains(@Nullable BitSet survivors, int ordinal) {
    return survivors == null || survivors.get(ordinal);
  }

  /** Returns whether {@code entry} affects no entry with another key. */
  private static boolean isPlain(Entry entry) {
    return switch (entry.getKind()) {
      case EntryKey.MARKER,
          EntryKey.ELEMENT,
          EntryKey.COUNTER,
          EntryKey.REGISTER,
          EntryKey.TOMBSTONE,
          EntryKey.REMOVAL ->
          true;
      default -> false;
    };
  }
}

package io.curie.crdt;

import io.curie.crdt.Resolution.Source;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The blank registers that messages with an event time have written since format version 5. They
 * exist to supersede older messages, so they fix no type, and replacing one needs no context.
 */
final class TimedBlanks {
  /** The values of registers that a form shows as an empty input. */
  static final List<Value> VALUES =
      List.of(Value.NULL, Value.of(""), new Value.ArrayValue(List.of()));

  private static final List<byte[]> ENCODED_VALUES = VALUES.stream().map(Value::toBytes).toList();

  /** Stands for the kept values in the resolution of a final discard, and names none of them. */
  private static final Set<String> FINAL_KEPT_IDS = Set.of("");

  /** Stands for them in the discard of an edit since format version 6. Earlier ones have no id. */
  static final Set<String> EDIT_KEPT_IDS = Set.of("edit");

  private TimedBlanks() {}

  static boolean isTimedBlank(Entry entry) {
    if (!entry.stamp().hasEventTime()
        || !entry.stamp().ordersTypes()
        || entry.getKind() != EntryKey.REGISTER) {
      return false;
    }
    int start = entry.offset() + entry.keyLength();
    int end = start + entry.valueLength();
    return ENCODED_VALUES.stream()
        .anyMatch(blank -> Arrays.equals(blank, 0, blank.length, entry.bytes(), start, end));
  }

  static List<Entry> selectOthers(List<Entry> entries) {
    return Entries.filter(entries, entry -> !isTimedBlank(entry));
  }

  /** Returns whether the field at {@code path} has timed blanks, and no other value. */
  static boolean hasOnlyTimedBlanks(EntryReader reader, byte[] path) {
    Entry first = reader.findFirst(path);
    // Registers are the last entries of a field.
    return first != null
        && first.pathLength() == path.length
        && isTimedBlank(first)
        && reader.list(path).stream().allMatch(TimedBlanks::isTimedBlank);
  }

  /**
   * Removes the observed values of the field at {@code path}, but only discards its timed blanks. A
   * discarded value stays stored, so {@link EventTimes} still finds its time.
   */
  static void clearField(EntryReader reader, DeltaBuilder delta, byte[] path) {
    for (int kind = EntryKey.MARKER; kind < EntryKey.REGISTER; kind++) {
      delta.replace(EntryKey.appendKind(path, kind));
    }
    delta.clearResolutions(path);
    byte[] registerKey = EntryKey.appendKind(path, EntryKey.REGISTER);
    for (Entry register : selectOthers(reader.list(registerKey))) {
      delta.checkMayReplace();
      if (delta.isObserved(register)) {
        delta.checkWasReturned(register);
      }
    }
    delta.clearNamed(registerKey, register -> !isTimedBlank(register));
    discardObserved(reader, delta, path);
  }

  /** A form's assignment replaces the increments that a blank beside a displayed counter hides. */
  static void discardBesideCounter(EntryReader reader, DeltaBuilder delta, byte[] path) {
    List<Entry> entries = reader.list(path);
    if (!entries.isEmpty()
        && new Field(entries, path.length).getDisplayedKind() == EntryKey.COUNTER) {
      discardObserved(reader, delta, path);
    }
  }

  /** Discards the observed timed blanks of the field at {@code path}. */
  private static void discardObserved(EntryReader reader, DeltaBuilder delta, byte[] path) {
    byte[] registerKey = EntryKey.appendKind(path, EntryKey.REGISTER);
    List<Entry> blanks =
        Entries.filter(
            reader.list(registerKey), entry -> isTimedBlank(entry) && delta.isObserved(entry));
    if (!blanks.isEmpty()) {
      delta.add(
          EntryKey.appendKind(path, EntryKey.RESOLUTION), encodeDiscard(blanks, delta.getRules()));
    }
  }

  /** Returns the resolution by which an edit discards the {@code blanks} of one field. */
  static byte[] encodeDiscard(List<Entry> blanks, Mutation.Rules rules) {
    return encodeResolution(blanks, rules.isBeforeVersion6() ? Set.of() : EDIT_KEPT_IDS);
  }

  /** Like {@link #encodeDiscard}, but the {@code blanks} no longer retract concurrent values. */
  static byte[] encodeFinalDiscard(List<Entry> blanks) {
    return encodeResolution(blanks, FINAL_KEPT_IDS);
  }

  private static byte[] encodeResolution(List<Entry> blanks, Set<String> keptIds) {
    VersionVector observed = VersionVector.EMPTY;
    Set<Source> discarded = new LinkedHashSet<>();
    for (Entry blank : blanks) {
      observed = observed.including(blank.getDot());
      discarded.add(Source.ofPath(blank));
    }
    return new Resolution(observed, discarded, List.of(), keptIds).toBytes();
  }

  /**
   * Returns whether a {@code resolution} that discards a blank is that of an edit, and not final.
   */
  static boolean isEdit(Resolution resolution) {
    return resolution.keptIds().isEmpty() || resolution.keptIds().equals(EDIT_KEPT_IDS);
  }

  /**
   * Returns whether the sorted {@code visible} entries have an earlier value in the field of {@code
   * blank}, which is therefore concurrent with it.
   *
   * @param includesUncertain false for a discard of format version 5, which overlooks registers and
   *     the runs that cannot be divided
   */
  static boolean retractsConcurrentValue(
      Entry blank, List<Entry> visible, boolean includesUncertain) {
    List<Entry> values =
        Entries.filter(
            Entries.selectPrefix(visible, blank.copyPrefix(blank.pathLength())),
            entry -> includesUncertain || entry.getKindAt(blank.pathLength()) != EntryKey.REGISTER);
    return Retractions.containsEarlier(
        Entries.removeOrphanFloors(values), blank.stamp().getTimeMillis(), includesUncertain);
  }

  /**
   * In format version 5, a write that follows a blank's discard, yet has an earlier time, adds a
   * final discard to its mutable list of {@code added} entries. See {@link RetractionKeeper}.
   */
  static void finalizeDiscards(
      CrdtRecord record, Stamp stamp, List<Entry> added, List<Entry> removed) {
    List<Entry> resolutions = Entries.filter(added, Entry::isResolution);
    if (resolutions.isEmpty() && record.getSuppressedEntries().isEmpty()) {
      return;
    }
    List<Entry> blanks = listDiscarded(record);
    blanks.addAll(listVisibleDiscarded(record, resolutions));
    blanks.addAll(listReturned(record, EntryKey.ROOT_PATH));
    blanks.removeIf(blank -> blank.stamp().getTimeMillis() <= stamp.getTimeMillis());
    blanks = Slot.subtract(blanks, removed).stream().sorted().toList();
    for (Entry blank : Entries.listDistinctKeys(blanks)) {
      byte[] path = blank.copyPrefix(blank.pathLength());
      byte[] key = EntryKey.appendKind(path, EntryKey.RESOLUTION);
      List<Entry> own = Entries.filter(resolutions, entry -> entry.compareKey(key) == 0);
      List<Entry> stored = Slot.subtract(record.getSuppressedEntries().list(key), removed);
      List<Entry> later = Entries.selectPrefix(blanks, Slot.getKey(blank));
      if (added.stream().anyMatch(entry -> isValueOfOtherType(entry, path))
          && own.stream().map(Resolution::of).allMatch(TimedBlanks::isEdit)
          && stored.stream()
              .map(Resolution::of)
              .noneMatch(each -> !isEdit(each) && later.stream().allMatch(each::discards))) {
        List<Entry> discarded = new ArrayList<>(later);
        own.forEach(
            entry ->
                discarded.addAll(
                    Resolution.of(entry)
                        .selectDiscarded(record.openReader().list(Slot.getKey(blank)))));
        added.removeAll(own);
        added.add(Entry.of(key, encodeFinalDiscard(discarded), stamp));
      }
    }
  }

  /** Returns the blanks under {@code path} that an edit has discarded, yet that retract a value. */
  static List<Entry> listReturned(CrdtRecord record, byte[] path) {
    return listVisibleDiscarded(
        record,
        Entries.filter(
            record.getSuppressedEntries().list(path),
            entry -> entry.isResolution() && isEdit(Resolution.of(entry))));
  }

  private static List<Entry> listVisibleDiscarded(CrdtRecord record, List<Entry> resolutions) {
    List<Entry> blanks = new ArrayList<>();
    for (Entry entry : resolutions) {
      byte[] key = EntryKey.appendKind(entry.copyPrefix(entry.pathLength()), EntryKey.REGISTER);
      blanks.addAll(
          Resolution.of(entry)
              .selectDiscarded(
                  Entries.filter(record.openReader().list(key), TimedBlanks::isTimedBlank)));
    }
    return blanks;
  }

  /** Returns false if the {@code resolution} entry is known to concern only blanks. */
  static boolean mayChooseValue(Entry resolution) {
    Set<String> keptIds = Resolution.of(resolution).keptIds();
    return !keptIds.equals(FINAL_KEPT_IDS) && !keptIds.equals(EDIT_KEPT_IDS);
  }

  static boolean isValueOfOtherType(Entry entry, byte[] path) {
    return entry.startsWith(path)
        && !entry.isFloor()
        && !entry.isResolution()
        && entry.getKindAt(path.length) != EntryKey.REGISTER;
  }

  static List<Entry> listDiscarded(CrdtRecord record) {
    return Entries.filter(record.getSuppressedEntries().entries(), TimedBlanks::isTimedBlank);
  }

  /** Returns the discarded blanks of {@code oldRecord} that {@code newRecord} does not store. */
  static List<Entry> listRemoved(CrdtRecord oldRecord, CrdtRecord newRecord) {
    return Entries.filter(
        Slot.subtract(listDiscarded(oldRecord), listDiscarded(newRecord)),
        blank ->
            newRecord.openReader().list(Slot.getKey(blank)).stream().noneMatch(blank::hasSameId));
  }
}

package io.curie.crdt;

import io.curie.crdt.Resolution.Source;
import io.curie.protocol.Value;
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
    List<Entry> blanks =
        Entries.filter(
            reader.list(registerKey), entry -> isTimedBlank(entry) && delta.isObserved(entry));
    if (!blanks.isEmpty()) {
      delta.add(EntryKey.appendKind(path, EntryKey.RESOLUTION), encodeResolution(blanks));
    }
  }

  /** Returns the value of a resolution entry that discards the {@code blanks} of one field. */
  static byte[] encodeResolution(List<Entry> blanks) {
    VersionVector observed = VersionVector.EMPTY;
    Set<Source> discarded = new LinkedHashSet<>();
    for (Entry blank : blanks) {
      observed = observed.including(blank.getDot());
      discarded.add(Source.ofPath(blank));
    }
    return new Resolution(observed, discarded, List.of(), Set.of()).toBytes();
  }

  /** Returns whether a {@code resolution} that discards a blank is that of {@link #clearField}. */
  static boolean isEdit(Resolution resolution) {
    return resolution.keptIds().isEmpty();
  }

  /**
   * Returns whether the sorted {@code visible} entries have an earlier member, element or increment
   * in the field of {@code blank}. The {@code edits} are the resolutions that have discarded the
   * blank, and whose writes have removed all such values that they had received.
   */
  static boolean retractsConcurrentValue(Entry blank, List<Entry> edits, List<Entry> visible) {
    long timeMillis = blank.stamp().getTimeMillis();
    List<Entry> values =
        Entries.filter(
            Entries.selectPrefix(visible, blank.copyPrefix(blank.pathLength())),
            entry ->
                entry.getKindAt(blank.pathLength()) != EntryKey.REGISTER
                    && (entry.isFloor()
                        || (entry.isTotal() && Counters.isSubtraction(entry))
                        || !mayFollowEdit(entry, edits, timeMillis)));
    return Retractions.containsEarlier(Entries.removeOrphanFloors(values), timeMillis);
  }

  /**
   * A later message without a context has no earlier event time than the blank, which has {@code
   * timeMillis}. A later wall time can be earlier, because an event time may be ahead of the clock.
   */
  private static boolean mayFollowEdit(Entry entry, List<Entry> edits, long timeMillis) {
    Dot dot = entry.isTotal() ? Counters.getRun(entry) : entry.getDot();
    return edits.stream()
            .map(Entry::getDot)
            .anyMatch(edit -> edit.actor() == dot.actor() && edit.sequence() <= dot.sequence())
        || (!entry.stamp().hasEventTime()
            && !entry.stamp().ordersTypes()
            && !IncrementTimes.hasTimes(entry)
            && entry.stamp().getTimeMillis() >= timeMillis - Mutation.Timed.MAX_LEAD.toMillis());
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

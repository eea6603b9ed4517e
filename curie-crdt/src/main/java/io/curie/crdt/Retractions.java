package io.curie.crdt;

import io.curie.crdt.RetractedCounter.Extent;
import io.curie.protocol.Value;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A message's register supersedes the earlier values of its field, also if a concurrent later edit
 * makes the field display its map or set. It has not observed them, so its conflict lists them: the
 * earlier elements as one array, each earlier write of dotted names as an object, and a counter
 * with all its increments. The array or number of a member is in an object too.
 */
final class Retractions {
  private static final long DERIVED_SEQUENCE = Long.MAX_VALUE;

  private Retractions() {}

  /** Returns the latest event time of a register among a field's sorted {@code entries}, or 0. */
  static long findTimeMillis(List<Entry> entries, int pathLength) {
    return entries.reversed().stream()
        .takeWhile(entry -> entry.getKindAt(pathLength) == EntryKey.REGISTER)
        .map(Entry::stamp)
        .filter(Retractions::canRetract)
        .mapToLong(Stamp::getTimeMillis)
        .max()
        .orElse(0);
  }

  /**
   * Returns the event times of the registers of the field at {@code path} and of its ancestors.
   *
   * @param listEntries returns the entries with a key
   */
  static List<Long> listTimes(Function<byte[], List<Entry>> listEntries, byte[] path) {
    List<Long> times = new ArrayList<>();
    for (int length = 0; length < path.length; ) {
      length = EntryKey.skipName(path, length);
      byte[] key = EntryKey.appendKind(Arrays.copyOf(path, length), EntryKey.REGISTER);
      for (Entry register : listEntries.apply(key)) {
        if (canRetract(register.stamp())) {
          times.add(register.stamp().getTimeMillis());
        }
      }
    }
    return times;
  }

  static boolean canRetract(Stamp stamp) {
    return stamp.hasEventTime() && stamp.ordersTypes();
  }

  /** Like {@link #findTimeMillis(List, int)}, but 0 unless {@code field} displays {@code kind}. */
  static long findTimeMillis(Field field, int kind) {
    long timeMillis = findTimeMillis(field.entries(), field.pathLength());
    return timeMillis != 0 && field.getDisplayedKind() == kind ? timeMillis : 0;
  }

  /** Returns the superseded elements of a field that displays its set. */
  static List<Entry> listElements(Field field) {
    long timeMillis = findTimeMillis(field, EntryKey.ELEMENT);
    return timeMillis == 0
        ? List.of()
        : Entries.filter(
            field.selectKind(EntryKey.ELEMENT),
            entry -> entry.stamp().getTimeMillis() < timeMillis);
  }

  /** Returns {@code field} with one register in place of its {@link #listElements}. */
  static Field replaceElements(Field field) {
    List<Entry> elements = listElements(field);
    return elements.isEmpty()
        ? field
        : new Field(
            Entries.merge(Slot.subtract(field.entries(), elements), List.of(toRegister(elements))),
            field.pathLength());
  }

  /** Returns the number that {@code field} displays, if that is only a part of its counter. */
  static @Nullable Field findLaterNumber(Field field) {
    long timeMillis = findTimeMillis(field, EntryKey.COUNTER);
    if (timeMillis == 0) {
      return null;
    }
    List<Entry> entries = field.selectKind(EntryKey.COUNTER);
    var counter = new RetractedCounter(entries, timeMillis);
    if (counter.getExtent() != Extent.PART) {
      return null;
    }
    BigInteger number = Counters.getValue(counter.listLaterEntries());
    Stamp latest = counter.getLatestStamp();
    Entry assignment =
        Counters.createAssignment(
            entries.getFirst().copyPrefix(field.pathLength()),
            number,
            List.of(),
            createDerivedStamp(latest, latest.timestampMillis()));
    return number.equals(Counters.getValue(entries))
        ? null
        : new Field(List.of(assignment), field.pathLength());
  }

  /** Returns the stamp of a value that no single write has given. Every context observes it. */
  private static Stamp createDerivedStamp(Stamp source, long timestampMillis) {
    return new Stamp(new Dot(source.dot().actor(), DERIVED_SEQUENCE), timestampMillis);
  }

  static boolean isDerived(Entry entry) {
    return entry.getDot().sequence() == DERIVED_SEQUENCE;
  }

  /** Returns whether {@code field} displays only a part of its counter, or of one in its map. */
  static boolean dividesCounter(Field field) {
    long timeMillis = findTimeMillis(field, EntryKey.CHILD);
    return findLaterNumber(field) != null
        || (timeMillis != 0
            && groupSetsAndCounters(field.selectKind(EntryKey.CHILD)).stream()
                .filter(group -> group.getFirst().getKind() == EntryKey.COUNTER)
                .anyMatch(
                    group -> new RetractedCounter(group, timeMillis).getExtent() == Extent.PART));
  }

  /**
   * Returns whether a retraction at the time would hide any of the sorted {@code entries}.
   *
   * @param includesUncertain whether a run that cannot be divided at that time counts too
   */
  static boolean containsEarlier(List<Entry> entries, long timeMillis, boolean includesUncertain) {
    return entries.stream()
            .filter(entry -> entry.getKind() != EntryKey.COUNTER)
            .anyMatch(entry -> entry.stamp().getTimeMillis() < timeMillis)
        || groupSetsAndCounters(
                Entries.filter(entries, entry -> entry.getKind() == EntryKey.COUNTER))
            .stream()
            .map(group -> new RetractedCounter(group, timeMillis))
            .anyMatch(
                counter ->
                    counter.getExtent() != Extent.NONE
                        || (includesUncertain && counter.hasUndividedRun()));
  }

  /** Returns the sorted {@code entries} without the elements and increments before the time. */
  static List<Entry> omitEarlier(List<Entry> entries, long timeMillis) {
    List<Entry> later = Entries.filter(entries, Field::canHide);
    for (List<Entry> group : groupSetsAndCounters(entries)) {
      later.addAll(
          group.getFirst().getKind() == EntryKey.COUNTER
              ? new RetractedCounter(group, timeMillis).listLaterEntries()
              : Entries.filter(group, entry -> entry.stamp().getTimeMillis() >= timeMillis));
    }
    later.sort(null);
    return later;
  }

  /**
   * Returns the registers that list what {@link #omitEarlier} omits from the map of {@code field},
   * each with the entries that it stands for.
   */
  static NavigableMap<Entry, List<Entry>> createMemberRegisters(Field field, long timeMillis) {
    NavigableMap<Entry, List<Entry>> registers = new TreeMap<>();
    for (List<Entry> group : groupSetsAndCounters(field.selectKind(EntryKey.CHILD))) {
      Entry first = group.getFirst();
      if (first.getKind() == EntryKey.ELEMENT) {
        List<Entry> earlier =
            Entries.filter(group, entry -> entry.stamp().getTimeMillis() < timeMillis);
        if (!earlier.isEmpty()) {
          registers.put(toRegister(earlier), earlier);
        }
        continue;
      }
      var counter = new RetractedCounter(group, timeMillis);
      if (counter.getExtent() != Extent.NONE) {
        Stamp latest = counter.getLatestStamp();
        registers.put(
            Entry.of(
                EntryKey.appendKind(first.copyPrefix(first.pathLength()), EntryKey.REGISTER),
                Value.from(Counters.getValue(group)).toBytes(),
                latest.getTimeMillis() < timeMillis
                    ? latest
                    : createDerivedStamp(latest, timeMillis - 1)),
            group);
      }
    }
    return registers;
  }

  /** Returns {@code field} with {@link #createMemberRegisters} instead of the earlier entries. */
  static Field replaceMembers(Field field, long timeMillis) {
    List<Entry> entries =
        Entries.filter(
            field.entries(), entry -> entry.getKindAt(field.pathLength()) != EntryKey.CHILD);
    entries.addAll(omitEarlier(field.selectKind(EntryKey.CHILD), timeMillis));
    entries.addAll(createMemberRegisters(field, timeMillis).keySet());
    entries.sort(null);
    return new Field(entries, field.pathLength());
  }

  private static Collection<List<Entry>> groupSetsAndCounters(List<Entry> entries) {
    return entries.stream()
        .filter(entry -> !Field.canHide(entry))
        .collect(
            Collectors.groupingBy(
                entry -> ByteBuffer.wrap(entry.bytes(), entry.offset(), entry.pathLength() + 1),
                LinkedHashMap::new,
                Collectors.toList()))
        .values();
  }

  /** Returns the array of the sorted {@code elements}. It has the id of the latest one. */
  static Entry toRegister(List<Entry> elements) {
    Entry latest = Collections.max(elements, Comparator.comparing(Entry::stamp));
    Value array =
        Value.from(
            Entries.listDistinctKeys(elements).stream().map(FieldChanges::decodeValue).toList());
    byte[] key = EntryKey.appendKind(latest.copyPrefix(latest.pathLength()), EntryKey.REGISTER);
    return Entry.of(key, array.toBytes(), latest.stamp()).withOrdinal(latest.ordinal());
  }

  /** Returns a marker for each write of dotted names in {@code field} before {@code timeMillis}. */
  static List<Entry> createMarkers(Field field, long timeMillis) {
    Set<Stamp> stamps = new TreeSet<>();
    for (Entry entry : field.selectKind(EntryKey.CHILD)) {
      if (Field.canHide(entry) && entry.stamp().getTimeMillis() < timeMillis) {
        stamps.add(entry.stamp());
      }
    }
    field.selectKind(EntryKey.MARKER).forEach(marker -> stamps.remove(marker.stamp()));
    byte[] path = field.entries().getFirst().copyPrefix(field.pathLength());
    List<Entry> markers = new ArrayList<>();
    for (Stamp stamp : stamps) {
      markers.add(
          Entry.of(EntryKey.appendKind(path, EntryKey.MARKER), DeltaBuilder.NO_VALUE, stamp));
    }
    return markers;
  }
}

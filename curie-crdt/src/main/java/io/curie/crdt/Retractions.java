package io.curie.crdt;

import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A message's register supersedes the earlier values of its field, also if a concurrent later edit
 * makes the field display its map or set. It has not observed them, so its conflict lists them: the
 * earlier elements as one array, and each earlier write of dotted names as an object.
 */
final class Retractions {
  private Retractions() {}

  /** Returns the latest event time of a register among a field's sorted {@code entries}, or 0. */
  static long findTimeMillis(List<Entry> entries, int pathLength) {
    return entries.reversed().stream()
        .takeWhile(entry -> entry.getKindAt(pathLength) == EntryKey.REGISTER)
        .map(Entry::stamp)
        .filter(stamp -> stamp.hasEventTime() && stamp.ordersTypes())
        .mapToLong(Stamp::getTimeMillis)
        .max()
        .orElse(0);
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

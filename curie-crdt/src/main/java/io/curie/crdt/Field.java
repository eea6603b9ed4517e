package io.curie.crdt;

import io.curie.protocol.FieldPath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/**
 * The entries of one field and its descendants, and the rules that choose what it displays.
 *
 * @param entries sorted, not empty, and without orphan floors
 * @param pathLength the length of the field's path, which is a prefix of each entry's key
 */
record Field(List<Entry> entries, int pathLength) {
  private static final Comparator<Entry> BY_STAMP =
      (left, right) -> left.stamp().compareTo(right.stamp());
  private static final Comparator<Entry> BY_DESCENDING_STAMP =
      (left, right) -> right.stamp().compareTo(left.stamp());

  /** Returns the displayed kind; a map without a marker has the kind CHILD. */
  int getKind() {
    return entries.getFirst().getKindAt(pathLength);
  }

  boolean isMap() {
    return getKind() <= EntryKey.CHILD;
  }

  FieldPath getPath() {
    return EntryKey.decodePath(entries.getFirst().bytes(), entries.getFirst().offset(), pathLength);
  }

  /** Returns the write to which a single-valued field's value is attributed. */
  Stamp getStamp() {
    return getKind() == EntryKey.MARKER || getKind() == EntryKey.REGISTER
        ? entries.getFirst().stamp()
        : Collections.max(Entries.filter(entries, entry -> !entry.isFloor()), BY_STAMP).stamp();
  }

  /** Returns the first of {@link #listValues}. */
  Field getDisplayedValue() {
    if (isSingleValued()) {
      return this;
    }
    return getKind() == EntryKey.REGISTER
        ? new Field(List.of(Collections.max(entries, BY_STAMP)), pathLength)
        : listValues().getFirst();
  }

  /** Returns whether a displayed descendant of this single-valued map has several values. */
  boolean hasNestedConflict() {
    for (Field child : listChildren()) {
      if (!child.isSingleValued() && child.listDistinctValues().size() > 1) {
        return true;
      }
      if (child.isMap() && child.getDisplayedValue().hasNestedConflict()) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@link #listValues} without those that equal an earlier one. */
  List<Field> listDistinctValues() {
    return groupValues().stream().map(List::getFirst).toList();
  }

  /** Returns {@link #listValues} in groups of equal values. */
  List<List<Field>> groupValues() {
    List<List<Field>> groups = new ArrayList<>();
    for (Field value : listValues()) {
      groups.stream()
          .filter(group -> value.hasSameValue(group.getFirst()))
          .findFirst()
          .ifPresentOrElse(
              group -> group.add(value), () -> groups.add(new ArrayList<>(List.of(value))));
    }
    return groups;
  }

  /** Returns the name of a single value among those of its field, which all sites agree on. */
  String getId() {
    if (getKind() != EntryKey.MARKER && getKind() != EntryKey.REGISTER) {
      return EntryKey.getTypeName(getKind());
    }
    Dot dot = getStamp().dot();
    return HexFormat.of().toHexDigits(Summary.hashId(dot.actor(), dot.sequence(), 0));
  }

  private boolean hasSameValue(Field other) {
    if (getKind() != other.getKind()) {
      return false;
    }
    return getKind() == EntryKey.REGISTER
        ? entries.getFirst().hasSameValue(other.entries.getFirst())
        : Arrays.equals(Renderer.encodeValue(this), Renderer.encodeValue(other));
  }

  boolean isSingleValued() {
    if (entries.size() == 1) {
      return true;
    }
    int lastKind = entries.getLast().getKindAt(pathLength);
    return switch (getKind()) {
      case EntryKey.MARKER ->
          lastKind == EntryKey.CHILD && entries.get(1).getKindAt(pathLength) == EntryKey.CHILD;
      case EntryKey.REGISTER -> false;
      default -> lastKind == getKind();
    };
  }

  /**
   * Returns one single-valued field per concurrent value, in display order: maps, the set, the
   * counter, then registers, and within a type the highest stamp first. Each whole-object write is
   * one map, which also has the leaves that were written individually.
   */
  private List<Field> listValues() {
    List<Field> values = new ArrayList<>();
    if (getKind() != EntryKey.REGISTER) {
      addContainerValues(values);
    }
    List<Entry> registers = selectKinds(EntryKey.REGISTER, EntryKey.REGISTER);
    registers.sort(BY_DESCENDING_STAMP);
    registers.forEach(register -> addValue(values, List.of(register)));
    return values;
  }

  private void addContainerValues(List<Field> values) {
    List<Entry> markers = selectKinds(EntryKey.MARKER, EntryKey.MARKER);
    List<Entry> mapEntries = selectKinds(EntryKey.MARKER, EntryKey.CHILD);
    markers.sort(BY_DESCENDING_STAMP);
    for (Entry marker : markers) {
      Set<Dot> otherDots = getOtherDots(markers, marker);
      addValue(values, removeHidden(mapEntries, otherDots));
    }
    if (markers.isEmpty()) {
      addValue(values, mapEntries);
    }
    addValue(values, selectKinds(EntryKey.ELEMENT, EntryKey.ELEMENT));
    addValue(values, selectKinds(EntryKey.COUNTER, EntryKey.COUNTER));
  }

  /** Returns the members of a single-valued map. */
  List<Field> listChildren() {
    List<Field> children = new ArrayList<>();
    int start = 0;
    while (start < entries.size()) {
      Entry first = entries.get(start);
      int end = start + 1;
      if (first.getKindAt(pathLength) == EntryKey.CHILD) {
        int length = EntryKey.skipName(first.bytes(), first.offset() + pathLength) - first.offset();
        while (end < entries.size() && entries.get(end).hasCommonPrefix(first, length)) {
          end++;
        }
        children.add(new Field(entries.subList(start, end), length));
      }
      start = end;
    }
    return children;
  }

  /** Returns the whole-object writes to ancestors of {@code path} that are not displayed. */
  static Set<Dot> findHiddenDots(EntryReader reader, byte[] path) {
    if (EntryKey.skipName(path, 0) == path.length) {
      return Set.of();
    }
    Set<Dot> hiddenDots = new HashSet<>();
    for (int length = EntryKey.skipName(path, 0);
        length < path.length;
        length = EntryKey.skipName(path, length)) {
      byte[] markerKey = EntryKey.appendKind(Arrays.copyOf(path, length), EntryKey.MARKER);
      List<Entry> markers = removeHidden(reader.list(markerKey), hiddenDots);
      if (markers.size() > 1) {
        hiddenDots.addAll(getOtherDots(markers, Collections.max(markers, BY_STAMP)));
      }
    }
    return hiddenDots;
  }

  /** Sets and counters, floors included, belong to every object of a conflict. */
  static boolean isHidden(Entry entry, Set<Dot> hiddenDots) {
    return !hiddenDots.isEmpty()
        && hiddenDots.contains(entry.getDot())
        && entry.getKind() != EntryKey.ELEMENT
        && entry.getKind() != EntryKey.COUNTER;
  }

  static List<Entry> removeHidden(List<Entry> entries, Set<Dot> hiddenDots) {
    return Entries.filter(entries, entry -> !isHidden(entry, hiddenDots));
  }

  private static Set<Dot> getOtherDots(List<Entry> markers, Entry selected) {
    Set<Dot> dots = new HashSet<>();
    markers.forEach(marker -> dots.add(marker.getDot()));
    dots.remove(selected.getDot());
    return dots;
  }

  private List<Entry> selectKinds(int firstKind, int lastKind) {
    return Entries.filter(
        entries,
        entry ->
            entry.getKindAt(pathLength) >= firstKind && entry.getKindAt(pathLength) <= lastKind);
  }

  private void addValue(List<Field> values, List<Entry> valueEntries) {
    if (!valueEntries.isEmpty()) {
      values.add(new Field(valueEntries, pathLength));
    }
  }
}

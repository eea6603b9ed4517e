package io.curie.crdt;

import io.curie.protocol.FieldPath;
import io.curie.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The entries of one field and its descendants, and the rules that choose what it displays.
 *
 * @param entries sorted, not empty, and without orphan floors
 * @param pathLength the length of the field's path, which is a prefix of each entry's key
 */
record Field(List<Entry> entries, int pathLength) {
  /** Up to this many registers, comparing all pairs is faster than hashing their values. */
  private static final int MAX_PAIRWISE_COUNT = 16;

  private static final Comparator<Entry> BY_STAMP =
      (left, right) -> left.stamp().compareTo(right.stamp());

  /** Returns the kind of the first entry; a map without a marker has the kind CHILD. */
  int getKind() {
    int kind = entries.getFirst().getKindAt(pathLength);
    if (kind == EntryKey.RESOLUTION) {
      throw new MalformedDataException("record has a resolution among its visible entries");
    }
    return kind;
  }

  boolean isMap() {
    return getKind() <= EntryKey.CHILD;
  }

  /** Returns whether the field has a whole object, or lists {@link Retractions} as objects. */
  boolean hasObjects() {
    return getKind() == EntryKey.MARKER
        || (getKind() == EntryKey.CHILD
            && Retractions.findTimeMillis(entries, pathLength) != 0
            && !ConcurrentObjects.of(this).objects().isEmpty());
  }

  /** Returns whether this single value is that of an assignment of a counter. */
  boolean isAssignment() {
    return getKind() == EntryKey.COUNTER && Counters.isAssignment(entries.getFirst());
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

  /** Returns the whole of the value that is first in display order. */
  Field getDisplayedValue() {
    if (isSingleValued()) {
      return this;
    }
    int kind = getDisplayedKind();
    return switch (kind) {
      case EntryKey.REGISTER ->
          new Field(List.of(Collections.max(selectKind(kind), BY_STAMP)), pathLength);
      case EntryKey.ELEMENT ->
          new Field(Retractions.replaceElements(this).selectKind(kind), pathLength);
      case EntryKey.COUNTER ->
          Objects.requireNonNullElseGet(
              Retractions.findLaterNumber(this),
              () -> Counters.groupValues(selectKind(kind)).getFirst().getFirst());
      default -> ConcurrentObjects.of(this).getDisplayedValue();
    };
  }

  /** Returns the first of {@link #listKinds}. */
  int getDisplayedKind() {
    int firstKind = Math.max(getKind(), EntryKey.CHILD);
    return firstKind == getValueKind(entries.getLast()) ? firstKind : listKinds().getFirst();
  }

  /**
   * Returns the kinds of the field's values in display order, with CHILD for a map. That order is
   * map, set, counter, register. But if an entry {@linkplain Stamp#ordersTypes orders types}, the
   * kind with the latest entry is first. Equal times keep that order, because a revert changes
   * dots.
   */
  private List<Integer> listKinds() {
    Map<Integer, Long> latestByKind = new LinkedHashMap<>();
    boolean ordersTypes = false;
    // Each kind is listed, even if none of its entries has a time that counts.
    Entries.filter(entries, entry -> !entry.isFloor())
        .forEach(entry -> latestByKind.put(getValueKind(entry), 0L));
    for (Entry entry : RestoredAmount.omitCancelledTimes(entries)) {
      if (!entry.isFloor()) {
        long timeMillis =
            Math.max(entry.stamp().getTimeMillis(), RestoredAmount.findLatestMillis(entry));
        latestByKind.merge(getValueKind(entry), timeMillis, Math::max);
        ordersTypes |= entry.stamp().ordersTypes();
      }
    }
    // The last increment of a run need not be its latest one.
    for (Entry total : Entries.filter(entries, IncrementTimes::hasTimes)) {
      Subtraction.listRemainingSegments(total, Entries.selectPrefix(entries, Slot.getKey(total)))
          .forEach(each -> latestByKind.merge(getValueKind(total), each.lastMillis(), Math::max));
    }
    List<Integer> kinds = new ArrayList<>(latestByKind.keySet());
    if (ordersTypes) {
      kinds.sort(Comparator.comparing(latestByKind::get, Comparator.reverseOrder()));
    }
    return kinds;
  }

  private int getValueKind(Entry entry) {
    return Math.max(entry.getKindAt(pathLength), EntryKey.CHILD);
  }

  /** Returns whether a displayed descendant of this single-valued map has several values. */
  boolean hasNestedConflict() {
    for (Field child : listChildren()) {
      if (child.hasConflict()) {
        return true;
      }
      if (child.isMap() && child.getDisplayedValue().hasNestedConflict()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the descendants in conflict of the field's map, if a later value hides that map. */
  List<Field> listHiddenConflicts() {
    List<Field> conflicts = new ArrayList<>();
    if (isMap() && getDisplayedKind() != EntryKey.CHILD) {
      addConflictsOfMap(conflicts);
    }
    return conflicts;
  }

  private void addConflictsOfMap(List<Field> conflicts) {
    for (Field child : ConcurrentObjects.of(this).getDisplayedValue().listChildren()) {
      if (child.hasConflict()) {
        conflicts.add(child);
      }
      if (child.isMap()) {
        child.addConflictsOfMap(conflicts);
      }
    }
  }

  /** Returns whether this field itself has several distinct values. */
  boolean hasConflict() {
    if (getKind() != EntryKey.REGISTER) {
      return !isSingleValued() && groupValues().size() > 1;
    }
    for (int index = 1; index < entries.size(); index++) {
      if (!entries.get(index).hasSameValue(entries.getFirst())) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first of each group of {@link #groupValues}. */
  List<Field> listDistinctValues() {
    if (getKind() != EntryKey.REGISTER || entries.size() > MAX_PAIRWISE_COUNT) {
      return groupValues().stream().map(List::getFirst).toList();
    }
    List<Entry> registers = new ArrayList<>(entries);
    registers.sort(BY_STAMP.reversed());
    List<Field> values = new ArrayList<>(registers.size());
    for (int index = 0; index < registers.size(); index++) {
      int equalIndex = 0;
      while (equalIndex < index && !registers.get(equalIndex).hasSameValue(registers.get(index))) {
        equalIndex++;
      }
      if (equalIndex == index) {
        values.add(new Field(List.of(registers.get(index)), pathLength));
      }
    }
    return values;
  }

  /**
   * Returns one single-valued field per concurrent value, in groups of equal values and in display
   * order: by {@link #listKinds}, and within a type the highest stamp first. A whole-object write
   * has only its own entries here; see {@link ConcurrentObjects}.
   */
  List<List<Field>> groupValues() {
    return groupValues(Mutation.Rules.CURRENT);
  }

  /** Version 2 compared objects by what each would display, which ignores their masked members. */
  List<List<Field>> groupValues(Mutation.Rules rules) {
    Map<Object, List<Field>> groups = new LinkedHashMap<>();
    if (isMap()) {
      var maps = ConcurrentObjects.of(this);
      if (maps.objects().isEmpty() || maps.isRetracted()) {
        addToGroup(groups, EntryKey.CHILD, maps.shared().entries);
      }
      if (!maps.objects().isEmpty()) {
        groupObjects(groups, maps, !rules.isLegacy());
      }
    }
    Field listed = Retractions.replaceElements(this);
    addToGroup(groups, EntryKey.ELEMENT, listed.selectKind(EntryKey.ELEMENT));
    Field laterNumber = Retractions.findLaterNumber(this);
    if (laterNumber != null) {
      groups.put(laterNumber, List.of(laterNumber));
    }
    for (List<Field> group : Counters.groupValues(selectKind(EntryKey.COUNTER))) {
      groups.put(Counters.getValue(group.getFirst().entries), group);
    }
    List<Entry> registers = listed.selectKind(EntryKey.REGISTER);
    registers.sort(BY_STAMP.reversed());
    for (Entry register : registers) {
      int valueOffset = register.offset() + register.keyLength();
      addToGroup(
          groups,
          ByteBuffer.wrap(register.bytes(), valueOffset, register.valueLength()),
          List.of(register));
    }
    List<List<Field>> ordered = new ArrayList<>(groups.values());
    if (getValueKind(entries.getFirst()) != getValueKind(entries.getLast())) {
      List<Integer> kinds = listKinds();
      ordered.sort(
          Comparator.comparingInt(
              group -> kinds.indexOf(getValueKind(group.getFirst().entries.getFirst()))));
    }
    return ordered;
  }

  /** Returns the name of a single value among those of its field, which all sites agree on. */
  String getId() {
    if (getKind() != EntryKey.MARKER && getKind() != EntryKey.REGISTER) {
      return EntryKey.getTypeName(getKind());
    }
    Dot dot = getStamp().dot();
    return HexFormat.of().toHexDigits(Summary.hashId(dot.actor(), dot.sequence(), 0));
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
      case EntryKey.COUNTER ->
          lastKind == EntryKey.COUNTER && !Counters.isAssignment(entries.get(entries.size() - 2));
      default -> lastKind == getKind();
    };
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

  /** Sets and counters, floors included, belong to every object of a conflict. */
  static boolean canHide(Entry entry) {
    return entry.getKind() != EntryKey.ELEMENT && entry.getKind() != EntryKey.COUNTER;
  }

  static boolean isHidden(Entry entry, Set<Dot> hiddenDots) {
    return hiddenDots.contains(entry.getDot()) && canHide(entry);
  }

  static List<Entry> removeHidden(List<Entry> entries, Set<Dot> hiddenDots) {
    return Entries.filter(entries, entry -> !isHidden(entry, hiddenDots));
  }

  /** The first object stands for those that equal its listed value or its displayed one. */
  private void groupObjects(
      Map<Object, List<Field>> groups, ConcurrentObjects maps, boolean prefersOwn) {
    Field first = maps.objects().getFirst();
    var digest = MapDigest.relativeTo(maps.shared(), prefersOwn);
    long firstHash = digest.hashWith(first);
    long displayedHash =
        maps.isRetracted()
            ? firstHash
            : MapDigest.relativeTo(maps.shared(), /* prefersOwn= */ false).hashWith(first);
    for (Field object : maps.objects()) {
      long hash = digest.hashWith(object);
      addToGroup(groups, hash == displayedHash ? firstHash : hash, object.entries);
    }
  }

  List<Entry> selectKind(int kind) {
    return Entries.filter(entries, entry -> entry.getKindAt(pathLength) == kind);
  }

  private void addToGroup(Map<Object, List<Field>> groups, Object key, List<Entry> valueEntries) {
    if (!valueEntries.isEmpty()) {
      groups.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(new Field(valueEntries, pathLength));
    }
  }
}

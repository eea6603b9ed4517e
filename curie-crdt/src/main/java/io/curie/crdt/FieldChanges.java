package io.curie.crdt;

import com.google.common.collect.Iterables;
import io.curie.protocol.ByteReader;
import io.curie.protocol.FieldChange;
import io.curie.protocol.Limits;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Describes a {@link WriteEffect} as reads before and after the write show its fields. An object is
 * listed by its members, and a set by its elements. A field in conflict also lists its whole
 * values.
 */
final class FieldChanges {
  private final List<FieldChange> changes = new ArrayList<>();

  /** False for an entry of format version 4, which lacks the unchanged parts of a conflict. */
  private final boolean hasWholeConflicts;

  /** Each object of a conflict repeats the shared members, as far as this size allows. */
  private long repeatableBytes = Limits.MAX_RECORD_BYTES;

  private FieldChanges(boolean hasWholeConflicts) {
    this.hasWholeConflicts = hasWholeConflicts;
  }

  /** Compares two sorted lists of entries. */
  static List<FieldChange> list(List<Entry> before, List<Entry> after, boolean hasWholeConflicts) {
    var lister = new FieldChanges(hasWholeConflicts);
    lister.compareMembers(new Field(before, 0), new Field(after, 0));
    lister.changes.sort(Comparator.comparing(FieldChange::field));
    return lister.changes;
  }

  /** Returns whether either map has a member. */
  private boolean compareMembers(@Nullable Field before, @Nullable Field after) {
    Map<byte[], Field> formerMembers = indexMembers(before);
    Map<byte[], Field> members = indexMembers(after);
    boolean hasMembers = !formerMembers.isEmpty() || !members.isEmpty();
    members.forEach((path, member) -> compareField(member, formerMembers.remove(path), member));
    formerMembers.values().forEach(member -> compareField(member, member, null));
    return hasMembers;
  }

  private static Map<byte[], Field> indexMembers(@Nullable Field map) {
    Map<byte[], Field> members = new TreeMap<>(Arrays::compareUnsigned);
    for (Field member : map == null ? List.<Field>of() : map.listChildren()) {
      members.put(member.entries().getFirst().copyPrefix(member.pathLength()), member);
    }
    return members;
  }

  private void compareField(Field either, @Nullable Field before, @Nullable Field after) {
    if (before != null
        && after != null
        && Entries.isPairwise(before.entries(), after.entries(), Slot::isUnchanged)) {
      return;
    }
    Field former = selectDisplayed(before);
    Field present = selectDisplayed(after);
    boolean hasMembers = compareMembers(former, present);
    List<Value> added = new ArrayList<>();
    List<Value> removed = new ArrayList<>();
    for (Slot slot : Slot.groupEntries(listElements(former), listElements(present))) {
      if (!slot.listAdded().isEmpty()) {
        added.add(decodeValue(slot.after().getLast()));
      } else if (slot.after().isEmpty()) {
        removed.add(decodeValue(slot.before().getLast()));
      }
    }
    boolean isConflict =
        hasWholeConflicts
            && ((before != null && before.hasConflict()) || (after != null && after.hasConflict()));
    List<Value> formerValues = listValues(before, isConflict, hasMembers);
    List<Value> values = listValues(after, isConflict, hasMembers);
    if (!formerValues.isEmpty() || !values.isEmpty() || !added.isEmpty() || !removed.isEmpty()) {
      changes.add(new FieldChange(either.getPath(), formerValues, values, added, removed));
    }
  }

  private @Nullable Field selectDisplayed(@Nullable Field field) {
    return field == null || !hasWholeConflicts ? field : field.getDisplayedValue();
  }

  private static List<Entry> listElements(@Nullable Field field) {
    return field == null ? List.of() : field.selectKind(EntryKey.ELEMENT);
  }

  /** Returns the distinct values of {@code field}, the displayed one first. */
  private List<Value> listValues(@Nullable Field field, boolean isConflict, boolean hasMembers) {
    if (field == null) {
      return List.of();
    }
    List<Field> values =
        field.isSingleValued() ? List.of(field) : new ArrayList<>(field.listDistinctValues());
    if (!isConflict) {
      return values.stream()
          .filter(value -> value.isMap() ? !hasMembers : value.getKind() != EntryKey.ELEMENT)
          .map(FieldChanges::toValue)
          .toList();
    }
    if (field.hasObjects() && !field.isSingleValued()) {
      var maps = ConcurrentObjects.of(field);
      int start = Iterables.indexOf(values, Field::isMap);
      values.set(start, maps.getDisplayedValue());
      for (int index = start + 1; index < values.size() && values.get(index).isMap(); index++) {
        repeatableBytes -= Fragments.getLength(maps.shared().entries());
        if (repeatableBytes >= 0) {
          values.set(index, maps.getListedValue(values.get(index)));
        }
      }
    }
    return values.stream().map(FieldChanges::toValue).toList();
  }

  private static Value toValue(Field value) {
    return switch (value.getKind()) {
      case EntryKey.REGISTER -> decodeValue(value.entries().getFirst());
      case EntryKey.COUNTER -> new Value.NumberValue(Counters.getValue(value.entries()).toString());
      case EntryKey.ELEMENT ->
          Value.from(
              Entries.listDistinctKeys(value.entries()).stream()
                  .map(FieldChanges::decodeValue)
                  .toList());
      default -> {
        Map<String, Value> members = new HashMap<>();
        for (Field member : value.listChildren()) {
          members.put(member.getPath().segments().getLast(), toValue(member.getDisplayedValue()));
        }
        yield new Value.ObjectValue(members);
      }
    };
  }

  static Value decodeValue(Entry entry) {
    if (entry.valueLength() > 0) {
      return Value.decode(entry.readValue());
    }
    ByteReader term = entry.readKeySuffix();
    return TermCodec.decode(term.readRaw(term.remaining()));
  }
}

package io.curie.crdt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The map entries of one field, divided among its whole-object writes. An object's value is its own
 * entries plus the shared ones, but the two are kept apart, so that the size of this division does
 * not multiply with the number of objects.
 *
 * @param objects each marker with the entries that it hides if it loses, the highest stamp first
 * @param shared sets, counters, and the leaves that were written individually; may have no entries
 */
record ConcurrentObjects(List<Field> objects, Field shared) {
  static ConcurrentObjects of(Field field) {
    List<Field> objects = new ArrayList<>();
    Map<Dot, Field> objectsByDot = new HashMap<>();
    var shared = new Field(new ArrayList<>(), field.pathLength());
    for (Entry entry : field.entries()) {
      int kind = entry.getKindAt(field.pathLength());
      if (kind > EntryKey.CHILD) {
        break;
      }
      if (kind == EntryKey.MARKER) {
        objects.add(new Field(new ArrayList<>(2), field.pathLength()));
        objectsByDot.put(entry.getDot(), objects.getLast());
      }
      Field owner =
          Field.canHide(entry) ? objectsByDot.getOrDefault(entry.getDot(), shared) : shared;
      owner.entries().add(entry);
    }
    objects.sort((left, right) -> right.getStamp().compareTo(left.getStamp()));
    return new ConcurrentObjects(objects, shared);
  }

  /** Returns the displayed map. The field must have one. */
  Field getDisplayedValue() {
    return objects.isEmpty() ? shared : addShared(objects.getFirst());
  }

  /** Returns the whole value of one of {@link #objects}. */
  Field addShared(Field object) {
    return new Field(Entries.merge(shared.entries(), object.entries()), shared.pathLength());
  }
}

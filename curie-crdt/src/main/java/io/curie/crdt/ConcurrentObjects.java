package io.curie.crdt;

import com.google.common.collect.Iterables;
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
 * @param isRetracted whether a message has written a register after all objects, and a shared entry
 *     is no earlier. The map then displays only its shared entries. See {@link Retractions}.
 */
record ConcurrentObjects(List<Field> objects, Field shared, boolean isRetracted) {
  static ConcurrentObjects of(Field field) {
    List<Field> objects = new ArrayList<>();
    Map<Dot, Field> objectsByDot = new HashMap<>();
    var shared = new Field(new ArrayList<>(), field.pathLength());
    long retractionMillis = Retractions.findTimeMillis(field, EntryKey.CHILD);
    Field listed =
        retractionMillis == 0 ? field : Retractions.replaceMembers(field, retractionMillis);
    List<Entry> markers =
        retractionMillis == 0 ? List.of() : Retractions.createMarkers(listed, retractionMillis);
    for (Entry entry : Iterables.concat(markers, listed.entries())) {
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
    boolean isRetracted =
        !objects.isEmpty() && objects.getFirst().getStamp().getTimeMillis() < retractionMillis;
    return new ConcurrentObjects(objects, shared, isRetracted);
  }

  /** Returns the displayed map. The field must have one. */
  Field getDisplayedValue() {
    return objects.isEmpty() || isRetracted ? shared : merge(shared.entries(), objects.getFirst());
  }

  /**
   * Returns the value that a conflict lists for one of {@link #objects} that is not displayed. Its
   * own members take precedence, because a read shows them nowhere else, whereas it shows each
   * shared one in the displayed object or in a conflict inside that.
   */
  Field getListedValue(Field object) {
    return merge(listUnmaskedEntries(object), object);
  }

  /** Returns the shared entries that compete with no member of {@code object}. */
  List<Entry> listUnmaskedEntries(Field object) {
    List<Entry> unmasked = new ArrayList<>();
    addUnmaskedEntries(shared, object, unmasked);
    return unmasked;
  }

  private static void addUnmaskedEntries(Field sharedMap, Field ownMap, List<Entry> unmasked) {
    for (Field member : sharedMap.listChildren()) {
      byte[] path = member.entries().getFirst().copyPrefix(member.pathLength());
      var own = new Field(Entries.selectPrefix(ownMap.entries(), path), path.length);
      if (own.entries().isEmpty()) {
        unmasked.addAll(member.entries());
      } else if (own.getKind() == EntryKey.MARKER) {
        addUnmaskedEntries(of(member).shared(), own, unmasked);
      } else if (own.isMap() && member.isMap()) {
        Field displayed = member.getDisplayedValue();
        if (displayed.getKind() == EntryKey.MARKER) {
          unmasked.add(displayed.entries().getFirst());
        }
        addUnmaskedEntries(displayed, own, unmasked);
      }
    }
  }

  private static Field merge(List<Entry> sharedEntries, Field object) {
    return new Field(Entries.merge(sharedEntries, object.entries()), object.pathLength());
  }
}

package io.curie.crdt;

import com.google.common.collect.Sets;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the maps and whole-object writes of one record that are not displayed. It reads the markers
 * of each ancestor once, however many paths are looked up. Not thread-safe.
 */
final class HiddenObjects {
  /**
   * What the ancestors of a field hide.
   *
   * @param retractionTimes those of the {@link Retractions} beside their maps, the outermost first
   */
  private record Mask(Set<Dot> dots, List<Long> retractionTimes) {
    static final Mask NONE = new Mask(Set.of(), List.of());

    List<Entry> removeHidden(List<Entry> entries) {
      List<Entry> visible = Field.removeHidden(entries, dots);
      for (long timeMillis : retractionTimes) {
        visible = Retractions.omitEarlier(visible, timeMillis);
      }
      return visible;
    }
  }

  private final EntryReader reader;
  private final Map<ByteBuffer, Mask> masksByMarkerKey = new HashMap<>();
  private final Map<ByteBuffer, List<Dot>> unlistedDotsByPath = new HashMap<>();
  private final Map<ByteBuffer, OptionalInt> laterKindsByPath = new HashMap<>();

  HiddenObjects(EntryReader reader) {
    this.reader = reader;
  }

  /** Returns the entries of the field at {@code path}, without those of hidden ancestors. */
  List<Entry> listVisibleEntries(byte[] path) {
    return isInHiddenMap(path) ? List.of() : listEntriesOfFirstMaps(path);
  }

  /**
   * Like {@link #listVisibleEntries}, also inside a map that a conflict lists after another type.
   */
  List<Entry> listEntriesOfFirstMaps(byte[] path) {
    return findMask(path).removeHidden(reader.list(path));
  }

  /** Returns whether a retraction may hide elements or increments of the field at {@code path}. */
  boolean mayHideEarlierPart(byte[] path) {
    return !findMask(path).retractionTimes.isEmpty()
        || reader.findFirst(EntryKey.appendKind(path, EntryKey.REGISTER)) != null;
  }

  /** Returns the number that the field displays, if that is only a part of its counter. */
  @Nullable BigInteger findLaterNumber(byte[] path) {
    byte[] prefix = EntryKey.appendKind(path, EntryKey.COUNTER);
    if (reader.findFirst(prefix) == null || !mayHideEarlierPart(path)) {
      return null;
    }
    var field = new Field(listVisibleEntries(path), path.length);
    if (field.entries().isEmpty() || field.getDisplayedKind() != EntryKey.COUNTER) {
      return null;
    }
    BigInteger number = Counters.getValue(field.getDisplayedValue().entries());
    return number.equals(Counters.getValue(reader.list(prefix))) ? null : number;
  }

  /** Returns the elements at {@code path} that a retraction of it or of an ancestor supersedes. */
  List<Entry> listRetractedElements(byte[] path) {
    if (!mayHideEarlierPart(path)) {
      return List.of();
    }
    var field = new Field(listEntriesOfFirstMaps(path), path.length);
    return Slot.subtract(
        reader.list(EntryKey.appendKind(path, EntryKey.ELEMENT)),
        Slot.subtract(field.entries(), Retractions.listElements(field)));
  }

  /** Returns whether an ancestor of {@code path} displays a later value instead of its map. */
  boolean isInHiddenMap(byte[] path) {
    for (int length = EntryKey.skipName(path, 0);
        length < path.length;
        length = EntryKey.skipName(path, length)) {
      if (findLaterKind(Arrays.copyOf(path, length)).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the kind that the field displays, if that is not the kind of its first entry. */
  OptionalInt findLaterKind(byte[] path) {
    return laterKindsByPath.computeIfAbsent(ByteBuffer.wrap(path), _ -> computeLaterKind(path));
  }

  private OptionalInt computeLaterKind(byte[] path) {
    Entry first = reader.findFirst(path);
    if (first == null || first.getKindAt(path.length) >= EntryKey.REGISTER) {
      return OptionalInt.empty();
    }
    int nextKind = Math.max(first.getKindAt(path.length), EntryKey.CHILD) + 1;
    Entry other = reader.scan(EntryKey.appendKind(path, nextKind), _ -> false);
    if (other == null || !other.startsWith(path)) {
      return OptionalInt.empty();
    }
    var field = new Field(listEntriesOfFirstMaps(path), path.length);
    if (field.entries().isEmpty()) {
      return OptionalInt.empty();
    }
    int kind = field.getDisplayedKind();
    return kind > Math.max(field.getKind(), EntryKey.CHILD)
        ? OptionalInt.of(kind)
        : OptionalInt.empty();
  }

  /** Returns the writes to ancestors of {@code path} that are not displayed. */
  Set<Dot> findDots(byte[] path) {
    return findMask(path).dots;
  }

  private Mask findMask(byte[] path) {
    Mask mask = Mask.NONE;
    for (int length = EntryKey.skipName(path, 0);
        length < path.length;
        length = EntryKey.skipName(path, length)) {
      byte[] markerKey = EntryKey.appendKind(Arrays.copyOf(path, length), EntryKey.MARKER);
      Mask outer = mask;
      mask =
          masksByMarkerKey.computeIfAbsent(
              ByteBuffer.wrap(markerKey), _ -> extendMask(outer, markerKey));
    }
    return mask;
  }

  /**
   * Returns those of {@link #findDots} that no conflict lists, as they equal the displayed object.
   */
  Set<Dot> findUnlistedDots(byte[] path) {
    Set<Dot> dots = new HashSet<>();
    if (!findDots(path).isEmpty()) {
      for (int length = EntryKey.skipName(path, 0);
          length < path.length;
          length = EntryKey.skipName(path, length)) {
        byte[] ancestor = Arrays.copyOf(path, length);
        dots.addAll(
            unlistedDotsByPath.computeIfAbsent(
                ByteBuffer.wrap(ancestor), _ -> listEqualObjects(ancestor)));
      }
    }
    return dots;
  }

  private List<Dot> listEqualObjects(byte[] path) {
    var field = new Field(listEntriesOfFirstMaps(path), path.length);
    return field.isSingleValued()
        ? List.of()
        : field.groupValues().stream()
            .filter(group -> group.getFirst().isMap())
            .limit(1)
            .flatMap(List::stream)
            .skip(1)
            .map(object -> object.getStamp().dot())
            .toList();
  }

  private Mask extendMask(Mask outer, byte[] markerKey) {
    List<Entry> markers = Field.removeHidden(reader.list(markerKey), outer.dots);
    List<Long> retractionTimes = new ArrayList<>(outer.retractionTimes);
    byte[] path = Arrays.copyOf(markerKey, markerKey.length - 1);
    List<Entry> registers = reader.list(EntryKey.appendKind(path, EntryKey.REGISTER));
    Set<Dot> dots = new HashSet<>();
    if (Retractions.findTimeMillis(registers, path.length) != 0) {
      var field = new Field(outer.removeHidden(reader.list(path)), path.length);
      long timeMillis = Retractions.findTimeMillis(field, EntryKey.CHILD);
      if (timeMillis != 0) {
        retractionTimes.add(timeMillis);
      }
      var maps = ConcurrentObjects.of(field);
      maps.objects().stream()
          .skip(maps.isRetracted() ? 0 : 1)
          .forEach(object -> dots.add(object.getStamp().dot()));
    } else if (markers.size() > 1) {
      markers.forEach(marker -> dots.add(marker.getDot()));
      dots.remove(Collections.max(markers, Comparator.comparing(Entry::stamp)).getDot());
    } else {
      return outer;
    }
    return new Mask(Sets.union(dots, outer.dots), retractionTimes);
  }
}

package io.curie.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A union of key ranges, kept disjoint. */
final class RangeSet {
  private final TreeMap<byte[], KeyRange> rangesByStart = new TreeMap<>(Arrays::compareUnsigned);

  /** Adds {@code range}, which must not be empty. */
  void add(KeyRange range) {
    KeyRange first = findContaining(range.from());
    byte[] end = range.toExclusive();
    KeyRange last = end == null ? null : findContaining(end);
    var union =
        new KeyRange(
            first == null ? range.from() : first.from(), last == null ? end : last.toExclusive());
    union.select(rangesByStart).clear();
    rangesByStart.put(union.from(), union);
  }

  boolean contains(byte[] key) {
    return findContaining(key) != null;
  }

  Collection<KeyRange> getRanges() {
    return rangesByStart.values();
  }

  /** Returns the members that overlap the non-empty {@code range}, in ascending order. */
  List<KeyRange> listOverlapping(KeyRange range) {
    KeyRange first = findContaining(range.from());
    KeyRange starts = first == null ? range : new KeyRange(first.from(), range.toExclusive());
    return List.copyOf(starts.select(rangesByStart).values());
  }

  /** Returns the parts of the non-empty {@code range} outside this set, in ascending order. */
  List<KeyRange> listGaps(KeyRange range) {
    if (rangesByStart.isEmpty()) {
      return List.of(range);
    }
    List<KeyRange> gaps = new ArrayList<>();
    KeyRange first = findContaining(range.from());
    byte[] start = first == null ? range.from() : first.toExclusive();
    for (KeyRange member : range.select(rangesByStart).values()) {
      if (start != null && StoreKeys.isBelow(start, member.from())) {
        gaps.add(new KeyRange(start, member.from()));
      }
      start = member.toExclusive();
    }
    if (start != null && StoreKeys.isBelow(start, range.toExclusive())) {
      gaps.add(new KeyRange(start, range.toExclusive()));
    }
    return gaps;
  }

  private @Nullable KeyRange findContaining(byte[] key) {
    Map.Entry<byte[], KeyRange> floor = rangesByStart.floorEntry(key);
    return floor != null && floor.getValue().contains(key) ? floor.getValue() : null;
  }
}

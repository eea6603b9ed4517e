package io.curie.crdt;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Chooses the adds of set elements that a revert restores, and their times. */
final class RestoredElements {
  /**
   * Beyond it, adjacent wall times become the earliest of them. So one of the {@link Retractions}
   * that arrives later can move too many elements into its conflict, but displays none too many.
   */
  static final int MAX_WALL_TIME_COUNT = 16;

  /** The elements of the set at {@code path} that get one stamp. */
  private record Group(ByteBuffer path, long timestampMillis) {}

  private RestoredElements() {}

  /**
   * Returns those of the {@code former} adds of one element that have a later time or event time
   * than the {@code remaining} ones. A retraction compares the former, and a message the latter.
   *
   * @param isRestored whether an earlier revert has added one, whose wall time may be too early
   */
  static List<Entry> selectAdds(
      Collection<Entry> former, List<Entry> remaining, boolean isRestored) {
    List<Entry> adds = new ArrayList<>(remaining);
    former.stream()
        .filter(add -> add.stamp().hasEventTime())
        .max(Comparator.comparing(Entry::stamp))
        .filter(add -> adds.stream().allMatch(each -> add.stamp().hasLaterEventThan(each.stamp())))
        .ifPresent(adds::add);
    former.stream()
        .max(Comparator.comparing(Entry::stamp))
        .filter(add -> !isRestored || add.stamp().hasEventTime())
        .filter(add -> adds.stream().allMatch(each -> getTimeMillis(each) < getTimeMillis(add)))
        .ifPresent(adds::add);
    // The add with the highest dot gives a number its text.
    return adds.stream()
        .skip(remaining.size())
        .map(add -> Collections.max(former).withStamp(add.stamp()))
        .toList();
  }

  /**
   * Each stamp needs a delta, so the elements of a set among the mutable {@code additions} share a
   * stamp if they have one event time, or wall times that no retraction separates.
   */
  static void shareStamps(List<Entry> additions, EntryReader reader) {
    Map<ByteBuffer, NavigableSet<Long>> boundsByPath = new HashMap<>();
    for (Entry element : Entries.filter(additions, RestoredElements::isElement)) {
      NavigableSet<Long> bounds =
          boundsByPath.computeIfAbsent(wrapPath(element), _ -> new TreeSet<>(List.of(0L)));
      if (!element.stamp().hasEventTime()) {
        bounds.add(getTimeMillis(element));
      }
    }
    Map<ByteBuffer, List<Entry>> registersByPath =
        additions.stream()
            .filter(entry -> entry.getKind() == EntryKey.REGISTER && entry.stamp().hasEventTime())
            .collect(Collectors.groupingBy(RestoredElements::wrapPath));
    boundsByPath.forEach(
        (path, bounds) -> {
          if (bounds.size() > MAX_WALL_TIME_COUNT + 1) {
            List<Long> times = List.copyOf(bounds.tailSet(0L, false));
            bounds.retainAll(List.of(0L));
            for (int index = 1; index < MAX_WALL_TIME_COUNT; index++) {
              bounds.add(times.get(index * (times.size() - 1) / (MAX_WALL_TIME_COUNT - 1)));
            }
            bounds.addAll(
                Retractions.listTimes(
                    key ->
                        CounterRevert.concatenate(
                            reader.list(key),
                            registersByPath.getOrDefault(
                                ByteBuffer.wrap(key, 0, key.length - 1), List.of())),
                    Arrays.copyOfRange(
                        path.array(), path.arrayOffset(), path.arrayOffset() + path.limit())));
          }
        });
    Map<Group, Stamp> stamps = new HashMap<>();
    for (Entry element : Entries.filter(additions, RestoredElements::isElement)) {
      stamps.merge(
          findGroup(element, boundsByPath),
          element.stamp(),
          BinaryOperator.maxBy(
              Comparator.comparing(Stamp::getTimeMillis, Comparator.reverseOrder())
                  .thenComparing(Comparator.naturalOrder())));
    }
    additions.replaceAll(
        entry ->
            isElement(entry)
                ? entry.withStamp(
                    stamps.getOrDefault(findGroup(entry, boundsByPath), entry.stamp()))
                : entry);
  }

  private static Group findGroup(Entry element, Map<ByteBuffer, NavigableSet<Long>> boundsByPath) {
    ByteBuffer path = wrapPath(element);
    return new Group(
        path,
        element.stamp().hasEventTime()
            ? element.stamp().timestampMillis()
            : requireNonNull(requireNonNull(boundsByPath.get(path)).floor(getTimeMillis(element))));
  }

  private static boolean isElement(Entry entry) {
    return entry.getKind() == EntryKey.ELEMENT;
  }

  private static long getTimeMillis(Entry entry) {
    return entry.stamp().getTimeMillis();
  }

  private static ByteBuffer wrapPath(Entry entry) {
    return ByteBuffer.wrap(entry.copyPrefix(entry.pathLength()));
  }
}

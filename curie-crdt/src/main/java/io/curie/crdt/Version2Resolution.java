package io.curie.crdt;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Builds the {@link Resolution} of a discard in a log of format version 2. It can discard values
 * that the request kept, but replicas that applied the entry earlier have stored that result.
 */
final class Version2Resolution {
  private final DeltaBuilder delta;
  private final byte[] path;
  private final Set<Resolution.Source> discarded = new LinkedHashSet<>();
  private final NavigableSet<Entry> floors = new TreeSet<>();

  Version2Resolution(DeltaBuilder delta, byte[] path) {
    this.delta = delta;
    this.path = path;
  }

  Resolution build(Field field, List<Field> named, List<Field> kept) {
    named.forEach(value -> value.entries().forEach(this::markDiscarded));
    if (kept.stream().noneMatch(Field::isMap)) {
      ConcurrentObjects.of(field).shared().entries().forEach(this::markDiscarded);
    }
    addVisibleFloors(field.entries());
    addSuppressedEntries(field.entries());
    return new Resolution(
        delta.getRecord().getFrontier(), discarded, List.copyOf(floors), Set.of());
  }

  private void markDiscarded(Entry entry) {
    if (entry.getKind() == EntryKey.COUNTER || delta.isObserved(entry)) {
      discarded.add(Resolution.Source.of(entry));
    }
  }

  /** A run whose observed increments were all removed since the read is kept. */
  private void addVisibleFloors(List<Entry> entries) {
    for (int index = 0; index < entries.size(); index++) {
      Entry total = entries.get(index);
      if (total.isTotal()) {
        var run = Resolution.Source.of(total);
        Entry floor = discarded.contains(run) ? delta.createObservedFloor(entries, index) : null;
        if (floor == null) {
          discarded.remove(run);
        }
        floors.add(floor == null ? Counters.createFloor(total) : floor);
      }
    }
  }

  /** The new resolution supersedes the field's earlier ones, so it repeats their effect. */
  private void addSuppressedEntries(List<Entry> visible) {
    List<Entry> suppressed = delta.getSuppressedEntries().list(path);
    for (Entry earlier : suppressed) {
      if (earlier.isResolution() && earlier.pathLength() == path.length) {
        for (Entry entry : Resolution.of(earlier).selectDiscarded(suppressed)) {
          discarded.add(Resolution.Source.of(entry));
          if (entry.isTotal()) {
            floors.add(Counters.createFloor(entry));
          }
        }
        visible.stream()
            .filter(earlier::hasSameId)
            .filter(derivedFloor -> !discarded.contains(Resolution.Source.of(derivedFloor)))
            .forEach(delta::addFloor);
      }
    }
  }
}

package io.curie.crdt;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Evaluates a discard of some of a field's concurrent values into a {@link Resolution}. */
final class ConflictResolver {
  private final CrdtRecord record;
  private final DeltaBuilder delta;
  private final byte[] path;
  private final Set<Resolution.Source> discarded = new LinkedHashSet<>();
  private final NavigableSet<Entry> floors = new TreeSet<>();

  private ConflictResolver(DeltaBuilder delta, byte[] path) {
    this.delta = delta;
    this.path = path;
    record = delta.getRecord();
  }

  static void discardValues(
      FieldEdit.Discard discard,
      Baseline baseline,
      HiddenObjects hiddenObjects,
      DeltaBuilder delta) {
    byte[] path = EntryKey.encodePath(discard.path());
    if (!baseline.mayHaveConflict(path)) {
      throw CurieException.invalidRequest(
          "discard names a field that had no conflict in the context's read");
    }
    var ids = new ValueIds(discard.ids());
    List<Entry> entries = hiddenObjects.listVisibleEntries(path);
    if (!entries.isEmpty()) {
      new ConflictResolver(delta, path).discardValues(new Field(entries, path.length), ids);
    }
  }

  private void discardValues(Field field, ValueIds ids) {
    List<List<Field>> groups = field.groupValues();
    List<Field> named = new ArrayList<>();
    List<Field> kept = new ArrayList<>();
    for (List<Field> group : groups) {
      // A read lists only the first of equal values, whose id therefore stands for all.
      boolean isNamed = group.stream().anyMatch(ids::contains);
      if (!isNamed && group.stream().filter(this::isObserved).anyMatch(ids::containsEqualValue)) {
        throw new CurieException(
            ErrorCode.PRECONDITION_FAILED,
            "discard has an id from an earlier read than its context; read the record again");
      }
      group.forEach(value -> (isNamed && isObserved(value) ? named : kept).add(value));
    }
    if (groups.stream().allMatch(group -> group.stream().anyMatch(ids::containsEqualValue))) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "discard names every value that its field still has; read the record again");
    }
    if (named.isEmpty()) {
      return;
    }

    named.forEach(value -> value.entries().forEach(this::markDiscarded));
    if (kept.stream().noneMatch(Field::isMap)) {
      ConcurrentObjects.of(field).shared().entries().forEach(this::markDiscarded);
    }
    addVisibleFloors(field.entries());
    addSuppressedEntries(field.entries());
    var resolution = new Resolution(record.getFrontier(), discarded, List.copyOf(floors));
    delta.add(EntryKey.appendKind(path, EntryKey.RESOLUTION), resolution.toBytes());
  }

  private boolean isObserved(Field value) {
    return value.getKind() == EntryKey.MARKER
        ? delta.isObserved(value.entries().getFirst())
        : value.getKind() == EntryKey.COUNTER
            || value.entries().stream().anyMatch(delta::isObserved);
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
            .forEach(delta::addCopy);
      }
    }
  }
}

package io.curie.crdt;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Discards some of a field's concurrent values.
 *
 * <p>Two sites that each discard the value that the other keeps would together remove both. So all
 * sites rank the values alike, and whoever discards the first gives a kept one a new dot, which no
 * concurrent removal has observed. Keeping the first value writes no entry.
 */
final class ConflictResolver {
  /** Display order, but a counter is first: if two sites renewed it, it would double. */
  private static final Comparator<List<Field>> BY_RANK =
      Comparator.comparing(group -> group.getFirst().getKind() != EntryKey.COUNTER);

  private final DeltaBuilder delta;
  private final NavigableSet<Entry> removed = new TreeSet<>();

  private ConflictResolver(DeltaBuilder delta) {
    this.delta = delta;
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
      new ConflictResolver(delta).discardValues(new Field(entries, path.length), ids);
    }
  }

  private void discardValues(Field field, ValueIds ids) {
    List<List<Field>> groups = field.groupValues().stream().sorted(BY_RANK).toList();
    List<Field> discarded = new ArrayList<>();
    List<Field> kept = new ArrayList<>();
    for (List<Field> group : groups) {
      // A read lists only the first of equal values, whose id therefore stands for all.
      boolean isNamed = group.stream().anyMatch(ids::contains);
      if (!isNamed && group.stream().filter(this::isObserved).anyMatch(ids::containsEqualValue)) {
        throw new CurieException(
            ErrorCode.PRECONDITION_FAILED,
            "discard has an id from an earlier read than its context; read the record again");
      }
      group.forEach(value -> (isNamed && isObserved(value) ? discarded : kept).add(value));
    }
    if (groups.stream().allMatch(group -> group.stream().anyMatch(ids::containsEqualValue))) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "discard names every value that its field still has; read the record again");
    }
    if (discarded.isEmpty()) {
      return;
    }

    discarded.forEach(this::removeValue);
    if (kept.stream().noneMatch(Field::isMap)) {
      removed.addAll(
          Entries.filter(
              field.entries(), entry -> entry.getKindAt(field.pathLength()) == EntryKey.CHILD));
    }
    if (discarded.getFirst().getId().equals(groups.getFirst().getFirst().getId())) {
      kept.stream()
          .filter(this::isObserved)
          .findFirst()
          .map(
              value ->
                  value.getKind() == EntryKey.MARKER
                      ? ConcurrentObjects.of(field).addShared(value)
                      : value)
          .ifPresent(this::renewValue);
    }
    clearRemovedEntries();
  }

  private boolean isObserved(Field value) {
    return value.getKind() == EntryKey.MARKER
        ? delta.isObserved(value.entries().getFirst())
        : value.getKind() == EntryKey.COUNTER
            || value.entries().stream().anyMatch(delta::isObserved);
  }

  /** An object owns only what its write wrote; its other members belong to all objects. */
  private void removeValue(Field value) {
    Set<Dot> dots = Set.of(value.getStamp().dot());
    boolean isObject = value.getKind() == EntryKey.MARKER;
    removed.addAll(
        Entries.filter(value.entries(), entry -> !isObject || Field.isHidden(entry, dots)));
  }

  private void renewValue(Field value) {
    if (value.getKind() == EntryKey.ELEMENT) {
      Entries.listDistinctKeys(Entries.filter(value.entries(), delta::isObserved))
          .forEach(this::renewEntry);
    } else if (value.getKind() == EntryKey.CHILD) {
      value.listChildren().stream().filter(Field::isSingleValued).forEach(this::renewValue);
    } else {
      renewWrite(value, value.getStamp().dot());
    }
  }

  /** Skips nested conflicts, in which a new timestamp would change the displayed value. */
  private void renewWrite(Field value, Dot dot) {
    Entry first = value.entries().getFirst();
    if (ValueIds.isWrittenWhole(value) && first.getDot().equals(dot) && delta.isObserved(first)) {
      renewEntry(first);
    }
    for (Field child : value.listChildren()) {
      if (child.isSingleValued()) {
        renewWrite(child, dot);
      }
    }
  }

  private void renewEntry(Entry entry) {
    removed.add(entry);
    delta.addCopy(entry);
  }

  private void clearRemovedEntries() {
    for (Entry entry : Entries.listDistinctKeys(List.copyOf(removed))) {
      if (!entry.isFloor()) {
        // A total's prefix includes its run's floor.
        int length = entry.keyLength() - (entry.isTotal() ? 1 : 0);
        delta.clear(entry.copyPrefix(length), removed::contains);
      }
    }
  }
}

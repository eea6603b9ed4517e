package io.curie.crdt;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Evaluates a discard of some of a field's concurrent values into a {@link Resolution}. */
final class ConflictResolver {

  private final DeltaBuilder delta;
  private final Baseline baseline;
  private final HiddenObjects hiddenObjects;
  private final byte[] path;

  private ConflictResolver(
      DeltaBuilder delta, Baseline baseline, HiddenObjects hiddenObjects, byte[] path) {
    this.baseline = baseline;
    this.delta = delta;
    this.hiddenObjects = hiddenObjects;
    this.path = path;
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
    List<Entry> entries = hiddenObjects.listEntriesOfFirstMaps(path);
    if (!delta.getRules().isLegacy()) {
      checkNamesNoHiddenValue(delta.getRecord(), path, hiddenObjects.findDots(path), ids);
    }
    if (!entries.isEmpty()) {
      new ConflictResolver(delta, baseline, hiddenObjects, path)
          .discardValues(new Field(entries, path.length), ids);
    }
  }

  private static void checkNamesNoHiddenValue(
      CrdtRecord record, byte[] path, Set<Dot> hiddenDots, ValueIds ids) {
    for (Entry entry : record.openReader().list(path)) {
      if (entry.pathLength() == path.length
          && Field.isHidden(entry, hiddenDots)
          && ids.contains(new Field(List.of(entry), path.length))) {
        throw new CurieException(
            ErrorCode.PRECONDITION_FAILED,
            "discard names a member of an object that is no longer displayed; read the record again");
      }
    }
  }

  private void discardValues(Field field, ValueIds ids) {
    if (!delta.getRules().isLegacy()) {
      checkNamesNoFormerMap(field, ids);
      ids.addImpliedIds(
          Counters.groupValues(baseline.listCounterEntries(path)),
          delta.getSuppressedEntries().list(Counters.createAssignmentPrefix(path)).stream()
              .map(Entry::getDot)
              .collect(Collectors.toSet()));
    }
    List<List<Field>> groups = field.groupValues(delta.getRules());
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
    List<Entry> counter = field.selectKind(EntryKey.COUNTER);
    List<Entry> increments = Counters.selectIncrements(counter);
    if (ids.containsIncrements() && !increments.isEmpty() && increments.size() < counter.size()) {
      named.add(new Field(increments, path.length));
    }
    if (Retractions.dividesCounter(field)) {
      checkDividesNoCounter(field.getDisplayedKind(), named, kept);
      named.removeIf(value -> value.isAssignment() && isDerived(value));
    }
    if (named.isEmpty()) {
      return;
    }

    if (!delta.getRules().isLegacy()) {
      checkWereEqualAtRead(field, named, ids);
      checkRemovesNamedMap(named, kept);
    }
    Resolution resolution =
        delta.getRules().isLegacy()
            ? new Version2Resolution(delta, path).build(field, named, kept)
            : new ResolutionBuilder(delta, baseline, field)
                .build(named, kept, hiddenObjects.findUnlistedDots(path));
    delta.add(EntryKey.appendKind(path, EntryKey.RESOLUTION), resolution.toBytes());
  }

  /**
   * A resolution cannot tell the earlier increments of a run from the later ones, so it must
   * discard all values of {@code kind}, or none that is stored.
   */
  private static void checkDividesNoCounter(int kind, List<Field> named, List<Field> kept) {
    Predicate<Field> hasKind = value -> Math.max(value.getKind(), EntryKey.CHILD) == kind;
    boolean keepsRetraction = kept.stream().anyMatch(each -> each.getKind() == EntryKey.REGISTER);
    if (kept.stream().anyMatch(hasKind)
        && named.stream()
            .filter(hasKind)
            .anyMatch(value -> keepsRetraction || value.isMap() || !isDerived(value))) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "discard would keep only a part of a counter's increments; set the field instead");
    }
  }

  private static boolean isDerived(Field value) {
    return Retractions.isDerived(value.entries().getFirst());
  }

  /**
   * A kept object keeps the later members too, and the kept retraction would display them alone.
   */
  private static void checkRemovesNamedMap(List<Field> named, List<Field> kept) {
    if (named.stream().anyMatch(value -> value.getKind() == EntryKey.CHILD)
        && kept.stream().anyMatch(Field::isMap)
        && kept.stream().anyMatch(value -> value.getKind() == EntryKey.REGISTER)) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "discard names a map whose members belong to a kept object; discard that object or its retraction too");
    }
  }

  /** The members of a map without a marker become part of any concurrent whole object. */
  private static void checkNamesNoFormerMap(Field field, ValueIds ids) {
    if (ids.containsMap()
        && field.hasObjects()
        && !ConcurrentObjects.of(field).shared().entries().isEmpty()
        && !ConcurrentObjects.of(field).isRetracted()) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "discard names a map whose members have become part of an object; read the record again");
    }
  }

  /**
   * An object or assignment that the writer kept may have become equal to one that {@code ids}
   * name.
   */
  private void checkWereEqualAtRead(Field field, List<Field> named, ValueIds ids) {
    if (named.stream().anyMatch(value -> value.isAssignment() && !ids.contains(value))) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "discard names a counter value that has become equal to another; read the record again");
    }
    List<Dot> implied =
        named.stream()
            .filter(value -> value.isMap() && !ids.contains(value))
            .map(value -> value.getStamp().dot())
            .toList();
    if (implied.isEmpty()) {
      return;
    }
    Set<Dot> namedAtRead =
        baseline.getReadObjects(field).groupValues().stream()
            .filter(group -> group.stream().anyMatch(ids::contains))
            .flatMap(List::stream)
            .map(value -> value.getStamp().dot())
            .collect(Collectors.toSet());
    if (!namedAtRead.containsAll(implied)) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "discard names an object that has become equal to another; read the record again");
    }
  }

  private boolean isObserved(Field value) {
    return value.getKind() == EntryKey.MARKER
        ? delta.isObserved(value.entries().getFirst())
        : (value.getKind() == EntryKey.COUNTER && !value.isAssignment())
            || value.entries().stream().anyMatch(delta::isObserved);
  }
}

package io.curie.crdt;

import io.curie.crdt.RemovedEntries.EntryId;
import io.curie.crdt.Resolution.Source;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Selects the entries that one discard suppresses, and builds its {@link Resolution}. */
final class ResolutionBuilder {
  private final DeltaBuilder delta;
  private final Baseline baseline;
  private final Field field;

  /** The field's visible, hidden and suppressed entries. */
  private final List<Entry> stored;

  private final Set<Entry> discarded = new TreeSet<>();
  private final Set<Entry> floors = new TreeSet<>();

  /** What resolutions of other levels discard. The writer has not chosen to keep it. */
  private final Set<Entry> ignored = new TreeSet<>();

  ResolutionBuilder(DeltaBuilder delta, Baseline baseline, Field field) {
    this.baseline = baseline;
    this.delta = delta;
    this.field = field;
    byte[] path = field.entries().getFirst().copyPrefix(field.pathLength());
    stored = delta.listStoredEntries(path);
    ignored.addAll(
        Entries.filter(
            delta.getSuppressedEntries().list(path),
            entry -> !entry.isFloor() && !entry.isResolution()));
  }

  /**
   * Returns the resolution that discards the {@code named} values of the field.
   *
   * @param unlistedDots the result of {@link HiddenObjects#findUnlistedDots}
   */
  Resolution build(List<Field> named, List<Field> kept, Set<Dot> unlistedDots) {
    boolean isRetracted = ConcurrentObjects.of(field).isRetracted();
    // The map beside a retracted object has only shared entries, which a kept object may list.
    named.stream()
        .filter(value -> !isRetracted || value.getKind() != EntryKey.CHILD)
        .forEach(value -> value.entries().forEach(this::discardIfObserved));
    List<Entry> retracted = Retractions.listElements(field);
    if (!retracted.isEmpty() && discarded.remove(Retractions.toRegister(retracted))) {
      retracted.forEach(this::discardIfObserved);
    }
    long retractionMillis = Retractions.findTimeMillis(field, EntryKey.CHILD);
    if (retractionMillis != 0) {
      Retractions.createMemberRegisters(field, retractionMillis)
          .forEach(
              (register, entries) -> {
                if (discarded.remove(register)) {
                  entries.forEach(this::discardIfObserved);
                }
              });
    }
    discardSharedEntries(kept);
    discardEqualMembers(unlistedDots);
    discardSuppressedMembers();
    addMemberResolutions(field, new TreeSet<>(ConcurrentObjects.of(field).shared().entries()));
    return createResolution(kept);
  }

  /**
   * A choice between objects is also one between the values of their members. So each such member
   * gets a resolution that discards nothing, but opposes a concurrent discard of its kept values.
   */
  private void addMemberResolutions(Field map, Set<Entry> shared) {
    for (Field member : map.listChildren()) {
      List<Entry> kept =
          Entries.removeOrphanFloors(
              Entries.filter(member.entries(), entry -> !discarded.contains(entry)));
      if (kept.isEmpty()
          || kept.size() == member.entries().size()
          || member.entries().stream().noneMatch(shared::contains)) {
        continue;
      }
      if (!member.isSingleValued()) {
        List<Field> values =
            new Field(kept, member.pathLength())
                .groupValues().stream().flatMap(List::stream).toList();
        var builder = new ResolutionBuilder(delta, baseline, member);
        builder.ignored.addAll(Entries.filter(builder.stored, discarded::contains));
        builder.addKeepingResolution(values);
      }
      addMemberResolutions(member, shared);
    }
  }

  /** Adds a resolution that opposes a concurrent discard of {@code kept}. */
  private void addKeepingResolution(List<Field> kept) {
    byte[] path = field.entries().getFirst().copyPrefix(field.pathLength());
    delta.add(EntryKey.appendKind(path, EntryKey.RESOLUTION), createResolution(kept).toBytes());
  }

  private Resolution createResolution(List<Field> kept) {
    addVisibleFloors();
    repeatEarlierResolutions();
    ignored.removeIf(discarded::contains);
    Set<Source> sources = listSources(discarded);
    listSources(ignored).forEach(source -> sources.add(source.toIgnored()));
    return new Resolution(
        delta.getRecord().getFrontier(),
        sources,
        List.copyOf(floors),
        listReadIds(selectSufficientValues(kept)));
  }

  /**
   * Returns the {@code kept} values that may be all that concurrent discards leave. After a choice
   * among assignments that share increments, one must stay, or the increments would be a value.
   */
  private List<Field> selectSufficientValues(List<Field> kept) {
    List<Field> assignments = kept.stream().filter(Field::isAssignment).toList();
    boolean isChoice =
        !assignments.isEmpty()
            && discarded.stream().anyMatch(Counters::isAssignment)
            && !Counters.selectIncrements(field.selectKind(EntryKey.COUNTER)).isEmpty();
    return isChoice ? assignments : kept;
  }

  private void discardIfObserved(Entry entry) {
    if (entry.isTotal() || (!entry.isFloor() && delta.isObserved(entry))) {
      delta.checkWasReturned(entry);
      discarded.add(entry);
    }
  }

  /** Discards the shared entries that are part of no kept object, as a read lists it. */
  private void discardSharedEntries(List<Field> kept) {
    var maps = ConcurrentObjects.of(field);
    Set<Entry> unused = new TreeSet<>(maps.shared().entries());
    removeListedEntries(unused, maps, kept);
    if (!unused.isEmpty() && !maps.objects().isEmpty()) {
      removeListedEntries(
          unused,
          ConcurrentObjects.of(baseline.getReadObjects(field)),
          kept.stream().filter(value -> delta.isObserved(value.entries().getFirst())).toList());
    }
    unused.forEach(this::discardIfObserved);
  }

  private static void removeListedEntries(
      Set<Entry> shared, ConcurrentObjects maps, List<Field> values) {
    for (Field value : values) {
      if (shared.isEmpty() || !value.isMap()) {
        continue;
      }
      if (maps.objects().isEmpty()
          || (maps.isRetracted()
              ? value.getKind() == EntryKey.CHILD
              : value.getStamp().equals(maps.objects().getFirst().getStamp()))) {
        shared.clear();
      } else {
        maps.listUnmaskedEntries(value).forEach(shared::remove);
      }
    }
  }

  /** An object that equals the displayed ancestor loses the same values, or they would reappear. */
  private void discardEqualMembers(Set<Dot> unlistedDots) {
    if (unlistedDots.isEmpty()) {
      return;
    }
    Predicate<Entry> isDiscarded = discarded::contains;
    Predicate<Entry> isOnlyDiscarded =
        Entries.matchContent(Entries.filter(field.entries(), isDiscarded))
            .and(
                Entries.matchContent(Entries.filter(field.entries(), isDiscarded.negate()))
                    .negate());
    List<Entry> members =
        Entries.filter(
            stored, entry -> Field.isHidden(entry, unlistedDots) && delta.isObserved(entry));
    discardWrites(Entries.filter(members, isOnlyDiscarded));
  }

  /** A member that a nested resolution suppresses must not outlive its object. */
  private void discardSuppressedMembers() {
    discardWrites(
        Entries.filter(
            List.copyOf(discarded),
            entry -> entry.getKindAt(field.pathLength()) == EntryKey.MARKER));
  }

  /** Discards the markers and registers that the writes of {@code entries} gave the field. */
  private void discardWrites(List<Entry> entries) {
    Set<Dot> dots = entries.stream().map(Entry::getDot).collect(Collectors.toSet());
    discarded.addAll(Entries.filter(stored, entry -> Field.isHidden(entry, dots)));
  }

  /** A run whose observed increments were all removed since the read is kept. */
  private void addVisibleFloors() {
    List<Entry> entries = field.entries();
    for (int index = 0; index < entries.size(); index++) {
      Entry total = entries.get(index);
      if (total.isTotal()) {
        Entry floor = discarded.contains(total) ? delta.createObservedFloor(entries, index) : null;
        if (floor == null) {
          discarded.remove(total);
        }
        floors.add(floor == null ? Counters.createFloor(total) : floor);
      }
    }
  }

  /**
   * The new resolution supersedes the field's earlier ones, so it repeats their joint effect. Those
   * of the field's ancestors and descendants stay in force by themselves.
   */
  private void repeatEarlierResolutions() {
    var earlier =
        new ResolutionMerge(
            Entries.filter(
                stored,
                entry -> !entry.isResolution() || entry.pathLength() == field.pathLength()));
    Set<EntryId> resolutionIds = new HashSet<>();
    for (Entry entry : earlier.getSuppressedEntries().entries()) {
      if (entry.isResolution()) {
        resolutionIds.add(EntryId.of(entry));
      } else if (!entry.isFloor()) {
        discarded.add(entry);
        if (entry.isTotal()) {
          floors.add(Counters.createFloor(entry));
        }
      }
    }
    // A resolution has one floor per run, so a run that it keeps needs its derived floor stored.
    List<Entry> visible = earlier.getVisibleEntries();
    for (int index = 1; index < visible.size(); index++) {
      if (resolutionIds.contains(EntryId.of(visible.get(index)))
          && !discarded.contains(visible.get(index - 1))) {
        delta.addFloor(visible.get(index));
      }
    }
  }

  /** Names a write without its paths, unless {@code selected} lacks some of its entries. */
  private Set<Source> listSources(Set<Entry> selected) {
    Set<Source> keptSources = new HashSet<>();
    for (Entry entry : stored) {
      if (!entry.isFloor() && !entry.isResolution() && !selected.contains(entry)) {
        keptSources.add(Source.of(entry));
      }
    }
    Set<Source> sources = new LinkedHashSet<>();
    for (Entry entry : selected) {
      sources.add(keptSources.contains(Source.of(entry)) ? Source.ofPath(entry) : Source.of(entry));
    }
    return sources;
  }

  private Set<String> listReadIds(List<Field> values) {
    Set<String> ids = new LinkedHashSet<>();
    for (Field value : values) {
      if (value.entries().stream().anyMatch(entry -> !entry.isFloor() && delta.isObserved(entry))) {
        ids.add(ValueIds.getStableId(value));
      }
    }
    return ids;
  }
}

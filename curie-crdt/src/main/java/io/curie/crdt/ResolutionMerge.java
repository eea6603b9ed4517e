package io.curie.crdt;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Divides a record's entries into the visible ones and those that its resolutions suppress.
 *
 * <p>If a discard removed entries, two sites that each discard what the other keeps would lose both
 * values. So an entry stays stored, and is suppressed while all of a field's resolutions that
 * observed it discard it, or while one does and all of them keep a common value. A resolution is
 * dropped when a later one has observed it, or when nothing that it observed remains. Both
 * conditions are permanent, so every delivery order gives one result.
 *
 * <p>A {@linkplain TimedBlanks blank} that only edits have discarded stays visible while it
 * retracts a value that those edits had not received.
 */
final class ResolutionMerge {
  private record Choice(Entry entry, Resolution resolution) {}

  /** A value, with its floor if it is a total that has one. */
  private record Run(Entry entry, @Nullable Entry floor) {
    long getFloorSequence() {
      return floor == null ? 0 : Counters.getLastSequence(floor);
    }
  }

  private final Map<ByteBuffer, List<Run>> totalsByPath = new HashMap<>();
  private final Map<ByteBuffer, List<Choice>> choicesByPath = new HashMap<>();

  /** Tells for each blank that only edits have discarded whether one is of format version 6. */
  private final Map<Entry, Boolean> editedBlanks = new TreeMap<>();

  private final List<Entry> visible = new ArrayList<>();
  private final NavigableSet<Entry> suppressed = new TreeSet<>();

  ResolutionMerge(List<Entry> entries) {
    for (Entry entry : Entries.filter(entries, Entry::isResolution)) {
      choicesByPath
          .computeIfAbsent(wrapPath(entry, entry.pathLength()), _ -> new ArrayList<>())
          .add(new Choice(entry, Resolution.of(entry)));
    }
    choicesByPath.replaceAll((_, choices) -> selectConcurrent(choices));

    List<Entry> values = Entries.filter(entries, entry -> !entry.isResolution());
    List<Run> runs = new ArrayList<>(values.size());
    int index = 0;
    while (index < values.size()) {
      Entry entry = values.get(index++);
      boolean hasFloor =
          entry.isTotal() && index < values.size() && Counters.isSameRun(values.get(index), entry);
      runs.add(new Run(entry, hasFloor ? values.get(index++) : null));
      if (entry.isTotal()) {
        totalsByPath
            .computeIfAbsent(wrapPath(entry, entry.pathLength()), _ -> new ArrayList<>())
            .add(runs.getLast());
      }
    }
    runs.forEach(run -> addEntry(run.entry, run.floor));
    List<Entry> retractions =
        editedBlanks.entrySet().stream()
            .filter(
                blank ->
                    TimedBlanks.retractsConcurrentValue(blank.getKey(), visible, blank.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    if (!retractions.isEmpty()) {
      retractions.forEach(suppressed::remove);
      visible.addAll(retractions);
      visible.sort(null);
    }
  }

  List<Entry> getVisibleEntries() {
    return visible;
  }

  SuppressedEntries getSuppressedEntries() {
    return new SuppressedEntries(List.copyOf(suppressed));
  }

  /** One that a rejoin has added can share its dot with a value that it observed. */
  private static List<Choice> selectConcurrent(List<Choice> choices) {
    VersionVector observed =
        choices.stream()
            .map(ResolutionMerge::getEarlierDots)
            .reduce(VersionVector.EMPTY, VersionVector::max);
    return choices.stream().filter(choice -> !choice.entry.getDot().isCoveredBy(observed)).toList();
  }

  private static VersionVector getEarlierDots(Choice choice) {
    VersionVector observed = choice.resolution.observed();
    Dot dot = choice.entry.getDot();
    return dot.isCoveredBy(observed) ? observed.with(dot.actor(), dot.sequence() - 1) : observed;
  }

  private void addEntry(Entry entry, @Nullable Entry floor) {
    List<Entry> run = floor == null ? List.of(entry) : List.of(entry, floor);
    List<Choice> discards =
        entry.isFloor()
            ? List.of()
            : listDiscards(entry, floor == null ? 0 : Counters.getLastSequence(floor));
    if (discards.isEmpty()) {
      visible.addAll(run);
      return;
    }
    suppressed.addAll(run);
    if (TimedBlanks.isTimedBlank(entry)
        && discards.stream().allMatch(choice -> TimedBlanks.isEdit(choice.resolution))) {
      editedBlanks.put(
          entry, discards.stream().anyMatch(choice -> !choice.resolution.keptIds().isEmpty()));
    }
    if (entry.isTotal()) {
      Entry derivedFloor = deriveFloor(entry, discards);
      if (Counters.getLastSequence(derivedFloor) < entry.getDot().sequence()) {
        suppressed.remove(entry);
        visible.addAll(List.of(entry, derivedFloor));
      }
    }
  }

  /** Returns the resolutions that suppress {@code entry}, and retains all that observed it. */
  private List<Choice> listDiscards(Entry entry, long floorSequence) {
    List<Choice> discards = new ArrayList<>();
    int pathLength = 0;
    while (pathLength < entry.pathLength()) {
      pathLength = EntryKey.skipName(entry.bytes(), entry.offset() + pathLength) - entry.offset();
      List<Choice> observers =
          new ArrayList<>(choicesByPath.getOrDefault(wrapPath(entry, pathLength), List.of()));
      observers.removeIf(
          choice ->
              !choice.resolution.observes(entry, floorSequence)
                  && !keepsStartOfRun(choice.resolution, entry));
      observers.forEach(choice -> suppressed.add(choice.entry));
      observers.removeIf(choice -> choice.resolution.ignores(entry));
      // A resolution without a floor for a total has observed none of its increments.
      List<Choice> discarding =
          observers.stream()
              .filter(choice -> choice.resolution.discards(entry))
              .filter(choice -> !entry.isTotal() || choice.resolution.findFloor(entry) != null)
              .toList();
      if (discarding.size() == observers.size()
          || (!discarding.isEmpty() && keepCommonValue(observers))) {
        discards.addAll(discarding);
      }
    }
    return discards;
  }

  /**
   * Returns whether a {@link Fork} split {@code entry} off a counter run that {@code resolution}
   * keeps. A resolution from before format version 3 has no kept ids, and keeps its meaning.
   */
  private boolean keepsStartOfRun(Resolution resolution, Entry entry) {
    if (!entry.isTotal()
        || !Actor.isSalvageActor(Counters.getRunOwner(entry))
        || TimedBlanks.isEdit(resolution)) {
      return false;
    }
    Dot continuation = Counters.getRun(entry);
    return requireNonNull(totalsByPath.get(wrapPath(entry, entry.pathLength()))).stream()
        .anyMatch(
            start ->
                Counters.getRun(start.entry).sequence() == continuation.sequence()
                    && Actor.isSalvageSuccessor(
                        Counters.getRunOwner(start.entry), continuation.actor())
                    && resolution.observes(start.entry, start.getFloorSequence())
                    && !resolution.discards(start.entry));
  }

  private static boolean keepCommonValue(List<Choice> choices) {
    return !TimedBlanks.isEdit(choices.getFirst().resolution)
        && choices.getFirst().resolution.keptIds().stream()
            .anyMatch(
                id ->
                    choices.stream().allMatch(choice -> choice.resolution.keptIds().contains(id)));
  }

  /** Returns the floor that leaves only concurrent increments. It has its resolution's id. */
  private static Entry deriveFloor(Entry total, List<Choice> discards) {
    return discards.stream()
        .map(
            choice ->
                requireNonNull(choice.resolution.findFloor(total))
                    .withStamp(choice.entry.stamp())
                    .withOrdinal(choice.entry.ordinal()))
        .max(Comparator.comparingLong(Counters::getLastSequence))
        .orElseThrow();
  }

  private static ByteBuffer wrapPath(Entry entry, int pathLength) {
    return ByteBuffer.wrap(entry.bytes(), entry.offset(), pathLength);
  }
}

package io.curie.crdt;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The writes that copy a record to another key, where its dots have no meaning. Each write of the
 * source becomes a step with the same timestamp, and the steps get their dots in the order of the
 * source's stamps. So the copy has the same conflicts and event times.
 */
public final class CopySteps {
  private static final int MAX_PART_STEP_COUNT = 256;
  private static final int MAX_PART_BYTES = 1 << 20;

  /** Stands for the dot that a step gets when it is evaluated. */
  private static final Dot PLACEHOLDER_DOT = new Dot(1, 1);

  private final CrdtRecord source;
  private final Map<Stamp, List<Entry>> entriesByWrite = new TreeMap<>();

  /** The entries of the fields for which it does not matter which write they are from. */
  private final List<Entry> plainEntries = new ArrayList<>();

  private final List<Delta> steps = new ArrayList<>();

  private CopySteps(CrdtRecord source) {
    this.source = source;
  }

  /** Returns the mutations that copy the present record {@code source}, in order. */
  public static List<Mutation.Copy> listParts(CrdtRecord source) {
    List<Mutation.Copy> parts = new ArrayList<>();
    List<byte[]> part = new ArrayList<>();
    int sizeBytes = 0;
    for (Delta step : new CopySteps(source).listSteps()) {
      sizeBytes += step.getSizeBytes();
      if (part.size() == MAX_PART_STEP_COUNT || (sizeBytes > MAX_PART_BYTES && !part.isEmpty())) {
        parts.add(new Mutation.Copy(parts.isEmpty(), part));
        part = new ArrayList<>();
        sizeBytes = step.getSizeBytes();
      }
      part.add(step.toBytes());
    }
    parts.add(new Mutation.Copy(parts.isEmpty(), part));
    return parts;
  }

  /** Returns the states of a new record after each of {@code parts}. */
  public static List<CrdtRecord> listStates(List<Mutation.Copy> parts) {
    List<CrdtRecord> states = new ArrayList<>();
    CrdtRecord record = CrdtRecord.EMPTY;
    long sequence = 1;
    for (Mutation.Copy part : parts) {
      record = record.applyAll(evaluatePart(record, part, new Dot(1, sequence)));
      sequence += part.steps().size();
      states.add(record);
    }
    return states;
  }

  /** Returns {@code part} without the {@link AccessEntries}, or throws if it needs version 6. */
  public static Mutation.Copy convertToVersion5(Mutation.Copy part) {
    if (part.steps().stream()
        .flatMap(step -> Delta.fromBytes(step).listEntries().stream())
        .filter(Entry::isResolution)
        .anyMatch(entry -> Resolution.of(entry).keptIds().equals(TimedBlanks.EDIT_KEPT_IDS))) {
      throw CurieException.invalidRequest(
          "the record can be copied only once every site has run release 0.4.0");
    }
    return new Mutation.Copy(
        part.isFirst(),
        part.steps().stream()
            .filter(step -> !Delta.fromBytes(step).hasKind(EntryKey.ACCESS))
            .toList());
  }

  /** Implements {@link CrdtRecord#evaluateAll}. */
  static List<Delta> evaluateMutation(CrdtRecord record, Mutation mutation, Dot firstDot) {
    if (record.isErased()) {
      throw new CurieException(ErrorCode.ERASED, "record was erased");
    }
    return mutation instanceof Mutation.Copy part
        ? evaluatePart(record, part, firstDot)
        : ((Mutation.CopyHistory) mutation).entry().listDeltas(firstDot);
  }

  private static List<Delta> evaluatePart(CrdtRecord record, Mutation.Copy part, Dot firstDot) {
    if (record.isPresent() == part.isFirst()) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          part.isFirst() ? "the record exists already" : "the record was deleted during its copy");
    }
    List<Delta> deltas = new ArrayList<>();
    for (byte[] bytes : part.steps()) {
      Delta step = Delta.fromBytes(bytes);
      if (step.isEmpty() || step.isErasure() || step.isHistory()) {
        throw CurieException.invalidRequest("a step of the copy has no values");
      }
      var dot = new Dot(firstDot.actor(), firstDot.sequence() + deltas.size());
      deltas.add(createDelta(new Stamp(dot, step.getTimestampMillis()), step.listEntries()));
    }
    return deltas;
  }

  /** Returns the delta that adds {@code entries} as those of the write {@code stamp}. */
  private static Delta createDelta(Stamp stamp, List<Entry> entries) {
    List<Entry> renamed = new ArrayList<>(entries);
    renamed.replaceAll(entry -> renameEntry(entry, stamp));
    renamed.sort(Entry::compareKey);
    return Delta.create(stamp, VersionVector.EMPTY, List.of(), renamed, List.of());
  }

  private static Entry renameEntry(Entry entry, Stamp stamp) {
    if (entry.isResolution()) {
      byte[] path = entry.copyPrefix(entry.pathLength());
      Entry blank =
          Entry.of(EntryKey.appendKind(path, EntryKey.REGISTER), DeltaBuilder.NO_VALUE, stamp);
      var resolution =
          new Resolution(
              VersionVector.EMPTY.including(stamp.dot()),
              Set.of(Resolution.Source.ofPath(blank)),
              List.of(),
              Resolution.of(entry).keptIds());
      return Entry.of(entry.copyPrefix(entry.keyLength()), resolution.toBytes(), stamp);
    }
    return entry.getKind() == EntryKey.COUNTER
        ? Counters.renameRun(entry, stamp.dot(), stamp)
        : entry;
  }

  private List<Delta> listSteps() {
    List<Entry> values =
        Entries.filter(
            Entries.removeOrphanFloors(source.openReader().listAll()),
            entry -> entry.pathLength() > 0);
    List<Entry> accessEntries = AccessEntries.listGrantingEntries(source);
    if (!source.isDeletedConcurrently() || values.isEmpty()) {
      // Access entries do not apply to a record that has a CREATION entry.
      Existence unmarked = accessEntries.isEmpty() ? Existence.CREATION : Existence.CONFIRMATION;
      Existence kind = source.isDeletedConcurrently() ? Existence.PRESENCE : unmarked;
      Stamp stamp = source.openReader().getStamp(0);
      plainEntries.add(Entry.of(EntryKey.EXISTENCE_KEY, kind.toValue(), stamp));
    }
    if (!values.isEmpty()) {
      new Field(values, 0).listChildren().forEach(this::addField);
    }
    TimedBlanks.listDiscarded(source).stream()
        .filter(this::isLatestBlank)
        .forEach(blank -> addBlank(blank, /* isDiscarded= */ true));
    addPlainSteps();
    entriesByWrite.forEach((stamp, entries) -> addStep(stamp.timestampMillis(), entries));
    ElementTombstones.listEntries(source, new byte[] {EntryKey.CHILD}).stream()
        .filter(tombstone -> !ImportedEdits.isImportTombstone(tombstone))
        .map(ElementTombstones::keepOnlyHashes)
        .forEach(tombstone -> addStep(tombstone.stamp().timestampMillis(), List.of(tombstone)));
    accessEntries.stream()
        .map(AccessEntries::omitSources)
        .forEach(access -> addStep(access.stamp().timestampMillis(), List.of(access)));
    return steps;
  }

  private void addField(Field field) {
    List<Entry> entries = CounterCopy.flattenCounters(source, field.entries());
    boolean isPlain =
        !field.hasConflict()
            && !(field.isMap() && (!field.isSingleValued() || field.hasNestedConflict()))
            && entries.stream().noneMatch(entry -> entry.stamp().hasEventTime())
            && Entries.listDistinctKeys(entries).size() == entries.size()
            && source.getSuppressedEntries().isEmpty();
    if (isPlain) {
      plainEntries.addAll(entries);
      return;
    }
    for (int index = entries.size() - 1; index >= 0; index--) {
      Entry entry = entries.get(index);
      if (entry.getKind() == EntryKey.ELEMENT
          && index + 1 < entries.size()
          && entry.compareKey(entries.get(index + 1)) == 0) {
        // The highest dot chooses between the spellings of equal numbers.
        entry = entries.get(index + 1).withStamp(entry.stamp());
        entries.set(index, entry);
      }
      if (TimedBlanks.isTimedBlank(entry)) {
        addBlank(entry, /* isDiscarded= */ false);
      } else {
        addToWrite(entry);
      }
    }
  }

  /** The discard of a later blank would keep this one, which refuses no further message. */
  private boolean isLatestBlank(Entry blank) {
    byte[] key = blank.copyPrefix(blank.keyLength());
    return Stream.concat(
            source.openReader().list(key).stream(),
            source.getSuppressedEntries().list(key).stream())
        .filter(TimedBlanks::isTimedBlank)
        .allMatch(other -> other.stamp().compareTo(blank.stamp()) <= 0);
  }

  /** A discarded blank still refuses older messages, so its step has it with its discard. */
  private void addBlank(Entry blank, boolean isDiscarded) {
    addToWrite(blank);
    byte[] key = EntryKey.appendKind(blank.copyPrefix(blank.pathLength()), EntryKey.RESOLUTION);
    List<Resolution> discards =
        source.getSuppressedEntries().list(key).stream()
            .map(Resolution::of)
            .filter(resolution -> resolution.discards(blank))
            .sorted(Comparator.comparing(resolution -> resolution.keptIds().isEmpty()))
            .toList();
    if (!discards.isEmpty() && discards.stream().allMatch(TimedBlanks::isEdit)) {
      addToWrite(Entry.of(key, discards.getFirst().toBytes(), blank.stamp()));
    } else if (isDiscarded) {
      byte[] value = TimedBlanks.encodeFinalDiscard(List.of(blank));
      addToWrite(Entry.of(key, value, blank.stamp()));
    }
  }

  private void addToWrite(Entry entry) {
    entriesByWrite.computeIfAbsent(entry.stamp(), _ -> new ArrayList<>()).add(entry);
  }

  private void addPlainSteps() {
    long timeMillis =
        plainEntries.stream()
            .map(Entry::stamp)
            .map(Stamp::getTimeMillis)
            .max(Comparator.naturalOrder())
            .orElse(0L);
    int start = 0;
    int sizeBytes = 0;
    for (int index = 0; index < plainEntries.size(); index++) {
      sizeBytes += plainEntries.get(index).getLength();
      if (sizeBytes >= MAX_PART_BYTES || index == plainEntries.size() - 1) {
        addStep(timeMillis, plainEntries.subList(start, index + 1));
        start = index + 1;
        sizeBytes = 0;
      }
    }
  }

  private void addStep(long timestampMillis, List<Entry> entries) {
    steps.add(createDelta(new Stamp(PLACEHOLDER_DOT, timestampMillis), entries));
  }
}

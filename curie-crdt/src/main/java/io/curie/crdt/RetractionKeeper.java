package io.curie.crdt;

import com.google.common.collect.Iterables;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Completes a write of format version 6, so that time alone decides what {@link Retractions} hide.
 * A timed blank outlasts every write that gives its field a map, set or counter, and no write is
 * earlier than a retraction that it has observed.
 *
 * @param added the mutable entries that the write adds
 * @param removed the mutable entries that it removes
 */
record RetractionKeeper(CrdtRecord record, Stamp stamp, List<Entry> added, List<Entry> removed) {
  /** Discards the blanks in force that the write would remove; returns whether there were any. */
  boolean keepBlanks() {
    if (!Entries.anyMatch(removed, TimedBlanks::isTimedBlank)) {
      return false;
    }
    List<Entry> values = added.stream().sorted().toList();
    List<Entry> kept =
        removed.stream()
            .filter(entry -> TimedBlanks.isTimedBlank(entry) && isInForce(entry))
            .filter(blank -> isContinued(blank, values))
            .sorted()
            .distinct()
            .toList();
    List<Entry> resolutions = Entries.filter(values, Entry::isResolution);
    Set<Entry> replaced = new TreeSet<>();
    List<Entry> discards = new ArrayList<>();
    for (Entry first : Entries.listDistinctKeys(kept)) {
      byte[] key = EntryKey.appendKind(first.copyPrefix(first.pathLength()), EntryKey.RESOLUTION);
      List<Entry> blanks = new ArrayList<>(Entries.selectPrefix(kept, Slot.getKey(first)));
      for (Entry own : Entries.selectPrefix(resolutions, key)) {
        replaced.add(own);
        blanks.addAll(
            Resolution.of(own).selectDiscarded(record.openReader().list(Slot.getKey(first))));
      }
      discards.add(
          Entry.of(key, TimedBlanks.encodeDiscard(blanks, Mutation.Rules.VERSION_6), stamp));
    }
    added.removeIf(replaced::contains);
    added.addAll(discards);
    return removed.removeIf(new TreeSet<>(kept)::contains);
  }

  /** The assignment of a number that includes retracted increments overrules their blank. */
  private boolean isContinued(Entry blank, List<Entry> sortedAdded) {
    byte[] path = blank.copyPrefix(blank.pathLength());
    List<Entry> values = Entries.selectPrefix(sortedAdded, path);
    return values.stream().anyMatch(entry -> TimedBlanks.isValueOfOtherType(entry, path))
        && !(values.stream()
                .filter(Counters::isAssignment)
                .anyMatch(assignment -> !Counters.listIncludedFloors(assignment).isEmpty())
            && TimedBlanks.retractsConcurrentValue(
                blank, record.openReader().list(path), /* includesUncertain= */ true));
  }

  /** Returns whether the stored {@code register} is visible, or only edits have discarded it. */
  private boolean isInForce(Entry register) {
    SuppressedEntries suppressed = record.getSuppressedEntries();
    if (suppressed.list(Slot.getKey(register)).stream().noneMatch(register::hasSameId)) {
      return true;
    }
    return listPaths(register).stream()
        .flatMap(path -> suppressed.list(EntryKey.appendKind(path, EntryKey.RESOLUTION)).stream())
        .map(Resolution::of)
        .noneMatch(each -> !TimedBlanks.isEdit(each) && each.discards(register));
  }

  /** Returns the path of {@code entry}, and those of its ancestors. */
  private static List<byte[]> listPaths(Entry entry) {
    List<byte[]> paths = new ArrayList<>();
    for (int length = 0; length < entry.pathLength(); ) {
      length = EntryKey.skipName(entry.bytes(), entry.offset() + length) - entry.offset();
      paths.add(entry.copyPrefix(length));
    }
    return paths;
  }

  /**
   * Returns the time of the latest retraction that would hide a value of the write although it
   * {@code isObserved}, or that the write would replace by an earlier blank, or 0. The write must
   * then be evaluated again with that time.
   *
   * @throws CurieException if that would change the event time of another field
   */
  long findRetractionMillis(Predicate<Entry> isObserved, Iterable<Entry> floors) {
    List<Entry> retractions = listHidingRetractions(isObserved);
    List<Entry> blanks = listBackdatedBlanks();
    if (retractions.isEmpty() && blanks.isEmpty()) {
      return 0;
    }
    List<Entry> later = Stream.concat(retractions.stream(), blanks.stream()).toList();
    long timeMillis =
        later.stream().mapToLong(entry -> entry.stamp().getTimeMillis()).max().orElseThrow();
    if (stamp.hasEventTime()) {
      checkEditsOnly(
          Entries.filter(later, entry -> entry.stamp().getTimeMillis() == timeMillis), floors);
    }
    return timeMillis;
  }

  /** Returns the blanks in force that the write replaces by a timed blank with an earlier time. */
  private List<Entry> listBackdatedBlanks() {
    if (!stamp.hasEventTime() || !Entries.anyMatch(removed, TimedBlanks::isTimedBlank)) {
      return List.of();
    }
    List<Entry> addedBlanks = added.stream().filter(TimedBlanks::isTimedBlank).sorted().toList();
    return Entries.filter(
        removed,
        entry ->
            TimedBlanks.isTimedBlank(entry)
                && entry.stamp().hasLaterEventThan(stamp)
                && !Entries.selectPrefix(addedBlanks, Slot.getKey(entry)).isEmpty()
                && isInForce(entry));
  }

  /** Returns the observed retractions that remain, and would hide a value of the write. */
  private List<Entry> listHidingRetractions(Predicate<Entry> isObserved) {
    if (record.getSuppressedEntries().isEmpty()
        && !record.hasConflicts()
        && !Entries.containsResolution(added)) {
      return List.of();
    }
    Set<ByteBuffer> paths = new HashSet<>();
    List<Entry> retractions = new ArrayList<>();
    EntryReader reader = record.openReader();
    for (Entry entry : Entries.filter(added, RetractionKeeper::mayBeRetracted)) {
      for (byte[] path : listPaths(entry)) {
        if (entry.getKindAt(path.length) != EntryKey.REGISTER && paths.add(ByteBuffer.wrap(path))) {
          byte[] key = EntryKey.appendKind(path, EntryKey.REGISTER);
          retractions.addAll(reader.list(key));
          retractions.addAll(record.getSuppressedEntries().list(key));
        }
      }
    }
    retractions.removeIf(
        entry ->
            !Retractions.canRetract(entry.stamp())
                || entry.stamp().getTimeMillis() <= stamp.getTimeMillis()
                || !isObserved.test(entry)
                || !isInForce(entry));
    return retractions.isEmpty() ? retractions : Slot.subtract(retractions, removed);
  }

  /** A retraction hides no register of its own field, and a top-level field has no ancestor. */
  private static boolean mayBeRetracted(Entry entry) {
    return !entry.isFloor()
        && !entry.isResolution()
        && !(entry.getKind() == EntryKey.REGISTER
            && EntryKey.skipName(entry.bytes(), entry.offset())
                == entry.offset() + entry.pathLength());
  }

  /** A later event time in another field would make that field refuse messages that are newer. */
  private void checkEditsOnly(List<Entry> retractions, Iterable<Entry> floors) {
    Set<ByteBuffer> paths = new HashSet<>();
    retractions.forEach(each -> paths.add(ByteBuffer.wrap(each.copyPrefix(each.pathLength()))));
    for (Entry entry : Iterables.concat(added, floors)) {
      if (entry.pathLength() > 0
          && listPaths(entry).stream().map(ByteBuffer::wrap).noneMatch(paths::contains)) {
        throw new CurieException(
            ErrorCode.INVALID_REQUEST,
            "event_time is earlier than a null that a field of the update has had; update that field in a request of its own, or omit event_time");
      }
    }
  }
}

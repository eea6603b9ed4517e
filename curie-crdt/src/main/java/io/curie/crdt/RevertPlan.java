package io.curie.crdt;

import com.google.common.collect.Iterables;
import io.curie.crdt.RemovedEntries.EntryId;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Requirement;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes that undo a job's writes to one record, as {@link RevertPlanner} has found them. Logs
 * are replayed through it, so the result of a logged plan must never change.
 *
 * @param guardedKeys the {@link Slot}s on which the plan depends; none means the whole record
 * @param guard their hash, which must be the same when the plan is applied
 * @param deletesRecord whether the plan is an ordinary delete
 * @param createsRecord whether the record would be absent otherwise
 * @param removals the visible entries to remove
 * @param restorations the former entries to add again, each with its former stamp
 * @param counterEdits the changes of counters that keep the other writers' increments
 */
@Encoded
record RevertPlan(
    List<byte[]> guardedKeys,
    @Fixed long guard,
    boolean deletesRecord,
    boolean createsRecord,
    List<Removal> removals,
    List<Restoration> restorations,
    List<CounterEdit> counterEdits) {

  private static final Mutation DELETE =
      new Mutation.Delete(Requirement.NONE, Mutation.Protection.NONE, Mutation.Rules.VERSION_4);

  /** The stamp of an added entry that has no former one. */
  static final Stamp UNTIMED_STAMP = new Stamp(new Dot(Actor.MAX_SITE_COUNT, 1), 0);

  /** The stamp of a resolution, which discards the blank that the plan restores in its field. */
  static final Stamp LAST_STAMP = new Stamp(UNTIMED_STAMP.dot(), Stamp.TIME_MASK);

  record Removal(byte[] key, Dot dot, int ordinal) {
    static Removal of(Entry entry) {
      return new Removal(entry.copyPrefix(entry.keyLength()), entry.getDot(), entry.ordinal());
    }
  }

  /**
   * In format version 4, the {@code key} of a counter was that of its slot, and {@code value} the
   * amount to assign.
   */
  record Restoration(byte[] key, byte[] value, Dot dot, long timestampMillis) {
    static Restoration of(Entry entry) {
      Stamp stamp = Slot.getSiteStamp(entry);
      return new Restoration(
          entry.copyPrefix(entry.keyLength()),
          entry.readValue().readRaw(entry.valueLength()),
          stamp.dot(),
          stamp.timestampMillis());
    }

    boolean isElement() {
      return getKind(this) == EntryKey.ELEMENT;
    }
  }

  /**
   * Adds the floor {@code key}, or with the {@code incrementId} of format version 4 the amount
   * {@code value} to the counter whose path is {@code key}.
   */
  record CounterEdit(byte[] key, byte[] value, @Nullable Long incrementId) {
    static CounterEdit of(Entry floor) {
      return new CounterEdit(
          floor.copyPrefix(floor.keyLength()),
          floor.readValue().readRaw(floor.valueLength()),
          null);
    }
  }

  static RevertPlan fromBytes(byte[] bytes) {
    return RevertPlanCodec.decode(new ByteReader(bytes));
  }

  byte[] toBytes() {
    return RevertPlanCodec.encode(this, new ByteWriter()).toByteArray();
  }

  /** An increment of a counter keeps the hash of its slot, unless it starts a run. */
  static long computeGuard(CrdtRecord record, List<byte[]> keys) {
    if (keys.isEmpty()) {
      return record.computeLocalStateTag(record.getStateDigest());
    }
    long hash = 0;
    for (byte[] key : keys) {
      for (Entry entry : record.openReader().list(key)) {
        Dot dot = entry.isTotal() ? Counters.getRun(entry) : entry.getDot();
        hash = Summary.mixBits(hash + Summary.hashId(dot.actor(), dot.sequence(), 0));
      }
    }
    return hash;
  }

  List<Delta> listDeltas(CrdtRecord record, Dot firstDot, long timestampMillis) {
    if (record.isErased()) {
      throw new CurieException(ErrorCode.ERASED, "record was erased");
    }
    if (computeGuard(record, guardedKeys) != guard) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED, "the record changed while it was reverted");
    }
    if (deletesRecord) {
      return listDeleteDeltas(record, firstDot, timestampMillis);
    }
    var stamp = new Stamp(firstDot, Math.clamp(timestampMillis, 0, Stamp.EVENT_TIME_BIT - 1));
    List<Entry> added = new ArrayList<>();
    if (createsRecord) {
      added.add(Entry.of(EntryKey.EXISTENCE_KEY, Existence.CREATION.toValue(), stamp));
    }
    counterEdits.forEach(edit -> added.add(createEntry(edit, stamp)));
    // With its former time, a restored value is not displayed in place of a concurrent edit.
    Map<Stamp, List<Restoration>> timedRestorations =
        new TreeMap<>(Comparator.<Stamp>naturalOrder().thenComparingLong(Stamp::timestampMillis));
    // A plan of format version 4 adds no Existence.REVERT, and restores elements without a time.
    boolean keepsElementTimes =
        restorations.stream().anyMatch(each -> Arrays.equals(each.key(), EntryKey.EXISTENCE_KEY));
    for (Restoration restoration : restorations) {
      var former = new Stamp(restoration.dot(), restoration.timestampMillis());
      if (restoration.isElement() && !keepsElementTimes) {
        added.add(createEntry(restoration, stamp));
      } else {
        timedRestorations.computeIfAbsent(former, _ -> new ArrayList<>()).add(restoration);
      }
    }
    List<Delta> deltas = new ArrayList<>(List.of(createRemovalDelta(record, added, stamp)));
    deltas.removeIf(Delta::isEmpty);
    int deltaCount = deltas.size() + timedRestorations.size();
    Map<byte[], Entry> blanksByPath = new TreeMap<>(Arrays::compareUnsigned);
    timedRestorations.forEach(
        (former, group) -> {
          var dot = new Dot(firstDot.actor(), firstDot.sequence() + deltas.size());
          var restored =
              new Stamp(
                  dot,
                  getKind(group.getFirst()) == EntryKey.RESOLUTION ? 0 : former.timestampMillis());
          List<Entry> entries =
              group.stream()
                  .map(each -> createEntry(each, restored))
                  .map(entry -> addRevertDots(entry, deltas.size(), deltaCount))
                  .map(entry -> completeResolution(entry, blanksByPath))
                  .sorted()
                  .toList();
          Entries.filter(entries, TimedBlanks::isTimedBlank)
              .forEach(blank -> blanksByPath.put(blank.copyPrefix(blank.pathLength()), blank));
          deltas.add(Delta.create(restored, VersionVector.EMPTY, List.of(), entries, List.of()));
        });
    return deltas;
  }

  /** A form in another site may survive the delete, so the cancellations follow it. */
  private List<Delta> listDeleteDeltas(CrdtRecord record, Dot firstDot, long timestampMillis) {
    Delta delete = record.evaluate(DELETE, null, firstDot, timestampMillis);
    if (counterEdits.isEmpty()) {
      return List.of(delete);
    }
    var stamp = new Stamp(new Dot(firstDot.actor(), firstDot.sequence() + 1), 0);
    List<Entry> added =
        counterEdits.stream().map(edit -> createEntry(edit, stamp)).sorted().toList();
    return List.of(delete, Delta.create(stamp, VersionVector.EMPTY, List.of(), added, List.of()));
  }

  private static Entry completeResolution(Entry entry, Map<byte[], Entry> blanksByPath) {
    if (!entry.isResolution()) {
      return entry;
    }
    Entry blank = Objects.requireNonNull(blanksByPath.get(entry.copyPrefix(entry.pathLength())));
    return Entry.of(
        entry.copyPrefix(entry.keyLength()),
        TimedBlanks.encodeFinalDiscard(List.of(blank)),
        entry.stamp());
  }

  private static Entry addRevertDots(Entry entry, int index, int deltaCount) {
    return Existence.isRevert(entry)
        ? Entry.of(EntryKey.EXISTENCE_KEY, RevertDots.encodeValue(index, deltaCount), entry.stamp())
        : entry;
  }

  private Delta createRemovalDelta(CrdtRecord record, List<Entry> added, Stamp stamp) {
    VersionVector clearedDots = VersionVector.EMPTY;
    List<byte[]> keys = new ArrayList<>();
    Set<EntryId> removedIds = new HashSet<>();
    for (Removal removal : removals) {
      clearedDots = clearedDots.including(removal.dot());
      keys.add(removal.key());
      removedIds.add(new EntryId(removal.dot(), removal.ordinal()));
    }
    List<byte[]> prefixes = EntryKey.sortPrefixes(keys);
    List<EntryId> sparedIds = new ArrayList<>();
    for (byte[] key : prefixes) {
      for (Entry entry :
          Iterables.concat(
              record.openReader().list(key), record.getSuppressedEntries().list(key))) {
        if (entry.getDot().isCoveredBy(clearedDots) && !removedIds.contains(EntryId.of(entry))) {
          sparedIds.add(EntryId.of(entry));
        }
      }
    }
    added.sort(null);
    return Delta.create(stamp, clearedDots, prefixes, added, sparedIds);
  }

  private static int getKind(Restoration restoration) {
    byte[] key = restoration.key();
    return key[WriteEffect.findPathLength(key)];
  }

  private static Entry createEntry(Restoration restoration, Stamp stamp) {
    byte[] key = restoration.key();
    if (getKind(restoration) != EntryKey.COUNTER) {
      return Entry.of(key, restoration.value(), stamp);
    }
    byte[] path = Arrays.copyOf(key, WriteEffect.findPathLength(key));
    if (key.length == path.length + 1) {
      return Counters.createAssignment(path, new BigInteger(restoration.value()), List.of(), stamp);
    }
    Entry former = Entry.of(key, restoration.value(), stamp);
    if (Counters.isContinuable(former)) {
      return Entry.of(Counters.createTotalKey(path, stamp.dot()), restoration.value(), stamp);
    }
    return Counters.isAssignment(former)
        ? Counters.replaceIncludedFloors(former, Counters.listIncludedFloors(former), stamp)
        : Subtraction.of(former).toEntry(path, stamp);
  }

  private static Entry createEntry(CounterEdit edit, Stamp stamp) {
    if (edit.incrementId() != null) {
      byte[] key = Counters.createIdempotentKey(edit.key(), stamp.dot(), edit.incrementId());
      return Entry.of(key, edit.value(), stamp);
    }
    Entry floor = Entry.of(edit.key(), edit.value(), stamp);
    return Counters.isCancellation(floor)
        ? Cancellation.of(floor).toEntry(floor.copyPrefix(floor.pathLength()), stamp)
        : floor;
  }
}

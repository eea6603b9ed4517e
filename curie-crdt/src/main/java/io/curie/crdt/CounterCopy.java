package io.curie.crdt;

import io.curie.crdt.RetractedCounter.Extent;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A counter of a {@link CopySteps}. Runs and floors refer to sequences, so it has only assignments
 * and idempotent increments. One such increment stands for all runs, or two if one of the {@link
 * Retractions} divides the counter. Their ids make concurrent copies of a record count once.
 */
final class CounterCopy {
  private static final long LATER_RUNS_ID = 0x636F_7079_0000_0001L;
  private static final long EARLIER_RUNS_ID = 0x636F_7079_0000_0002L;

  private final List<Entry> counter;
  private final byte[] path;

  /** One for each displayed value, with that value as its amount. */
  private final List<Entry> assignments = new ArrayList<>();

  private final List<Entry> idempotentIncrements = new ArrayList<>();

  /** The stamps of the increments that the copy merges. */
  private final List<Stamp> runStamps = new ArrayList<>();

  private CounterCopy(List<Entry> counter) {
    this.counter = counter;
    path = counter.getFirst().copyPrefix(counter.getFirst().pathLength());
    List<List<Field>> values = Counters.groupValues(counter);
    if (values.size() > 1 || counter.stream().anyMatch(Counters::isProperAssignment)) {
      values.forEach(group -> assignments.add(group.getFirst().entries().getFirst()));
    }
    Set<Long> ids = new HashSet<>();
    for (Entry total : Entries.filter(counter, Entry::isTotal).reversed()) {
      Long id = Counters.isAssignment(total) ? null : Counters.findIncrementId(total);
      if (isApplicationId(id)) {
        if (ids.add(id)) {
          idempotentIncrements.add(total);
        }
      } else if (Counters.isContinuable(total)) {
        Subtraction.listRemainingSegments(total, counter)
            .forEach(segment -> runStamps.add(total.stamp().withTimeMillis(segment.lastMillis())));
      } else if (id != null) {
        runStamps.add(total.stamp());
      } else if (RestoredAmount.findLatestMillis(total) > total.stamp().getTimeMillis()) {
        runStamps.add(total.stamp().withTimeMillis(RestoredAmount.findLatestMillis(total)));
      }
    }
  }

  /** Returns the sorted {@code entries} of {@code record} with a copy of each counter. */
  static List<Entry> flattenCounters(CrdtRecord record, List<Entry> entries) {
    List<Entry> flattened = new ArrayList<>();
    for (int index = 0; index < entries.size(); ) {
      Entry first = entries.get(index);
      if (first.getKind() == EntryKey.COUNTER) {
        List<Entry> counter =
            Entries.selectPrefix(entries, first.copyPrefix(first.pathLength() + 1));
        flattened.addAll(new CounterCopy(counter).listEntries(record));
        index += counter.size();
      } else {
        flattened.add(first);
        index++;
      }
    }
    flattened.sort(null);
    return flattened;
  }

  private List<Entry> listEntries(CrdtRecord record) {
    long retractionMillis =
        Retractions.listTimes(record.openReader()::list, path).stream()
            .filter(millis -> new RetractedCounter(counter, millis).getExtent() == Extent.PART)
            .max(Comparator.naturalOrder())
            .orElse(0L);
    List<Entry> draft = createEntries(BigInteger.ZERO, BigInteger.ZERO, retractionMillis);
    BigInteger missing = Counters.getValue(counter).subtract(Counters.getValue(draft));
    if (retractionMillis == 0) {
      return createEntries(BigInteger.ZERO, missing, 0);
    }
    BigInteger missingLater =
        getLaterValue(counter, retractionMillis).subtract(getLaterValue(draft, retractionMillis));
    // An assignment makes up for the increments, whose amounts then only affect the later part.
    return assignments.stream().anyMatch(each -> each.stamp().getTimeMillis() >= retractionMillis)
        ? createEntries(missingLater.negate(), BigInteger.ZERO, retractionMillis)
        : createEntries(
            assignments.isEmpty() ? missing.subtract(missingLater) : BigInteger.ZERO,
            missingLater,
            retractionMillis);
  }

  private static BigInteger getLaterValue(List<Entry> entries, long retractionMillis) {
    return Counters.getValue(new RetractedCounter(entries, retractionMillis).listLaterEntries());
  }

  /** There is no earlier increment if {@code retractionMillis} is 0. */
  private List<Entry> createEntries(
      BigInteger earlierAmount, BigInteger laterAmount, long retractionMillis) {
    List<Entry> entries = new ArrayList<>(idempotentIncrements);
    Stamp latest =
        runStamps.stream()
            .max(Comparator.naturalOrder())
            .orElseGet(() -> new RetractedCounter(counter, 0).getLatestStamp());
    if (retractionMillis > 0) {
      Stamp earlier = latest.withTimeMillis(Math.min(latest.getTimeMillis(), retractionMillis - 1));
      entries.add(createIncrement(EARLIER_RUNS_ID, earlierAmount, earlier));
    }
    if (laterAmount.signum() != 0
        || (runStamps.isEmpty()
            ? entries.isEmpty() && assignments.isEmpty()
            : latest.getTimeMillis() >= retractionMillis)) {
      entries.add(createIncrement(LATER_RUNS_ID, laterAmount, latest));
    }
    entries.sort(null);
    List<Entry> increments = List.copyOf(entries);
    assignments.forEach(value -> entries.add(createAssignment(value, increments)));
    entries.sort(null);
    return entries;
  }

  private Entry createIncrement(long id, BigInteger amount, Stamp stamp) {
    return Entry.of(
        Counters.createIdempotentKey(path, stamp.dot(), id), amount.toByteArray(), stamp);
  }

  /** Returns the assignment that displays the amount of {@code value} beside {@code increments}. */
  private Entry createAssignment(Entry value, List<Entry> increments) {
    List<Entry> floors =
        counter.stream()
            .filter(entry -> Counters.isAssignment(entry) && entry.stamp().equals(value.stamp()))
            .flatMap(original -> Counters.listIncludedFloors(original).stream())
            .filter(floor -> isApplicationId(Counters.findIncrementId(floor)))
            .toList();
    List<Entry> draft = new ArrayList<>(increments);
    draft.add(Counters.createAssignment(path, BigInteger.ZERO, floors, value.stamp()));
    BigInteger amount = Counters.getAmount(value).subtract(Counters.getValue(draft));
    return Counters.createAssignment(path, amount, floors, value.stamp());
  }

  private static boolean isApplicationId(@Nullable Long id) {
    return id != null && id != LATER_RUNS_ID && id != EARLIER_RUNS_ID;
  }
}

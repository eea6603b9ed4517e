package io.curie.crdt;

import com.google.common.hash.Hashing;
import io.curie.crdt.IncrementTimes.Segment;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The counter entry with which a revert cancels a job's increments in a run that also has other
 * writers' increments. A part counts only while its increments do, so it does not lower a counter
 * that another site has assigned or removed concurrently. Of the entries with one id, the one that
 * reaches furthest into the run counts. A {@link Cancellation} splits a part that a reset divides.
 *
 * <pre>
 * run     = dot SUBTRACTION long(id) dot(cancelled run)
 * details = varint(first sequence) list(varint(sequence) varint(distance) bytes(amount))
 *           [int(actor) for each part, if a rejoin has renamed one]
 * amount  = sum of those amounts
 * </pre>
 *
 * @param run the first dot of the cancelled run, as its site wrote it
 * @param firstSequence that of the first cancelled increment
 * @param parts not empty, in the order of their sequences
 */
record Subtraction(long id, Dot run, long firstSequence, List<Part> parts) {
  /**
   * Cancels increments up to {@code sequence}, by adding {@code amount}.
   *
   * @param distance sums how far each one's sequence is from that of its predecessor in the run, if
   *     that is known. The distances of all increments of a range add up to its length.
   * @param actor the present one of the run that holds the increments, which a {@link Fork} changes
   */
  record Part(long sequence, long distance, BigInteger amount, int actor) {
    /** Stands for the actor of the enclosing run. */
    private static final int DEFAULT_ACTOR = -1;

    Part(long sequence, long distance, BigInteger amount) {
      this(sequence, distance, amount, DEFAULT_ACTOR);
    }

    Part withActor(int newActor) {
      return new Part(sequence, distance, amount, newActor);
    }
  }

  Subtraction {
    parts =
        parts.stream()
            .map(part -> part.actor == Part.DEFAULT_ACTOR ? part.withActor(run.actor()) : part)
            .toList();
  }

  private static final Comparator<Entry> BY_VERSION =
      Comparator.<Entry>comparingLong(entry -> of(entry).getLastSequence())
          .thenComparing(Entry::getDot);

  static long computeId(String job, Dot run) {
    return Hashing.sha256()
        .newHasher()
        .putUnencodedChars(job)
        .putInt(run.actor())
        .putLong(run.sequence())
        .hash()
        .asLong();
  }

  /**
   * Returns the subtraction with which a rejoin cancels the increment of {@code amount} that
   * follows {@code previousSequence} in {@code run}. A rejoin does not know that increment's job,
   * and may not know its sequence, so the part has the lowest possible one.
   */
  static Subtraction createForRejoin(Dot run, long previousSequence, BigInteger amount) {
    long sequence = previousSequence + 1;
    return new Subtraction(
        computeRejoinId(run, sequence),
        run,
        sequence,
        List.of(new Part(sequence, 0, amount.negate())));
  }

  /** Returns the id of a rejoin's subtraction whose part has {@code sequence}. */
  static long computeRejoinId(Dot run, long sequence) {
    return Summary.hashId(Actor.getSite(run.actor()), run.sequence(), 0)
        ^ Summary.mixBits(sequence);
  }

  private boolean isFromRejoin() {
    return id == computeRejoinId(run, firstSequence);
  }

  /**
   * Returns whether this is a revert's, and cancels the same increment as a rejoin's {@code other}.
   */
  private boolean supersedes(Subtraction other) {
    return !isFromRejoin()
        && appliesTo(other.run)
        && parts.stream()
            .anyMatch(
                part ->
                    part.sequence - part.distance < other.firstSequence
                        && other.firstSequence <= part.sequence);
  }

  /**
   * Returns whether {@link #supersedes} may be wrong about {@code other}, because a part has
   * several increments or no distance.
   */
  boolean isAmbiguousFor(Subtraction other) {
    return !isFromRejoin()
        && appliesTo(other.run)
        && other.firstSequence <= getLastSequence()
        && mayHaveMergedParts();
  }

  /** Decodes an entry that {@link Counters#isSubtraction}. */
  static Subtraction of(Entry entry) {
    ByteReader reader = readKeyAfterDot(entry);
    reader.skip(1);
    ByteReader details = Counters.readDetails(entry);
    long firstSequence = details.readVarLong();
    List<Part> parts =
        details.readList(
            part -> new Part(part.readVarLong(), part.readVarLong(), Counters.decodeAmount(part)));
    if (details.hasRemaining()) {
      parts = parts.stream().map(part -> part.withActor(details.readInt())).toList();
    }
    return new Subtraction(reader.readLong(), DotCodec.decode(reader), firstSequence, parts);
  }

  Entry toEntry(byte[] path, Stamp stamp) {
    ByteWriter key = startKey(path, stamp.dot());
    DotCodec.encode(run, key.writeByte(Counters.SUBTRACTION).writeLong(id));
    var details = new ByteWriter().writeVarLong(firstSequence);
    details.writeList(
        parts,
        (part, output) ->
            output
                .writeVarLong(part.sequence)
                .writeVarLong(part.distance)
                .writeBytes(part.amount.toByteArray()));
    if (parts.stream().anyMatch(part -> part.actor != run.actor())) {
      parts.forEach(part -> details.writeInt(part.actor));
    }
    BigInteger sum = parts.stream().map(Part::amount).reduce(BigInteger.ZERO, BigInteger::add);
    return Entry.of(
        key.writeByte(EntryKey.TOTAL).toByteArray(),
        Counters.appendDetails(new ByteWriter(), details.toByteArray(), sum),
        stamp);
  }

  /** Gives the parts after {@code fork} the new name of their run. */
  Subtraction rename(Fork fork) {
    List<Part> renamed =
        parts.stream()
            .map(part -> part.withActor(fork.renameRun(getRun(part), part.sequence).actor()))
            .toList();
    return new Subtraction(id, run, firstSequence, renamed);
  }

  Dot getRun(Part part) {
    return new Dot(part.actor, run.sequence());
  }

  /**
   * Returns whether {@code part} cancels increments of the run with the name {@code other} in the
   * same record. The part of a rejoin has no exact sequence, by which a fork could rename it.
   */
  boolean isPartOfRun(Part part, Dot other) {
    return isFromRejoin() ? appliesTo(other) : getRun(part).equals(other);
  }

  /** Returns this subtraction with only the parts of the run {@code name}, if it has any. */
  Optional<Subtraction> selectRun(Dot name) {
    List<Part> selected = parts.stream().filter(part -> isPartOfRun(part, name)).toList();
    return selected.isEmpty()
        ? Optional.empty()
        : Optional.of(new Subtraction(id, run, firstSequence, selected));
  }

  long getLastSequence() {
    return parts.getLast().sequence;
  }

  /** Returns the key that the total or floor {@code entry} has under another {@code dot}. */
  static byte[] replaceDotInKey(Entry entry, Dot dot) {
    ByteReader rest = readKeyAfterDot(entry);
    return startKey(entry.copyPrefix(entry.pathLength()), dot)
        .writeRaw(rest.readRaw(rest.remaining()))
        .toByteArray();
  }

  private static ByteWriter startKey(byte[] path, Dot dot) {
    var key = new ByteWriter().writeRaw(path).writeByte(EntryKey.COUNTER);
    DotCodec.encode(dot, key);
    return key;
  }

  private static ByteReader readKeyAfterDot(Entry entry) {
    ByteReader reader = entry.readKeySuffix();
    var _ = DotCodec.decode(reader);
    return reader;
  }

  /**
   * Returns whether a subtraction among a counter's {@code entries} cancels increments that follow
   * {@code total} in its run.
   */
  static boolean followsTotal(List<Entry> entries, Entry total) {
    return Entries.filter(entries, entry -> entry.isTotal() && Counters.isSubtraction(entry))
        .stream()
        .map(Subtraction::of)
        .anyMatch(
            each ->
                each.appliesTo(Counters.getRun(total))
                    && each.getLastSequence() > Counters.getLastSequence(total));
  }

  /**
   * Returns {@code entries} without the totals whose last increment is cancelled. Such a total has
   * the job's time, and its subtraction has the time that the run had before. That may be the time
   * of another reverted job, so the result's subtractions are no later than their runs' remaining
   * increments.
   */
  static List<Entry> omitCancelledTotals(List<Entry> entries) {
    List<Dot> cancelled =
        entries.stream()
            .filter(entry -> entry.isTotal() && Counters.isSubtraction(entry))
            .map(Subtraction::of)
            .map(each -> new Dot(each.run.actor(), each.getLastSequence()))
            .toList();
    if (cancelled.isEmpty()) {
      return entries;
    }
    return entries.stream()
        .filter(
            entry ->
                !entry.isTotal()
                    || !Counters.isContinuable(entry)
                    || cancelled.stream()
                        .noneMatch(dot -> BaseTerms.isSameDot(dot, entry.getDot())))
        .map(
            entry ->
                entry.isTotal() && Counters.isSubtraction(entry)
                    ? limitTime(entry, entries)
                    : entry)
        .toList();
  }

  private static Entry limitTime(Entry subtraction, List<Entry> entries) {
    List<Entry> counter =
        Entries.filter(
            entries, each -> each.hasCommonPrefix(subtraction, subtraction.pathLength() + 1));
    Subtraction decoded = of(subtraction);
    Stamp stamp = subtraction.stamp();
    long timeMillis =
        counter.stream()
            .filter(each -> each.isTotal() && Counters.isContinuable(each))
            .filter(total -> decoded.appliesTo(Counters.getRun(total)))
            .flatMap(total -> listRemainingSegments(total, counter).stream())
            .mapToLong(Segment::lastMillis)
            .max()
            .orElse(0);
    return timeMillis < stamp.getTimeMillis()
        ? subtraction.withStamp(
            new Stamp(stamp.dot(), (stamp.timestampMillis() & ~Stamp.TIME_MASK) | timeMillis))
        : subtraction;
  }

  /**
   * Returns the segments of {@code total} of which an increment may still count in the entries of
   * its {@code counter}.
   */
  static List<Segment> listRemainingSegments(Entry total, List<Entry> counter) {
    List<Segment> segments = IncrementTimes.listSegments(total);
    List<Subtraction> subtractions =
        listEffective(counter).stream()
            .filter(each -> each.appliesTo(Counters.getRun(total)))
            .toList();
    List<Segment> remaining = new ArrayList<>();
    RunPoint lower =
        counter.stream()
            .filter(each -> each.isFloor() && Counters.isSameRun(each, total))
            .map(RunPoint::of)
            .reduce(RunPoint.START, RunPoint::max);
    for (Segment segment : segments) {
      if (lower.sequence() < segment.end().sequence()) {
        if (!cancelsRange(subtractions, lower, segment.end())) {
          remaining.add(segment);
        }
        lower = segment.end();
      }
    }
    return remaining;
  }

  /** Returns whether no increment after {@code lower} and up to {@code upper} counts. */
  private static boolean cancelsRange(
      List<Subtraction> subtractions, RunPoint lower, RunPoint upper) {
    long distance = 0;
    BigInteger amount = upper.amount().subtract(lower.amount());
    for (Subtraction subtraction : subtractions) {
      if (subtraction.mayHavePartAcross(lower.sequence())) {
        return false;
      }
      for (Part part : subtraction.parts) {
        if (lower.sequence() < part.sequence && part.sequence <= upper.sequence()) {
          distance += part.distance;
          amount = amount.add(part.amount);
        }
      }
    }
    return distance == upper.sequence() - lower.sequence() && amount.signum() == 0;
  }

  /** Returns whether one part may cancel increments both up to and after {@code sequence}. */
  boolean mayHavePartAcross(long sequence) {
    return firstSequence <= sequence
        && sequence < getLastSequence()
        && parts.stream().noneMatch(part -> part.sequence == sequence)
        && mayHaveMergedParts();
  }

  /** Returns whether a part has several increments or no distance. */
  private boolean mayHaveMergedParts() {
    return parts.getFirst().sequence != firstSequence
        || parts.stream().anyMatch(part -> part.distance == 0);
  }

  /** Returns the subtractions among a counter's {@code entries} that count. */
  static List<Subtraction> listEffective(List<Entry> entries) {
    Map<Long, Entry> entriesById = new HashMap<>();
    for (Entry entry : Entries.filter(entries, Counters::isSubtraction)) {
      entriesById.merge(of(entry).id, entry, BinaryOperator.maxBy(BY_VERSION));
    }
    List<Subtraction> latest = entriesById.values().stream().map(Subtraction::of).toList();
    return latest.stream()
        .filter(
            each ->
                !each.isFromRejoin() || latest.stream().noneMatch(other -> other.supersedes(each)))
        .toList();
  }

  /**
   * Returns what the subtractions add to the increments among a counter's sorted {@code entries}
   * that follow the sorted {@code includedFloors}.
   */
  static BigInteger sumParts(List<Entry> entries, List<Entry> includedFloors) {
    List<Subtraction> subtractions = listEffective(entries);
    if (subtractions.isEmpty()) {
      return BigInteger.ZERO;
    }
    List<Entry> runs = Entries.filter(entries, Counters::isContinuable);
    BigInteger sum = BigInteger.ZERO;
    for (Subtraction subtraction : subtractions) {
      for (Part part : subtraction.parts) {
        List<Entry> members =
            Entries.filter(runs, entry -> subtraction.isPartOfRun(part, Counters.getRun(entry)));
        Entry total = findTotal(members, part);
        if (total != null
            && !isFloored(members, total, part)
            && !isFloored(includedFloors, total, part)) {
          sum = sum.add(part.amount);
        }
      }
    }
    return sum;
  }

  /**
   * Returns whether {@code other} is the cancelled run, or a part that a {@link Fork} split off.
   */
  boolean appliesTo(Dot other) {
    return BaseTerms.isSameDot(run, other);
  }

  private static @Nullable Entry findTotal(List<Entry> members, Part part) {
    return members.stream()
        .filter(entry -> entry.isTotal() && Counters.getLastSequence(entry) >= part.sequence)
        .min(Comparator.comparingLong(Counters::getLastSequence))
        .orElse(null);
  }

  private static boolean isFloored(List<Entry> entries, Entry total, Part part) {
    return entries.stream()
        .anyMatch(
            floor ->
                floor.isFloor()
                    && Counters.isSameRun(floor, total)
                    && Counters.getLastSequence(floor) >= part.sequence);
  }
}

package io.curie.crdt;

import io.curie.crdt.BaseTerms.Fallback;
import io.curie.crdt.BaseTerms.SingleWrite;
import io.curie.crdt.Subtraction.Part;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Lists each write of a job to a counter, for the writes that the job's revert has not observed. It
 * takes them out of the number of each base and restored assignment, and splits a {@link
 * Subtraction} at each floor.
 *
 * <p>Its entry is an orphan floor, which a read applies as it does the {@link ConditionalFloors}.
 * So it makes no field present, and is in no context. It is pruned once all sites have seen it,
 * unless it {@link #isNeeded}.
 *
 * <pre>
 * cancellation = list(long(id) dot(run) list(series)) list(dot(single write))
 * series       = varint(count) varint(sequence step) varint(distance) bytes(amount)
 * </pre>
 *
 * @param singleWrites the dots of assignments and of idempotent increments
 */
record Cancellation(List<Run> runs, List<Dot> singleWrites) {
  /** Far more than the increments that the history of a revert may hold. */
  private static final int MAX_PART_COUNT = 1 << 20;

  /**
   * The job's increments in one run.
   *
   * @param id that of their subtraction
   * @param dot the run's present name
   * @param parts one for each increment, in the order of their sequences
   */
  record Run(long id, Dot dot, List<Part> parts) {}

  /** Returns subtractions that have a part for each increment. */
  List<Subtraction> toSubtractions() {
    Map<Long, List<Part>> partsById = new TreeMap<>();
    Map<Long, Dot> dotsById = new TreeMap<>();
    for (Run run : runs) {
      partsById.computeIfAbsent(run.id, _ -> new ArrayList<>()).addAll(run.parts);
      dotsById.put(run.id, run.dot);
    }
    List<Subtraction> subtractions = new ArrayList<>();
    dotsById.forEach(
        (id, dot) -> {
          List<Part> parts = Objects.requireNonNull(partsById.get(id));
          parts.sort(Comparator.comparingLong(Part::sequence));
          subtractions.add(new Subtraction(id, dot, parts.getFirst().sequence(), parts));
        });
    return subtractions;
  }

  boolean cancelsSingleWrite(Dot singleWrite) {
    return singleWrites.stream().anyMatch(dot -> BaseTerms.isSameDot(dot, singleWrite));
  }

  boolean cancelsIncrement(Dot increment) {
    return runs.stream()
        .filter(run -> Actor.isSameWriter(run.dot.actor(), increment.actor()))
        .flatMap(run -> run.parts.stream())
        .anyMatch(part -> part.sequence() == increment.sequence());
  }

  boolean isEmpty() {
    return runs.isEmpty() && singleWrites.isEmpty();
  }

  /** Applies {@code entry} to the mutable list of the {@code preceding} entries. */
  static void applyEntry(Entry entry, List<Entry> preceding) {
    int start = preceding.size();
    while (start > 0 && preceding.get(start - 1).hasCommonPrefix(entry, entry.pathLength() + 1)) {
      start--;
    }
    List<Entry> counter = preceding.subList(start, preceding.size());
    if (counter.stream().anyMatch(each -> each.isFloor() || Counters.isAssignment(each))) {
      of(entry).applyTo(counter);
    }
  }

  /**
   * Returns whether {@code entry} is a cancellation that changes the sorted {@code entries}, or may
   * do so once a discard is overruled. No write that has observed it makes it needed again, so a
   * site can prune it without the others.
   */
  static boolean isNeeded(Entry entry, List<Entry> entries) {
    if (!Counters.isCancellation(entry)) {
      return false;
    }
    List<Entry> counter =
        Entries.removeOrphanFloors(
            Entries.filter(
                Entries.selectPrefix(entries, Slot.getKey(entry)),
                each -> !Counters.isCancellation(each)));
    List<Entry> changed = new ArrayList<>(counter);
    applyEntry(entry, changed);
    return !Entries.isPairwise(counter, changed, Entry::hasSameValue)
        || (!counter.isEmpty()
            && entries.stream()
                .anyMatch(
                    each -> each.isResolution() && entry.hasCommonPrefix(each, each.pathLength())));
  }

  /** Changes the mutable list of one {@code counter}. A repetition has no further effect. */
  void applyTo(List<Entry> counter) {
    List<Entry> original = List.copyOf(counter);
    counter.replaceAll(
        entry -> {
          if (Counters.hasTerms(entry)) {
            return applyToBase(entry);
          }
          return Counters.isSubtraction(entry) ? splitParts(entry, original) : entry;
        });
  }

  private Entry applyToBase(Entry base) {
    BaseTerms terms = BaseTerms.of(base);
    BigInteger amount = Counters.getAmount(base);
    Map<Long, Long> cancelledSequences = new TreeMap<>(terms.cancelledSequences());
    List<RestoredAmount> restoredAmounts = new ArrayList<>(terms.restoredAmounts());
    for (Run run : runs) {
      long cancelledSequence = terms.cancelledSequences().getOrDefault(run.id, 0L);
      for (Part part : run.parts) {
        long rejoinId = Subtraction.computeRejoinId(run.dot, part.sequence() - part.distance() + 1);
        if (part.sequence() > cancelledSequence
            && !terms.cancelledSequences().containsKey(rejoinId)
            && terms.containsIncrement(run.dot, part.sequence())) {
          amount = amount.add(part.amount());
          restoredAmounts.replaceAll(each -> each.applyPart(run.dot, part));
          cancelledSequences.merge(run.id, part.sequence(), Math::max);
        }
      }
    }
    List<SingleWrite> remaining = new ArrayList<>();
    List<Entry> floors = new ArrayList<>(Counters.listIncludedFloors(base));
    for (SingleWrite write : terms.singleWrites()) {
      if (cancelsSingleWrite(write.dot())) {
        amount = amount.subtract(write.amount());
        restoredAmounts.replaceAll(each -> each.subtractNumber(write));
        // Another writer's copy of an idempotent increment then counts by itself.
        floors.removeIf(floor -> BaseTerms.isSameDot(Counters.getRun(floor), write.dot()));
        remaining.add(new SingleWrite(write.dot(), BigInteger.ZERO));
      } else {
        remaining.add(write);
      }
    }
    Fallback fallback =
        terms.fallback() == null ? null : terms.fallback().mapAssignments(this::applyToBase);
    // One entry cannot become a conflict, which therefore waits for a revert that has observed it.
    if (fallback != null
        && fallback.assignments().size() == 1
        && cancelsIncrement(fallback.form())) {
      Entry next = fallback.assignments().getFirst();
      return Counters.replaceTerms(
          base,
          Counters.getAmount(next),
          Counters.listIncludedFloors(next),
          BaseTerms.of(next),
          base.stamp());
    }
    var rest =
        new BaseTerms(
            terms.spans(), remaining, cancelledSequences, terms.jobId(), fallback, restoredAmounts);
    return Counters.replaceTerms(base, amount, floors, rest, base.stamp());
  }

  /** Ends a part at each floor that {@code counter} has inside it. */
  private Entry splitParts(Entry entry, List<Entry> counter) {
    Subtraction subtraction = Subtraction.of(entry);
    return splitParts(subtraction, listFloorSequences(subtraction, counter))
        .toEntry(entry.copyPrefix(entry.pathLength()), entry.stamp())
        .withOrdinal(entry.ordinal());
  }

  /** Ends a part of {@code subtraction} at each of the {@code sequences} inside it. */
  Subtraction splitParts(Subtraction subtraction, NavigableSet<Long> sequences) {
    List<Part> increments =
        runs.stream()
            .filter(run -> run.id == subtraction.id())
            .flatMap(run -> run.parts.stream())
            .toList();
    List<Part> parts = new ArrayList<>();
    long start = subtraction.firstSequence() - 1;
    for (Part part : subtraction.parts()) {
      Part rest = part;
      if (increments.stream().anyMatch(each -> each.sequence() == part.sequence())) {
        for (long sequence : sequences.subSet(start, false, part.sequence(), false)) {
          Part tail = sumParts(increments, sequence, part.sequence());
          if (!tail.amount().equals(rest.amount())) {
            long distance = Math.max(0, rest.distance() - tail.distance());
            BigInteger amount = rest.amount().subtract(tail.amount());
            parts.add(new Part(sequence, distance, amount, part.actor()));
            rest = tail.withActor(part.actor());
          }
        }
      }
      parts.add(rest);
      start = part.sequence();
    }
    return new Subtraction(subtraction.id(), subtraction.run(), subtraction.firstSequence(), parts);
  }

  /** Returns the sequences of the run's own floor, and of those inside assignments. */
  private static NavigableSet<Long> listFloorSequences(
      Subtraction subtraction, List<Entry> counter) {
    NavigableSet<Long> sequences = new TreeSet<>();
    for (Entry entry : counter) {
      for (Entry floor :
          Counters.isAssignment(entry) ? Counters.listIncludedFloors(entry) : List.of(entry)) {
        if (floor.isFloor() && subtraction.appliesTo(Counters.getRun(floor))) {
          sequences.add(Counters.getLastSequence(floor));
        }
      }
    }
    return sequences;
  }

  private static Part sumParts(List<Part> parts, long afterSequence, long lastSequence) {
    return parts.stream()
        .filter(part -> afterSequence < part.sequence() && part.sequence() <= lastSequence)
        .reduce(
            new Part(lastSequence, 0, BigInteger.ZERO),
            (sum, part) ->
                new Part(
                    lastSequence,
                    sum.distance() + part.distance(),
                    sum.amount().add(part.amount())));
  }

  /** Gives the increments after {@code fork} the new name of their run. */
  Cancellation rename(Fork fork) {
    List<Run> renamed = new ArrayList<>();
    for (Run run : runs) {
      Map<Dot, List<Part>> partsByRun = new LinkedHashMap<>();
      for (Part part : run.parts) {
        partsByRun
            .computeIfAbsent(fork.renameRun(run.dot, part.sequence()), _ -> new ArrayList<>())
            .add(part);
      }
      partsByRun.forEach((dot, parts) -> renamed.add(new Run(run.id, dot, parts)));
    }
    return new Cancellation(renamed, singleWrites);
  }

  /** Decodes an entry that {@link Counters#isCancellation}. */
  static Cancellation of(Entry entry) {
    ByteReader reader = Counters.readDetails(entry);
    return new Cancellation(
        reader.readList(
            input -> new Run(input.readLong(), DotCodec.decode(input), decodeParts(input))),
        reader.readList(DotCodec::decode));
  }

  Entry toEntry(byte[] path, Stamp stamp) {
    var writer = new ByteWriter();
    writer.writeList(
        runs.stream().sorted(Comparator.comparing(Run::dot)).toList(),
        (run, output) -> {
          DotCodec.encode(run.dot, output.writeLong(run.id));
          encodeParts(run.parts, output);
        });
    writer.writeList(singleWrites, DotCodec::encode);
    return Counters.createCancellation(path, writer.toByteArray(), stamp);
  }

  /** Successive increments of one {@code amount}, at equal distances of {@code step}. */
  private record Series(int count, long step, long distance, BigInteger amount) {}

  private static void encodeParts(List<Part> parts, ByteWriter writer) {
    List<Series> series = new ArrayList<>();
    long sequence = 0;
    for (Part part : parts) {
      long step = part.sequence() - sequence;
      boolean continues =
          !series.isEmpty()
              && series.getLast().step == step
              && series.getLast().distance == part.distance()
              && series.getLast().amount.equals(part.amount());
      series.add(
          new Series(
              continues ? series.removeLast().count + 1 : 1, step, part.distance(), part.amount()));
      sequence = part.sequence();
    }
    writer.writeList(
        series,
        (each, output) ->
            output
                .writeVarInt(each.count)
                .writeVarLong(each.step)
                .writeVarLong(each.distance)
                .writeBytes(each.amount.toByteArray()));
  }

  private static List<Part> decodeParts(ByteReader reader) {
    List<Part> parts = new ArrayList<>();
    long sequence = 0;
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      var series =
          new Series(
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readVarLong(),
              Counters.decodeAmount(reader));
      if (series.count > MAX_PART_COUNT - parts.size()) {
        throw new MalformedDataException("cancellation has count=" + series.count + " increments");
      }
      for (int index = 0; index < series.count; index++) {
        sequence += series.step;
        parts.add(new Part(sequence, series.distance, series.amount));
      }
    }
    return parts;
  }
}

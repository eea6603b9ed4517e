package io.curie.crdt;

import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The counter entry with which a revert cancels a job's increments in a run that also has other
 * writers' increments. A part counts only while its increments do, so it does not lower a counter
 * that another site has assigned or removed concurrently. Of the entries with one id, the one that
 * reaches furthest into the run counts.
 *
 * <pre>
 * run   = dot SUBTRACTION long(id) dot(cancelled run) list(varint(sequence) bytes(amount))
 * value = sum of the amounts
 * </pre>
 *
 * @param run the first dot of the cancelled run, as its site wrote it
 * @param parts not empty, in the order of their sequences
 */
record Subtraction(long id, Dot run, List<Part> parts) {
  /** Cancels increments up to {@code sequence}, by adding {@code amount}. */
  record Part(long sequence, BigInteger amount) {}

  private static final Comparator<Entry> BY_VERSION =
      Comparator.<Entry>comparingLong(entry -> of(entry).parts.getLast().sequence)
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

  /** Decodes an entry that {@link Counters#isSubtraction}. */
  static Subtraction of(Entry entry) {
    ByteReader reader = entry.readKeySuffix();
    var _ = DotCodec.decode(reader);
    reader.skip(1);
    return new Subtraction(
        reader.readLong(),
        DotCodec.decode(reader),
        reader.readList(part -> new Part(part.readVarLong(), new BigInteger(part.readBytes()))));
  }

  Entry toEntry(byte[] path, Stamp stamp) {
    BigInteger sum = parts.stream().map(Part::amount).reduce(BigInteger.ZERO, BigInteger::add);
    return Entry.of(createKey(path, stamp.dot()), sum.toByteArray(), stamp);
  }

  byte[] createKey(byte[] path, Dot dot) {
    var key = new ByteWriter().writeRaw(path).writeByte(EntryKey.COUNTER);
    DotCodec.encode(dot, key);
    DotCodec.encode(run, key.writeByte(Counters.SUBTRACTION).writeLong(id));
    key.writeList(
        parts,
        (part, output) -> output.writeVarLong(part.sequence).writeBytes(part.amount.toByteArray()));
    return key.writeByte(EntryKey.TOTAL).toByteArray();
  }

  /** Returns the subtractions among a counter's {@code entries} that count. */
  static List<Subtraction> listEffective(List<Entry> entries) {
    Map<Long, Entry> entriesById = new HashMap<>();
    for (Entry entry : Entries.filter(entries, Counters::isSubtraction)) {
      entriesById.merge(of(entry).id, entry, BinaryOperator.maxBy(BY_VERSION));
    }
    return entriesById.values().stream().map(Subtraction::of).toList();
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
      List<Entry> members =
          Entries.filter(runs, entry -> subtraction.appliesTo(Counters.getRun(entry)));
      for (Part part : subtraction.parts) {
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
    return run.sequence() == other.sequence() && Actor.isSameWriter(run.actor(), other.actor());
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

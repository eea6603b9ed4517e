package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The entries of counters. One actor's successive increments form a run, named by the first dot. A
 * total holds the run's sum. A floor holds the sum that a remove observed, which is subtracted, so
 * that a concurrent increment brings back only itself.
 *
 * <p>An assignment removes the entries that it observed, as the write of a register does, and adds
 * its number. The counter's value is that number plus the remaining increments, so concurrent
 * assignments give one value each. Idempotent increments with one id count once. Both kinds are
 * runs of a single write, which need no floor.
 *
 * <pre>
 * run         = dot [IDEMPOTENT long(id)] | ASSIGNMENT dot
 * total value = amount
 * floor value = varint(sequence of the observed total) amount
 * amount      = two's complement, big-endian, of any length
 * </pre>
 */
final class Counters {
  private static final int IDEMPOTENT = 3;

  /** Above the first byte of any dot, so a counter's assignments are its last entries. */
  private static final byte ASSIGNMENT = (byte) 0x80;

  private Counters() {}

  static byte[] createAssignmentKey(byte[] path, Dot run) {
    var writer = new ByteWriter().writeRaw(path).writeByte(EntryKey.COUNTER).writeByte(ASSIGNMENT);
    DotCodec.encode(run, writer);
    return writer.writeByte(EntryKey.TOTAL).toByteArray();
  }

  static byte[] createIdempotentKey(byte[] path, Dot run, long id) {
    var writer = new ByteWriter().writeRaw(path).writeByte(EntryKey.COUNTER);
    DotCodec.encode(run, writer);
    return writer.writeByte(IDEMPOTENT).writeLong(id).writeByte(EntryKey.TOTAL).toByteArray();
  }

  static boolean isAssignment(Entry entry) {
    return entry.getKind() == EntryKey.COUNTER
        && entry.bytes()[entry.offset() + entry.pathLength() + 1] == ASSIGNMENT;
  }

  /** Returns null unless the counter's {@code entry} is that of an idempotent increment. */
  static @Nullable Long findIncrementId(Entry entry) {
    ByteReader suffix = readRun(entry);
    DotCodec.decode(suffix);
    return suffix.readByte() == IDEMPOTENT ? suffix.readLong() : null;
  }

  /** Returns whether a later increment may continue the run of the counter's {@code entry}. */
  static boolean isContinuable(Entry entry) {
    return !isAssignment(entry) && findIncrementId(entry) == null;
  }

  private static ByteReader readRun(Entry entry) {
    ByteReader suffix = entry.readKeySuffix();
    suffix.skip(isAssignment(entry) ? 1 : 0);
    return suffix;
  }

  static byte[] createTotalKey(byte[] path, Dot run) {
    var writer = new ByteWriter().writeRaw(path).writeByte(EntryKey.COUNTER);
    DotCodec.encode(run, writer);
    return writer.writeByte(EntryKey.TOTAL).toByteArray();
  }

  /** Returns the floor that removes all increments of {@code total}, with its stamp. */
  static Entry createFloor(Entry total) {
    var value = new ByteWriter().writeVarLong(total.getDot().sequence());
    return Entry.of(
        EntryKey.appendKind(total.copyPrefix(total.keyLength() - 1), EntryKey.FLOOR),
        value.writeRaw(getAmount(total).toByteArray()).toByteArray(),
        total.stamp());
  }

  /** Returns a total or a floor as one of {@code run}, with its amount lowered by {@code base}. */
  static Entry moveToRun(Entry entry, Dot run, BigInteger base, Stamp stamp) {
    byte[] path = entry.copyPrefix(entry.pathLength());
    Long id = findIncrementId(entry);
    byte[] key =
        isAssignment(entry)
            ? createAssignmentKey(path, run)
            : id != null ? createIdempotentKey(path, run, id) : createTotalKey(path, run);
    key[key.length - 1] = (byte) (entry.isFloor() ? EntryKey.FLOOR : EntryKey.TOTAL);
    var writer = new ByteWriter().writeRaw(key);
    if (entry.isFloor()) {
      writer.writeVarLong(getLastSequence(entry));
    }
    byte[] bytes = writer.writeRaw(getAmount(entry).subtract(base).toByteArray()).toByteArray();
    return Entry.wrap(bytes, 0, key.length, bytes.length - key.length, stamp, entry.ordinal());
  }

  /** Returns the first dot of the run of a total or a floor. */
  static Dot getRun(Entry entry) {
    return DotCodec.decode(readRun(entry));
  }

  /** Returns whether {@code entry} is the total or the floor of {@code member}'s run. */
  static boolean isSameRun(Entry entry, Entry member) {
    return entry.hasCommonPrefix(member, member.keyLength() - 1);
  }

  static int getRunOwner(Entry entry) {
    return readRun(entry).readInt();
  }

  /** Returns the sequence of the last increment that a total or a floor includes. */
  static long getLastSequence(Entry entry) {
    return entry.isFloor() ? entry.readValue().readVarLong() : entry.getDot().sequence();
  }

  static BigInteger getAmount(Entry entry) {
    ByteReader reader = entry.readValue();
    if (entry.isFloor()) {
      reader.readVarLong();
    }
    return readAmount(reader);
  }

  private static BigInteger readAmount(ByteReader reader) {
    if (!reader.hasRemaining()) {
      throw new MalformedDataException("counter entry has no amount");
    }
    return new BigInteger(reader.array(), reader.position(), reader.remaining());
  }

  /** Returns the displayed value of a counter whose {@code entries} have no orphan floor. */
  static BigInteger getValue(List<Entry> entries) {
    BigInteger sum = BigInteger.ZERO;
    Set<Long> ids = null;
    Entry latestAssignment = null;
    for (Entry entry : entries) {
      if (isAssignment(entry)) {
        if (latestAssignment == null || entry.stamp().compareTo(latestAssignment.stamp()) > 0) {
          latestAssignment = entry;
        }
        continue;
      }
      Long id = findIncrementId(entry);
      if (id != null) {
        ids = ids == null ? new HashSet<>() : ids;
        if (!ids.add(id)) {
          continue;
        }
      }
      sum = entry.isFloor() ? sum.subtract(getAmount(entry)) : sum.add(getAmount(entry));
    }
    return latestAssignment == null ? sum : sum.add(getAmount(latestAssignment));
  }

  /**
   * Returns the values of the counter with the sorted {@code entries}, as {@link Field#groupValues}
   * does. The value of an assignment is a copy of its entry whose amount includes the increments.
   */
  static List<List<Field>> groupValues(List<Entry> entries) {
    if (entries.isEmpty()) {
      return List.of();
    }
    int pathLength = entries.getFirst().pathLength();
    if (!isAssignment(entries.getLast())) {
      return List.of(List.of(new Field(entries, pathLength)));
    }
    BigInteger sum = getValue(selectIncrements(entries));
    List<Entry> assignments = Entries.filter(entries, Counters::isAssignment);
    assignments.sort(Comparator.comparing(Entry::stamp).reversed());
    Map<BigInteger, List<Field>> groups = new LinkedHashMap<>();
    for (Entry assignment : assignments) {
      BigInteger value = sum.add(getAmount(assignment));
      byte[] key = assignment.copyPrefix(assignment.keyLength());
      groups
          .computeIfAbsent(value, _ -> new ArrayList<>(1))
          .add(
              new Field(
                  List.of(Entry.of(key, value.toByteArray(), assignment.stamp())), pathLength));
    }
    return List.copyOf(groups.values());
  }

  /** Returns whether {@code value} is among the {@link #groupValues} of {@code entries}. */
  static boolean containsValue(List<Entry> entries, BigInteger value) {
    return groupValues(entries).stream()
        .anyMatch(group -> getValue(group.getFirst().entries()).equals(value));
  }

  static List<Entry> selectIncrements(List<Entry> entries) {
    return Entries.filter(entries, entry -> !isAssignment(entry));
  }
}

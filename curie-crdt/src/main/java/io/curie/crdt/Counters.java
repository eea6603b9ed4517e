package io.curie.crdt;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The entries of counters. One actor's successive increments form a run, named by the first dot. A
 * total holds the run's sum. A floor holds the sum that a remove observed, which is subtracted, so
 * that a concurrent increment brings back only itself.
 *
 * <p>A copied value, or one that resolves a conflict, adds its difference in a run that no
 * increment continues. Its id names the value and the state that it observed, and runs with one id
 * count once.
 *
 * <pre>
 * run         = dot [DIFFERENCE long(id)]
 * total value = amount
 * floor value = varint(sequence of the observed total) amount
 * amount      = two's complement, big-endian, of any length
 * </pre>
 */
final class Counters {
  private static final int DIFFERENCE = 3;

  private Counters() {}

  static byte[] createDifferenceKey(byte[] path, Dot run, long id) {
    var writer = new ByteWriter().writeRaw(path).writeByte(EntryKey.COUNTER);
    DotCodec.encode(run, writer);
    return writer.writeByte(DIFFERENCE).writeLong(id).writeByte(EntryKey.TOTAL).toByteArray();
  }

  /** Returns null unless {@code entry} is the total or the floor of a difference. */
  static @Nullable Long findDifferenceId(Entry entry) {
    ByteReader suffix = entry.readKeySuffix();
    DotCodec.decode(suffix);
    return suffix.readByte() == DIFFERENCE ? suffix.readLong() : null;
  }

  /** Returns an id that two sites share if they add {@code amount} to the same increments. */
  static long computeDifferenceId(List<Entry> observed, BigInteger amount) {
    var message = new ByteWriter().writeBytes(amount.toByteArray());
    Set<Long> ids = new TreeSet<>();
    for (Entry entry : observed) {
      Long id = findDifferenceId(entry);
      if (id == null || entry.isFloor()) {
        DotCodec.encode(getRun(entry), message.writeBoolean(entry.isFloor()));
        message.writeVarLong(getLastSequence(entry)).writeBytes(getAmount(entry).toByteArray());
      } else {
        ids.add(id);
      }
    }
    ids.forEach(message::writeLong);
    return Hashing.sha256().hashBytes(message.toByteArray()).asLong();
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
    Long id = findDifferenceId(entry);
    byte[] key = id != null ? createDifferenceKey(path, run, id) : createTotalKey(path, run);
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
    return DotCodec.decode(entry.readKeySuffix());
  }

  /** Returns whether {@code entry} is the total or the floor of {@code member}'s run. */
  static boolean isSameRun(Entry entry, Entry member) {
    return entry.hasCommonPrefix(member, member.keyLength() - 1);
  }

  static int getRunOwner(Entry entry) {
    return entry.readKeySuffix().readInt();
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

  /** Returns the value of a counter whose {@code entries} have no orphan floor. */
  static BigInteger getValue(List<Entry> entries) {
    BigInteger sum = BigInteger.ZERO;
    Multiset<Long> differenceIds = null;
    for (Entry entry : entries) {
      Long id = findDifferenceId(entry);
      if (id != null) {
        differenceIds = differenceIds == null ? HashMultiset.create() : differenceIds;
        if (entry.isFloor() ? differenceIds.remove(id, 1) > 1 : differenceIds.add(id, 1) > 0) {
          continue;
        }
      }
      sum = entry.isFloor() ? sum.subtract(getAmount(entry)) : sum.add(getAmount(entry));
    }
    return sum;
  }
}

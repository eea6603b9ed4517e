package io.curie.partition.state;

import com.google.common.hash.Hashing;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry.Header;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;

/**
 * One actor's deltas of a large admission that are only in the {@link DeltaLog}, which must retain
 * them. Each occupies eight bytes of memory.
 */
final class UnloadedDeltas {
  private final DeltaLog log;
  private final Dot first;

  /** The offsets from {@link #first}. */
  private final BitSet remaining;

  /** Each key's hash followed by its offset, sorted. The first search for a key fills it. */
  private long[] keyIndex = {};

  /** No lower offset remains. */
  private int minOffset;

  UnloadedDeltas(DeltaLog log, Dot first, int deltaCount) {
    this(log, first, new BitSet(deltaCount));
    remaining.set(0, deltaCount);
  }

  private UnloadedDeltas(DeltaLog log, Dot first, BitSet remaining) {
    this.log = log;
    this.first = first;
    this.remaining = remaining;
  }

  static UnloadedDeltas decode(DeltaLog log, ByteReader reader) {
    var first = new Dot(reader.readInt(), reader.readVarLong());
    return new UnloadedDeltas(log, first, BitSet.valueOf(reader.readBytes()));
  }

  void encode(ByteWriter writer) {
    writer
        .writeInt(first.actor())
        .writeVarLong(first.sequence())
        .writeBytes(remaining.toByteArray());
  }

  int getActor() {
    return first.actor();
  }

  boolean isEmpty() {
    return remaining.isEmpty();
  }

  Header readFirst() {
    minOffset = remaining.nextSetBit(minOffset);
    return readHeader(minOffset);
  }

  Stream<Header> readAll() {
    return remaining.stream().mapToObj(this::readHeader);
  }

  Stream<Header> findDeltas(RecordKey key) {
    if (keyIndex.length == 0) {
      keyIndex =
          remaining.stream()
              .mapToLong(offset -> createIndexEntry(readHeader(offset).key(), offset))
              .sorted()
              .toArray();
    }
    long lowerBound = createIndexEntry(key, 0);
    int position = Arrays.binarySearch(keyIndex, lowerBound);
    return Arrays.stream(keyIndex, position < 0 ? -position - 1 : position, keyIndex.length)
        .takeWhile(entry -> entry <= lowerBound + Integer.MAX_VALUE)
        .mapToInt(entry -> (int) entry)
        .filter(remaining::get)
        .mapToObj(this::readHeader)
        .filter(header -> header.key().equals(key));
  }

  void remove(Dot dot) {
    remaining.clear(Math.toIntExact(dot.sequence() - first.sequence()));
  }

  private Header readHeader(int offset) {
    return log.readHeader(new Dot(first.actor(), first.sequence() + offset));
  }

  private static long createIndexEntry(RecordKey key, int offset) {
    return ((long) Hashing.murmur3_32_fixed().hashBytes(key.toBytes()).asInt() << Integer.SIZE)
        + offset;
  }
}

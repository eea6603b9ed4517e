package io.curie.partition.state;

import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry.Header;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One actor's deltas of a large admission that are only in the {@link DeltaLog}, which must retain
 * them. Each occupies two bytes of memory.
 */
final class UnloadedDeltas {
  private final DeltaLog log;
  private final Dot first;

  /** The offsets from {@link #first}. */
  private final BitSet remaining;

  /** By offset. The first search for a key fills it. */
  private short[] keyHashes = {};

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
    return readHeader(remaining.nextSetBit(0));
  }

  Stream<Header> readAll() {
    return remaining.stream().mapToObj(this::readHeader);
  }

  Stream<Header> findDeltas(RecordKey key) {
    if (keyHashes.length == 0) {
      keyHashes = new short[remaining.length()];
      remaining.stream().forEach(offset -> keyHashes[offset] = hashKey(readHeader(offset).key()));
    }
    short hash = hashKey(key);
    IntStream.Builder offsets = IntStream.builder();
    for (int offset = remaining.nextSetBit(0); offset < keyHashes.length; offset++) {
      if (keyHashes[offset] == hash && remaining.get(offset)) {
        offsets.add(offset);
      }
    }
    return offsets.build().mapToObj(this::readHeader).filter(header -> header.key().equals(key));
  }

  void remove(Dot dot) {
    remaining.clear(Math.toIntExact(dot.sequence() - first.sequence()));
  }

  private Header readHeader(int offset) {
    return log.readHeader(new Dot(first.actor(), first.sequence() + offset));
  }

  private static short hashKey(RecordKey key) {
    return (short) (key.hashCode() ^ (key.hashCode() >>> Short.SIZE));
  }
}

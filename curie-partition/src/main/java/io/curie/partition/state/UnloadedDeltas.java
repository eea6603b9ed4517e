package io.curie.partition.state;

import com.google.common.hash.Hashing;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry.Header;
import io.curie.protocol.Encoded;
import io.curie.protocol.Limits;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One actor's deltas of a large admission that are only in the {@link DeltaLog}, which must retain
 * them. Each occupies 12 bytes of memory.
 */
final class UnloadedDeltas {
  @Encoded
  record Saved(Dot first, BitSet remaining) {}

  private final DeltaLog log;
  private final Dot first;
  private final Set<RecordKey> systemKeys = new TreeSet<>();

  /** The offsets from {@link #first}. */
  private final BitSet remaining;

  // A chained hash table of the keys, in ascending order of offset. A link is 0 or an offset plus
  // 1.
  private final int[] firstLinks;
  private final int[] nextLinks;
  private final int[] keyHashes;

  /** The highest remaining offset that the hash table lacks, or -1. */
  private int unindexedOffset;

  /** No lower offset remains. */
  private int minOffset;

  UnloadedDeltas(DeltaLog log, Dot first, int deltaCount) {
    this(log, first, createOffsets(deltaCount));
  }

  UnloadedDeltas(DeltaLog log, Saved saved) {
    this(log, saved.first(), saved.remaining());
  }

  private UnloadedDeltas(DeltaLog log, Dot first, BitSet remaining) {
    this.log = log;
    this.first = first;
    this.remaining = remaining;
    firstLinks = new int[remaining.length()];
    nextLinks = new int[remaining.length()];
    keyHashes = new int[remaining.length()];
    unindexedOffset = remaining.length() - 1;
  }

  private static BitSet createOffsets(int deltaCount) {
    var offsets = new BitSet(deltaCount);
    offsets.set(0, deltaCount);
    return offsets;
  }

  Saved save() {
    return new Saved(first, remaining);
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

  /** Returns the remaining keys of the system table, without reading the others. */
  Stream<RecordKey> listSystemKeys() {
    indexPart(Long.MAX_VALUE);
    return systemKeys.stream().filter(key -> findDeltas(key).findAny().isPresent());
  }

  boolean isIndexed() {
    return unindexedOffset < 0;
  }

  /** Indexes the keys of deltas of about {@code partBytes}. */
  void indexPart(long partBytes) {
    for (long readBytes = 0; readBytes < partBytes && !isIndexed(); ) {
      Header header = readHeader(unindexedOffset);
      readBytes += KeyListing.getReadBytes(header);
      if (header.key().getTable().equals(Limits.SYSTEM_TABLE)) {
        systemKeys.add(header.key());
      }
      keyHashes[unindexedOffset] = hashKey(header.key());
      int bucket = Math.floorMod(keyHashes[unindexedOffset], firstLinks.length);
      nextLinks[unindexedOffset] = firstLinks[bucket];
      firstLinks[bucket] = unindexedOffset + 1;
      unindexedOffset = remaining.previousSetBit(unindexedOffset - 1);
    }
  }

  /**
   * Returns the remaining deltas, and the {@code deltaCount} later ones from {@code sequence} on.
   */
  UnloadedDeltas withDeltas(long sequence, int deltaCount) {
    var offsets = (BitSet) remaining.clone();
    int offset = Math.toIntExact(sequence - first.sequence());
    offsets.set(offset, offset + deltaCount);
    return new UnloadedDeltas(log, first, offsets);
  }

  Stream<Header> findDeltas(RecordKey key) {
    indexPart(Long.MAX_VALUE);
    int hash = hashKey(key);
    int firstLink = firstLinks[Math.floorMod(hash, firstLinks.length)];
    return IntStream.iterate(firstLink - 1, offset -> offset >= 0, offset -> nextLinks[offset] - 1)
        .filter(offset -> keyHashes[offset] == hash && remaining.get(offset))
        .mapToObj(this::readHeader)
        .filter(header -> header.key().equals(key));
  }

  void remove(Dot dot) {
    remaining.clear(Math.toIntExact(dot.sequence() - first.sequence()));
  }

  private Header readHeader(int offset) {
    return log.readHeader(new Dot(first.actor(), first.sequence() + offset));
  }

  private static int hashKey(RecordKey key) {
    return Hashing.murmur3_32_fixed().hashBytes(key.toBytes()).asInt();
  }
}

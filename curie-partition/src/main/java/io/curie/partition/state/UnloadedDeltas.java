package io.curie.partition.state;

import io.curie.crdt.Dot;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry.Header;
import io.curie.protocol.Encoded;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;

/**
 * One actor's deltas of a large admission that are only in the {@link DeltaLog}, which must retain
 * them. Each occupies one bit of memory.
 */
final class UnloadedDeltas {
  @Encoded
  record Saved(Dot first, BitSet remaining) {}

  private final DeltaLog log;
  private final Dot first;

  /** The offsets from {@link #first}. */
  private final BitSet remaining;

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

  Header readLast() {
    return readHeader(getEndOffset() - 1);
  }

  /** Returns the headers of all {@code actors} in causal order. */
  static Iterator<Header> readAll(Collection<UnloadedDeltas> actors) {
    return DeltaLog.mergeHeaders(
        actors.stream()
            .map(each -> each.remaining.stream().mapToObj(each::readHeader).iterator())
            .toList());
  }

  /** Returns the offset that follows the last remaining delta. */
  int getEndOffset() {
    return remaining.length();
  }

  boolean containsOffset(int offset) {
    return remaining.get(offset);
  }

  boolean contains(Dot dot) {
    return containsOffset(getOffset(dot));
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

  void remove(Dot dot) {
    remaining.clear(getOffset(dot));
  }

  Header readHeader(int offset) {
    return log.readHeader(new Dot(first.actor(), first.sequence() + offset));
  }

  private int getOffset(Dot dot) {
    return Math.toIntExact(dot.sequence() - first.sequence());
  }
}

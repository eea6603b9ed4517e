package io.curie.records;

import io.curie.crdt.ShortKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The leaves of a {@link PostingTree} in key order, with their lower bounds. The bounds are packed
 * into one array, so a search follows no references. The first bound is empty.
 */
final class LeafList {
  private static final int LEAF_OVERHEAD_BYTES = 128;

  private final List<Leaf> leaves;

  /** The partitions that have had a posting since the tree was opened. */
  private final BitSet partitions;

  private byte[] bounds;

  /** The bound of leaf i occupies {@link #bounds} from {@code offsets[i]} to the next offset. */
  private int[] offsets;

  LeafList() {
    this(new ArrayList<>(), new BitSet(), new byte[0], new int[1]);
  }

  private LeafList(List<Leaf> leaves, BitSet partitions, byte[] bounds, int[] offsets) {
    this.leaves = leaves;
    this.partitions = partitions;
    this.bounds = bounds;
    this.offsets = offsets;
  }

  /** Returns an independent list of the same leaves. */
  LeafList copy() {
    return new LeafList(
        new ArrayList<>(leaves), (BitSet) partitions.clone(), bounds.clone(), offsets.clone());
  }

  /** Returns the heap that a {@link #copy} occupies. */
  long getSizeBytes() {
    return bounds.length + (long) Integer.BYTES * offsets.length + (long) Long.BYTES * size();
  }

  /** Estimates the heap that the leaves occupy without their changes. */
  long estimateLeafBytes() {
    return size() * (LEAF_OVERHEAD_BYTES + (long) Integer.BYTES * partitions.cardinality());
  }

  int size() {
    return leaves.size();
  }

  Leaf get(int index) {
    return leaves.get(index);
  }

  byte[] getLowerBound(int index) {
    return Arrays.copyOfRange(bounds, offsets[index], offsets[index + 1]);
  }

  /** Returns whether a leaf exists at {@code index}, and its lower bound is below {@code key}. */
  boolean startsBelow(int index, byte[] key) {
    return index < size() && compareBound(index, key) < 0;
  }

  /** Returns the index of the leaf whose range contains {@code key}. */
  int find(byte[] key) {
    int low = 0;
    int high = size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (compareBound(middle, key) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns true only if every posting is in one of {@code selected}. */
  boolean isCoveredBy(BitSet selected) {
    var others = (BitSet) partitions.clone();
    others.andNot(selected);
    return others.isEmpty();
  }

  /** Returns a superset of the partitions that have a posting, which must not be modified. */
  BitSet getPartitions() {
    return partitions;
  }

  /** Must accompany each change to a leaf. */
  void addPartition(int partition) {
    partitions.set(partition);
  }

  void set(int index, Leaf leaf) {
    leaves.set(index, leaf);
  }

  void insert(int index, byte[] lowerBound, Leaf leaf) {
    int byteCount = offsets[size()];
    if (byteCount + lowerBound.length > bounds.length) {
      bounds = Arrays.copyOf(bounds, byteCount + lowerBound.length + byteCount / 2);
    }
    if (size() + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, size() + 2 + size() / 2);
    }
    int start = offsets[index];
    System.arraycopy(bounds, start, bounds, start + lowerBound.length, byteCount - start);
    System.arraycopy(lowerBound, 0, bounds, start, lowerBound.length);
    System.arraycopy(offsets, index, offsets, index + 1, size() + 1 - index);
    leaves.add(index, leaf);
    leaf.addPartitionsTo(partitions);
    shiftOffsets(index + 1, lowerBound.length);
  }

  void remove(int index) {
    int start = offsets[index];
    int end = offsets[index + 1];
    System.arraycopy(bounds, end, bounds, start, offsets[size()] - end);
    System.arraycopy(offsets, index + 1, offsets, index, size() - index);
    leaves.remove(index);
    shiftOffsets(index, start - end);
  }

  private void shiftOffsets(int firstIndex, int distance) {
    for (int index = firstIndex; index <= leaves.size(); index++) {
      offsets[index] += distance;
    }
  }

  private int compareBound(int index, byte[] key) {
    return ShortKeys.compare(
        bounds, offsets[index], offsets[index + 1] - offsets[index], key, 0, key.length);
  }
}

package io.curie.records;

import io.curie.storage.SortedKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The leaves of a {@link PostingTree} in key order, with their lower bounds. The first bound is
 * empty.
 */
final class LeafList {
  private static final int LEAF_OVERHEAD_BYTES = 128;

  /** Two compressed references and an abbreviation. */
  private static final int COPIED_BYTES_PER_LEAF = 4 * Long.BYTES;

  private final List<Leaf> leaves;

  /** The partitions that have had a posting since the tree was opened. */
  private final BitSet partitions;

  private final SortedKeys bounds;

  LeafList() {
    this(new ArrayList<>(), new BitSet(), new SortedKeys());
  }

  private LeafList(List<Leaf> leaves, BitSet partitions, SortedKeys bounds) {
    this.leaves = leaves;
    this.partitions = partitions;
    this.bounds = bounds;
  }

  /** Returns an independent list of the same leaves. */
  LeafList copy() {
    return new LeafList(new ArrayList<>(leaves), (BitSet) partitions.clone(), bounds.copy());
  }

  /** Returns the heap that a {@link #copy} occupies. */
  long getSizeBytes() {
    return (long) COPIED_BYTES_PER_LEAF * size();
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

  /** The result must not be modified. */
  byte[] getLowerBound(int index) {
    return bounds.get(index);
  }

  /** Returns whether a leaf exists at {@code index}, and its lower bound is below {@code key}. */
  boolean startsBelow(int index, byte[] key) {
    return index < size() && Arrays.compareUnsigned(bounds.get(index), key) < 0;
  }

  /** Returns the index of the leaf whose range contains {@code key}. */
  int find(byte[] key) {
    return bounds.findFloor(key);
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
    if (index > 0) {
      bounds.insert(index, lowerBound);
    }
    leaves.add(index, leaf);
    leaf.addPartitionsTo(partitions);
  }

  void remove(int index) {
    bounds.remove(index);
    leaves.remove(index);
  }
}

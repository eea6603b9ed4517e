package io.curie.records;

import io.curie.storage.SortedKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of a {@link PostingTree} in key order, with their lower bounds. The first bound is
 * empty.
 */
final class LeafList {
  private static final int LEAF_OVERHEAD_BYTES = 128;

  /** Two compressed references and an abbreviation. */
  private static final int COPIED_BYTES_PER_LEAF = 4 * Long.BYTES;

  private static final int MAX_RESOLVED_BOUND_COUNT = 256;

  /** Marks a group that one count has passed since its last change. The second one sums it. */
  private static final LeafGroup VISITED = new LeafGroup(List.of());

  /** The visible postings of the leaves before {@code endIndex}. */
  record Span(int endIndex, long postingCount) {}

  private final List<Leaf> leaves;

  /** The partitions that have had a posting since the tree was opened. */
  private final BitSet partitions;

  private final SortedKeys bounds;

  /** The lower bounds of leaves whose tags a query has had to resolve. A copy starts empty. */
  private final NavigableSet<byte[]> resolvedBounds = new TreeSet<>(Arrays::compareUnsigned);

  /** A cache with an element for each full group, so readers of snapshots may race. */
  private @Nullable LeafGroup[] groups;

  LeafList() {
    this(new ArrayList<>(), new BitSet(), new SortedKeys(), new LeafGroup[0]);
  }

  private LeafList(
      List<Leaf> leaves, BitSet partitions, SortedKeys bounds, @Nullable LeafGroup[] groups) {
    this.groups = groups;
    this.leaves = leaves;
    this.partitions = partitions;
    this.bounds = bounds;
  }

  /** Returns an independent list of the same leaves. */
  LeafList copy() {
    return new LeafList(
        new ArrayList<>(leaves), (BitSet) partitions.clone(), bounds.copy(), groups.clone());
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

  /**
   * Counts the visible postings of {@code selected} in the leaves from {@code firstIndex}, up to
   * {@code endIndex} or the first that may have any of {@code stopFlags}.
   */
  Span countPostings(
      int firstIndex, int endIndex, int stopFlags, BitSet selected, BitSet published) {
    boolean selectsAll = firstIndex < endIndex && isCoveredBy(selected);
    long postingCount = 0;
    int index = firstIndex;
    while (index < endIndex) {
      LeafGroup group =
          index % LeafGroup.LEAF_COUNT == 0 && index + LeafGroup.LEAF_COUNT <= endIndex
              ? visitGroup(index)
              : null;
      if (group != null && !group.mayHaveFlags(stopFlags)) {
        postingCount += group.countPostings(selected, published);
        index += LeafGroup.LEAF_COUNT;
        continue;
      }
      Leaf leaf = leaves.get(index);
      if (leaf.mayHaveFlags(stopFlags)) {
        break;
      }
      // A leaf's total saves the cache miss on its counts by partition.
      postingCount +=
          selectsAll && !leaf.mayHaveFlags(Posting.TAGS)
              ? leaf.getPostingCount()
              : leaf.countPostings(selected, published);
      index++;
    }
    return new Span(index, postingCount);
  }

  /**
   * Returns the group that starts at {@code index}, or null if it has changed since the last call.
   */
  private @Nullable LeafGroup visitGroup(int index) {
    LeafGroup group = groups[index / LeafGroup.LEAF_COUNT];
    if (group == null) {
      groups[index / LeafGroup.LEAF_COUNT] = VISITED;
    } else if (group.equals(VISITED)) {
      group = new LeafGroup(leaves.subList(index, index + LeafGroup.LEAF_COUNT));
      groups[index / LeafGroup.LEAF_COUNT] = group;
    }
    return group;
  }

  /** Must accompany each change to the postings of the leaf at {@code index}. */
  void invalidateGroup(int index) {
    int groupIndex = index / LeafGroup.LEAF_COUNT;
    if (groupIndex < groups.length && groups[groupIndex] != null) {
      groups[groupIndex] = null;
    }
  }

  /** Notes that a query has resolved the tags of a leaf, as each later one would have to. */
  void recordResolution(int index) {
    if (resolvedBounds.size() < MAX_RESOLVED_BOUND_COUNT) {
      resolvedBounds.add(getLowerBound(index));
    }
  }

  boolean hasResolution() {
    return !resolvedBounds.isEmpty();
  }

  /** Removes a {@link #recordResolution}, and returns the index that its leaf has now. */
  int removeResolution() {
    return find(resolvedBounds.removeFirst());
  }

  /** Must accompany each change to a leaf. */
  void addPartition(int partition) {
    partitions.set(partition);
  }

  void set(int index, Leaf leaf) {
    leaves.set(index, leaf);
    invalidateGroup(index);
  }

  void insert(int index, byte[] lowerBound, Leaf leaf) {
    if (index > 0) {
      bounds.insert(index, lowerBound);
    }
    leaves.add(index, leaf);
    leaf.addPartitionsTo(partitions);
    invalidateGroupsFrom(index);
  }

  void remove(int index) {
    bounds.remove(index);
    leaves.remove(index);
    invalidateGroupsFrom(index);
  }

  private void invalidateGroupsFrom(int index) {
    if (groups.length != size() / LeafGroup.LEAF_COUNT) {
      groups = Arrays.copyOf(groups, size() / LeafGroup.LEAF_COUNT);
    }
    Arrays.fill(groups, index / LeafGroup.LEAF_COUNT, groups.length, null);
  }
}

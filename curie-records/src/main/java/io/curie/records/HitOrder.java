package io.curie.records;

import java.util.Arrays;
import java.util.Comparator;

/**
 * The order of a query's hits. None depends on where partitions are placed, so pages from disjoint
 * sets of partitions can be merged, and any replica can resume a query.
 */
public enum HitOrder implements Comparator<IndexHit> {
  /** By term, partition and key: the order on disk, and the cheapest to read. */
  UNORDERED,
  /** By term and key. */
  ASCENDING,
  /** The reverse of {@link #ASCENDING}. */
  DESCENDING;

  @Override
  public int compare(IndexHit first, IndexHit second) {
    int order = Arrays.compareUnsigned(first.term(), second.term());
    if (order == 0 && this == UNORDERED) {
      order = Integer.compare(first.partition(), second.partition());
    }
    if (order == 0) {
      order = first.key().compareTo(second.key());
    }
    return this == DESCENDING ? -order : order;
  }
}

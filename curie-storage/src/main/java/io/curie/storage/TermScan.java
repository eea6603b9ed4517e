package io.curie.storage;

import static io.curie.storage.StoreKeys.concatenate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the hits of single terms in {@code partitions}, in one order. */
final class TermScan {
  private final StoreReader reader;
  private final IndexLayout layout;
  private final BitSet partitions;
  private final HitOrder order;
  private final @Nullable Predicate<IndexHit> multiValuedFilter;

  /** Hits of multi-valued records are omitted if they fail {@code multiValuedFilter}. */
  TermScan(
      StoreReader reader,
      IndexLayout layout,
      BitSet partitions,
      HitOrder order,
      @Nullable Predicate<IndexHit> multiValuedFilter) {
    this.reader = reader;
    this.layout = layout;
    this.partitions = partitions;
    this.order = order;
    this.multiValuedFilter = multiValuedFilter;
  }

  /**
   * Returns the first {@code limit} hits of {@code term}, whose row is {@code row}.
   *
   * @param after a position within {@code term}, or null to start at its first hit
   */
  List<IndexHit> readHits(byte[] term, TermRow row, @Nullable IndexHit after, int limit) {
    return switch (row) {
      case InlinePostings inline -> readInline(term, inline, after, limit);
      case PartitionCounts counts when order == HitOrder.UNORDERED ->
          readInDiskOrder(term, counts, after, limit);
      case PartitionCounts counts -> readInKeyOrder(term, counts, after, limit);
    };
  }

  private List<IndexHit> readInline(
      byte[] term, InlinePostings inline, @Nullable IndexHit after, int limit) {
    List<IndexHit> hits = new ArrayList<>();
    for (Posting posting : inline.listPostings()) {
      if (partitions.get(posting.getPartition())) {
        IndexHit hit = layout.decodeHit(term, posting.address(), 0);
        if ((after == null || order.compare(hit, after) > 0)
            && (multiValuedFilter == null
                || !posting.isMultiValued()
                || multiValuedFilter.test(hit))) {
          hits.add(hit);
        }
      }
    }
    if (order != HitOrder.UNORDERED) {
      hits.sort(order);
    }
    return hits.subList(0, Math.min(limit, hits.size()));
  }

  /**
   * Reads each run of consecutive selected slots with one seek. The counts keep the scan out of
   * emptied partitions and end it at a run's last posting, before any deletions that follow.
   */
  private List<IndexHit> readInDiskOrder(
      byte[] term, PartitionCounts counts, @Nullable IndexHit after, int limit) {
    List<IndexHit> hits = new ArrayList<>();
    byte[] prefix = layout.encodePostingPrefix(term);
    for (int slot = 0; slot < counts.getSlotCount() && hits.size() < limit; slot++) {
      if (!isSelected(counts, slot)) {
        continue;
      }
      int firstPartition = counts.getPartition(slot);
      long remainingCount = counts.getRecordCount(slot);
      while (slot + 1 < counts.getSlotCount() && isSelected(counts, slot + 1)) {
        remainingCount += counts.getRecordCount(++slot);
      }
      KeyRange range = getRange(prefix, firstPartition, counts.getPartition(slot));
      if (after != null) {
        range = range.startAfter(encodePosition(prefix, after.partition(), after));
      }
      try (StoreCursor cursor = range.openCursor(reader, StoreTable.POSTINGS, false)) {
        while (hits.size() < limit && remainingCount-- > 0 && cursor.next()) {
          IndexHit hit = layout.decodeHit(term, cursor.getKey(), prefix.length);
          if (passesFilter(hit, cursor)) {
            hits.add(hit);
          }
        }
      }
    }
    return hits;
  }

  /** Keeps the best {@code limit} hits in a heap, and leaves each partition at its first miss. */
  private List<IndexHit> readInKeyOrder(
      byte[] term, PartitionCounts counts, @Nullable IndexHit after, int limit) {
    var bestHits = new PriorityQueue<IndexHit>(order.reversed());
    byte[] prefix = layout.encodePostingPrefix(term);
    boolean reverse = order == HitOrder.DESCENDING;
    for (int slot = 0; slot < counts.getSlotCount(); slot++) {
      if (!isSelected(counts, slot)) {
        continue;
      }
      int partition = counts.getPartition(slot);
      KeyRange range = getRange(prefix, partition, partition);
      if (after != null) {
        range = range.resume(encodePosition(prefix, partition, after), reverse);
      }
      try (StoreCursor cursor = range.openCursor(reader, StoreTable.POSTINGS, reverse)) {
        for (int left = counts.getRecordCount(slot); left > 0 && cursor.next(); left--) {
          IndexHit hit = layout.decodeHit(term, cursor.getKey(), prefix.length);
          if (bestHits.size() == limit && order.compare(hit, bestHits.element()) > 0) {
            break;
          }
          if (passesFilter(hit, cursor) && bestHits.add(hit) && bestHits.size() > limit) {
            bestHits.remove();
          }
        }
      }
    }
    List<IndexHit> hits = new ArrayList<>(bestHits);
    hits.sort(order);
    return hits;
  }

  private boolean isSelected(PartitionCounts counts, int slot) {
    return counts.getRecordCount(slot) > 0 && partitions.get(counts.getPartition(slot));
  }

  private boolean passesFilter(IndexHit hit, StoreCursor cursor) {
    return multiValuedFilter == null
        || !Posting.isMultiValuedRow(cursor.getValue())
        || multiValuedFilter.test(hit);
  }

  private byte[] encodePosition(byte[] prefix, int partition, IndexHit hit) {
    return concatenate(prefix, layout.encodeAddress(RecordKeys.encode(partition, hit.key())));
  }

  private static KeyRange getRange(byte[] prefix, int firstPartition, int lastPartition) {
    return new KeyRange(
        concatenate(prefix, StoreKeys.getPartitionPrefix(firstPartition)),
        concatenate(prefix, StoreKeys.getPartitionPrefix(lastPartition + 1)));
  }
}

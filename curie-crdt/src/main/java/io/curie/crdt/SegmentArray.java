package io.curie.crdt;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/**
 * An immutable list of encoded segments, in pages that its versions share. Copying one flat array
 * would cost more than the rest of an update to a set of 100,000 elements.
 */
final class SegmentArray extends AbstractList<byte[]> implements RandomAccess {
  static final SegmentArray EMPTY = new SegmentArray(new byte[0][][], 0);

  private static final int PAGE_SIZE = 64;

  /** The segments that take the position of those in [start, end). */
  record Replacement(int start, int end, List<byte[]> segments) {}

  /** All but the last are full. */
  private final byte[][][] pages;

  private final int size;

  private SegmentArray(byte[][][] pages, int size) {
    this.pages = pages;
    this.size = size;
  }

  static SegmentArray of(byte[] segment) {
    return new SegmentArray(new byte[][][] {{segment}}, 1);
  }

  static SegmentArray copyOf(List<byte[]> segments) {
    byte[][] flat = segments.toArray(new byte[0][]);
    byte[][][] pages = new byte[Math.ceilDiv(flat.length, PAGE_SIZE)][][];
    for (int start = 0; start < flat.length; start += PAGE_SIZE) {
      pages[start / PAGE_SIZE] =
          Arrays.copyOfRange(flat, start, Math.min(flat.length, start + PAGE_SIZE));
    }
    return new SegmentArray(pages, flat.length);
  }

  @Override
  public byte[] get(int index) {
    return pages[index / PAGE_SIZE][index % PAGE_SIZE];
  }

  @Override
  public int size() {
    return size;
  }

  /** Applies the ascending {@code replacements}. Only a split or a merge copies all pages. */
  SegmentArray replace(List<Replacement> replacements) {
    byte[][][] newPages = pages.clone();
    int copiedPageIndex = -1;
    for (Replacement replacement : replacements) {
      if (replacement.end - replacement.start != 1 || replacement.segments.size() != 1) {
        return rebuild(replacements);
      }
      int pageIndex = replacement.start / PAGE_SIZE;
      if (pageIndex != copiedPageIndex) {
        newPages[pageIndex] = pages[pageIndex].clone();
        copiedPageIndex = pageIndex;
      }
      newPages[pageIndex][replacement.start % PAGE_SIZE] = replacement.segments.getFirst();
    }
    return new SegmentArray(newPages, size);
  }

  private SegmentArray rebuild(List<Replacement> replacements) {
    List<byte[]> result = new ArrayList<>(size + replacements.size());
    int index = 0;
    for (Replacement replacement : replacements) {
      while (index < replacement.start) {
        result.add(get(index++));
      }
      result.addAll(replacement.segments);
      index = replacement.end;
    }
    while (index < size) {
      result.add(get(index++));
    }
    return copyOf(result);
  }
}

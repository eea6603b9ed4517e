package io.curie.crdt;

import java.util.AbstractList;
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
    return paginate(segments.toArray(new byte[0][]));
  }

  private static SegmentArray paginate(byte[][] flat) {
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
    int newSize = size;
    for (Replacement replacement : replacements) {
      newSize += replacement.segments.size() - (replacement.end - replacement.start);
    }
    var flat = new byte[newSize][];
    int index = 0;
    int count = 0;
    for (Replacement replacement : replacements) {
      count = copyRange(/* start= */ index, /* end= */ replacement.start, flat, count);
      for (byte[] segment : replacement.segments) {
        flat[count++] = segment;
      }
      index = replacement.end;
    }
    copyRange(index, size, flat, count);
    return paginate(flat);
  }

  /** Copies the segments in [start, end) to {@code offset}, and returns the offset after them. */
  private int copyRange(int start, int end, byte[][] target, int offset) {
    for (int index = start, count; index < end; index += count) {
      count = Math.min(end - index, PAGE_SIZE - index % PAGE_SIZE);
      System.arraycopy(
          pages[index / PAGE_SIZE], index % PAGE_SIZE, target, offset + index - start, count);
    }
    return offset + end - start;
  }
}

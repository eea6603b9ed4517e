package io.curie.crdt;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/**
 * An immutable list of encoded fragments, in pages that its versions share. Copying one flat array
 * would cost more than the rest of an update to a set of 100,000 elements.
 */
final class FragmentArray extends AbstractList<byte[]> implements RandomAccess {
  static final FragmentArray EMPTY = new FragmentArray(new byte[0][][], 0);

  private static final int PAGE_SIZE = 64;

  /** The fragments that take the position of those in [start, end). */
  record Replacement(int start, int end, List<byte[]> fragments) {}

  /** All but the last are full. */
  private final byte[][][] pages;

  private final int size;

  private FragmentArray(byte[][][] pages, int size) {
    this.pages = pages;
    this.size = size;
  }

  static FragmentArray of(byte[] fragment) {
    return new FragmentArray(new byte[][][] {{fragment}}, 1);
  }

  static FragmentArray copyOf(List<byte[]> fragments) {
    return paginate(fragments.toArray(new byte[0][]));
  }

  private static FragmentArray paginate(byte[][] flat) {
    byte[][][] pages = new byte[Math.ceilDiv(flat.length, PAGE_SIZE)][][];
    for (int start = 0; start < flat.length; start += PAGE_SIZE) {
      pages[start / PAGE_SIZE] =
          Arrays.copyOfRange(flat, start, Math.min(flat.length, start + PAGE_SIZE));
    }
    return new FragmentArray(pages, flat.length);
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
  FragmentArray replace(List<Replacement> replacements) {
    byte[][][] newPages = pages.clone();
    int copiedPageIndex = -1;
    for (Replacement replacement : replacements) {
      if (replacement.end - replacement.start != 1 || replacement.fragments.size() != 1) {
        return rebuild(replacements);
      }
      int pageIndex = replacement.start / PAGE_SIZE;
      if (pageIndex != copiedPageIndex) {
        newPages[pageIndex] = pages[pageIndex].clone();
        copiedPageIndex = pageIndex;
      }
      newPages[pageIndex][replacement.start % PAGE_SIZE] = replacement.fragments.getFirst();
    }
    return new FragmentArray(newPages, size);
  }

  private FragmentArray rebuild(List<Replacement> replacements) {
    int newSize = size;
    for (Replacement replacement : replacements) {
      newSize += replacement.fragments.size() - (replacement.end - replacement.start);
    }
    var flat = new byte[newSize][];
    int index = 0;
    int count = 0;
    for (Replacement replacement : replacements) {
      count = copyRange(/* start= */ index, /* end= */ replacement.start, flat, count);
      for (byte[] fragment : replacement.fragments) {
        flat[count++] = fragment;
      }
      index = replacement.end;
    }
    copyRange(index, size, flat, count);
    return paginate(flat);
  }

  /** Copies the fragments in [start, end) to {@code offset}, and returns the offset after them. */
  private int copyRange(int start, int end, byte[][] target, int offset) {
    for (int index = start, count; index < end; index += count) {
      count = Math.min(end - index, PAGE_SIZE - index % PAGE_SIZE);
      System.arraycopy(
          pages[index / PAGE_SIZE], index % PAGE_SIZE, target, offset + index - start, count);
    }
    return offset + end - start;
  }
}

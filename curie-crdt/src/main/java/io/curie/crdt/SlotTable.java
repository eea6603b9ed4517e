package io.curie.crdt;

import io.curie.protocol.ByteWriter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/**
 * The sorted entries of a {@link Segment} while deltas change them. A slot refers to an entry in
 * the segment's bytes or in a delta's, so a change moves slots and decodes no entry. Not
 * thread-safe.
 */
final class SlotTable extends AbstractList<Entry> implements RandomAccess, EntryEditor {
  private static final int SPARE_SLOT_COUNT = 4;
  private static final Stamp ANY_STAMP = new Stamp(new Dot(0, 1), 0);

  private final Segment source;
  private final ArrayList<Entry> addedEntries;

  /** An index in {@link #source}, or the complement of one in {@link #addedEntries}. */
  private int[] slots;

  private int size;

  /** An upper bound of the length of all keys and values. */
  private long maxLength;

  private boolean mayChangeFlags;

  /** The index of the last change, at which the next search starts. */
  private int searchIndex;

  /** Without {@code tracksFlags}, {@link #mayChangeFlags} is always true. */
  SlotTable(Segment source, boolean tracksFlags) {
    this.source = source;
    addedEntries = new ArrayList<>(SPARE_SLOT_COUNT);
    size = source.size();
    slots = new int[size + SPARE_SLOT_COUNT];
    for (int index = 0; index < size; index++) {
      slots[index] = index;
    }
    mayChangeFlags = size == 0 || !tracksFlags;
    maxLength = size == 0 ? 0 : source.getEndOffset(size - 1) - source.getKeyOffset(0);
  }

  /** Creates a table of the sorted {@code entries}. */
  static SlotTable of(List<Entry> entries) {
    var table = new SlotTable(Segment.EMPTY, /* tracksFlags= */ false);
    table.fillWith(entries);
    return table;
  }

  @Override
  public boolean applyDelta(Delta delta) {
    if (size > 0) {
      return EntryEditor.super.applyDelta(delta);
    }
    fillWith(delta.getEntries());
    return size > 0;
  }

  @Override
  public boolean clearPrefix(byte[] prefix, Delta delta) {
    searchIndex = findLowerBound(prefix, 0, prefix.length);
    int keptEnd = searchIndex;
    int end = searchIndex;
    for (; startsWith(end, prefix, 0, prefix.length); end++) {
      Entry entry = get(end);
      if (delta.clearsEntry(entry)) {
        mayChangeFlags =
            mayChangeFlags
                || entry.getKind() == EntryKey.COUNTER
                || !isNeutral(entry, keptEnd - 1, end + 1);
      } else {
        slots[keptEnd++] = slots[end];
      }
    }
    System.arraycopy(slots, end, slots, keptEnd, size - end);
    size -= end - keptEnd;
    return keptEnd < end;
  }

  @Override
  public boolean mergeEntry(Entry entry) {
    int index = findLowerBound(entry.bytes(), entry.offset(), entry.keyLength());
    if (entry.getKind() == EntryKey.COUNTER && hasKeyOf(index, entry)) {
      Entry existing = get(index);
      if (existing.compareTo(entry) < 0
          ? !Entries.supersedes(entry, existing)
          : Entries.supersedes(existing, entry)) {
        return false;
      }
      setEntry(index, entry);
    } else {
      while (hasKeyOf(index, entry) && getStamp(index).dot().compareTo(entry.getDot()) < 0) {
        index++;
      }
      insertEntry(index, entry);
    }
    mayChangeFlags = mayChangeFlags || !isNeutral(entry, index - 1, index + 1);
    searchIndex = index + 1;
    return true;
  }

  @Override
  public boolean needsEncoding() {
    return size == 0 || !fitsInSegment();
  }

  boolean isChanged() {
    return size != source.size() || !addedEntries.isEmpty();
  }

  /** Returns a bit set of the source's entries that are left and adjacent to a change. */
  long findNeighbors() {
    long neighbors = 0;
    for (int index = 0; index < size; index++) {
      int slot = slots[index];
      boolean keepsPredecessor = index == 0 ? slot == 0 : slot > 0 && slots[index - 1] == slot - 1;
      int next = index + 1 == size ? source.size() : slots[index + 1];
      if (slot >= 0 && (!keepsPredecessor || next != slot + 1)) {
        neighbors |= 1L << slot;
      }
    }
    return neighbors;
  }

  /**
   * Appends the removed entries to {@code before}, the added ones to {@code after}, and to both
   * those that are left of the source's bit set {@code neighbors}.
   */
  void collectChanges(long neighbors, List<Entry> before, List<Entry> after) {
    before.addAll(source.select(~getKeptEntries() | neighbors));
    for (int index = 0; index < size; index++) {
      if (slots[index] < 0 || (neighbors >>> slots[index] & 1) != 0) {
        after.add(get(index));
      }
    }
  }

  /**
   * Returns false only if the changes keep the {@link RecordFlags} of a record that has no orphan
   * floor.
   */
  boolean mayChangeFlags() {
    // The entry of a creation is a key without a value.
    return mayChangeFlags
        || size == 0
        || getLength(0) != 1
        || getBytes(0)[getKeyOffset(0)] != EntryKey.MARKER;
  }

  /** Like {@link Segments#fitsInSegment}. */
  boolean fitsInSegment() {
    if (size <= 1 || size > Segment.MAX_ENTRY_COUNT) {
      return size <= 1;
    }
    if (maxLength > Segments.MAX_BYTES) {
      maxLength = 0;
      for (int index = 0; index < size; index++) {
        maxLength += getLength(index);
      }
    }
    return maxLength <= Segments.MAX_BYTES;
  }

  /** Returns a table that {@link #fitsInSegment} and is not empty, as a segment. */
  byte[] encodeSegment(VersionVector actors) {
    var writer = new SegmentWriter(this, actors);
    return writer.writeTo(new ByteWriter(writer.getLength())).array();
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Entry get(int index) {
    return slots[index] >= 0 ? source.get(slots[index]) : getAddedEntry(index);
  }

  /** Like {@link #get}, with an arbitrary id, which saves decoding it. */
  Entry getContent(int index) {
    int keyLength = getKeyLength(index);
    return Entry.wrap(
        getBytes(index),
        getKeyOffset(index),
        keyLength,
        getLength(index) - keyLength,
        ANY_STAMP,
        0);
  }

  Segment getSource() {
    return source;
  }

  /** Returns the entry's index in {@link #getSource}, or a negative number if it was added. */
  int getSourceIndex(int index) {
    return slots[index];
  }

  /** Returns a bit set of the indexes of the source's entries that are left. */
  long getKeptEntries() {
    long kept = 0;
    for (int index = 0; index < size; index++) {
      kept |= (long) (~slots[index] >>> (Integer.SIZE - 1)) << slots[index];
    }
    return kept;
  }

  /** Returns a bit set of the entries that do not follow their predecessor in the source. */
  long findRunStarts() {
    long starts = size == 0 ? 0 : 1;
    for (int index = 1; index < size; index++) {
      int gap = slots[index] - slots[index - 1] - 1;
      // The sign bit is set by any gap and by an added predecessor. A branch would often
      // mispredict.
      starts |= (long) ((gap | -gap | slots[index - 1]) >>> (Integer.SIZE - 1)) << index;
    }
    return starts;
  }

  byte[] getBytes(int index) {
    return slots[index] >= 0 ? source.getBytes() : getAddedEntry(index).bytes();
  }

  int getKeyOffset(int index) {
    return slots[index] >= 0 ? source.getKeyOffset(slots[index]) : getAddedEntry(index).offset();
  }

  int getKeyLength(int index) {
    return slots[index] >= 0 ? source.getKeyLength(slots[index]) : getAddedEntry(index).keyLength();
  }

  /** Returns the length of the entry's key and value. */
  int getLength(int index) {
    int slot = slots[index];
    return slot >= 0
        ? source.getEndOffset(slot) - source.getKeyOffset(slot)
        : getAddedEntry(index).getLength();
  }

  int getOrdinal(int index) {
    return slots[index] >= 0 ? source.getOrdinal(slots[index]) : getAddedEntry(index).ordinal();
  }

  Stamp getStamp(int index) {
    return slots[index] >= 0 ? source.getStamp(slots[index]) : getAddedEntry(index).stamp();
  }

  private Entry getAddedEntry(int index) {
    return addedEntries.get(~slots[index]);
  }

  /**
   * Returns true only if {@code entry} competes with no value, between the entries at {@code left}
   * and {@code right}. It is alone in its field, or one of the elements or increments of a
   * top-level field that has no assignment.
   */
  private boolean isNeutral(Entry entry, int left, int right) {
    if (entry.pathLength() == 0 || entry.isFloor() || Counters.isAssignment(entry)) {
      return false;
    }
    int prefixLength = entry.pathLength() + 1;
    for (int index = right;
        entry.getKind() == EntryKey.COUNTER
            && startsWith(index, entry.bytes(), entry.offset(), prefixLength);
        index++) {
      if (Counters.isAssignment(getContent(index))) {
        return false;
      }
    }
    return isNeutralBeside(entry, left) && isNeutralBeside(entry, right);
  }

  private boolean isNeutralBeside(Entry entry, int index) {
    byte[] bytes = entry.bytes();
    if (index < 0
        || index == size
        || !EntryKey.shareTopLevelField(
            getBytes(index), getKeyOffset(index), bytes, entry.offset())) {
      return true;
    }
    return !Field.canHide(entry)
        && EntryKey.skipName(bytes, entry.offset()) == entry.offset() + entry.pathLength()
        && startsWith(index, bytes, entry.offset(), entry.pathLength() + 1);
  }

  /** Tests {@link #searchIndex} first, because an added key mostly follows its cleared prefix. */
  private int findLowerBound(byte[] key, int offset, int length) {
    boolean isAhead = searchIndex == 0 || isBelow(searchIndex - 1, key, offset, length);
    int low = isAhead ? searchIndex : 0;
    int high = isAhead ? size : searchIndex - 1;
    for (int middle = low == 0 ? high / 2 : low; low < high; middle = (low + high) >>> 1) {
      if (isBelow(middle, key, offset, length)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean isBelow(int index, byte[] key, int offset, int length) {
    return EntryKey.compare(
            getBytes(index), getKeyOffset(index), getKeyLength(index), key, offset, length)
        < 0;
  }

  /** No key is a prefix of another. */
  private boolean hasKeyOf(int index, Entry entry) {
    return startsWith(index, entry.bytes(), entry.offset(), entry.keyLength());
  }

  private boolean startsWith(int index, byte[] prefix, int offset, int length) {
    return index < size
        && length <= getKeyLength(index)
        && EntryKey.compare(getBytes(index), getKeyOffset(index), length, prefix, offset, length)
            == 0;
  }

  /** The table must be empty, and {@code entries} sorted. */
  private void fillWith(List<Entry> entries) {
    size = entries.size();
    slots = new int[size];
    addedEntries.ensureCapacity(size);
    for (int index = 0; index < size; index++) {
      setEntry(index, entries.get(index));
    }
    mayChangeFlags = true;
  }

  private void insertEntry(int index, Entry entry) {
    if (size == slots.length) {
      slots = Arrays.copyOf(slots, Math.max(Segment.MAX_ENTRY_COUNT, 2 * size));
    }
    System.arraycopy(slots, index, slots, index + 1, size++ - index);
    setEntry(index, entry);
  }

  private void setEntry(int index, Entry entry) {
    slots[index] = ~addedEntries.size();
    addedEntries.add(entry);
    maxLength += entry.getLength();
  }
}

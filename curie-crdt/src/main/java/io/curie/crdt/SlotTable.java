package io.curie.crdt;

import static io.curie.crdt.Fragment.COLUMN_COUNT;
import static io.curie.crdt.Fragment.END_OFFSET;
import static io.curie.crdt.Fragment.ID;
import static io.curie.crdt.Fragment.KEY_OFFSET;
import static io.curie.crdt.Fragment.VALUE_OFFSET;

import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sorted entries of a {@link Fragment} while deltas change them: a copy of its bytes, to which
 * new keys and values are appended, and one slot per entry with the columns of its layout. A change
 * moves slots and decodes no entry. A table holds no references, and a reused one allocates
 * nothing. Not thread-safe.
 */
final class SlotTable extends EntryEditor {
  private static final int SPARE_HEAP_BYTES = 256;
  private static final int MAX_IDLE_HEAP_BYTES = 4 * Fragments.MAX_BYTES;
  private static final int MAX_IDLE_SLOT_COUNT = 2 * Fragment.MAX_ENTRY_COUNT;

  private final StampTable stamps = new StampTable();
  private ByteWriter heap = new ByteWriter(0);
  private ByteWriter output = new ByteWriter(0);
  private int[] slots = {};
  private int size;

  /** The end of the source's bytes in {@link #heap}. */
  private int sourceEnd;

  /** An upper bound of the length of all keys and values. */
  private long maxLength;

  private boolean isChanged;
  private boolean mayChangeFlags;

  /** The index of the last change, at which the next search starts. */
  private int searchIndex;

  /** Creates a table of the sorted {@code entries}, which must fit in a fragment. */
  static SlotTable of(List<Entry> entries) {
    var table = new SlotTable();
    if (entries instanceof Fragment fragment) {
      table.loadFragment(fragment, /* tracksFlags= */ false);
      return table;
    }
    table.heap = new ByteWriter(Fragments.getLength(entries));
    return table.appendEntries(entries);
  }

  /** Fills an empty table with the sorted {@code entries}, and returns it. */
  SlotTable appendEntries(List<Entry> entries) {
    reserveSlots(entries.size());
    mayChangeFlags = true;
    for (Entry entry : entries) {
      int id = Fragment.packId(stamps.findOrAdd(entry.stamp()), entry.ordinal());
      setSlot(size++, entry.bytes(), entry.offset(), entry.keyLength(), entry.valueLength(), id);
    }
    return this;
  }

  /** Replaces the content; see {@link SlotTablePool#openTable}. */
  void loadFragment(Fragment source, boolean tracksFlags) {
    size = source.size();
    sourceEnd = size == 0 ? 0 : source.getEndOffset(size - 1);
    heap =
        clearWriter(heap, sourceEnd + SPARE_HEAP_BYTES).writeRaw(source.getBytes(), 0, sourceEnd);
    reserveSlots(size + size / 8);
    source.copyLayout(slots);
    stamps.loadFragment(source);
    maxLength = sourceEnd;
    isChanged = false;
    mayChangeFlags = size == 0 || !tracksFlags;
    searchIndex = 0;
  }

  /** Returns whether the table's memory is worth keeping for an ordinary fragment. */
  boolean isSmall() {
    return Math.max(heap.array().length, output.array().length) <= MAX_IDLE_HEAP_BYTES
        && slots.length <= MAX_IDLE_SLOT_COUNT * COLUMN_COUNT;
  }

  @Override
  void releaseTables(SlotTablePool pool) {
    pool.releaseTable(this);
  }

  @Override
  boolean clearPrefix(Delta delta, int prefixIndex) {
    byte[] prefix = delta.getBytes();
    int offset = delta.getPrefixOffset(prefixIndex);
    int length = delta.getPrefixLength(prefixIndex);
    searchIndex = findLowerBound(prefix, offset, length);
    int keptEnd = searchIndex;
    int end = searchIndex;
    for (; startsWith(end, prefix, offset, length); end++) {
      if (isCleared(end, delta)) {
        mayChangeFlags =
            mayChangeFlags
                || getKind(end) == EntryKey.COUNTER
                || !isNeutral(end, keptEnd - 1, end + 1);
      } else {
        moveSlots(end, keptEnd++, 1);
      }
    }
    moveSlots(end, keptEnd, size - end);
    size -= end - keptEnd;
    isChanged |= keptEnd < end;
    return keptEnd < end;
  }

  @Override
  boolean mergeEntry(Delta delta, int ordinal) {
    byte[] key = delta.getBytes();
    int offset = delta.getKeyOffset(ordinal);
    int length = delta.getKeyLength(ordinal);
    Entry counter = delta.getKind(ordinal) == EntryKey.COUNTER ? delta.getEntry(ordinal) : null;
    int index = openSlot(key, offset, length, delta.getDot(), counter);
    if (index < 0) {
      return false;
    }
    int id = Fragment.packId(stamps.addUnlessLast(delta.getStamp()), ordinal);
    setSlot(index, key, offset, length, delta.getValueLength(ordinal), id);
    mayChangeFlags = mayChangeFlags || !isNeutral(index, index - 1, index + 1);
    searchIndex = index + 1;
    return true;
  }

  /** Like {@link #mergeEntry(Delta, int)}, for an entry of a diff. Flags must not be tracked. */
  boolean mergeEntry(Entry entry) {
    Entry counter = entry.getKind() == EntryKey.COUNTER ? entry : null;
    int index = openSlot(entry.bytes(), entry.offset(), entry.keyLength(), entry.getDot(), counter);
    if (index >= 0) {
      int id = Fragment.packId(stamps.findOrAdd(entry.stamp()), entry.ordinal());
      setSlot(index, entry.bytes(), entry.offset(), entry.keyLength(), entry.valueLength(), id);
      searchIndex = index;
    }
    return index >= 0;
  }

  /** Removes the entry at {@code index}. Flags must not be tracked. */
  void removeSlot(int index) {
    moveSlots(index + 1, index, --size - index);
    searchIndex = 0;
    isChanged = true;
  }

  /**
   * Returns the index of the slot that a new entry must fill, or -1 if a stored one supersedes it.
   *
   * @param counter the new entry if it belongs to a counter, and otherwise null
   */
  private int openSlot(byte[] key, int offset, int length, Dot dot, @Nullable Entry counter) {
    int index = findLowerBound(key, offset, length);
    // No key is a prefix of another.
    if (counter != null && startsWith(index, key, offset, length)) {
      Entry existing = getEntry(index);
      boolean isSuperseded =
          existing.getDot().compareTo(dot) < 0
              ? !Entries.supersedes(counter, existing)
              : Entries.supersedes(existing, counter);
      return isSuperseded ? -1 : index;
    }
    while (startsWith(index, key, offset, length)
        && stamps.compareDot(getStampIndex(index), dot) < 0) {
      index++;
    }
    reserveSlots(size + 1);
    moveSlots(index, index + 1, size++ - index);
    return index;
  }

  @Override
  boolean needsEncoding() {
    return size == 0 || isExhausted() || !fitsInFragment();
  }

  /** Returns whether the remains of replaced entries leave no room for another delta. */
  boolean isExhausted() {
    return stamps.isFull() || heap.size() - sourceEnd > Fragments.MAX_BYTES;
  }

  boolean isChanged() {
    return isChanged;
  }

  /**
   * Returns false only if the changes keep the {@link RecordFlags} of a record that has no orphan
   * floor.
   */
  boolean mayChangeFlags() {
    // The entry of a creation is a key without a value.
    return mayChangeFlags
        || size == 0
        || getEndOffset(0) != getKeyOffset(0) + 1
        || getBytes()[getKeyOffset(0)] != EntryKey.MARKER;
  }

  /** Like {@link Fragments#fitsInFragment}. */
  boolean fitsInFragment() {
    if (size <= 1 || size > Fragment.MAX_ENTRY_COUNT) {
      return size <= 1;
    }
    if (maxLength > Fragments.MAX_BYTES) {
      maxLength = 0;
      for (int index = 0; index < size; index++) {
        maxLength += getEndOffset(index) - getKeyOffset(index);
      }
    }
    return maxLength <= Fragments.MAX_BYTES;
  }

  /** Returns an upper bound of what {@link #writeFragment} appends. */
  long getMaxFragmentBytes() {
    return maxLength + Fragment.HEADER_BYTES + (long) size * Fragment.MAX_ENTRY_OVERHEAD_BYTES;
  }

  /** Returns an empty writer, whose content is valid until the table is released. */
  ByteWriter openOutput() {
    output = clearWriter(output, Math.toIntExact(getMaxFragmentBytes()));
    return output;
  }

  /** Returns a table that {@link #fitsInFragment} and is not empty, as a fragment. */
  byte[] encodeFragment(VersionVector actors) {
    return writeFragment(actors, openOutput()).toByteArray();
  }

  /**
   * Appends a table that {@link #fitsInFragment} to {@code writer}, and returns that. An empty
   * table has no bytes. Consecutive entries of the source are copied together, with their headers.
   */
  ByteWriter writeFragment(VersionVector actors, ByteWriter writer) {
    if (size == 0) {
      return writer;
    }
    int headerOffset = writer.size();
    writer.writeByte(size).writeShort(0);
    stamps.startNumbering();
    int nextId = -1;
    int runStart = 0;
    int runEnd = 0;
    for (int row = 0; row < size * COLUMN_COUNT; row += COLUMN_COUNT) {
      int id = slots[row + ID];
      boolean needsId = (id & ~Fragment.HAS_ID) != nextId;
      if (!tryReuseHeader(row, needsId, runEnd)) {
        writer.writeRaw(getBytes(), runStart, runEnd - runStart);
        writeEntryHeader(row, needsId, writer);
        runStart = slots[row + KEY_OFFSET];
      }
      runEnd = slots[row + END_OFFSET];
      nextId = Fragment.getImpliedSuccessor(id);
    }
    writer.writeRaw(getBytes(), runStart, runEnd - runStart);
    stamps.writeNumberedStamps(actors, writer, headerOffset);
    return writer;
  }

  /**
   * Returns true if the entry's header in the source starts at {@code headerOffset}, has only
   * fields of one byte, and is valid once this call has renumbered its stamp.
   */
  private boolean tryReuseHeader(int row, boolean needsId, int headerOffset) {
    int id = slots[row + ID];
    int ordinal = Fragment.unpackOrdinal(id);
    int idLength = !needsId ? 0 : ordinal < Fragment.EXTENDED_ORDINAL ? 1 : 2;
    int idOffset = headerOffset + Fragment.SHORT_ENTRY_HEADER_BYTES;
    int keyOffset = slots[row + KEY_OFFSET];
    if (keyOffset != idOffset + idLength
        || keyOffset >= sourceEnd
        || needsId != ((id & Fragment.HAS_ID) != 0)) {
      return false;
    }
    if (needsId) {
      getBytes()[idOffset] = (byte) encodeId(id);
    }
    return true;
  }

  /** Returns the first byte of an entry's stored id. */
  private int encodeId(int id) {
    return 4 * stamps.assignNumber(Fragment.unpackStampIndex(id))
        + Math.min(Fragment.unpackOrdinal(id), Fragment.EXTENDED_ORDINAL);
  }

  private void writeEntryHeader(int row, boolean needsId, ByteWriter writer) {
    int valueOffset = slots[row + VALUE_OFFSET];
    writer.writeVarInt(2 * (valueOffset - slots[row + KEY_OFFSET]) + (needsId ? 1 : 0));
    writer.writeVarInt(slots[row + END_OFFSET] - valueOffset);
    if (needsId) {
      int ordinal = Fragment.unpackOrdinal(slots[row + ID]);
      writer.writeByte(encodeId(slots[row + ID]));
      if (ordinal >= Fragment.EXTENDED_ORDINAL) {
        writer.writeVarInt(ordinal - Fragment.EXTENDED_ORDINAL);
      }
    }
  }

  int size() {
    return size;
  }

  Entry getEntry(int index) {
    return Entry.wrap(
        getBytes(),
        getKeyOffset(index),
        getKeyLength(index),
        getEndOffset(index) - getValueOffset(index),
        stamps.getStamp(getStampIndex(index)),
        Fragment.unpackOrdinal(slots[index * COLUMN_COUNT + ID]));
  }

  List<Entry> listEntries() {
    List<Entry> entries = new ArrayList<>(size);
    for (int index = 0; index < size; index++) {
      entries.add(getEntry(index));
    }
    return entries;
  }

  /** Returns the array of all keys and values. Those of the source have kept their offsets. */
  byte[] getBytes() {
    return heap.array();
  }

  boolean isAdded(int index) {
    return getKeyOffset(index) >= sourceEnd;
  }

  int getKeyOffset(int index) {
    return slots[index * COLUMN_COUNT + KEY_OFFSET];
  }

  int getKeyLength(int index) {
    return getValueOffset(index) - getKeyOffset(index);
  }

  int getValueOffset(int index) {
    return slots[index * COLUMN_COUNT + VALUE_OFFSET];
  }

  int getEndOffset(int index) {
    return slots[index * COLUMN_COUNT + END_OFFSET];
  }

  private int getStampIndex(int index) {
    return Fragment.unpackStampIndex(slots[index * COLUMN_COUNT + ID]);
  }

  private int getPathLength(int index) {
    return EntryKey.getPathLength(getBytes(), getKeyOffset(index), getKeyLength(index));
  }

  private int getKind(int index) {
    return getBytes()[getKeyOffset(index) + getPathLength(index)];
  }

  private boolean isCleared(int index, Delta delta) {
    int stampIndex = getStampIndex(index);
    return delta.coversDot(stamps.getActor(stampIndex), stamps.getSequence(stampIndex))
        && (!delta.maySpareEntry(getBytes()[getValueOffset(index) - 1])
            || delta.clearsEntry(getEntry(index)));
  }

  /**
   * Returns true only if the entry at {@code index} competes with no value, between the entries at
   * {@code left} and {@code right}. It is alone in its field, or one of the elements or increments
   * of a top-level field that has no assignment.
   */
  private boolean isNeutral(int index, int left, int right) {
    byte[] bytes = getBytes();
    int offset = getKeyOffset(index);
    int pathLength = getPathLength(index);
    int kind = bytes[offset + pathLength];
    if (pathLength == 0 || (kind == EntryKey.COUNTER && !isPlainIncrement(index, right))) {
      return false;
    }
    boolean mayShareField =
        (kind == EntryKey.ELEMENT || kind == EntryKey.COUNTER)
            && EntryKey.skipName(bytes, offset) == offset + pathLength;
    int prefixLength = mayShareField ? pathLength + 1 : Integer.MAX_VALUE;
    return isNeutralBeside(left, offset, prefixLength)
        && isNeutralBeside(right, offset, prefixLength);
  }

  /** Returns whether a counter entry is a total, and no assignment follows from {@code right}. */
  private boolean isPlainIncrement(int index, int right) {
    int offset = getKeyOffset(index);
    int prefixLength = getPathLength(index) + 1;
    boolean isPlain =
        getBytes()[getValueOffset(index) - 1] != EntryKey.FLOOR
            && !Counters.isAssignmentRun(getBytes(), offset + prefixLength);
    for (int next = right; isPlain && startsWith(next, getBytes(), offset, prefixLength); next++) {
      isPlain = !Counters.isAssignmentRun(getBytes(), getKeyOffset(next) + prefixLength);
    }
    return isPlain;
  }

  /** Returns whether the entry at {@code index} is in another field, or has the given prefix. */
  private boolean isNeutralBeside(int index, int offset, int prefixLength) {
    return index < 0
        || index == size
        || !EntryKey.shareTopLevelField(getBytes(), getKeyOffset(index), getBytes(), offset)
        || startsWith(index, getBytes(), offset, prefixLength);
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
            getBytes(), getKeyOffset(index), getKeyLength(index), key, offset, length)
        < 0;
  }

  private boolean startsWith(int index, byte[] prefix, int offset, int length) {
    return index < size
        && length <= getKeyLength(index)
        && EntryKey.compare(getBytes(), getKeyOffset(index), length, prefix, offset, length) == 0;
  }

  private void moveSlots(int from, int to, int count) {
    if (count > 0 && from != to) {
      System.arraycopy(slots, from * COLUMN_COUNT, slots, to * COLUMN_COUNT, count * COLUMN_COUNT);
    }
  }

  private void reserveSlots(int slotCount) {
    if (slotCount * COLUMN_COUNT > slots.length) {
      slots = Arrays.copyOf(slots, Math.max(slotCount * COLUMN_COUNT, 2 * slots.length));
    }
  }

  /** Returns an empty writer with {@code capacity}, which is {@code writer} if that suffices. */
  private static ByteWriter clearWriter(ByteWriter writer, int capacity) {
    writer.truncate(0);
    return writer.array().length < capacity ? new ByteWriter(capacity) : writer;
  }

  private void setSlot(
      int index, byte[] bytes, int offset, int keyLength, int valueLength, int id) {
    int row = index * COLUMN_COUNT;
    slots[row + KEY_OFFSET] = heap.size();
    slots[row + VALUE_OFFSET] = heap.size() + keyLength;
    slots[row + END_OFFSET] = heap.writeRaw(bytes, offset, keyLength + valueLength).size();
    slots[row + ID] = id;
    maxLength += keyLength + valueLength;
    isChanged = true;
  }
}

package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.MalformedDataException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A view of an encoded fragment: a short, sorted sequence of entries. It locates the entries in one
 * pass over their headers, and creates an {@link Entry} only on access. Thread-safe.
 *
 * <pre>
 * fragment = byte(entry count) byte(stamp count) byte(dot width) entry* stamp*
 * entry   = varint(2 * key length + has id) varint(value length) [id] key value
 * id      = byte(4 * stamp index + min(ordinal, 3)) [varint(ordinal - 3)]
 * stamp   = (sequence, actor index) in dot width bytes, then the timestamp in 6 bytes
 * </pre>
 *
 * An entry without an id has its predecessor's stamp and the next ordinal, so the fields of one
 * write share a single id. Actors are indexes into a vector that the enclosing format stores.
 */
final class Fragment extends AbstractList<Entry> implements RandomAccess {
  static final int MAX_ENTRY_COUNT = Long.SIZE;
  static final int HEADER_BYTES = 3;
  static final int TIMESTAMP_BYTES = 6;
  static final long MAX_TIMESTAMP = (1L << (Byte.SIZE * TIMESTAMP_BYTES)) - 1;
  static final int EXTENDED_ORDINAL = 3;

  /** The bytes before the key of an entry with two one-byte lengths and no id. */
  static final int SHORT_ENTRY_HEADER_BYTES = 2;

  /** Bounds the lengths, the id and the stamp of one entry. */
  static final int MAX_ENTRY_OVERHEAD_BYTES = 32;

  /** Exceeds the entry count of any delta, and bounds a bitmap of ordinals. */
  private static final int ORDINAL_LIMIT = 1 << 23;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  static final Fragment EMPTY = new Fragment();

  // The columns of the layout table.
  static final int KEY_OFFSET = 0;
  static final int VALUE_OFFSET = 1;
  static final int END_OFFSET = 2;

  /** The ordinal in the upper three bytes, then the stamp index, then {@link #HAS_ID}. */
  static final int ID = 3;

  static final int COLUMN_COUNT = 4;

  /** Unset only if the stored entry has no id. */
  static final int HAS_ID = 1;

  private final byte[] bytes;
  private final VersionVector actors;
  private final int actorBits;
  private final int dotWidth;
  private final int startOffset;
  private final int stampsOffset;
  private final int stampCount;
  private final int entryCount;
  private final int[] layout;

  /** Computed on access. It is immutable, so threads may race. */
  private @Nullable FragmentShape shape;

  /** Computed on access. */
  private volatile @Nullable List<Entry> nonPlainEntries;

  /** Computed on access. */
  private volatile long @Nullable [] contentHashes;

  /** Opens the fragment from {@code offset} to the end of {@code bytes}. */
  Fragment(byte[] bytes, int offset, VersionVector actors) {
    this(new ByteReader(bytes, offset, bytes.length - offset), actors, null);
  }

  /** Opens the rest of {@code header}. It borrows {@code buffer} unless that is null. */
  Fragment(ByteReader header, VersionVector actors, @Nullable RecordBuffer buffer) {
    startOffset = header.position();
    int endOffset = header.position() + header.remaining();
    entryCount = header.readByte();
    stampCount = header.readByte();
    bytes = header.array();
    this.actors = actors;
    actorBits = getActorBits(actors);
    dotWidth = header.readByte();
    stampsOffset = endOffset - stampCount * (dotWidth + TIMESTAMP_BYTES);
    if (Math.clamp(entryCount, 1, MAX_ENTRY_COUNT) != entryCount
        || Math.clamp(dotWidth, 1, Long.BYTES) != dotWidth
        || Math.clamp(stampCount, 1, entryCount) != stampCount
        || stampsOffset < header.position()) {
      throw new MalformedDataException("fragment has an invalid header");
    }
    layout = buffer == null ? allocateLayout(entryCount) : buffer.getLayout();
    locateEntries(header.position());
  }

  private Fragment() {
    bytes = new byte[0];
    actors = VersionVector.EMPTY;
    layout = allocateLayout(0);
    actorBits = 0;
    dotWidth = 0;
    startOffset = 0;
    stampsOffset = 0;
    stampCount = 0;
    entryCount = 0;
  }

  static int[] allocateLayout(int entryCount) {
    return new int[entryCount * COLUMN_COUNT];
  }

  /** Compares the first key of the encoded {@code fragment} with a prefix; 0 if it has that. */
  static int compareFirstKey(byte[] fragment, byte[] prefix, int offset, int length) {
    if (fragment.length < HEADER_BYTES + TIMESTAMP_BYTES) {
      throw new MalformedDataException("fragment has only length=" + fragment.length);
    }
    int header = fragment[HEADER_BYTES];
    int idOffset = HEADER_BYTES + SHORT_ENTRY_HEADER_BYTES;
    int idLength = (fragment[idOffset] & EXTENDED_ORDINAL) == EXTENDED_ORDINAL ? 2 : 1;
    int keyOffset = idOffset + idLength;
    if ((header | fragment[HEADER_BYTES + 1] | (idLength == 2 ? fragment[idOffset + 1] : 0)) >= 0
        && keyOffset + header / 2 <= fragment.length) {
      return EntryKey.compare(
          fragment, keyOffset, Math.min(header / 2, length), prefix, offset, length);
    }
    var reader = new ByteReader(fragment);
    reader.skip(HEADER_BYTES);
    int keyLength = reader.readVarInt() / 2;
    reader.readVarInt();
    if (reader.readByte() % 4 == EXTENDED_ORDINAL) {
      reader.readVarInt();
    }
    int start = reader.skip(keyLength);
    return EntryKey.compare(fragment, start, Math.min(keyLength, length), prefix, offset, length);
  }

  /** Returns the {@link #ID} cell of an entry that has an id. */
  static int packId(int stampIndex, int ordinal) {
    return ordinal << Byte.SIZE | stampIndex << 1 | HAS_ID;
  }

  static int unpackOrdinal(int id) {
    return id >>> Byte.SIZE;
  }

  static int unpackStampIndex(int id) {
    return (id & 0xFF) >>> 1;
  }

  /** Returns the {@link #ID} cell of an entry that has no id, and follows one with {@code id}. */
  static int getImpliedSuccessor(int id) {
    return (id & ~HAS_ID) + (1 << Byte.SIZE);
  }

  /** Returns the width of the actor index in the low bits of a stored dot. */
  static int getActorBits(VersionVector actors) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(actors.size());
  }

  /** Fills {@link #layout}. */
  private void locateEntries(int offset) {
    int position = offset;
    int stampIndex = stampCount;
    int ordinal = 0;
    for (int row = 0; row < entryCount * COLUMN_COUNT; row += COLUMN_COUNT) {
      // Most headers have one-byte fields, and the stamps keep these reads inside the array.
      int header = bytes[position];
      int valueLength = bytes[position + 1];
      if ((header | valueLength) >= 0) {
        position += 2;
      } else {
        ByteReader reader = openReader(position);
        header = reader.readVarInt();
        valueLength = reader.readVarInt();
        position = reader.position();
      }
      ordinal++;
      if ((header & 1) == 1) {
        int id = bytes[position++] & 0xFF;
        stampIndex = id / 4;
        ordinal = id % 4;
        if (ordinal == EXTENDED_ORDINAL && bytes[position] >= 0) {
          ordinal += bytes[position++];
        } else if (ordinal == EXTENDED_ORDINAL) {
          ByteReader reader = openReader(position);
          ordinal += reader.readVarInt();
          position = reader.position();
        }
      }
      if (stampIndex >= stampCount
          || ordinal < 0
          || ordinal >= ORDINAL_LIMIT
          || header < 2
          || (long) header / 2 + valueLength > stampsOffset - position) {
        throw new MalformedDataException("entry of a fragment has an invalid header");
      }
      layout[row + KEY_OFFSET] = position;
      layout[row + VALUE_OFFSET] = position + header / 2;
      position += header / 2 + valueLength;
      layout[row + END_OFFSET] = position;
      layout[row + ID] = ordinal << Byte.SIZE | stampIndex << 1 | (header & 1);
    }
  }

  private ByteReader openReader(int position) {
    return new ByteReader(bytes, position, bytes.length - position);
  }

  FragmentShape getShape() {
    FragmentShape computed = shape;
    if (computed == null) {
      computed = FragmentShape.of(this);
      shape = computed;
    }
    return computed;
  }

  /**
   * Returns a bit set of the indexes of the <em>plain</em> entries: the top-level registers that
   * are the only entry of their field. Most entries are plain, and no merge rule concerns them.
   */
  long getPlainEntries() {
    return getShape().getPlainEntries(size());
  }

  /** Returns the entries outside the bit set {@code plain}, in a list that must not be modified. */
  List<Entry> selectNonPlain(long plain) {
    if (plain != getPlainEntries()) {
      return select(~plain);
    }
    List<Entry> entries = nonPlainEntries;
    if (entries == null) {
      entries = select(~plain);
      nonPlainEntries = entries;
    }
    return entries;
  }

  /** Returns the entries whose indexes are in the bit set {@code indexes}. */
  List<Entry> select(long indexes) {
    long existing = indexes & (-1L >>> (Long.SIZE - size()));
    List<Entry> selected = new ArrayList<>(Long.bitCount(existing));
    for (long remaining = existing; remaining != 0; remaining &= remaining - 1) {
      selected.add(get(Long.numberOfTrailingZeros(remaining)));
    }
    return selected;
  }

  @Override
  public int size() {
    return entryCount;
  }

  @Override
  public Entry get(int index) {
    return getWithStamp(index, getStamp(index));
  }

  Entry getWithStamp(int index, Stamp stamp) {
    return Entry.wrap(
        bytes,
        getKeyOffset(index),
        getKeyLength(index),
        getEndOffset(index) - getCell(index, VALUE_OFFSET),
        stamp,
        getOrdinal(index));
  }

  Stamp getStamp(int index) {
    int stampIndex = getStampIndex(index);
    return new Stamp(
        new Dot(getActor(stampIndex), getSequence(stampIndex)), getTimestamp(stampIndex));
  }

  /** Returns the index of the first entry whose key is at least the given one. */
  int findLowerBound(byte[] key, int offset, int length) {
    int low = 0;
    int high = size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (EntryKey.compare(bytes, getKeyOffset(middle), getKeyLength(middle), key, offset, length)
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean containsPrefix(byte[] prefix, int offset, int length) {
    int index = findLowerBound(prefix, offset, length);
    return index < size() && startsWith(index, prefix, offset, length);
  }

  /** Returns the hash of each entry's key and value. The array must not be modified. */
  long[] getContentHashes() {
    long[] hashes = contentHashes;
    if (hashes == null) {
      hashes = new long[entryCount];
      for (int index = 0; index < entryCount; index++) {
        int offset = getKeyOffset(index);
        hashes[index] = ContentDigest.hashBytes(bytes, offset, getEndOffset(index) - offset);
      }
      contentHashes = hashes;
    }
    return hashes;
  }

  /** Returns each actor's lowest sequence among the entries. */
  VersionVector getOldestSequences() {
    var oldest = new long[actors.size()];
    for (int stamp = 0; stamp < stampCount; stamp++) {
      int index = getActorIndex(stamp);
      long sequence = getSequence(stamp);
      oldest[index] = oldest[index] == 0 ? sequence : Math.min(oldest[index], sequence);
    }
    return actors.withCounters(oldest);
  }

  VersionVector getActors() {
    return actors;
  }

  int getKeyOffset(int index) {
    return getCell(index, KEY_OFFSET);
  }

  int getValueOffset(int index) {
    return getCell(index, VALUE_OFFSET);
  }

  /** Compares the stamps of two entries as {@link Stamp#compareTo} does. */
  int compareStamps(int leftIndex, int rightIndex) {
    int order = Long.compare(getTimeMillis(leftIndex), getTimeMillis(rightIndex));
    return order != 0 ? order : getStamp(leftIndex).compareTo(getStamp(rightIndex));
  }

  private long getTimeMillis(int index) {
    return getTimestamp(getStampIndex(index)) & Stamp.TIME_MASK;
  }

  /** Returns the entry in [start, end) that has the highest stamp. */
  int findLatest(int start, int end) {
    int latest = start;
    for (int index = start + 1; index < end; index++) {
      latest = compareStamps(index, latest) > 0 ? index : latest;
    }
    return latest;
  }

  boolean hasSameKey(int leftIndex, int rightIndex) {
    return EntryKey.compare(
            bytes,
            getKeyOffset(leftIndex),
            getKeyLength(leftIndex),
            bytes,
            getKeyOffset(rightIndex),
            getKeyLength(rightIndex))
        == 0;
  }

  boolean hasSameValue(int leftIndex, int rightIndex) {
    return Arrays.equals(
        bytes,
        getValueOffset(leftIndex),
        getEndOffset(leftIndex),
        bytes,
        getValueOffset(rightIndex),
        getEndOffset(rightIndex));
  }

  /** Returns the length of the path of an entry that has a kind of the {@link #getShape}. */
  int getShortPathLength(int index) {
    return EntryKey.SHORT_NAME_OFFSET + bytes[getKeyOffset(index) + 1];
  }

  int getKeyLength(int index) {
    return getCell(index, VALUE_OFFSET) - getCell(index, KEY_OFFSET);
  }

  byte[] getBytes() {
    return bytes;
  }

  /** Returns a copy of the encoding, which is valid with {@link #getActors}. */
  byte[] toBytes() {
    return Arrays.copyOfRange(bytes, startOffset, getStampEnd(stampCount - 1));
  }

  /** Returns whether {@code sequences} covers the dot of any entry. */
  boolean hasDotIn(VersionVector sequences) {
    for (int stamp = 0; stamp < stampCount; stamp++) {
      if (getSequence(stamp) <= sequences.get(getActor(stamp))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the length of all keys and values. */
  int sumLengths() {
    int length = 0;
    for (int index = 0; index < entryCount; index++) {
      length += getEndOffset(index) - getKeyOffset(index);
    }
    return length;
  }

  int getEndOffset(int index) {
    return getCell(index, END_OFFSET);
  }

  void copyLayout(int[] target) {
    System.arraycopy(layout, 0, target, 0, entryCount * COLUMN_COUNT);
  }

  int getStampCount() {
    return stampCount;
  }

  int getOrdinal(int index) {
    return unpackOrdinal(getCell(index, ID));
  }

  int getStampIndex(int index) {
    return unpackStampIndex(getCell(index, ID));
  }

  int getActor(int stampIndex) {
    return actors.getActor(getActorIndex(stampIndex));
  }

  private int getActorIndex(int stampIndex) {
    long actorIndex = getPackedDot(stampIndex) & ((1L << actorBits) - 1);
    if (actorIndex >= actors.size()) {
      throw new MalformedDataException("stamp has the unknown actorIndex=" + actorIndex);
    }
    return (int) actorIndex;
  }

  long getSequence(int stampIndex) {
    return getPackedDot(stampIndex) >>> actorBits;
  }

  long getTimestamp(int stampIndex) {
    return readUnsigned(getStampEnd(stampIndex), TIMESTAMP_BYTES);
  }

  boolean startsWith(int index, byte[] prefix, int offset, int length) {
    return length <= getKeyLength(index)
        && EntryKey.compare(bytes, getKeyOffset(index), length, prefix, offset, length) == 0;
  }

  private long getPackedDot(int stampIndex) {
    return readUnsigned(getStampEnd(stampIndex) - TIMESTAMP_BYTES, dotWidth);
  }

  private int getStampEnd(int stampIndex) {
    return stampsOffset + (stampIndex + 1) * (dotWidth + TIMESTAMP_BYTES);
  }

  /** The header and one entry precede the stamps, so a whole long ends at {@code endOffset}. */
  private long readUnsigned(int endOffset, int width) {
    return (long) LONG_VIEW.get(bytes, endOffset - Long.BYTES)
        & (-1L >>> (Long.SIZE - Byte.SIZE * width));
  }

  private int getCell(int index, int column) {
    return layout[index * COLUMN_COUNT + column];
  }
}

package io.curie.crdt;

import com.google.common.collect.ImmutableSet;
import io.curie.crdt.RemovedEntries.EntryId;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The immutable effect of one mutation: new entries, and the removal of each entry other than a
 * counter's floor that has a cleared prefix and a dot in the cleared vector, unless it is spared.
 * These describe only what was removed at the origin, so a delta must be applied exactly once and
 * in causal order. It is a view of its encoding, and creates an {@link Entry} only on access.
 *
 * <pre>
 * delta = version dot varint(timestamp) vector list(bytes(prefix)) list(entry) [list(spared)]
 * spared = dot varint(ordinal)
 * entry = varint(key length) varint(value length) key value
 * </pre>
 */
public final class Delta {
  /** The {@link #getFieldMask} of a delete or an erasure. */
  public static final long ALL_FIELDS = -1;

  /** The version of a delta that has spared entries. */
  private static final int SPARING_VERSION = 2;

  // The columns of the layout table. A prefix has only the first two.
  private static final int OFFSET = 0;
  private static final int KEY_LENGTH = 1;
  private static final int VALUE_LENGTH = 2;
  private static final int PATH_LENGTH = 3;
  private static final int COLUMN_COUNT = 4;
  private static final int[] NO_ROWS = {};

  private final byte[] bytes;
  private final int offset;
  private final int length;
  private final Stamp stamp;
  private final VersionVector clearedDots;

  /** Sorted; none is a prefix of another. */
  private final int[] prefixes;

  private final int[] entries;
  private final Set<EntryId> sparedIds;
  private final boolean hasSparedIds;
  private final long fieldMask;

  /** A bit set of the entries' kinds. */
  private final int kinds;

  private final int estimatedSize;

  private Delta(ByteReader reader) {
    bytes = reader.array();
    offset = reader.position();
    length = reader.remaining();
    hasSparedIds = Formats.readVersion("delta", SPARING_VERSION, reader) == SPARING_VERSION;
    stamp = new Stamp(DotCodec.decode(reader), reader.readVarLong());
    clearedDots = VersionVector.decode(reader);
    prefixes = locatePrefixes(reader);
    entries = locateEntries(reader);
    sparedIds = hasSparedIds ? ImmutableSet.copyOf(reader.readList(EntryId::decode)) : Set.of();
    Formats.checkEnd("delta", reader);
    long mask = 0;
    for (int index = 0; index < getPrefixCount(); index++) {
      mask |= EntryKey.getFieldMask(bytes, getPrefixOffset(index), getPrefixLength(index));
    }
    int entryKinds = 0;
    int size = 96 + (hasSparedIds ? 16 * sparedIds.size() : 0);
    for (int ordinal = 0; ordinal < getEntryCount(); ordinal++) {
      mask |= EntryKey.getFieldMask(bytes, getKeyOffset(ordinal), getKeyLength(ordinal));
      entryKinds |= 1 << getKind(ordinal);
      size += 12 + getKeyLength(ordinal) + getValueLength(ordinal);
    }
    fieldMask = mask;
    kinds = entryKinds;
    estimatedSize = size;
  }

  /** Encodes a delta, which then refers to none of the arguments. */
  static Delta create(
      Stamp stamp,
      VersionVector clearedDots,
      List<byte[]> clearedPrefixes,
      List<Entry> entries,
      List<EntryId> sparedIds) {
    var writer =
        new ByteWriter(
            Fragments.getLength(entries) + 4 * entries.size() + 16 * clearedPrefixes.size() + 64);
    DotCodec.encode(
        stamp.dot(), writer.writeByte(sparedIds.isEmpty() ? Formats.VERSION : SPARING_VERSION));
    clearedDots.encode(writer.writeVarLong(stamp.timestampMillis()));
    writer.writeVarInt(clearedPrefixes.size());
    for (byte[] prefix : clearedPrefixes) {
      writer.writeBytes(prefix);
    }
    writer.writeVarInt(entries.size());
    for (Entry entry : entries) {
      writer.writeVarInt(entry.keyLength()).writeVarInt(entry.valueLength());
      writer.writeRaw(entry.bytes(), entry.offset(), entry.getLength());
    }
    if (!sparedIds.isEmpty()) {
      writer.writeList(ImmutableSet.copyOf(sparedIds), EntryId::encode);
    }
    return new Delta(new ByteReader(writer.array(), 0, writer.size()));
  }

  /** Returns a delta of the same write with other prefixes and entries. */
  Delta replaceContent(List<byte[]> clearedPrefixes, List<Entry> newEntries) {
    return create(stamp, clearedDots, clearedPrefixes, newEntries, List.copyOf(sparedIds));
  }

  /**
   * Returns this delta of a write to {@code before}, which then also removes the {@link
   * AccessEntries} {@code removed} and adds {@code added}. It spares what else their dots cover.
   */
  Delta extendWithAccess(CrdtRecord before, List<Entry> removed, @Nullable Entry added) {
    VersionVector dots = clearedDots;
    for (Entry access : removed) {
      dots = dots.including(access.getDot());
    }
    List<byte[]> oldPrefixes = listClearedPrefixes();
    Set<EntryId> spared = new LinkedHashSet<>(sparedIds);
    List<Entry> kept = new ArrayList<>();
    for (byte[] prefix : dots.equals(clearedDots) ? List.<byte[]>of() : oldPrefixes) {
      kept.addAll(before.openReader().listWithOrphans(prefix));
      kept.addAll(before.getSuppressedEntries().list(prefix));
    }
    kept.removeIf(entry -> clearsEntry(entry) || (entry.isFloor() && !entry.isTombstone()));
    List<byte[]> newPrefixes = new ArrayList<>(oldPrefixes);
    if (!removed.isEmpty()) {
      boolean wasCleared =
          oldPrefixes.stream().anyMatch(prefix -> EntryKey.startsWith(EntryKey.ACCESS_KEY, prefix));
      kept.addAll(wasCleared ? List.of() : AccessEntries.listEntries(before));
      newPrefixes.add(EntryKey.ACCESS_KEY);
    }
    for (Entry entry : kept) {
      if (entry.getDot().isCoveredBy(dots)) {
        spared.add(EntryId.of(entry));
      }
    }
    removed.forEach(access -> spared.remove(EntryId.of(access)));
    List<Entry> newEntries = listEntries();
    if (added != null) {
      newEntries.add(added);
    }
    return create(stamp, dots, EntryKey.sortPrefixes(newPrefixes), newEntries, List.copyOf(spared));
  }

  /** Decodes {@code bytes}, which the delta retains. */
  public static Delta fromBytes(byte[] bytes) {
    return decode(new ByteReader(bytes));
  }

  /** Decodes the rest of {@code reader}, whose array the delta retains. */
  public static Delta decode(ByteReader reader) {
    return new Delta(reader);
  }

  public Dot getDot() {
    return stamp.dot();
  }

  public long getTimestampMillis() {
    return stamp.timestampMillis();
  }

  /** Returns whether the delta changes no record, as when an absent record is deleted. */
  public boolean isEmpty() {
    return kinds == 0 && getPrefixCount() == 0;
  }

  public boolean isErasure() {
    return hasKind(EntryKey.ERASURE);
  }

  /** Returns whether the delta changes no record, but holds a {@link RecordedWrite}. */
  public boolean isHistory() {
    return hasKind(EntryKey.HISTORY);
  }

  /** Returns the {@code deltas} of one write without the last one, if that {@link #isHistory}. */
  public static List<Delta> withoutHistory(List<Delta> deltas) {
    return !deltas.isEmpty() && deltas.getLast().isHistory()
        ? deltas.subList(0, deltas.size() - 1)
        : deltas;
  }

  public byte[] toBytes() {
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }

  /** Returns a length that the encoding rarely exceeds. */
  public int estimateSize() {
    return estimatedSize;
  }

  /** Returns the length of {@link #toBytes}. */
  public int getSizeBytes() {
    return length;
  }

  public void encode(ByteWriter writer) {
    writer.writeRaw(bytes, offset, length);
  }

  /** Like {@link ByteWriter#writeBytes} of {@link #toBytes}. */
  public void encodeWithLength(ByteWriter writer) {
    encode(writer.writeVarInt(length));
  }

  Stamp getStamp() {
    return stamp;
  }

  /** Returns the array to which the offsets of prefixes and keys refer. */
  byte[] getBytes() {
    return bytes;
  }

  boolean hasKind(int kind) {
    return (kinds >>> kind & 1) != 0;
  }

  /** Returns how many keys and prefixes the delta names. */
  int getKeyCount() {
    return Math.max(getPrefixCount(), getEntryCount());
  }

  int getPrefixCount() {
    return prefixes.length / COLUMN_COUNT;
  }

  int getPrefixOffset(int index) {
    return prefixes[index * COLUMN_COUNT + OFFSET];
  }

  int getPrefixLength(int index) {
    return prefixes[index * COLUMN_COUNT + KEY_LENGTH];
  }

  int getEntryCount() {
    return entries.length / COLUMN_COUNT;
  }

  int getKeyOffset(int ordinal) {
    return entries[ordinal * COLUMN_COUNT + OFFSET];
  }

  int getKeyLength(int ordinal) {
    return entries[ordinal * COLUMN_COUNT + KEY_LENGTH];
  }

  int getValueLength(int ordinal) {
    return entries[ordinal * COLUMN_COUNT + VALUE_LENGTH];
  }

  int getKind(int ordinal) {
    return bytes[getKeyOffset(ordinal) + entries[ordinal * COLUMN_COUNT + PATH_LENGTH]];
  }

  Entry getEntry(int ordinal) {
    return Entry.wrap(
        bytes,
        getKeyOffset(ordinal),
        getKeyLength(ordinal),
        getValueLength(ordinal),
        stamp,
        ordinal);
  }

  List<byte[]> listClearedPrefixes() {
    List<byte[]> copies = new ArrayList<>(getPrefixCount());
    for (int index = 0; index < getPrefixCount(); index++) {
      int start = getPrefixOffset(index);
      copies.add(Arrays.copyOfRange(bytes, start, start + getPrefixLength(index)));
    }
    return copies;
  }

  List<Entry> listEntries() {
    List<Entry> decoded = new ArrayList<>(getEntryCount());
    for (int ordinal = 0; ordinal < getEntryCount(); ordinal++) {
      decoded.add(getEntry(ordinal));
    }
    return decoded;
  }

  /** Returns the union of {@link EntryKey#getFieldMask} over everything that the delta changes. */
  public long getFieldMask() {
    return fieldMask;
  }

  /** Returns false only if {@link #clearsEntry} is false for each entry with the given dot. */
  boolean coversDot(int actor, long sequence) {
    return sequence <= clearedDots.get(actor);
  }

  /** Returns false only if {@link #coversDot} decides about a key that ends with that byte. */
  boolean maySpareEntry(byte lastKeyByte) {
    return hasSparedIds || lastKeyByte == EntryKey.FLOOR;
  }

  /** Returns whether the delta removes {@code entry}, which has one of its cleared prefixes. */
  boolean clearsEntry(Entry entry) {
    return entry.getDot().isCoveredBy(clearedDots)
        && (!entry.isFloor() || entry.isTombstone())
        && !(hasSparedIds && sparedIds.contains(EntryId.of(entry)));
  }

  /** Applies the delta to a key range that holds {@code existing} and receives {@code added}. */
  List<Entry> applyTo(List<Entry> existing, List<Entry> added) {
    return Entries.merge(
        getPrefixCount() == 0 || existing.isEmpty() ? existing : removeCleared(existing), added);
  }

  private List<Entry> removeCleared(List<Entry> existing) {
    List<byte[]> clearedPrefixes = listClearedPrefixes();
    List<Entry> kept = new ArrayList<>(existing.size());
    int prefixIndex = 0;
    for (Entry entry : existing) {
      while (prefixIndex + 1 < clearedPrefixes.size()
          && entry.compareKey(clearedPrefixes.get(prefixIndex + 1)) >= 0) {
        prefixIndex++;
      }
      if (!entry.startsWith(clearedPrefixes.get(prefixIndex)) || !clearsEntry(entry)) {
        kept.add(entry);
      }
    }
    return kept;
  }

  private static int[] locatePrefixes(ByteReader reader) {
    int[] rows = allocateRows(reader.readCount());
    for (int row = 0; row < rows.length; row += COLUMN_COUNT) {
      rows[row + KEY_LENGTH] = reader.readVarInt();
      rows[row + OFFSET] = reader.skip(rows[row + KEY_LENGTH]);
    }
    return rows;
  }

  private static int[] locateEntries(ByteReader reader) {
    byte[] bytes = reader.array();
    int[] rows = allocateRows(reader.readCount());
    int previousOffset = 0;
    int previousLength = 0;
    for (int row = 0; row < rows.length; row += COLUMN_COUNT) {
      int keyLength = reader.readVarInt();
      rows[row + KEY_LENGTH] = keyLength;
      rows[row + VALUE_LENGTH] = reader.readVarInt();
      int keyOffset = reader.skip(keyLength + rows[row + VALUE_LENGTH]);
      rows[row + OFFSET] = keyOffset;
      rows[row + PATH_LENGTH] = EntryKey.getPathLength(bytes, keyOffset, keyLength);
      if (EntryKey.compare(bytes, previousOffset, previousLength, bytes, keyOffset, keyLength)
          >= 0) {
        throw new MalformedDataException("entries of a delta are not sorted");
      }
      previousOffset = keyOffset;
      previousLength = keyLength;
    }
    return rows;
  }

  private static int[] allocateRows(int rowCount) {
    return rowCount == 0 ? NO_ROWS : new int[rowCount * COLUMN_COUNT];
  }
}

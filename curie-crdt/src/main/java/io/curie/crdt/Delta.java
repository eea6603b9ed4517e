package io.curie.crdt;

import com.google.common.collect.ImmutableSet;
import io.curie.crdt.RemovedEntries.EntryId;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The immutable effect of one mutation: new entries, and the removal of each entry other than a
 * counter's floor that has a cleared prefix and a dot in the cleared vector, unless it is spared.
 * These describe only what was removed at the origin, so a delta must be applied exactly once and
 * in causal order.
 *
 * <pre>
 * delta = version dot varint(timestamp) vector list(bytes(prefix)) list(entry) [list(spared)]
 * spared = dot varint(ordinal)
 * entry = varint(key length) varint(value length) key value
 * </pre>
 */
public final class Delta {
  /** The version of a delta that has spared entries. */
  private static final int SPARING_VERSION = 2;

  private final Stamp stamp;
  private final VersionVector clearedDots;

  /** Sorted; none is a prefix of another. */
  private final List<byte[]> clearedPrefixes;

  private final List<Entry> entries;

  private final Set<EntryId> sparedIds;

  /** The encoding, once it is known. A race between threads only repeats work. */
  private @Nullable Slice source;

  private record Slice(byte[] bytes, int offset, int length) {}

  Delta(
      Stamp stamp,
      VersionVector clearedDots,
      List<byte[]> clearedPrefixes,
      List<Entry> entries,
      List<EntryId> sparedIds) {
    this(stamp, clearedDots, clearedPrefixes, entries, sparedIds, null);
  }

  private Delta(
      Stamp stamp,
      VersionVector clearedDots,
      List<byte[]> clearedPrefixes,
      List<Entry> entries,
      List<EntryId> sparedIds,
      @Nullable Slice source) {
    this.source = source;
    this.sparedIds = ImmutableSet.copyOf(sparedIds);
    this.stamp = stamp;
    this.clearedDots = clearedDots;
    this.clearedPrefixes = clearedPrefixes;
    this.entries = entries;
  }

  public Dot getDot() {
    return stamp.dot();
  }

  public long getTimestampMillis() {
    return stamp.timestampMillis();
  }

  /** Returns whether the delta changes no record, as when an absent record is deleted. */
  public boolean isEmpty() {
    return clearedPrefixes.isEmpty() && entries.isEmpty();
  }

  public boolean isErasure() {
    return Entries.isErased(entries);
  }

  public byte[] toBytes() {
    var writer = new ByteWriter(estimateSize());
    encode(writer);
    return writer.toByteArray();
  }

  /** Returns a length that the encoding rarely exceeds. */
  public int estimateSize() {
    return Segments.estimateSize(entries) + 16 * sparedIds.size() + 64;
  }

  public void encode(ByteWriter writer) {
    Slice encoded = source;
    if (encoded != null) {
      writer.writeRaw(encoded.bytes, encoded.offset, encoded.length);
      return;
    }
    DotCodec.encode(
        getDot(), writer.writeByte(sparedIds.isEmpty() ? Formats.VERSION : SPARING_VERSION));
    clearedDots.encode(writer.writeVarLong(getTimestampMillis()));
    writer.writeList(clearedPrefixes, (prefix, output) -> output.writeBytes(prefix));
    writer.writeVarInt(entries.size());
    for (Entry entry : entries) {
      writer.writeVarInt(entry.keyLength()).writeVarInt(entry.valueLength());
      writer.writeRaw(entry.bytes(), entry.offset(), entry.getLength());
    }
    if (!sparedIds.isEmpty()) {
      writer.writeList(List.copyOf(sparedIds), EntryId::encode);
    }
  }

  /** Like {@link ByteWriter#writeBytes} of {@link #toBytes}. It retains the encoding. */
  public void encodeWithLength(ByteWriter writer) {
    Slice encoded = source;
    if (encoded == null) {
      var output = new ByteWriter(estimateSize());
      encode(output);
      encoded = new Slice(output.array(), 0, output.size());
      source = encoded;
    }
    writer.writeVarInt(encoded.length).writeRaw(encoded.bytes, encoded.offset, encoded.length);
  }

  /** Decodes {@code bytes}, which the delta retains. */
  public static Delta fromBytes(byte[] bytes) {
    return decode(new ByteReader(bytes));
  }

  /** Decodes the rest of {@code reader}, whose array the delta retains. */
  public static Delta decode(ByteReader reader) {
    int start = reader.position();
    int version = Formats.readVersion("delta", SPARING_VERSION, reader);
    var stamp = new Stamp(DotCodec.decode(reader), reader.readVarLong());
    VersionVector clearedDots = VersionVector.decode(reader);
    List<byte[]> clearedPrefixes = reader.readList(ByteReader::readBytes);
    int entryCount = reader.readCount();
    List<Entry> entries = new ArrayList<>(entryCount);
    for (int ordinal = 0; ordinal < entryCount; ordinal++) {
      int keyLength = reader.readVarInt();
      int valueLength = reader.readVarInt();
      int offset = reader.skip(keyLength + valueLength);
      entries.add(Entry.wrap(reader.array(), offset, keyLength, valueLength, stamp, ordinal));
    }
    List<EntryId> sparedIds =
        version == SPARING_VERSION ? reader.readList(EntryId::decode) : List.of();
    Formats.checkSorted("delta", entries);
    Formats.checkEnd("delta", reader);
    var source = new Slice(reader.array(), start, reader.position() - start);
    return new Delta(stamp, clearedDots, clearedPrefixes, entries, sparedIds, source);
  }

  /** Returns how many keys and prefixes the delta names. */
  int getKeyCount() {
    return Math.max(clearedPrefixes.size(), entries.size());
  }

  List<byte[]> getClearedPrefixes() {
    return clearedPrefixes;
  }

  List<Entry> getEntries() {
    return entries;
  }

  /** Returns the union of {@link EntryKey#getFieldMask} over everything that the delta changes. */
  long getFieldMask() {
    long mask = 0;
    for (byte[] prefix : clearedPrefixes) {
      mask |= EntryKey.getFieldMask(prefix, 0, prefix.length);
    }
    for (Entry entry : entries) {
      mask |= EntryKey.getFieldMask(entry.bytes(), entry.offset(), entry.keyLength());
    }
    return mask;
  }

  /** Returns whether the delta removes {@code entry}, which has one of its cleared prefixes. */
  boolean clearsEntry(Entry entry) {
    return entry.getDot().isCoveredBy(clearedDots)
        && (!entry.isFloor() || entry.isTombstone())
        && (sparedIds.isEmpty() || !sparedIds.contains(EntryId.of(entry)));
  }

  /** Applies the delta to a key range that holds {@code existing} and receives {@code added}. */
  List<Entry> applyTo(List<Entry> existing, List<Entry> added) {
    return Entries.merge(
        clearedPrefixes.isEmpty() || existing.isEmpty() ? existing : removeCleared(existing),
        added);
  }

  private List<Entry> removeCleared(List<Entry> entries) {
    List<Entry> kept = new ArrayList<>(entries.size());
    int prefixIndex = findLastPrefix(entries.getFirst());
    for (Entry entry : entries) {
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

  /** Returns the index of the last cleared prefix that is not above {@code entry}, or else 0. */
  private int findLastPrefix(Entry entry) {
    int low = 0;
    int high = clearedPrefixes.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (entry.compareKey(clearedPrefixes.get(middle)) >= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}

package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The hashes of the values that a record stored, but did not display, at the time of a write. A
 * merge can display such a value again under its dot, so the dot does not prove that it was
 * present. A collision only counts a displayed value as discarded.
 */
final class DiscardedValues {
  static final DiscardedValues NONE = new DiscardedValues(new int[0]);

  /** Beyond this many values, one hash stands for all values of a top-level field. */
  private static final int MAX_VALUE_COUNT = 256;

  private final int[] sortedHashes;

  private DiscardedValues(int[] sortedHashes) {
    this.sortedHashes = sortedHashes;
  }

  /** Returns the values that either record suppresses. */
  static DiscardedValues collect(CrdtRecord before, CrdtRecord after) {
    if (before.getSuppressedEntries().isEmpty() && after.getSuppressedEntries().isEmpty()) {
      return NONE;
    }
    return collect(
        Stream.of(before, after).flatMap(each -> each.getSuppressedEntries().entries().stream()));
  }

  private static DiscardedValues collect(Stream<Entry> entries) {
    List<Entry> values = entries.filter(DiscardedValues::isValue).toList();
    int[] hashes = values.stream().mapToInt(DiscardedValues::hashValue).distinct().toArray();
    if (hashes.length > MAX_VALUE_COUNT) {
      hashes = values.stream().mapToInt(DiscardedValues::hashField).distinct().toArray();
    }
    Arrays.sort(hashes);
    return new DiscardedValues(hashes);
  }

  /**
   * Replaces {@link #collect} for a {@code write} of format version 4, which stores no hashes.
   * Returns the values of the discards that it has observed, and that {@code record} still holds.
   */
  static DiscardedValues estimate(CrdtRecord record, RecordedWrite write) {
    return collect(
        record.getSuppressedEntries().entries().stream()
            .filter(entry -> entry.isResolution() && write.hasObserved(entry.getDot()))
            .flatMap(
                entry ->
                    Resolution.of(entry)
                        .selectDiscarded(
                            record.openReader().list(entry.copyPrefix(entry.pathLength())))
                        .stream()));
  }

  /** Returns whether {@code entry} is of a kind that can meet a {@link Restriction.Limit}. */
  static boolean isValue(Entry entry) {
    return entry.getKind() == EntryKey.REGISTER || entry.getKind() == EntryKey.ELEMENT;
  }

  /** A rejoin does not change the result. */
  static int hashValue(Entry entry) {
    var writer =
        new ByteWriter()
            .writeRaw(entry.bytes(), entry.offset(), entry.pathLength())
            .writeInt(Actor.getSite(entry.getDot().actor()))
            .writeLong(entry.getDot().sequence());
    return (int) ContentDigest.hashBytes(writer.array(), 0, writer.size());
  }

  static int hashField(Entry entry) {
    int length = EntryKey.skipName(entry.bytes(), entry.offset()) - entry.offset();
    return (int) ContentDigest.hashBytes(entry.bytes(), entry.offset(), length);
  }

  boolean containsValue(int valueHash, int fieldHash) {
    return Arrays.binarySearch(sortedHashes, valueHash) >= 0
        || Arrays.binarySearch(sortedHashes, fieldHash) >= 0;
  }

  /** Writes nothing if there are no values, so it must be the last part of its container. */
  void encode(ByteWriter writer) {
    for (int hash : sortedHashes) {
      writer.writeInt(hash);
    }
  }

  static DiscardedValues decode(ByteReader reader) {
    var hashes = IntStream.builder();
    while (reader.hasRemaining()) {
      hashes.add(reader.readInt());
    }
    return new DiscardedValues(hashes.build().toArray());
  }
}

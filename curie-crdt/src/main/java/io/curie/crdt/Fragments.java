package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Converts between entry lists of any length and sequences of encoded {@link Fragment}s. */
final class Fragments {
  /** Limits a fragment's keys and values, unless it has a single entry. */
  static final int MAX_BYTES = 8192;

  private Fragments() {}

  static int getLength(List<Entry> entries) {
    if (entries instanceof Fragment fragment) {
      return fragment.sumLengths();
    }
    int length = 0;
    for (Entry entry : entries) {
      length += entry.getLength();
    }
    return length;
  }

  static boolean fitsInFragment(List<Entry> entries) {
    return entries.size() <= Fragment.MAX_ENTRY_COUNT
        && (entries.size() == 1 || getLength(entries) <= MAX_BYTES);
  }

  /** Encodes {@code entries} as one fragment if they fit, and otherwise as half-full fragments. */
  static List<byte[]> encodeFragments(List<Entry> entries, VersionVector actors) {
    boolean isSplit = !fitsInFragment(entries);
    List<byte[]> fragments = new ArrayList<>();
    int start = 0;
    while (start < entries.size()) {
      int end = isSplit ? findSplitIndex(entries, start) : entries.size();
      fragments.add(
          SlotTable.of(isSplit ? entries.subList(start, end) : entries).encodeFragment(actors));
      start = end;
    }
    return fragments;
  }

  /** Writes any number of entries as a list of fragments. */
  static void encodeList(List<Entry> entries, VersionVector actors, ByteWriter writer) {
    List<byte[]> fragments =
        entries instanceof Fragment whole && !whole.isEmpty() && whole.getActors().equals(actors)
            ? List.of(whole.toBytes())
            : encodeFragments(entries, actors);
    writer.writeVarInt(fragments.size());
    for (byte[] fragment : fragments) {
      writer.writeBytes(fragment);
    }
  }

  /** As above, with a table from {@code tables} if the entries fit in one fragment. */
  static void encodeList(
      List<Entry> entries, VersionVector actors, ByteWriter writer, SlotTablePool tables) {
    if (entries.isEmpty() || !fitsInFragment(entries)) {
      encodeList(entries, actors, writer);
      return;
    }
    SlotTable table =
        tables.openTable(Fragment.EMPTY, /* tracksFlags= */ false).appendEntries(entries);
    ByteWriter fragment = table.writeFragment(actors, table.openOutput());
    writer
        .writeVarInt(1)
        .writeVarInt(fragment.size())
        .writeRaw(fragment.array(), 0, fragment.size());
    tables.releaseTable(table);
  }

  static List<Entry> decodeList(ByteReader reader, VersionVector actors) {
    return decodeFragments(reader.readList(ByteReader::readBytes), actors);
  }

  static List<Entry> decodeFragments(List<byte[]> fragments, VersionVector actors) {
    List<Entry> entries = new ArrayList<>();
    for (byte[] fragment : fragments) {
      entries.addAll(new Fragment(fragment, 0, actors));
    }
    return entries;
  }

  static int estimateSize(List<Entry> entries) {
    return getLength(entries) + 12 * entries.size() + 32;
  }

  private static int findSplitIndex(List<Entry> entries, int start) {
    int limit = Math.min(entries.size(), start + Fragment.MAX_ENTRY_COUNT / 2);
    int length = entries.get(start).getLength();
    int end = start + 1;
    while (end < limit && length + entries.get(end).getLength() <= MAX_BYTES / 2) {
      length += entries.get(end++).getLength();
    }
    return end;
  }
}

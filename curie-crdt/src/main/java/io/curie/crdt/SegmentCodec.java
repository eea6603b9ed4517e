package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * The binary form of a segment: a short, sorted sequence of entries. Actors are indexes into a
 * vector that the enclosing format stores.
 *
 * <pre>
 * segment = varint(entry count) entry*
 * entry   = varint(2 * key length + has id) varint(value length) [id] key value
 * id      = varint(4 * stamp index + min(ordinal, 3)) [varint(ordinal - 3)] [stamp]
 * stamp   = varint(actor index) varint(sequence) zigzag(timestamp - previous stamp's timestamp)
 * </pre>
 *
 * An entry without an id has its predecessor's stamp and the next ordinal, so the fields of one
 * write share a single id. A stamp is stored at its first use.
 */
final class SegmentCodec {
  static final int MAX_ENTRY_COUNT = 64;

  /** Limits a segment's keys and values, unless it has a single entry. */
  static final int MAX_BYTES = 8192;

  private static final int EXTENDED_ORDINAL = 3;

  /** Exceeds the entry count of any delta, and bounds a bitmap of ordinals. */
  private static final int ORDINAL_LIMIT = 1 << 23;

  private SegmentCodec() {}

  static int getLength(List<Entry> entries) {
    int length = 0;
    for (Entry entry : entries) {
      length += entry.getLength();
    }
    return length;
  }

  static boolean fitsInSegment(List<Entry> entries) {
    return entries.size() <= MAX_ENTRY_COUNT
        && (entries.size() == 1 || getLength(entries) <= MAX_BYTES);
  }

  /** Encodes {@code entries} as one segment if they fit, and otherwise as half-full segments. */
  static List<byte[]> encodeSegments(List<Entry> entries, VersionVector actors) {
    boolean isSplit = !fitsInSegment(entries);
    List<byte[]> segments = new ArrayList<>();
    int start = 0;
    while (start < entries.size()) {
      int end = isSplit ? findSplitIndex(entries, start) : entries.size();
      List<Entry> part = entries.subList(start, end);
      var writer = new ByteWriter(estimateSize(part));
      encode(part, actors, writer);
      segments.add(writer.toByteArray());
      start = end;
    }
    return segments;
  }

  /** Writes any number of entries as a list of segments. */
  static void encodeList(List<Entry> entries, VersionVector actors, ByteWriter writer) {
    writer.writeList(
        encodeSegments(entries, actors), (segment, output) -> output.writeBytes(segment));
  }

  static List<Entry> decodeList(ByteReader reader, VersionVector actors) {
    return decodeSegments(reader.readList(ByteReader::readBytes), actors);
  }

  static List<Entry> decodeSegments(List<byte[]> segments, VersionVector actors) {
    List<Entry> entries = new ArrayList<>();
    for (byte[] segment : segments) {
      entries.addAll(decode(segment, 0, actors));
    }
    return entries;
  }

  static int estimateSize(List<Entry> entries) {
    return getLength(entries) + 12 * entries.size() + 32;
  }

  private static int findSplitIndex(List<Entry> entries, int start) {
    int limit = Math.min(entries.size(), start + MAX_ENTRY_COUNT / 2);
    int length = entries.get(start).getLength();
    int end = start + 1;
    while (end < limit && length + entries.get(end).getLength() <= MAX_BYTES / 2) {
      length += entries.get(end++).getLength();
    }
    return end;
  }

  static void encode(List<Entry> entries, VersionVector actors, ByteWriter writer) {
    writer.writeVarInt(entries.size());
    Stamp[] stamps = new Stamp[entries.size()];
    int stampCount = 0;
    Entry previous = null;
    for (Entry entry : entries) {
      boolean hasId =
          previous == null
              || entry.ordinal() != previous.ordinal() + 1
              || !entry.getDot().equals(previous.getDot());
      writer.writeVarInt(2 * entry.keyLength() + (hasId ? 1 : 0)).writeVarInt(entry.valueLength());
      if (hasId) {
        Dot dot = entry.getDot();
        int stampIndex = 0;
        while (stampIndex < stampCount && !stamps[stampIndex].dot().equals(dot)) {
          stampIndex++;
        }
        writer.writeVarInt(4 * stampIndex + Math.min(entry.ordinal(), EXTENDED_ORDINAL));
        if (entry.ordinal() >= EXTENDED_ORDINAL) {
          writer.writeVarInt(entry.ordinal() - EXTENDED_ORDINAL);
        }
        if (stampIndex == stampCount) {
          writer.writeVarInt(actors.indexOf(dot.actor())).writeVarLong(dot.sequence());
          writer.writeSignedVarLong(
              entry.stamp().timestampMillis() - getLastTimestamp(stamps, stampCount));
          stamps[stampCount++] = entry.stamp();
        }
      }
      writer.writeRaw(entry.bytes(), entry.offset(), entry.getLength());
      previous = entry;
    }
  }

  /** Decodes the segment that starts at {@code offset}, as views of {@code bytes}. */
  static List<Entry> decode(byte[] bytes, int offset, VersionVector actors) {
    var reader = new ByteReader(bytes, offset, bytes.length - offset);
    int entryCount = reader.readVarInt();
    if (entryCount == 0 || entryCount > MAX_ENTRY_COUNT) {
      throw new MalformedDataException("segment has entryCount=" + entryCount);
    }
    return decodeEntries(reader, entryCount, actors);
  }

  static Entry decodeFirst(byte[] segment, VersionVector actors) {
    return decodeEntries(new ByteReader(segment, 1, segment.length - 1), 1, actors).getFirst();
  }

  private static List<Entry> decodeEntries(
      ByteReader reader, int entryCount, VersionVector actors) {
    List<Entry> entries = new ArrayList<>(entryCount);
    Stamp[] stamps = new Stamp[entryCount];
    int stampCount = 0;
    int stampIndex = 0;
    int ordinal = 0;
    for (int index = 0; index < entryCount; index++) {
      int header = reader.readVarInt();
      int valueLength = reader.readVarInt();
      ordinal++;
      if (header % 2 == 1) {
        int id = reader.readVarInt();
        stampIndex = id / 4;
        ordinal = id % 4 == EXTENDED_ORDINAL ? EXTENDED_ORDINAL + reader.readVarInt() : id % 4;
        if (stampIndex == stampCount) {
          stamps[stampCount] = decodeStamp(reader, actors, getLastTimestamp(stamps, stampCount));
          stampCount++;
        }
      }
      if (stampIndex >= stampCount || ordinal < 0 || ordinal >= ORDINAL_LIMIT) {
        throw new MalformedDataException("entry " + index + " of a segment has an invalid id");
      }
      int keyLength = header / 2;
      int offset = reader.skip(keyLength + valueLength);
      entries.add(
          Entry.wrap(reader.array(), offset, keyLength, valueLength, stamps[stampIndex], ordinal));
    }
    return entries;
  }

  private static Stamp decodeStamp(ByteReader reader, VersionVector actors, long baseMillis) {
    int actorIndex = reader.readVarInt();
    if (actorIndex >= actors.size()) {
      throw new MalformedDataException("stamp has the unknown actorIndex=" + actorIndex);
    }
    var dot = new Dot(actors.getActor(actorIndex), reader.readVarLong());
    return new Stamp(dot, baseMillis + reader.readSignedVarLong());
  }

  private static long getLastTimestamp(Stamp[] stamps, int stampCount) {
    return stampCount == 0 ? 0 : stamps[stampCount - 1].timestampMillis();
  }
}

package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBodyWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Converts entries without orphan floors to an encoded {@link io.curie.protocol.RecordBody}. */
final class Renderer {
  private Renderer() {}

  static byte[] render(
      List<Entry> entries, boolean hasConflicts, boolean isDeleted, List<String> siteNames) {
    RecordBodyWriter writer;
    if (entries instanceof Segment segment) {
      writer = new RecordBodyWriter(segment.getBytes().length + (hasConflicts ? 512 : 0));
      writeFields(segment, writer);
    } else {
      writer = new RecordBodyWriter(Segments.estimateSize(entries));
      writeMembers(new Field(entries, 0), writer);
    }
    writer.endFields();
    if (hasConflicts) {
      for (List<Field> values : listConflicts(entries)) {
        writer.beginConflict(values.getFirst().getPath());
        for (Field value : values) {
          Stamp stamp = value.getStamp();
          writer.beginCandidate(
              getSiteName(siteNames, Actor.getSite(stamp.dot().actor())), stamp.timestampMillis());
          writeValue(value, writer);
        }
        writer.endConflict();
      }
    }
    return writer.finish(isDeleted);
  }

  /** Returns the displayed entries of {@code paths} and their descendants. */
  static List<Entry> selectFields(EntryReader reader, List<FieldPath> paths) {
    List<byte[]> prefixes = new ArrayList<>(paths.size());
    paths.forEach(path -> prefixes.add(EntryKey.encodePath(path)));
    prefixes.sort(Arrays::compareUnsigned);
    List<Entry> selected = new ArrayList<>();
    for (byte[] prefix : prefixes) {
      Entry first = reader.findFirst(prefix);
      // An ancestor or a duplicate of this path may already have selected its entries.
      if (first != null && (selected.isEmpty() || selected.getLast().compareTo(first) < 0)) {
        selected.addAll(
            Field.removeHidden(reader.list(prefix), Field.findHiddenDots(reader, prefix)));
      }
    }
    return selected;
  }

  /** Returns the distinct values of each displayed field that has several. */
  static List<List<Field>> listConflicts(List<Entry> entries) {
    List<List<Field>> conflicts = new ArrayList<>();
    collectConflicts(new Field(Entries.omitPlain(entries), 0), conflicts);
    return conflicts;
  }

  private static void collectConflicts(Field map, List<List<Field>> conflicts) {
    for (Field child : map.listChildren()) {
      Field displayed = child;
      if (!child.isSingleValued()) {
        List<Field> values = removeDuplicates(child.listValues());
        if (values.size() > 1) {
          conflicts.add(values);
        }
        displayed = values.getFirst();
      }
      if (displayed.isMap()) {
        collectConflicts(displayed, conflicts);
      }
    }
  }

  private static List<Field> removeDuplicates(List<Field> values) {
    List<Field> distinct = new ArrayList<>();
    for (Field value : values) {
      boolean isDuplicate = false;
      for (Field other : distinct) {
        isDuplicate |= isSameValue(value, other);
      }
      if (!isDuplicate) {
        distinct.add(value);
      }
    }
    return distinct;
  }

  private static boolean isSameValue(Field left, Field right) {
    if (left.getKind() != right.getKind()) {
      return false;
    }
    return left.getKind() == EntryKey.REGISTER
        ? left.entries().getFirst().hasSameValue(right.entries().getFirst())
        : Arrays.equals(encode(left), encode(right));
  }

  private static byte[] encode(Field value) {
    var writer = new RecordBodyWriter(Segments.estimateSize(value.entries()));
    writer.writeName("");
    writeValue(value, writer);
    writer.endFields();
    return writer.finish(false);
  }

  /** Copies the plain entries of a whole record, and decodes only the runs between them. */
  private static void writeFields(Segment segment, RecordBodyWriter writer) {
    int index = 0;
    while (index < segment.size()) {
      int runLength = Long.numberOfTrailingZeros(segment.getPlainEntries() >>> index);
      if (runLength > 0) {
        int end = Math.min(segment.size(), index + runLength);
        writeMembers(new Field(segment.subList(index, end), 0), writer);
        index = end;
      } else {
        int nameOffset = segment.getKeyOffset(index) + EntryKey.SHORT_NAME_OFFSET;
        int valueOffset = segment.getKeyOffset(index) + segment.getKeyLength(index);
        int valueLength = segment.getEndOffset(index++) - valueOffset;
        writer.writeName(segment.getBytes(), nameOffset, valueOffset - 1 - nameOffset);
        writer.writeEncodedValue(segment.getBytes(), valueOffset, valueLength);
      }
    }
  }

  private static void writeMembers(Field map, RecordBodyWriter writer) {
    for (Field child : map.listChildren()) {
      Entry first = child.entries().getFirst();
      int nameStart = map.pathLength() + 1;
      var name =
          new ByteReader(first.bytes(), first.offset() + nameStart, child.pathLength() - nameStart);
      int nameLength = name.readVarInt();
      writer.writeName(first.bytes(), name.position(), nameLength);
      writeValue(child.getDisplayedValue(), writer);
    }
  }

  private static void writeValue(Field value, RecordBodyWriter writer) {
    switch (value.getKind()) {
      case EntryKey.REGISTER -> writeStoredValue(value.entries().getFirst(), writer);
      case EntryKey.COUNTER -> writer.writeCounter(Counters.getValue(value.entries()));
      case EntryKey.ELEMENT -> writeElements(value.entries(), writer);
      default -> {
        writer.beginObject();
        writeMembers(value, writer);
        writer.end();
      }
    }
  }

  private static void writeElements(List<Entry> entries, RecordBodyWriter writer) {
    writer.beginSet();
    var string = new ByteWriter();
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      // Of concurrent adds of one element, the highest dot supplies a number's text.
      if (index + 1 < entries.size() && entries.get(index + 1).compareKey(entry) == 0) {
        continue;
      }
      if (entry.valueLength() > 0) {
        writeStoredValue(entry, writer);
      } else {
        string.truncate(0);
        TermCodec.transcodeString(entry.readKeySuffix(), string);
        writer.writeEncodedValue(string.array(), 0, string.size());
      }
    }
    writer.end();
  }

  private static void writeStoredValue(Entry entry, RecordBodyWriter writer) {
    writer.writeEncodedValue(
        entry.bytes(), entry.offset() + entry.keyLength(), entry.valueLength());
  }

  /** While a site is being added, its writes can be relayed to a node that lacks its name. */
  private static String getSiteName(List<String> siteNames, int site) {
    return site < siteNames.size() ? siteNames.get(site) : "#" + site;
  }
}

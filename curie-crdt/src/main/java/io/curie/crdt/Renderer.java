package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordBodyWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts a record's entries to one encoded {@link io.curie.protocol.RecordBody}. */
final class Renderer {
  private final RecordBodyWriter writer;

  /** The distinct values of each displayed field that has several. */
  private final List<List<Field>> conflicts = new ArrayList<>();

  private boolean collectsConflicts;

  Renderer(int expectedBytes, boolean hasConflicts) {
    writer = new RecordBodyWriter(Math.max(256, hasConflicts ? 2 * expectedBytes : expectedBytes));
    collectsConflicts = hasConflicts;
  }

  /** Returns bytes that are equal for single-valued fields that display the same value. */
  static byte[] encodeValue(Field value) {
    var renderer = new Renderer(0, false);
    renderer.writer.writeName("");
    renderer.writeValue(value);
    return renderer.finish(null, List.of());
  }

  /** Copies the plain entries, and decodes only the runs between them. */
  void writeAllFields(EntryReader reader, boolean hasOrphanFloors) {
    List<Entry> run = new ArrayList<>();
    for (int segmentIndex = 0; segmentIndex < reader.getSegmentCount(); segmentIndex++) {
      Segment segment = reader.getSegment(segmentIndex);
      long plain = reader.getPlainEntries(segmentIndex);
      for (int index = 0; index < segment.size(); index++) {
        if ((plain >>> index & 1) == 0) {
          run.add(segment.get(index));
        } else {
          run = writeRun(run, hasOrphanFloors);
          writePlainEntry(segment, index);
        }
      }
    }
    writeRun(run, hasOrphanFloors);
  }

  void writeFields(EntryReader reader, List<FieldPath> paths) {
    writeMembers(new Field(selectFields(reader, paths), 0));
  }

  /** The {@code survivingEdit} is null unless the record was deleted concurrently. */
  byte[] finish(@Nullable Stamp survivingEdit, List<String> siteNames) {
    writer.endFields();
    collectsConflicts = false;
    List<String> candidateIds = new ArrayList<>();
    for (List<Field> values : conflicts) {
      writer.beginConflict(values.getFirst().getPath());
      for (Field value : values) {
        candidateIds.add(value.getId());
        Stamp stamp = value.getStamp();
        writer.beginCandidate(
            getSiteName(siteNames, Actor.getSite(stamp.dot().actor())), stamp.timestampMillis());
        writeValue(value);
      }
      writer.endConflict();
    }
    if (survivingEdit == null) {
      return writer.finish(false, candidateIds, null);
    }
    String site = getSiteName(siteNames, Actor.getSite(survivingEdit.dot().actor()));
    return writer.finish(
        true, candidateIds, new RecordBody.SurvivingEdit(site, survivingEdit.timestampMillis()));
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

  /** Writes the fields of {@code run}, and returns an empty list for the next run. */
  private List<Entry> writeRun(List<Entry> run, boolean hasOrphanFloors) {
    if (run.isEmpty()) {
      return run;
    }
    writeMembers(new Field(hasOrphanFloors ? Entries.removeOrphanFloors(run, _ -> true) : run, 0));
    return new ArrayList<>();
  }

  private void writePlainEntry(Segment segment, int index) {
    int nameOffset = segment.getKeyOffset(index) + EntryKey.SHORT_NAME_OFFSET;
    int valueOffset = segment.getKeyOffset(index) + segment.getKeyLength(index);
    writer.writeName(segment.getBytes(), nameOffset, valueOffset - 1 - nameOffset);
    writer.writeEncodedValue(
        segment.getBytes(), valueOffset, segment.getEndOffset(index) - valueOffset);
  }

  private Field selectDisplayedValue(Field field) {
    if (!collectsConflicts || field.isSingleValued()) {
      return field.getDisplayedValue();
    }
    List<Field> values = field.listDistinctValues();
    if (values.size() > 1) {
      conflicts.add(values);
    }
    return values.getFirst();
  }

  private void writeMembers(Field map) {
    for (Field child : map.listChildren()) {
      Entry first = child.entries().getFirst();
      int nameStart = map.pathLength() + 1;
      var name =
          new ByteReader(first.bytes(), first.offset() + nameStart, child.pathLength() - nameStart);
      int nameLength = name.readVarInt();
      writer.writeName(first.bytes(), name.position(), nameLength);
      writeValue(selectDisplayedValue(child));
    }
  }

  private void writeValue(Field value) {
    switch (value.getKind()) {
      case EntryKey.REGISTER -> writeStoredValue(value.entries().getFirst());
      case EntryKey.COUNTER -> writer.writeCounter(Counters.getValue(value.entries()));
      case EntryKey.ELEMENT -> writeElements(value.entries());
      default -> {
        writer.beginObject();
        writeMembers(value);
        writer.end();
      }
    }
  }

  private void writeElements(List<Entry> entries) {
    writer.beginSet();
    var string = new ByteWriter();
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      // Of concurrent adds of one element, the highest dot supplies a number's text.
      if (index + 1 < entries.size() && entries.get(index + 1).compareKey(entry) == 0) {
        continue;
      }
      if (entry.valueLength() > 0) {
        writeStoredValue(entry);
      } else {
        string.truncate(0);
        TermCodec.transcodeString(entry.readKeySuffix(), string);
        writer.writeEncodedValue(string.array(), 0, string.size());
      }
    }
    writer.end();
  }

  private void writeStoredValue(Entry entry) {
    writer.writeEncodedValue(
        entry.bytes(), entry.offset() + entry.keyLength(), entry.valueLength());
  }

  /** While a site is being added, its writes can be relayed to a node that lacks its name. */
  private static String getSiteName(List<String> siteNames, int site) {
    return site < siteNames.size() ? siteNames.get(site) : "#" + site;
  }
}

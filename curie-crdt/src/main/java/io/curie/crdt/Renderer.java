package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordBodyWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts a record's entries to one encoded {@link io.curie.protocol.RecordBody}. */
final class Renderer {
  /**
   * A displayed field with several distinct values.
   *
   * @param isNested whether it is inside the displayed value of another conflict
   */
  private record Conflict(Field field, List<Field> values, boolean isNested) {}

  private final CrdtRecord record;
  private final RecordBodyWriter writer;
  private final List<Conflict> conflicts = new ArrayList<>();

  /**
   * Each object of a conflict repeats the shared leaves, and each nested conflict repeats a part of
   * its ancestor. Beyond this size, an object omits what an earlier value in the list has.
   */
  private long repeatableBytes = Limits.MAX_RECORD_BYTES;

  /** The {@link io.curie.protocol.RecordContent#sharedPaths}. */
  private final List<FieldPath> sharedPaths = new ArrayList<>();

  /** The last abbreviated conflict that is not inside another one. */
  private @Nullable FieldPath abbreviatedPath;

  private int conflictDepth;

  private boolean collectsConflicts;

  /** Replaces the content of {@code buffer}. */
  Renderer(CrdtRecord record, ByteWriter buffer) {
    this.record = record;
    writer = new RecordBodyWriter(buffer);
    collectsConflicts = record.hasConflicts();
  }

  /** Returns a buffer that the body rarely outgrows. */
  static ByteWriter allocateBuffer(CrdtRecord record, @Nullable Projection fields) {
    int expectedBytes = fields == null ? record.getSizeBytes() : 0;
    return new ByteWriter(Math.max(256, record.hasConflicts() ? 2 * expectedBytes : expectedBytes));
  }

  /** See {@link CrdtRecord#render}. It may be called once. */
  byte[] render(@Nullable Projection fields, List<String> siteNames) {
    if (fields == null) {
      writeAllFields(record.openReader(), record.hasOrphanFloors());
    } else {
      writeMembers(new Field(fields.selectEntries(record.openReader()), 0));
    }
    return finish(record.hasConflicts() ? RecordFlags.findSurvivingEdit(record) : null, siteNames);
  }

  /** Makes every object of a conflict complete, whatever its size. */
  void disableAbbreviation() {
    repeatableBytes = Long.MAX_VALUE;
  }

  /** Copies the plain entries, and decodes only the runs between them. */
  private void writeAllFields(EntryReader reader, boolean hasOrphanFloors) {
    List<Entry> run = new ArrayList<>();
    for (int segmentIndex = 0; segmentIndex < reader.getSegmentCount(); segmentIndex++) {
      Segment segment = reader.getSegment(segmentIndex);
      long plain = reader.getPlainEntries(segmentIndex);
      List<Entry> others = segment.selectNonPlain(plain);
      for (int index = 0, otherIndex = 0; index < segment.size(); index++) {
        if ((plain >>> index & 1) == 0) {
          run.add(others.get(otherIndex++));
        } else {
          run = writeRun(run, hasOrphanFloors);
          writePlainEntry(segment, index);
        }
      }
    }
    writeRun(run, hasOrphanFloors);
  }

  /** The {@code survivingEdit} is null unless the record was deleted concurrently. */
  private byte[] finish(@Nullable Stamp survivingEdit, List<String> siteNames) {
    writer.endFields();
    collectsConflicts = false;
    List<String> candidateIds = new ArrayList<>();
    for (Conflict conflict : conflicts) {
      writer.beginConflict(conflict.field.getPath());
      for (Field value : listCandidates(conflict)) {
        candidateIds.add(ValueIds.formatId(value));
        Stamp stamp = value.getStamp();
        writer.beginCandidate(
            getSiteName(siteNames, Actor.getSite(stamp.dot().actor())), stamp.getTimeMillis());
        writeValue(value);
      }
      writer.endConflict();
    }
    RecordBody.SurvivingEdit edit =
        survivingEdit == null
            ? null
            : new RecordBody.SurvivingEdit(
                getSiteName(siteNames, Actor.getSite(survivingEdit.dot().actor())),
                survivingEdit.getTimeMillis());
    return writer.finish(edit != null, candidateIds, edit, sharedPaths);
  }

  private List<Field> listCandidates(Conflict conflict) {
    if (conflict.field.getKind() != EntryKey.MARKER) {
      return conflict.values;
    }
    var maps = ConcurrentObjects.of(conflict.field);
    Field displayed = maps.getDisplayedValue();
    long objectCount = conflict.values.stream().filter(Field::isMap).count();
    long repeatedBytes =
        (objectCount - 1) * Segments.getLength(maps.shared().entries())
            + (conflict.isNested ? Segments.getLength(displayed.entries()) : 0);

    List<Field> candidates = new ArrayList<>(conflict.values);
    candidates.set(0, displayed);
    if (repeatedBytes <= repeatableBytes) {
      repeatableBytes -= repeatedBytes;
      candidates.subList(1, (int) objectCount).replaceAll(maps::getListedValue);
      return candidates;
    }
    if (conflict.isNested) {
      candidates.set(0, new Field(displayed.entries().subList(0, 1), displayed.pathLength()));
    }
    if (abbreviatedPath == null || !displayed.getPath().startsWith(abbreviatedPath)) {
      abbreviatedPath = displayed.getPath();
      addSharedPaths(displayed, displayed.getStamp());
    }
    return candidates;
  }

  /**
   * Adds the displayed registers and objects in {@code map} that are not from {@code objectStamp}.
   */
  private void addSharedPaths(Field map, Stamp objectStamp) {
    for (Field child : map.listChildren()) {
      Field value = child.getDisplayedValue();
      boolean isObject = value.getKind() == EntryKey.MARKER;
      if (isObject || value.getKind() == EntryKey.REGISTER) {
        List<Field> equalValues =
            child.isSingleValued() ? List.of(child) : child.groupValues().getFirst();
        if (equalValues.stream().anyMatch(equal -> !equal.getStamp().equals(objectStamp))) {
          sharedPaths.add(child.getPath());
        }
      }
      if (value.isMap()) {
        addSharedPaths(value, isObject ? value.getStamp() : objectStamp);
      }
    }
  }

  /** Writes the fields of {@code run}, and returns an empty list for the next run. */
  private List<Entry> writeRun(List<Entry> run, boolean hasOrphanFloors) {
    if (run.isEmpty()) {
      return run;
    }
    writeMembers(new Field(hasOrphanFloors ? Entries.removeOrphanFloors(run) : run, 0));
    return new ArrayList<>();
  }

  private void writePlainEntry(Segment segment, int index) {
    int nameOffset = segment.getKeyOffset(index) + EntryKey.SHORT_NAME_OFFSET;
    int valueOffset = segment.getKeyOffset(index) + segment.getKeyLength(index);
    writer.writeName(segment.getBytes(), nameOffset, valueOffset - 1 - nameOffset);
    writer.writeEncodedValue(
        segment.getBytes(), valueOffset, segment.getEndOffset(index) - valueOffset);
  }

  private void writeDisplayedValue(Field field) {
    int outerDepth = conflictDepth;
    if (collectsConflicts && !field.isSingleValued()) {
      List<Field> values = field.listDistinctValues();
      if (values.size() > 1) {
        conflicts.add(new Conflict(field, values, conflictDepth > 0));
        conflictDepth++;
      }
    }
    writeValue(field.getDisplayedValue());
    conflictDepth = outerDepth;
  }

  private void writeMembers(Field map) {
    for (Field child : map.listChildren()) {
      Entry first = child.entries().getFirst();
      int nameStart = map.pathLength() + 1;
      var name =
          new ByteReader(first.bytes(), first.offset() + nameStart, child.pathLength() - nameStart);
      int nameLength = name.readVarInt();
      writer.writeName(first.bytes(), name.position(), nameLength);
      writeDisplayedValue(child);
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

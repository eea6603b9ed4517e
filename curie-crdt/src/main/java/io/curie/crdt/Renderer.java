package io.curie.crdt;

import com.google.common.collect.Iterables;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordBodyWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts a record's entries to one encoded {@link io.curie.protocol.RecordBody}. */
final class Renderer extends FieldVisitor {
  private sealed interface Conflict {}

  /** The top-level registers of a conflict, one for each distinct value, from the latest. */
  private record RegisterConflict(Fragment fragment, int[] indexes) implements Conflict {}

  /**
   * A displayed field with several distinct values.
   *
   * @param isNested whether it is inside the displayed value of another conflict
   */
  private record FieldConflict(Field field, List<Field> values, boolean isNested)
      implements Conflict {}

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

  private @Nullable ByteWriter elementBuffer;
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
      visitFields(record.openReader(), record.hasOrphanFloors());
    } else {
      writeMembers(new Field(fields.selectEntries(record.openReader()), 0));
    }
    return finish(record.hasConflicts() ? RecordFlags.findSurvivingEdit(record) : null, siteNames);
  }

  /** Makes every object of a conflict complete, whatever its size. */
  void disableAbbreviation() {
    repeatableBytes = Long.MAX_VALUE;
  }

  @Override
  void visitRegisters(Fragment fragment, int start, int end) {
    writeName(fragment, start);
    writeStoredValue(fragment, fragment.findLatest(start, end));
    if (end - start > 1 && collectsConflicts) {
      int[] indexes = listDistinctRegisters(fragment, start, end);
      if (indexes.length > 1) {
        conflicts.add(new RegisterConflict(fragment, indexes));
      }
    }
  }

  @Override
  void visitElements(Fragment fragment, int start, int end) {
    writeName(fragment, start);
    writer.beginSet();
    int termOffset = fragment.getShortPathLength(start) + 1;
    for (int index = start; index < end; index++) {
      if (index + 1 == end || !fragment.hasSameKey(index, index + 1)) {
        writeElement(
            fragment.getBytes(),
            fragment.getKeyOffset(index) + termOffset,
            fragment.getValueOffset(index),
            fragment.getEndOffset(index));
      }
    }
    writer.end();
  }

  @Override
  void visitIncrements(Fragment fragment, int start, int end) {
    writeName(fragment, start);
    writer.writeCounter(Counters.sumSmallTotals(fragment, start, end));
  }

  @Override
  void visitMembers(Field root) {
    writeMembers(root);
  }

  /** Like {@link Field#listDistinctValues}, for the registers in [start, end). */
  private static int[] listDistinctRegisters(Fragment fragment, int start, int end) {
    var indexes = new int[end - start];
    for (int index = start; index < end; index++) {
      int position = index - start;
      for (; position > 0 && fragment.compareStamps(indexes[position - 1], index) < 0; position--) {
        indexes[position] = indexes[position - 1];
      }
      indexes[position] = index;
    }
    int count = 0;
    for (int index : indexes) {
      int equalPosition = 0;
      while (equalPosition < count && !fragment.hasSameValue(indexes[equalPosition], index)) {
        equalPosition++;
      }
      if (equalPosition == count) {
        indexes[count++] = index;
      }
    }
    return count == indexes.length ? indexes : Arrays.copyOf(indexes, count);
  }

  /** The {@code survivingEdit} is null unless the record was deleted concurrently. */
  private byte[] finish(@Nullable Stamp survivingEdit, List<String> siteNames) {
    writer.endFields();
    collectsConflicts = false;
    List<String> candidateIds = new ArrayList<>();
    for (Conflict conflict : conflicts) {
      if (conflict instanceof RegisterConflict(Fragment fragment, int[] indexes)) {
        writer.beginConflict(
            fragment.getBytes(),
            fragment.getKeyOffset(indexes[0]) + EntryKey.SHORT_NAME_OFFSET,
            fragment.getShortPathLength(indexes[0]) - EntryKey.SHORT_NAME_OFFSET);
        for (int index : indexes) {
          Stamp stamp = fragment.getStamp(index);
          candidateIds.add(ValueIds.formatId(fragment, index, stamp));
          beginCandidate(stamp, siteNames);
          writeStoredValue(fragment, index);
        }
      } else if (conflict instanceof FieldConflict fieldConflict) {
        writer.beginConflict(fieldConflict.field.getPath());
        for (Field value : listCandidates(fieldConflict)) {
          candidateIds.add(ValueIds.formatId(value));
          beginCandidate(value.getStamp(), siteNames);
          writeValue(value);
        }
      }
      writer.endConflict();
    }
    RecordBody.SurvivingEdit edit =
        survivingEdit == null
            ? null
            : new RecordBody.SurvivingEdit(
                Actor.getSiteName(siteNames, survivingEdit.dot().actor()),
                survivingEdit.getTimeMillis());
    return writer.finish(edit != null, candidateIds, edit, sharedPaths);
  }

  private void beginCandidate(Stamp stamp, List<String> siteNames) {
    writer.beginCandidate(Actor.getSiteName(siteNames, stamp.dot().actor()), stamp.getTimeMillis());
  }

  private List<Field> listCandidates(FieldConflict conflict) {
    if (!conflict.field.hasObjects()) {
      return conflict.values;
    }
    var maps = ConcurrentObjects.of(conflict.field);
    Field displayed = maps.getDisplayedValue();
    long objectCount = conflict.values.stream().filter(Field::isMap).count();
    long repeatedBytes =
        (objectCount - 1) * Fragments.getLength(maps.shared().entries())
            + (conflict.isNested ? Fragments.getLength(displayed.entries()) : 0);

    List<Field> candidates = new ArrayList<>(conflict.values);
    int start = Iterables.indexOf(candidates, Field::isMap);
    List<Field> objects = candidates.subList(start, start + (int) objectCount);
    objects.set(0, displayed);
    if (repeatedBytes <= repeatableBytes) {
      repeatableBytes -= repeatedBytes;
      objects.subList(1, objects.size()).replaceAll(maps::getListedValue);
      return candidates;
    }
    if (conflict.isNested && start == 0) {
      objects.set(0, new Field(displayed.entries().subList(0, 1), displayed.pathLength()));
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

  private void writeName(Fragment fragment, int index) {
    writer.writeName(
        fragment.getBytes(),
        fragment.getKeyOffset(index) + EntryKey.SHORT_NAME_OFFSET,
        fragment.getShortPathLength(index) - EntryKey.SHORT_NAME_OFFSET);
  }

  private void writeDisplayedValue(Field field) {
    int outerDepth = conflictDepth;
    if (collectsConflicts && !field.isSingleValued()) {
      List<Field> values = field.listDistinctValues();
      if (values.size() > 1) {
        conflicts.add(new FieldConflict(field, values, conflictDepth > 0));
        for (Field hidden : field.listHiddenConflicts()) {
          conflicts.add(
              new FieldConflict(hidden, hidden.listDistinctValues(), /* isNested= */ true));
        }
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

  /** Of concurrent adds of one element, the highest dot supplies a number's text. */
  private void writeElements(List<Entry> entries) {
    writer.beginSet();
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (index + 1 == entries.size() || entries.get(index + 1).compareKey(entry) != 0) {
        int offset = entry.offset();
        writeElement(
            entry.bytes(),
            offset + entry.pathLength() + 1,
            offset + entry.keyLength(),
            offset + entry.getLength());
      }
    }
    writer.end();
  }

  /** A string has no stored value, because the term that ends its key holds it. */
  private void writeElement(byte[] bytes, int termOffset, int valueOffset, int endOffset) {
    if (endOffset > valueOffset) {
      writer.writeEncodedValue(bytes, valueOffset, endOffset - valueOffset);
      return;
    }
    if (elementBuffer == null) {
      elementBuffer = new ByteWriter();
    }
    elementBuffer.truncate(0);
    TermCodec.transcodeString(bytes, termOffset, valueOffset - termOffset, elementBuffer);
    writer.writeEncodedValue(elementBuffer.array(), 0, elementBuffer.size());
  }

  private void writeStoredValue(Entry entry) {
    writer.writeEncodedValue(
        entry.bytes(), entry.offset() + entry.keyLength(), entry.valueLength());
  }

  private void writeStoredValue(Fragment fragment, int index) {
    int offset = fragment.getValueOffset(index);
    writer.writeEncodedValue(fragment.getBytes(), offset, fragment.getEndOffset(index) - offset);
  }
}

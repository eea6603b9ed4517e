package io.curie.crdt;

import java.util.ArrayList;
import java.util.List;

/**
 * Visits all top-level fields of a record in order. A field that lies in one segment and has a
 * single kind of its {@link SegmentShape} is passed as the range [start, end) of that segment, so
 * that no {@link Entry} is decoded. That covers nearly all fields of ordinary records.
 */
abstract class FieldVisitor {
  abstract void visitRegisters(Segment segment, int start, int end);

  abstract void visitElements(Segment segment, int start, int end);

  abstract void visitIncrements(Segment segment, int start, int end);

  /** Visits consecutive fields of any other form, which are the members of {@code root}. */
  abstract void visitMembers(Field root);

  /** Returns true to skip the remaining segments. */
  boolean isFull() {
    return false;
  }

  final void visitFields(EntryReader reader, boolean hasOrphanFloors) {
    List<Entry> others = null;
    boolean continuesField = false;
    for (int segmentIndex = 0;
        segmentIndex < reader.getSegmentCount() && !isFull();
        segmentIndex++) {
      Segment segment = reader.getSegment(segmentIndex);
      SegmentShape shape = segment.getShape();
      boolean isFieldContinued = reader.isLastFieldContinued(segmentIndex);
      for (int start = 0, end; start < segment.size(); start = end) {
        end = shape.findFieldEnd(start, segment.size());
        long field = (-1L >>> (Long.SIZE - (end - start))) << start;
        boolean isWhole =
            !(continuesField && start == 0) && !(isFieldContinued && end == segment.size());
        long kind = selectKind(shape, field);
        if (isWhole && kind != 0) {
          if (others != null) {
            visitOthers(others, hasOrphanFloors);
            others = null;
          }
          visitField(segment, kind, start, end);
        } else if (segment.getBytes()[segment.getKeyOffset(start)] == EntryKey.CHILD) {
          others = others == null ? new ArrayList<>() : others;
          for (int index = start; index < end; index++) {
            others.add(segment.get(index));
          }
        }
      }
      continuesField = isFieldContinued;
    }
    if (others != null && !isFull()) {
      visitOthers(others, hasOrphanFloors);
    }
  }

  /** Returns the component of {@code shape} that has all entries of {@code field}, or 0. */
  private static long selectKind(SegmentShape shape, long field) {
    if ((field & ~shape.registers()) == 0) {
      return shape.registers();
    }
    if ((field & ~shape.elements()) == 0) {
      return shape.elements();
    }
    return (field & ~shape.increments()) == 0 ? shape.increments() : 0;
  }

  private void visitField(Segment segment, long kind, int start, int end) {
    if (kind == segment.getShape().registers()) {
      visitRegisters(segment, start, end);
    } else if (kind == segment.getShape().elements()) {
      visitElements(segment, start, end);
    } else {
      visitIncrements(segment, start, end);
    }
  }

  private void visitOthers(List<Entry> entries, boolean hasOrphanFloors) {
    visitMembers(new Field(hasOrphanFloors ? Entries.removeOrphanFloors(entries) : entries, 0));
  }
}

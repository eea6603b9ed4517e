package io.curie.crdt;

import java.util.ArrayList;
import java.util.List;

/**
 * Visits all top-level fields of a record in order. A field that lies in one fragment and has a
 * single kind of its {@link FragmentShape} is passed as the range [start, end) of that fragment, so
 * that no {@link Entry} is decoded. That covers nearly all fields of ordinary records.
 */
abstract class FieldVisitor {
  abstract void visitRegisters(Fragment fragment, int start, int end);

  abstract void visitElements(Fragment fragment, int start, int end);

  abstract void visitIncrements(Fragment fragment, int start, int end);

  /** Visits consecutive fields of any other form, which are the members of {@code root}. */
  abstract void visitMembers(Field root);

  /** Returns true to skip the remaining fragments. */
  boolean isFull() {
    return false;
  }

  final void visitFields(EntryReader reader, boolean hasOrphanFloors) {
    List<Entry> others = null;
    boolean continuesField = false;
    for (int fragmentIndex = 0;
        fragmentIndex < reader.getFragmentCount() && !isFull();
        fragmentIndex++) {
      Fragment fragment = reader.getFragment(fragmentIndex);
      FragmentShape shape = fragment.getShape();
      boolean isFieldContinued = reader.isLastFieldContinued(fragmentIndex);
      for (int start = 0, end; start < fragment.size(); start = end) {
        end = shape.findFieldEnd(start, fragment.size());
        long field = (-1L >>> (Long.SIZE - (end - start))) << start;
        boolean isWhole =
            !(continuesField && start == 0) && !(isFieldContinued && end == fragment.size());
        long kind = selectKind(shape, field);
        if (isWhole && kind != 0) {
          if (others != null) {
            visitOthers(others, hasOrphanFloors);
            others = null;
          }
          visitField(fragment, kind, start, end);
        } else if (fragment.getBytes()[fragment.getKeyOffset(start)] == EntryKey.CHILD) {
          others = others == null ? new ArrayList<>() : others;
          for (int index = start; index < end; index++) {
            others.add(fragment.get(index));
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
  private static long selectKind(FragmentShape shape, long field) {
    if ((field & ~shape.registers()) == 0) {
      return shape.registers();
    }
    if ((field & ~shape.elements()) == 0) {
      return shape.elements();
    }
    return (field & ~shape.increments()) == 0 ? shape.increments() : 0;
  }

  private void visitField(Fragment fragment, long kind, int start, int end) {
    if (kind == fragment.getShape().registers()) {
      visitRegisters(fragment, start, end);
    } else if (kind == fragment.getShape().elements()) {
      visitElements(fragment, start, end);
    } else {
      visitIncrements(fragment, start, end);
    }
  }

  private void visitOthers(List<Entry> entries, boolean hasOrphanFloors) {
    visitMembers(new Field(hasOrphanFloors ? Entries.removeOrphanFloors(entries) : entries, 0));
  }
}

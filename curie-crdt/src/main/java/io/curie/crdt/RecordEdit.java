package io.curie.crdt;

import org.jspecify.annotations.Nullable;

/**
 * Applies a sequence of deltas to a record. Consecutive ordinary deltas share one {@link
 * EntryEditor}, so each fragment is parsed and encoded once for all of them.
 */
final class RecordEdit {
  private final SlotTablePool pool;

  /** The last version that was encoded. */
  private CrdtRecord record;

  private SuppressedEntries suppressed;

  /** The visible entries, unless they are those of {@link #record}. */
  private @Nullable EntryEditor editor;

  /** The frontier that belongs to {@link #editor}. */
  private VersionVector frontier = VersionVector.EMPTY;

  private long fieldMask;

  RecordEdit(CrdtRecord record, SlotTablePool pool) {
    this.pool = pool;
    this.record = record;
    suppressed = record.getSuppressedEntries();
  }

  void applyDelta(Delta delta) {
    if (delta.isEmpty() || delta.isHistory() || (record.isErased() && !delta.isErasure())) {
      return;
    }
    if (needsRewrite(delta)) {
      setRecord(finish(null).rewrite(delta), delta);
      return;
    }
    EntryEditor entries = editor == null ? openEditor() : editor;
    if (entries.applyDelta(delta)) {
      editor = entries;
      frontier = frontier.including(delta.getDot());
      fieldMask |= record.isEmpty() ? -1 : delta.getFieldMask();
      if (entries.needsEncoding()) {
        finish(null);
      }
    } else if (editor == null) {
      entries.releaseTables(pool);
    }
  }

  /** Returns the result, which may borrow {@code output}. */
  CrdtRecord finish(@Nullable RecordBuffer output) {
    if (editor instanceof SlotTable table) {
      record = record.createSuccessor(frontier, table, suppressed, fieldMask, output);
    } else if (editor instanceof FragmentListEdit edit) {
      record = record.replaceFragments(frontier, edit.finish(), suppressed, fieldMask);
    }
    if (editor != null) {
      editor.releaseTables(pool);
      editor = null;
    }
    return record;
  }

  /** Returns the union of the field masks of the deltas that had an effect. */
  long getFieldMask() {
    return fieldMask;
  }

  private boolean needsRewrite(Delta delta) {
    FragmentList list = record.getFragmentList();
    return delta.isErasure()
        || delta.hasKind(EntryKey.RESOLUTION)
        || (list != null && !isEditable(list, delta))
        || (!suppressed.isEmpty()
            && (record.openReader().getFragmentCount() == 0 || suppressed.mayChangeWith(delta)));
  }

  /** Fragments refer to actors by their index in the frontier, so a new actor rewrites them all. */
  private boolean isEditable(FragmentList list, Delta delta) {
    return record.getFrontier().indexOf(delta.getDot().actor()) >= 0
        && delta.getKeyCount() <= Math.max(Fragment.MAX_ENTRY_COUNT, list.getEntryCount() / 4);
  }

  private EntryEditor openEditor() {
    EntryReader reader = record.openReader();
    FragmentList list = record.getFragmentList();
    frontier = reader.getActors();
    if (list != null) {
      return new FragmentListEdit(list, reader, pool);
    }
    Fragment source = reader.getFragmentCount() == 0 ? Fragment.EMPTY : reader.getFragment(0);
    return pool.openTable(source, /* tracksFlags= */ true);
  }

  private void setRecord(CrdtRecord result, Delta delta) {
    if (!result.equals(record)) {
      record = result;
      suppressed = result.getSuppressedEntries();
      fieldMask |= delta.getFieldMask();
    }
  }
}

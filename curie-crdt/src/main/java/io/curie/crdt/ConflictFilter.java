package io.curie.crdt;

import io.curie.protocol.FieldPath;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Selects the records with a conflict in one field, its ancestors or its descendants. */
public final class ConflictFilter implements Predicate<CrdtRecord> {
  private final byte[] path;

  public ConflictFilter(FieldPath field) {
    path = EntryKey.encodePath(field);
  }

  @Override
  public boolean test(CrdtRecord record) {
    if (!record.hasConflicts()) {
      return false;
    }
    var hiddenObjects = new HiddenObjects(record.openReader());
    for (int length = EntryKey.skipName(path, 0); ; length = EntryKey.skipName(path, length)) {
      List<Entry> entries = hiddenObjects.listVisibleEntries(Arrays.copyOf(path, length));
      if (entries.isEmpty()) {
        return false;
      }
      var field = new Field(entries, length);
      if (!field.isSingleValued() && field.listDistinctValues().size() > 1) {
        return true;
      }
      if (length == path.length) {
        return field.isMap() && field.getDisplayedValue().hasNestedConflict();
      }
    }
  }
}

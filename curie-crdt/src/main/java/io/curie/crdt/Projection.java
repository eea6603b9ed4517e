package io.curie.crdt;

import io.curie.protocol.FieldPath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields that a read selects, prepared once for all of its records. Fields that a record lacks
 * cost almost nothing. Immutable.
 */
public final class Projection {
  /** Sorted; none is a prefix of another. */
  private final List<byte[]> paths = new ArrayList<>();

  Projection(List<FieldPath> fields) {
    List<byte[]> sorted = new ArrayList<>(fields.size());
    fields.forEach(field -> sorted.add(EntryKey.encodePath(field)));
    sorted.sort(Arrays::compareUnsigned);
    for (byte[] path : sorted) {
      if (paths.isEmpty() || !startsWith(path, paths.getLast())) {
        paths.add(path);
      }
    }
  }

  /** Returns null, which selects the whole record, if {@code fields} is null or empty. */
  public static @Nullable Projection of(@Nullable List<FieldPath> fields) {
    return fields == null || fields.isEmpty() ? null : new Projection(fields);
  }

  /** Returns the selected path that equals {@code path} or is its ancestor, if there is one. */
  byte @Nullable [] findSelectingPath(byte[] path) {
    int index = Collections.binarySearch(paths, path, Arrays::compareUnsigned);
    int floorIndex = index >= 0 ? index : -index - 2;
    return floorIndex >= 0 && startsWith(path, paths.get(floorIndex))
        ? paths.get(floorIndex)
        : null;
  }

  /** Returns the displayed entries of the fields and their descendants. */
  List<Entry> selectEntries(EntryReader reader) {
    var hiddenObjects = new HiddenObjects(reader);
    List<Entry> selected = new ArrayList<>();
    for (byte[] path : listPresentPaths(reader)) {
      selected.addAll(hiddenObjects.listVisibleEntries(path));
    }
    return selected;
  }

  /** Returns the selected paths that have an entry, which may be in a hidden object. */
  List<byte[]> listPresentPaths(EntryReader reader) {
    List<byte[]> selected = new ArrayList<>();
    int index = 0;
    while (index < paths.size()) {
      Entry next = reader.scan(paths.get(index), _ -> false);
      if (next == null) {
        break;
      }
      if (!next.startsWith(paths.get(index))) {
        index = findLastPathBefore(next);
      }
      if (next.startsWith(paths.get(index))) {
        selected.add(paths.get(index));
      }
      index++;
    }
    return selected;
  }

  /** A key ends with a kind, so it equals no path, and the search returns its insertion point. */
  private int findLastPathBefore(Entry entry) {
    byte[] key = entry.copyPrefix(entry.pathLength() + 1);
    return -Collections.binarySearch(paths, key, Arrays::compareUnsigned) - 2;
  }

  private static boolean startsWith(byte[] path, byte[] prefix) {
    return prefix.length <= path.length
        && Arrays.equals(path, 0, prefix.length, prefix, 0, prefix.length);
  }
}

package io.curie.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Finds the ancestors and descendants of a path, mostly in {@link RecordContent#fields}. */
public final class FieldPaths {
  private FieldPaths() {}

  /** Returns the ancestors of {@code path}, the outermost first, and then {@code path}. */
  public static List<FieldPath> listPrefixes(FieldPath path) {
    List<FieldPath> prefixes = new ArrayList<>();
    for (int length = 1; length < path.segments().size(); length++) {
      prefixes.add(new FieldPath(path.segments().subList(0, length)));
    }
    prefixes.add(path);
    return prefixes;
  }

  public static boolean startsWithAny(FieldPath path, Set<FieldPath> prefixes) {
    return !prefixes.isEmpty() && listPrefixes(path).stream().anyMatch(prefixes::contains);
  }

  /** Throws unless every field that has descendants is in conflict. */
  public static void checkNesting(SortedMap<FieldPath, List<TypedValue>> fields) {
    FieldPath leaf = null;
    for (Map.Entry<FieldPath, List<TypedValue>> field : fields.entrySet()) {
      if (leaf != null && field.getKey().startsWith(leaf)) {
        throw CurieException.invalidRequest(
            "both %s and its nested field %s have a value; remove one of them"
                .formatted(leaf, field.getKey()));
      }
      leaf = field.getValue().size() == 1 ? field.getKey() : null;
    }
  }

  /** Returns a view of the entries at {@code root} and below it. */
  public static <T> SortedMap<FieldPath, T> getSubtree(
      SortedMap<FieldPath, T> fields, FieldPath root) {
    List<String> nextSibling = new ArrayList<>(root.segments());
    int lastIndex = nextSibling.size() - 1;
    nextSibling.set(lastIndex, nextSibling.get(lastIndex) + '\0');
    return fields.subMap(root, new FieldPath(nextSibling));
  }

  /** Returns the entries that a write of {@code path} affects: at it, above it and below it. */
  public static <T> SortedMap<FieldPath, T> findOverlap(
      SortedMap<FieldPath, T> fields, FieldPath path) {
    SortedMap<FieldPath, T> overlap = new TreeMap<>(getSubtree(fields, path));
    for (FieldPath prefix : listPrefixes(path)) {
      T values = fields.get(prefix);
      if (values != null) {
        overlap.put(prefix, values);
      }
    }
    return overlap;
  }

  /** Returns the paths of {@code fields}, except those inside an object that is in conflict. */
  public static List<FieldPath> listRoots(SortedMap<FieldPath, ?> fields) {
    List<FieldPath> roots = new ArrayList<>();
    for (FieldPath path : fields.keySet()) {
      if (roots.isEmpty() || !path.startsWith(roots.get(roots.size() - 1))) {
        roots.add(path);
      }
    }
    return roots;
  }

  /** Returns the paths of {@code fields} and of the leaves of all their values, hidden or not. */
  public static Set<FieldPath> listAllPaths(SortedMap<FieldPath, List<TypedValue>> fields) {
    Map<FieldPath, List<TypedValue>> leaves = new TreeMap<>(fields);
    fields.forEach(
        (path, values) -> {
          for (TypedValue value : values) {
            if (value.value() instanceof Value.ObjectValue) {
              RecordContent.addLeaves(path, value, leaves);
            }
          }
        });
    return leaves.keySet();
  }
}

package io.curie.cli.transfer;

import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.TypedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;

/** Finds the ancestors and descendants of a path. */
final class FieldPaths {
  private FieldPaths() {}

  /** Returns the ancestors of {@code path}, the outermost first, and then {@code path}. */
  static List<FieldPath> listPrefixes(FieldPath path) {
    List<FieldPath> prefixes = new ArrayList<>();
    for (int length = 1; length < path.segments().size(); length++) {
      prefixes.add(new FieldPath(path.segments().subList(0, length)));
    }
    prefixes.add(path);
    return prefixes;
  }

  static boolean startsWithAny(FieldPath path, Set<FieldPath> prefixes) {
    return !prefixes.isEmpty() && listPrefixes(path).stream().anyMatch(prefixes::contains);
  }

  /** Throws unless every field that has descendants is in conflict. */
  static void checkNesting(SortedMap<FieldPath, List<TypedValue>> fields) {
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
  static <T> SortedMap<FieldPath, T> getSubtree(SortedMap<FieldPath, T> fields, FieldPath root) {
    List<String> nextSibling = new ArrayList<>(root.segments());
    nextSibling.add(nextSibling.removeLast() + '\0');
    return fields.subMap(root, new FieldPath(nextSibling));
  }
}

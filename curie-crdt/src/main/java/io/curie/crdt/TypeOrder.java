package io.curie.crdt;

import io.curie.protocol.FieldPath;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.math.BigInteger;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A copy has no event times, but they may have made its source display a later value before one of
 * another type, such as null before an object. That value is written again, to precede them.
 */
final class TypeOrder {
  private TypeOrder() {}

  /** Returns the first value of {@code kind} at {@code path}, unless the field displays it. */
  static @Nullable Field findHiddenValue(HiddenObjects hiddenObjects, byte[] path, int kind) {
    var field = new Field(hiddenObjects.listEntriesOfFirstMaps(path), path.length);
    List<Entry> entries = field.selectKind(kind);
    return entries.isEmpty() || field.getDisplayedKind() == kind
        ? null
        : new Field(entries, path.length).getDisplayedValue();
  }

  /** Displays {@code value}. The {@code delta} must {@link DeltaBuilder#advancePastOtherTypes}. */
  static void displayValue(DeltaBuilder delta, Field value) {
    Entry first = value.entries().getFirst();
    if (value.getKind() == EntryKey.COUNTER) {
      delta.startRun(first.copyPrefix(first.pathLength()), BigInteger.ZERO);
    } else {
      delta.rewrite(first);
    }
  }

  /**
   * Returns the deepest {@code paths} first, because a later member makes its map a later value.
   */
  static Collection<List<FieldPath>> groupByDepth(Collection<FieldPath> paths) {
    return paths.stream()
        .collect(
            Collectors.groupingBy(
                path -> -path.segments().size(), TreeMap::new, Collectors.toList()))
        .values();
  }

  static int getKind(TypedValue typed) {
    return typed.value() instanceof Value.ObjectValue ? EntryKey.CHILD : getLeafKind(typed.type());
  }

  static int getLeafKind(TypedValue.Type type) {
    return switch (type) {
      case SET -> EntryKey.ELEMENT;
      case COUNTER -> EntryKey.COUNTER;
      case PLAIN -> EntryKey.REGISTER;
    };
  }
}

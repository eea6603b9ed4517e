package io.curie.protocol;

import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/** Converts plain Java objects to {@link Value}s. */
final class JavaValues {
  private static final Comparator<Value> ELEMENT_ORDER =
      Comparator.comparing(
              (Value value) -> value.isScalar() ? value : Value.NULL, Value::compareScalars)
          .thenComparing(Value::toString);

  private JavaValues() {}

  static Value toValue(@Nullable Object object, int depth) {
    Limits.checkNestingDepth(depth);
    if (object == null) {
      return Value.NULL;
    } else if (object instanceof Value value) {
      return value;
    } else if (object instanceof String text) {
      return Value.of(text);
    } else if (object instanceof Boolean flag) {
      return Value.of(flag);
    } else if (object instanceof Number number) {
      return new Value.NumberValue(number.toString());
    } else if (object instanceof Iterable<?> items
        && (items instanceof Collection<?> || !isTreeNode(items))) {
      List<Value> elements = new ArrayList<>();
      items.forEach(item -> elements.add(toValue(item, depth + 1)));
      // CopyOnWriteArraySet iterates in insertion order, but its spliterator does not report that.
      if (items instanceof Set<?> set
          && !(set instanceof CopyOnWriteArraySet<?>)
          && !set.spliterator().hasCharacteristics(Spliterator.ORDERED)) {
        // A retry must have the same bytes, but each process iterates in its own order.
        elements.sort(ELEMENT_ORDER);
      }
      return new Value.ArrayValue(elements);
    } else if (object instanceof Map<?, ?> map) {
      Map<String, Value> members = new HashMap<>();
      map.forEach(
          (name, member) ->
              members.put(toValue(name, depth).asString(), toValue(member, depth + 1)));
      return new Value.ObjectValue(members);
    }
    throw CurieException.invalidRequest(object.getClass().getName() + " has no JSON equivalent");
  }

  /** A JSON node or a path iterates over its own type, which omits a scalar's value. */
  private static boolean isTreeNode(Iterable<?> items) {
    try {
      return items.getClass().getMethod("iterator").getGenericReturnType()
              instanceof ParameterizedType iterator
          && iterator.getActualTypeArguments()[0] instanceof Class<?> element
          && Iterable.class.isAssignableFrom(element)
          && element.isInstance(items);
    } catch (NoSuchMethodException e) {
      throw new LinkageError("an Iterable has no iterator", e);
    }
  }
}

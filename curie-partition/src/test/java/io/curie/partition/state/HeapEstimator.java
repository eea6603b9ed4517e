package io.curie.partition.state;

import com.google.common.collect.Sets;
import io.curie.storage.Store;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Estimates the heap that an object retains. A {@link Store} counts as its write buffers. */
final class HeapEstimator {
  private static final int OBJECT_BYTES = 32;

  private HeapEstimator() {}

  static long estimateBytes(Object root) {
    Set<Object> visited = Sets.newIdentityHashSet();
    List<Object> pending = new ArrayList<>(List.of(root));
    long sizeBytes = 0;
    while (!pending.isEmpty()) {
      Object next = pending.removeLast();
      if (next != null && visited.add(next)) {
        sizeBytes += OBJECT_BYTES + getDataBytes(next);
        pending.addAll(listReferences(next));
      }
    }
    return sizeBytes;
  }

  private static long getDataBytes(Object object) {
    return switch (object) {
      case Store store -> store.getBufferedBytes();
      case byte[] array -> array.length;
      case short[] array -> 2L * array.length;
      case int[] array -> 4L * array.length;
      case long[] array -> 8L * array.length;
      case BitSet bits -> bits.size() / 8;
      default -> 0;
    };
  }

  private static Collection<?> listReferences(Object object) {
    return switch (object) {
      case Store _, ReplicaListener _ -> List.of();
      case Object[] array -> Arrays.asList(array);
      case Collection<?> collection -> collection;
      case Map<?, ?> map -> List.of(map.keySet(), map.values());
      default -> readFields(object);
    };
  }

  private static List<Object> readFields(Object object) {
    List<Object> values = new ArrayList<>();
    for (Field field : object.getClass().getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())
          && !field.getType().isPrimitive()
          && field.trySetAccessible()) {
        try {
          values.add(field.get(object));
        } catch (IllegalAccessException e) {
          throw new IllegalStateException(e);
        }
      }
    }
    return values;
  }
}

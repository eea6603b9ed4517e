package io.curie.protocol;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An object's immutable members, in code point order. Unlike a tree, it is built in linear time
 * from members that arrive in order, as encoded ones do.
 */
final class SortedMembers extends AbstractMap<String, Value> {
  private static final Comparator<Entry<String, Value>> BY_NAME =
      Entry.comparingByKey(Utf8.CODE_POINT_ORDER);

  private final List<Entry<String, Value>> members;

  /** Sorts and retains {@code members}, whose names must be encodable. */
  SortedMembers(List<Entry<String, Value>> members) {
    members.sort(BY_NAME);
    for (int index = 1; index < members.size(); index++) {
      if (members.get(index).getKey().equals(members.get(index - 1).getKey())) {
        throw CurieException.invalidRequest("object has a duplicate member");
      }
    }
    this.members = Collections.unmodifiableList(members);
  }

  static SortedMembers copyOf(Map<String, Value> members) {
    if (members instanceof SortedMembers sorted) {
      return sorted;
    }
    List<Entry<String, Value>> copy = new ArrayList<>(members.size());
    members.forEach(
        (name, value) -> {
          Utf8.checkEncodable("member name", name);
          copy.add(Map.entry(name, Objects.requireNonNull(value, "member value")));
        });
    return new SortedMembers(copy);
  }

  @Override
  public @Nullable Value get(Object key) {
    int index =
        key instanceof String name
            ? Collections.binarySearch(members, Map.entry(name, Value.NULL), BY_NAME)
            : -1;
    return index < 0 ? null : members.get(index).getValue();
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public Set<Entry<String, Value>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<String, Value>> iterator() {
        return members.iterator();
      }

      @Override
      public int size() {
        return members.size();
      }
    };
  }
}

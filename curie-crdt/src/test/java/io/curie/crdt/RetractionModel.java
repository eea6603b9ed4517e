package io.curie.crdt;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * One site's field under timed nulls, without any bound on its metadata. It keeps every write, and
 * uses no code of the records.
 *
 * <p><b>Display:</b> of the writes that nothing has removed, the field displays those that are no
 * earlier than its latest null, or that null if there are none. It is in conflict if it hides one.
 *
 * <p><b>Writes:</b> a null and an unset remove all that their site has, and an assignment all but
 * the nulls. An edit, assignment or null is no earlier than the nulls that its site has.
 */
final class RetractionModel {
  enum Kind {
    EDIT,
    ASSIGNMENT,
    NULL
  }

  record Write(int index, Kind kind, long timeMillis, boolean isTimed) {}

  private final Set<Write> writes = new HashSet<>();
  private final Set<Write> removed = new HashSet<>();

  void join(RetractionModel source) {
    writes.addAll(source.writes);
    removed.addAll(source.removed);
  }

  void unsetField() {
    removed.addAll(writes);
  }

  void addWrite(int index, Kind kind, long timeMillis, boolean isTimed) {
    long effectiveMillis = Math.max(timeMillis, findNullMillis());
    if (kind == Kind.NULL) {
      unsetField();
    } else if (kind == Kind.ASSIGNMENT || listDisplayed().isEmpty()) {
      // An edit of a field that displays null starts a new value, like an assignment.
      removed.addAll(listRemaining(write -> write.kind != Kind.NULL));
    }
    writes.add(new Write(index, kind, effectiveMillis, isTimed));
  }

  /** Returns 0 if no null remains. */
  long findNullMillis() {
    return listRemaining(write -> write.kind == Kind.NULL).stream()
        .mapToLong(Write::timeMillis)
        .max()
        .orElse(0);
  }

  List<Write> listDisplayed() {
    long nullMillis = findNullMillis();
    return listRemaining(write -> write.kind != Kind.NULL && write.timeMillis >= nullMillis);
  }

  List<Write> listHidden() {
    long nullMillis = findNullMillis();
    return listRemaining(write -> write.kind != Kind.NULL && write.timeMillis < nullMillis);
  }

  /** Returns the writes in the order of their times. */
  List<Write> listRemaining(Predicate<Write> filter) {
    return writes.stream()
        .filter(write -> !removed.contains(write) && filter.test(write))
        .sorted(Comparator.comparingLong(Write::timeMillis).thenComparingInt(Write::index))
        .toList();
  }
}

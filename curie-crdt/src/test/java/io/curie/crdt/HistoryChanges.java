package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldChange;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares the changes of a history entry with the reads before and after its write. */
final class HistoryChanges {
  private HistoryChanges() {}

  static void checkChanges(List<FieldChange> changes, RecordBody before, RecordBody after) {
    Map<FieldPath, FieldChange> changesByField = new HashMap<>();
    changes.forEach(change -> changesByField.put(change.field(), change));
    Set<FieldPath> paths = new HashSet<>(changesByField.keySet());
    for (RecordBody body : new RecordBody[] {before, after}) {
      if (body != null) {
        addLeafPaths(List.of(), body.fields(), paths);
        paths.addAll(body.conflicts().keySet());
      }
    }
    for (FieldPath path : paths) {
      List<Value> former = readValues(before, path);
      List<Value> present = readValues(after, path);
      FieldChange change = changesByField.get(path);
      if (former.size() > 1 || present.size() > 1) {
        assertThat(change == null ? present : change.before()).as("%s", path).isEqualTo(former);
        assertThat(change == null ? former : change.after()).as("%s", path).isEqualTo(present);
      } else if (change == null) {
        assertThat(omitObjects(former)).as("%s", path).isEqualTo(omitObjects(present));
      } else {
        checkSide(change.before(), former);
        checkSide(change.after(), present);
      }
    }
  }

  /** Outside a conflict, an entry lists an object by its members, and a set by its elements. */
  private static void checkSide(List<Value> listed, List<Value> read) {
    if (!listed.isEmpty()
        || omitObjects(read).stream().anyMatch(value -> !(value instanceof Value.ArrayValue))) {
      assertThat(listed).isEqualTo(read);
    }
  }

  private static List<Value> omitObjects(List<Value> values) {
    return values.stream().filter(value -> !(value instanceof Value.ObjectValue)).toList();
  }

  private static void addLeafPaths(List<String> names, Value value, Set<FieldPath> paths) {
    if (!(value instanceof Value.ObjectValue object)) {
      paths.add(new FieldPath(names));
      return;
    }
    object
        .members()
        .forEach(
            (name, member) -> {
              List<String> memberNames = new ArrayList<>(names);
              memberNames.add(name);
              addLeafPaths(memberNames, member, paths);
            });
  }

  /** Returns the values of a field, the displayed one first. */
  static List<Value> readValues(RecordBody body, FieldPath path) {
    if (body != null && body.conflicts().containsKey(path)) {
      return body.conflicts().get(path).stream().map(Candidate::value).toList();
    }
    Value value = body == null ? null : body.fields().get(path);
    return value == null ? List.of() : List.of(value);
  }
}

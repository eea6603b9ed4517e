package io.curie.crdt;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Copies a record by repeating the writes that its entries come from. Unlike in {@link
 * io.curie.protocol.RecordContent#toEditSteps}, no object is larger than the write that created it.
 */
public final class WriteReplay {
  private final VersionVector frontier;
  private final List<List<FieldEdit>> steps = new ArrayList<>();

  /** By path, the number of steps up to its last edit. */
  private final NavigableMap<FieldPath, Integer> stepCounts = new TreeMap<>();

  private final List<Field> laterNumbers = new ArrayList<>();

  private WriteReplay(VersionVector frontier) {
    this.frontier = frontier;
  }

  /** Returns the edits of the updates that create a copy of {@code record}, in order. */
  public static List<List<FieldEdit>> listSteps(CrdtRecord record) {
    record TypedPath(FieldPath path, int kind) {}
    Map<Stamp, List<Entry>> writes = new TreeMap<>();
    Map<TypedPath, List<Entry>> setsAndCounters = new LinkedHashMap<>();
    Set<Entry> listed = new TreeSet<>(Entries.removeOrphanFloors(record.openReader().listAll()));
    var replay = new WriteReplay(record.getFrontier());
    if (record.hasConflicts()) {
      replay.convertRetractions(
          new Field(record.openReader().list(new byte[] {EntryKey.CHILD}), 0), listed);
    }
    for (Entry entry : listed) {
      if (entry.pathLength() > 0) {
        switch (entry.getKind()) {
          case EntryKey.MARKER, EntryKey.REGISTER ->
              writes.computeIfAbsent(entry.stamp(), _ -> new ArrayList<>()).add(entry);
          case EntryKey.ELEMENT, EntryKey.COUNTER ->
              setsAndCounters
                  .computeIfAbsent(
                      new TypedPath(
                          EntryKey.decodePath(entry.bytes(), entry.offset(), entry.pathLength()),
                          entry.getKind()),
                      _ -> new ArrayList<>())
                  .add(entry);
          default -> {}
        }
      }
    }
    writes.values().forEach(replay::addEntries);
    for (List<Entry> entries : setsAndCounters.values()) {
      new Field(entries, entries.getFirst().pathLength())
          .listDistinctValues()
          .reversed()
          .forEach(value -> replay.addEntries(value.entries()));
    }
    replay.laterNumbers.forEach(value -> replay.addEntries(value.entries()));
    Map<FieldPath, FieldEdit> displays = new TreeMap<>();
    if (record.hasConflicts()) {
      replay.addDisplayedTypes(
          new Field(record.openReader().list(new byte[] {EntryKey.CHILD}), 0), displays);
    }
    for (List<FieldPath> paths : TypeOrder.groupByDepth(displays.keySet())) {
      replay.steps.add(paths.stream().map(displays::get).toList());
    }
    if (!render(record).deletedConcurrently()) {
      // Concurrent values alone create a record that is marked as deleted concurrently.
      replay.steps.addFirst(List.of());
    }
    return replay.steps;
  }

  /**
   * Changes {@code entries} to have the {@link Retractions} below {@code map} as a read lists them.
   */
  private void convertRetractions(Field map, Set<Entry> entries) {
    for (Field field : map.listChildren()) {
      List<Entry> elements = Retractions.listElements(field);
      if (!elements.isEmpty()) {
        elements.forEach(entries::remove);
        entries.add(Retractions.toRegister(elements));
      }
      Field laterNumber = Retractions.findLaterNumber(field);
      if (laterNumber != null) {
        laterNumbers.add(laterNumber);
      }
      if (field.isMap()) {
        var maps = ConcurrentObjects.of(field);
        field.selectKind(EntryKey.CHILD).forEach(entries::remove);
        entries.addAll(maps.shared().entries());
        maps.objects().forEach(object -> entries.addAll(object.entries()));
        convertRetractions(maps.getDisplayedValue(), entries);
      }
    }
  }

  /** Adds an edit for each descendant of {@code map} that displays a type for its later time. */
  private void addDisplayedTypes(Field map, Map<FieldPath, FieldEdit> edits) {
    for (Field field : map.listChildren()) {
      if (field.isMap()) {
        var maps = ConcurrentObjects.of(field);
        if (maps.isRetracted()) {
          // A later empty object hides the retracted ones, and displays the shared members.
          addPut(field.getPath(), TypedValue.plain(new Value.ObjectValue(Map.of())));
        }
        addDisplayedTypes(maps.getDisplayedValue(), edits);
      }
      Field value = field.getDisplayedValue();
      if (!value.isMap() && value.getKind() != field.getKind()) {
        TypedValue.Type type =
            switch (value.getKind()) {
              case EntryKey.ELEMENT -> TypedValue.Type.SET;
              case EntryKey.COUNTER -> TypedValue.Type.COUNTER;
              default -> TypedValue.Type.PLAIN;
            };
        edits.put(field.getPath(), new FieldEdit.DisplayType(field.getPath(), type));
      }
    }
  }

  private static RecordBody render(CrdtRecord record) {
    return RecordBody.fromBytes(record.render(null, List.of()));
  }

  private void addEntries(List<Entry> listed) {
    // The frontier does not cover a derived dot.
    var firstStamp = new Stamp(new Dot(frontier.getActor(0), 1), 0);
    List<Entry> entries =
        listed.stream()
            .map(entry -> Retractions.isDerived(entry) ? entry.withStamp(firstStamp) : entry)
            .toList();
    CrdtRecord part =
        CrdtRecord.EMPTY.join(
            VersionVector.EMPTY,
            RecordDiff.create(entries, frontier, VersionVector.EMPTY),
            VersionVector.EMPTY);
    addFields(new Field(entries, 0), render(part).fields());
  }

  private void addFields(Field map, Value.ObjectValue values) {
    for (Field field : map.listChildren()) {
      switch (field.getKind()) {
        case EntryKey.ELEMENT -> addPut(field.getPath(), TypedValue.Type.SET, values);
        case EntryKey.COUNTER -> addPut(field.getPath(), TypedValue.Type.COUNTER, values);
        default -> {
          if (field.entries().getFirst().pathLength() == field.pathLength()) {
            addPut(field.getPath(), TypedValue.Type.PLAIN, values);
          } else {
            addFields(field, values);
          }
        }
      }
    }
  }

  private void addPut(FieldPath path, TypedValue.Type type, Value.ObjectValue values) {
    addPut(path, new TypedValue(type, Objects.requireNonNull(values.get(path))));
  }

  /** Adds the edit to the first step that follows all edits of overlapping paths. */
  private void addPut(FieldPath path, TypedValue value) {
    int index = 0;
    for (var descendant : stepCounts.tailMap(path).entrySet()) {
      if (!descendant.getKey().startsWith(path)) {
        break;
      }
      index = Math.max(index, descendant.getValue());
    }
    for (int length = 1; length < path.segments().size(); length++) {
      index =
          Math.max(
              index, stepCounts.getOrDefault(new FieldPath(path.segments().subList(0, length)), 0));
    }
    if (index == steps.size()) {
      steps.add(new ArrayList<>());
    }
    steps.get(index).add(new FieldEdit.Put(path, value, /* isConcurrent= */ true));
    stepCounts.put(path, index + 1);
  }
}

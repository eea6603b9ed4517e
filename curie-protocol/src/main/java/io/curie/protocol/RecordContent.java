package io.curie.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A record's values with their types and conflicts, but without causal metadata: what is needed to
 * copy it to another table or cluster.
 *
 * @param fields the values of each displayed leaf and of each field in conflict, the displayed one
 *     first. Only a conflict that has an object is followed by descendants.
 * @param sharedPaths the displayed members of abbreviated conflicts that were written by
 *     themselves. They also belong to the other objects, which do not list them.
 */
public record RecordContent(
    SortedMap<FieldPath, List<TypedValue>> fields,
    boolean deletedConcurrently,
    SortedSet<FieldPath> sharedPaths) {

  public static final RecordContent EMPTY = new RecordContent(new TreeMap<>(), false);

  public RecordContent {
    fields = Collections.unmodifiableSortedMap(new TreeMap<>(fields));
    sharedPaths = Collections.unmodifiableSortedSet(new TreeSet<>(sharedPaths));
  }

  public RecordContent(SortedMap<FieldPath, List<TypedValue>> fields, boolean deletedConcurrently) {
    this(fields, deletedConcurrently, Collections.emptySortedSet());
  }

  public RecordContent withFields(SortedMap<FieldPath, List<TypedValue>> newFields) {
    return new RecordContent(newFields, deletedConcurrently, sharedPaths);
  }

  /** Returns whether {@code path} is inside a map that its conflict lists after another type. */
  public static boolean isHidden(Map<FieldPath, List<TypedValue>> fields, FieldPath path) {
    for (int length = 1; length < path.segments().size(); length++) {
      List<TypedValue> values = fields.get(new FieldPath(path.segments().subList(0, length)));
      if (values != null
          && values.size() > 1
          && !(values.get(0).value() instanceof Value.ObjectValue)) {
        return true;
      }
    }
    return false;
  }

  public void encode(ByteWriter writer) {
    writer.writeVarInt(fields.size());
    fields.forEach(
        (path, values) ->
            FieldPathCodec.encode(path, writer).writeList(values, TypedValueCodec::encode));
    writer
        .writeBoolean(deletedConcurrently)
        .writeList(List.copyOf(sharedPaths), FieldPathCodec::encode);
  }

  public static RecordContent decode(ByteReader reader) {
    SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>();
    for (int count = reader.readCount(); count > 0; count--) {
      FieldPath path = FieldPathCodec.decode(reader);
      List<TypedValue> values = reader.readList(TypedValueCodec::decode);
      if (values.isEmpty() || fields.put(path, values) != null) {
        throw new MalformedDataException("content has a field twice, or without a value");
      }
    }
    return new RecordContent(
        fields, reader.readBoolean(), new TreeSet<>(reader.readList(FieldPathCodec::decode)));
  }

  /** Estimates the size of {@link #toEditSteps}. */
  public int estimateStepCount() {
    int stepCount = 1;
    for (List<TypedValue> values : fields.values()) {
      stepCount += values.size() - 1;
    }
    return stepCount;
  }

  /** Decodes an encoded {@link RecordBody}. */
  public static RecordContent fromBody(byte[] body) {
    var reader = new ByteReader(body);
    SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>();
    reader.skip(1);
    readMembers(reader, List.of(), fields);
    int candidateCount = 0;
    while (reader.readBoolean()) {
      FieldPath path = FieldPathCodec.decode(reader);
      List<TypedValue> values = new ArrayList<>();
      while (reader.readBoolean()) {
        reader.readString();
        reader.readVarLong();
        values.add(readTypedValue(reader));
      }
      fields.put(path, values);
      candidateCount += values.size();
    }
    boolean deletedConcurrently = reader.readBoolean();
    for (int index = 0; index < candidateCount && reader.hasRemaining(); index++) {
      reader.readString();
    }
    if (reader.hasRemaining()) {
      reader.readString();
      reader.readVarLong();
    }
    List<FieldPath> sharedPaths =
        reader.hasRemaining() ? reader.readList(FieldPathCodec::decode) : List.of();
    return new RecordContent(fields, deletedConcurrently, new TreeSet<>(sharedPaths));
  }

  /** Adds {@code value} to {@code fields}; an object with members is added as its leaves. */
  public static void addLeaves(
      FieldPath path, TypedValue value, Map<FieldPath, List<TypedValue>> fields) {
    if (value.value() instanceof Value.ObjectValue object && !object.members().isEmpty()) {
      object
          .members()
          .forEach(
              (name, member) ->
                  addLeaves(getChild(path.segments(), name), TypedValue.plain(member), fields));
    } else {
      fields.put(path, List.of(value));
    }
  }

  /**
   * Returns, in mutable lists, the edits of updates that write this content and leave other fields
   * alone. Apply them in order, each only after its predecessor succeeded. There is one unless a
   * field is in conflict, because a write creates only one value per field.
   */
  public List<List<FieldEdit>> toEditSteps() {
    // Concurrent values alone create a record that is marked as deleted concurrently.
    boolean isConcurrent = deletedConcurrently;
    List<List<FieldEdit>> steps = new ArrayList<>();
    steps.add(new ArrayList<>());
    FieldPath conflictRoot = null;
    for (Map.Entry<FieldPath, List<TypedValue>> field : fields.entrySet()) {
      FieldPath path = field.getKey();
      if (conflictRoot != null && path.startsWith(conflictRoot)) {
        continue;
      }
      if (field.getValue().size() == 1) {
        steps.get(0).add(new FieldEdit.Put(path, field.getValue().get(0), isConcurrent));
        continue;
      }
      conflictRoot = path;
      List<List<FieldEdit>> edits = listConflictSteps(path, field.getValue().get(0).value());
      if (!isConcurrent) {
        steps.get(0).add(new FieldEdit.Unset(path));
      }
      for (int index = 0; index < edits.size(); index++) {
        if (index == steps.size()) {
          steps.add(new ArrayList<>());
        }
        steps.get(index).addAll(edits.get(index));
      }
    }
    return steps;
  }

  /** Writes the shared members after the objects, and each after those that enclose it. */
  private List<List<FieldEdit>> listConflictSteps(FieldPath root, Value displayed) {
    SortedMap<FieldPath, Value> shared = new TreeMap<>();
    if (!sharedPaths.isEmpty()) {
      addListedSharedMembers(root, displayed, shared);
    }
    boolean isAbbreviated = !shared.isEmpty();
    if (!isAbbreviated) {
      shared.putAll(findSharedMembers(root));
    }
    List<List<FieldEdit>> steps = new ArrayList<>();
    listConflictEdits(root, shared.keySet(), isAbbreviated)
        .forEach(edit -> steps.add(List.of(edit)));
    int objectStepCount = steps.size();
    List<FieldPath> ancestors = new ArrayList<>();
    shared.forEach(
        (path, value) -> {
          ancestors.removeIf(ancestor -> !path.startsWith(ancestor));
          int index = objectStepCount + ancestors.size();
          ancestors.add(path);
          if (index == steps.size()) {
            steps.add(new ArrayList<>());
          }
          Value written = removeSharedMembers(path, value, shared.keySet());
          steps.get(index).add(new FieldEdit.Put(path, TypedValue.plain(written), true));
        });
    return steps;
  }

  private void addListedSharedMembers(FieldPath path, Value value, Map<FieldPath, Value> members) {
    if (value instanceof Value.ObjectValue object) {
      object
          .members()
          .forEach(
              (name, member) -> {
                FieldPath child = getChild(path.segments(), name);
                if (sharedPaths.contains(child)) {
                  members.put(child, member);
                }
                addListedSharedMembers(child, member, members);
              });
    }
  }

  /**
   * Returns the values of the conflict at {@code root} as a read of this content's copy lists them.
   */
  public List<TypedValue> abbreviateConflict(FieldPath root) {
    List<TypedValue> values = new ArrayList<>(fields.getOrDefault(root, List.of()));
    Set<FieldPath> sharedPaths = findSharedMembers(root).keySet();
    if (!sharedPaths.isEmpty()) {
      values
          .subList(1, values.size())
          .replaceAll(
              value ->
                  new TypedValue(
                      value.type(), removeSharedMembers(root, value.value(), sharedPaths)));
    }
    return values;
  }

  /**
   * Returns the members that all objects at {@code root} have, if writing them into each would
   * repeat more than a record's size limit. Such a copy could be too large to read.
   */
  private SortedMap<FieldPath, Value> findSharedMembers(FieldPath root) {
    List<Value> objects =
        fields.getOrDefault(root, List.of()).stream()
            .map(TypedValue::value)
            .filter(Value.ObjectValue.class::isInstance)
            .toList();
    SortedMap<FieldPath, Value> members = new TreeMap<>();
    if (objects.size() > 1) {
      addCommonMembers(root, objects, members);
    }
    long byteCount = members.values().stream().mapToLong(value -> value.toBytes().length).sum();
    return byteCount * (objects.size() - 1) > Limits.MAX_RECORD_BYTES
        ? members
        : Collections.emptySortedMap();
  }

  private void addCommonMembers(
      FieldPath path, List<Value> objects, Map<FieldPath, Value> members) {
    for (String name : objects.get(0).asMap().keySet()) {
      FieldPath child = getChild(path.segments(), name);
      List<Value> values =
          objects.stream()
              .map(object -> object.asMap().get(name))
              .filter(Objects::nonNull)
              .toList();
      List<TypedValue> displayed = fields.getOrDefault(child, List.of());
      if (values.size() < objects.size()) {
        continue;
      }
      if (displayed.isEmpty() && values.stream().allMatch(Value.ObjectValue.class::isInstance)) {
        addCommonMembers(child, values, members);
      } else if (values.stream()
          .allMatch(value -> displayed.equals(List.of(TypedValue.plain(value))))) {
        members.put(child, values.get(0));
      }
    }
  }

  /**
   * Returns the values of the conflict at {@code root} and of those nested in it. The latest value
   * of a type is displayed, so hidden values come first, and nested ones before their objects.
   */
  private List<FieldEdit> listConflictEdits(
      FieldPath root, Set<FieldPath> sharedPaths, boolean isAbbreviated) {
    List<FieldEdit> edits = new ArrayList<>();
    for (Map.Entry<FieldPath, List<TypedValue>> field : fields.tailMap(root).entrySet()) {
      FieldPath path = field.getKey();
      if (!path.startsWith(root)) {
        break;
      }
      List<TypedValue> values = field.getValue();
      // A nested field's displayed register or map is written with the root's object.
      boolean isInRoot = !path.equals(root) && values.get(0).type() == TypedValue.Type.PLAIN;
      for (TypedValue value : values.subList(isInRoot ? 1 : 0, values.size())) {
        // The hidden objects of an abbreviated conflict list only their own members.
        Value written =
            removeSharedMembers(
                path, value.value(), isAbbreviated && !edits.isEmpty() ? Set.of() : sharedPaths);
        edits.add(new FieldEdit.Put(path, new TypedValue(value.type(), written), true));
      }
    }
    Collections.reverse(edits);
    return edits;
  }

  /** Sets, counters and {@code sharedPaths} belong to all objects, and are written separately. */
  private Value removeSharedMembers(FieldPath path, Value value, Set<FieldPath> sharedPaths) {
    if (!(value instanceof Value.ObjectValue object)) {
      return value;
    }
    Map<String, Value> members = new HashMap<>();
    object
        .members()
        .forEach(
            (name, member) -> {
              FieldPath child = getChild(path.segments(), name);
              if (!sharedPaths.contains(child)
                  && fields.getOrDefault(child, List.of()).stream()
                      .noneMatch(
                          other ->
                              other.type() != TypedValue.Type.PLAIN
                                  && other.value().equals(member))) {
                members.put(name, removeSharedMembers(child, member, sharedPaths));
              }
            });
    return new Value.ObjectValue(members);
  }

  private static void readMembers(
      ByteReader reader, List<String> parent, Map<FieldPath, List<TypedValue>> fields) {
    for (int prefix = reader.readVarInt(); prefix != ValueCodec.END; prefix = reader.readVarInt()) {
      FieldPath path = getChild(parent, Utf8.readRaw(reader, prefix - 1));
      if (peekByte(reader, 0) == ValueCodec.OBJECT && peekByte(reader, 1) != ValueCodec.END) {
        reader.skip(1);
        readMembers(reader, path.segments(), fields);
      } else {
        fields.put(path, List.of(readTypedValue(reader)));
      }
    }
  }

  private static TypedValue readTypedValue(ByteReader reader) {
    TypedValue.Type type =
        switch (peekByte(reader, 0)) {
          case ValueCodec.SET -> TypedValue.Type.SET;
          case ValueCodec.COUNTER -> TypedValue.Type.COUNTER;
          default -> TypedValue.Type.PLAIN;
        };
    return new TypedValue(type, Value.decode(reader));
  }

  private static int peekByte(ByteReader reader, int distance) {
    if (distance >= reader.remaining()) {
      throw new MalformedDataException("record body is truncated");
    }
    return reader.array()[reader.position() + distance];
  }

  private static FieldPath getChild(List<String> parent, String name) {
    List<String> segments = new ArrayList<>(parent);
    segments.add(name);
    return new FieldPath(segments);
  }
}

package io.curie.crdt;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.Value;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The declarative meaning of one record: a write survives unless an operation that observed it
 * removes it. It has no dots, vectors, runs or floors, and uses no code of the mechanism.
 */
final class Specification {
  /** In display order. */
  private enum Type {
    MAP,
    SET,
    COUNTER,
    REGISTER
  }

  private record Origin(int id, int site, long timestamp) {}

  /** A MAP write to the empty path creates or keeps the record. */
  private record Write(Origin origin, List<String> path, Type type, Value value) {}

  private record Operation(
      BitSet observed,
      List<Write> writes,
      List<Predicate<Write>> removals,
      List<Write> replacedKeeps) {}

  /** One of a field's concurrent values; {@code members} are a map's descendant writes. */
  private record Variant(Type type, Value value, Origin origin, List<Write> members) {}

  private static final Comparator<Origin> BY_TIME =
      Comparator.comparingLong(Origin::timestamp)
          .thenComparingInt(Origin::site)
          .thenComparingInt(Origin::id);

  /** The values of the writes to the empty path. */
  private static final Value CREATION = Value.NULL;

  private static final Value KEEP_OF_MARKED = Value.TRUE;

  private final List<Operation> operations = new ArrayList<>();

  /** The deletes, except those that found nothing to remove from a newly created record. */
  private final BitSet deletes = new BitSet();

  /** For each keep of a marked record, the operations that its site had applied. */
  private final Map<Integer, BitSet> knownByKeep = new HashMap<>();

  /**
   * Adds an operation, whose id is the number of earlier operations.
   *
   * @param known the operations that {@code site} has applied
   * @param read the operations that the context's read observed, or null without a context
   */
  void addOperation(
      Mutation mutation, int site, long timestamp, BitSet known, @Nullable BitSet read) {
    var origin = new Origin(operations.size(), site, timestamp);
    var operation =
        new Operation(
            (BitSet) (read == null ? known : read).clone(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    List<Write> visible = listSurvivors(known);
    if (mutation instanceof Mutation.Edit update) {
      if (read == null && visible.isEmpty()) {
        operation.writes().add(new Write(origin, List.of(), Type.MAP, CREATION));
      } else if (update.keep()) {
        boolean isMarked = isMarked(known);
        operation.writes().add(new Write(origin, List.of(), Type.MAP, Value.of(isMarked)));
        operation
            .replacedKeeps()
            .addAll(
                select(
                    visible,
                    write ->
                        write.path().isEmpty() && (isMarked || write.value().equals(Value.FALSE))));
        if (isMarked) {
          knownByKeep.put(origin.id(), known);
        }
      }
      update.edits().forEach(edit -> addEdit(operation, origin, edit, visible));
    } else {
      operation.removals().add(_ -> true);
      deletes.set(
          origin.id(),
          !visible.isEmpty()
              && (visible.stream().anyMatch(write -> read == null || read.get(write.origin().id()))
                  || !hasRootWrite(known, CREATION)
                  || hasRootWrite(known, KEEP_OF_MARKED)));
    }
    operations.add(operation);
  }

  private static void addEdit(
      Operation operation, Origin origin, FieldEdit edit, List<Write> visible) {
    List<String> path = edit.path().segments();
    Type type = getEditedType(edit);
    if (type == null) {
      operation.removals().add(write -> startsWith(write.path(), path));
    } else if (listTypes(visible, path).indexOf(type) == 0) {
      operation.removals().add(write -> write.path().equals(path) && write.type() != type);
    }
    switch (edit) {
      case FieldEdit.Put _,
          FieldEdit.FormInput _,
          FieldEdit.Discard _,
          FieldEdit.DisplayType _,
          FieldEdit.IdempotentIncrement _ ->
          throw new IllegalArgumentException(edit.getClass().getSimpleName() + " is not modeled");
      case FieldEdit.Unset _ -> {}
      case FieldEdit.SetValue set -> addWrites(operation.writes(), origin, path, set.value());
      case FieldEdit.Increment increment ->
          operation
              .writes()
              .add(new Write(origin, path, Type.COUNTER, Value.of(increment.amount())));
      case FieldEdit.EditElements set -> {
        set.added()
            .forEach(value -> operation.writes().add(new Write(origin, path, Type.SET, value)));
        Map<Value, Boolean> elements = new TreeMap<>(Value::compareScalars);
        Stream.concat(set.added().stream(), set.removed().stream())
            .forEach(element -> elements.put(element, true));
        operation
            .removals()
            .add(
                write ->
                    write.type() == Type.SET
                        && write.path().equals(path)
                        && elements.containsKey(write.value()));
      }
    }
  }

  private static void addWrites(List<Write> writes, Origin origin, List<String> path, Value value) {
    if (value instanceof Value.ObjectValue object) {
      writes.add(new Write(origin, path, Type.MAP, Value.NULL));
      object
          .members()
          .forEach((name, member) -> addWrites(writes, origin, append(path, name), member));
    } else {
      writes.add(new Write(origin, path, Type.REGISTER, value));
    }
  }

  /**
   * Returns whether {@code mutation} keeps a record that may have been deleted since its {@code
   * read}.
   */
  boolean isStaleKeep(Mutation mutation, BitSet known, @Nullable BitSet read) {
    return mutation instanceof Mutation.Edit update
        && update.keep()
        && read != null
        && (listSurvivors(known).stream().noneMatch(write -> read.get(write.origin().id()))
            || (isMarked(known)
                && (!isMarked(read)
                    || listOpenDeletes(known).stream().anyMatch(id -> !read.get(id)))));
  }

  private boolean isMarked(BitSet known) {
    return !hasRootWrite(known, CREATION)
        && (!hasRootWrite(known, KEEP_OF_MARKED) || !listOpenDeletes(known).isEmpty());
  }

  /** Returns the {@link #deletes} among {@code known} that no keep has overruled. */
  private BitSet listOpenDeletes(BitSet known) {
    var ids = (BitSet) deletes.clone();
    ids.and(known);
    known.stream().forEach(id -> ids.andNot(knownByKeep.getOrDefault(id, new BitSet())));
    return ids;
  }

  private boolean hasRootWrite(BitSet known, Value value) {
    return listSurvivors(known).stream()
        .anyMatch(write -> write.path().isEmpty() && write.value().equals(value));
  }

  boolean isTypeMismatch(Mutation mutation, BitSet known) {
    if (!(mutation instanceof Mutation.Edit update)) {
      return false;
    }
    List<Write> visible = listSurvivors(known);
    for (FieldEdit edit : update.edits()) {
      List<String> path = edit.path().segments();
      for (int length = 1; length <= path.size() && !(edit instanceof FieldEdit.Unset); length++) {
        Type expected = length < path.size() ? Type.MAP : getEditedType(edit);
        List<Type> types = listTypes(visible, path.subList(0, length));
        if (expected != null && !types.isEmpty() && !types.contains(expected)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the record that the {@code known} operations define, or null if it is absent. */
  @Nullable RecordBody evaluate(BitSet known) {
    List<Write> survivors = listSurvivors(known);
    if (survivors.isEmpty()) {
      return null;
    }
    Map<FieldPath, List<Candidate>> conflicts = new HashMap<>();
    Value.ObjectValue fields = evaluateMap(List.of(), survivors, conflicts);
    if (!isMarked(known)) {
      return new RecordBody(fields, conflicts, false);
    }
    Origin latest = getNewestOrigin(survivors);
    return new RecordBody(
        fields,
        conflicts,
        true,
        new RecordBody.SurvivingEdit("site" + latest.site(), latest.timestamp()));
  }

  private List<Write> listSurvivors(BitSet known) {
    List<Write> survivors = new ArrayList<>();
    for (int id : known.stream().toArray()) {
      Operation operation = operations.get(id);
      survivors.removeIf(
          write ->
              operation.observed().get(write.origin().id())
                  && operation.removals().stream().anyMatch(removal -> removal.test(write)));
      survivors.removeAll(operation.replacedKeeps());
      survivors.addAll(operation.writes());
    }
    return survivors;
  }

  private static Value.ObjectValue evaluateMap(
      List<String> path, List<Write> writes, Map<FieldPath, List<Candidate>> conflicts) {
    Map<String, List<Write>> writesByName = new HashMap<>();
    for (Write write : select(writes, write -> write.path().size() > path.size())) {
      writesByName
          .computeIfAbsent(write.path().get(path.size()), _ -> new ArrayList<>())
          .add(write);
    }
    Map<String, Value> members = new HashMap<>();
    writesByName.forEach(
        (name, fieldWrites) -> {
          List<String> fieldPath = append(path, name);
          Set<List<Object>> seen = new HashSet<>();
          List<Variant> variants =
              select(
                  listVariants(fieldPath, fieldWrites),
                  variant -> seen.add(List.of(variant.type(), variant.value())));
          members.put(name, variants.getFirst().value());
          evaluateMap(fieldPath, variants.getFirst().members(), conflicts);
          if (variants.size() > 1) {
            conflicts.put(
                new FieldPath(fieldPath),
                variants.stream().map(Specification::toCandidate).toList());
          }
        });
    return new Value.ObjectValue(members);
  }

  private static List<Variant> listVariants(List<String> path, List<Write> writes) {
    List<Variant> variants = new ArrayList<>();
    List<Write> nested = select(writes, write -> write.path().size() > path.size());
    List<Origin> objectWrites = listNewestFirst(writes, path, Type.MAP).map(Write::origin).toList();
    Value firstListed = null;
    for (Origin origin : objectWrites) {
      List<Write> members =
          select(
              nested,
              write -> write.origin().equals(origin) || !objectWrites.contains(write.origin()));
      Value listed = evaluateMap(path, removeMasked(members, origin), new HashMap<>());
      if (firstListed == null) {
        firstListed = listed;
        variants.add(
            new Variant(Type.MAP, evaluateMap(path, members, new HashMap<>()), origin, members));
      } else if (!listed.equals(firstListed)) {
        variants.add(new Variant(Type.MAP, listed, origin, members));
      }
    }
    if (objectWrites.isEmpty() && !nested.isEmpty()) {
      Value value = evaluateMap(path, nested, new HashMap<>());
      variants.add(new Variant(Type.MAP, value, getNewestOrigin(nested), nested));
    }
    List<Write> adds = listNewestFirst(writes, path, Type.SET).toList();
    if (!adds.isEmpty()) {
      Map<Value, Value> elements = new TreeMap<>(Value::compareScalars);
      adds.stream()
          .sorted(
              Comparator.comparing((Write add) -> add.origin().site())
                  .thenComparing(add -> add.origin().id()))
          .forEach(add -> elements.put(add.value(), add.value()));
      variants.add(
          new Variant(Type.SET, Value.from(elements.values()), getNewestOrigin(adds), List.of()));
    }
    List<Write> increments = listNewestFirst(writes, path, Type.COUNTER).toList();
    if (!increments.isEmpty()) {
      BigInteger sum = BigInteger.ZERO;
      for (Write increment : increments) {
        sum = sum.add(BigInteger.valueOf(increment.value().asLong()));
      }
      variants.add(
          new Variant(Type.COUNTER, Value.from(sum), getNewestOrigin(increments), List.of()));
    }
    listNewestFirst(writes, path, Type.REGISTER)
        .forEach(
            write ->
                variants.add(new Variant(Type.REGISTER, write.value(), write.origin(), List.of())));
    return variants;
  }

  /** Returns {@code members} without the values that compete with those of {@code origin}. */
  private static List<Write> removeMasked(List<Write> members, Origin origin) {
    List<Write> others = new ArrayList<>(select(members, write -> !write.origin().equals(origin)));
    List<Write> ownWrites = select(members, write -> write.origin().equals(origin));
    for (Write own : ownWrites) {
      List<Origin> objects =
          listNewestFirst(others, own.path(), Type.MAP).map(Write::origin).toList();
      others.removeIf(
          other ->
              (startsWith(own.path(), other.path()) && other.type() != Type.MAP)
                  || (startsWith(other.path(), own.path())
                      && (own.type() == Type.REGISTER || objects.contains(other.origin()))));
    }
    others.addAll(ownWrites);
    return others;
  }

  /** Of a site's increments to one counter, only the last one counts as its origin. */
  private static Origin getNewestOrigin(List<Write> writes) {
    return writes.stream()
        .filter(write -> write.type() != Type.COUNTER || !hasLaterIncrement(write, writes))
        .map(Write::origin)
        .max(BY_TIME)
        .orElseThrow();
  }

  private static boolean hasLaterIncrement(Write increment, List<Write> writes) {
    return listNewestFirst(writes, increment.path(), Type.COUNTER)
        .map(Write::origin)
        .anyMatch(
            other ->
                other.site() == increment.origin().site() && other.id() > increment.origin().id());
  }

  private static Stream<Write> listNewestFirst(List<Write> writes, List<String> path, Type type) {
    return writes.stream()
        .filter(write -> write.type() == type && write.path().equals(path))
        .sorted(Comparator.comparing(Write::origin, BY_TIME.reversed()));
  }

  private static List<Type> listTypes(List<Write> writes, List<String> path) {
    return writes.stream()
        .filter(write -> startsWith(write.path(), path))
        .map(write -> write.path().equals(path) ? write.type() : Type.MAP)
        .distinct()
        .sorted()
        .toList();
  }

  private static @Nullable Type getEditedType(FieldEdit edit) {
    return switch (edit) {
      case FieldEdit.EditElements _ -> Type.SET;
      case FieldEdit.Increment _ -> Type.COUNTER;
      default -> null;
    };
  }

  private static Candidate toCandidate(Variant variant) {
    return new Candidate(
        variant.value(), "site" + variant.origin().site(), variant.origin().timestamp());
  }

  private static boolean startsWith(List<String> path, List<String> prefix) {
    return path.size() >= prefix.size() && path.subList(0, prefix.size()).equals(prefix);
  }

  private static List<String> append(List<String> path, String name) {
    return Stream.concat(path.stream(), Stream.of(name)).toList();
  }

  private static <T> List<T> select(List<T> items, Predicate<T> isSelected) {
    return items.stream().filter(isSelected).toList();
  }
}

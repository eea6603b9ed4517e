package io.curie.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.reflect.ClassPath;
import io.curie.crdt.NumberSummary;
import io.curie.crdt.RecordKey;
import io.curie.crdt.Restriction;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Condition;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import io.curie.raft.ReplicaState;
import io.curie.shard.rpc.IndexRead;
import io.curie.shard.rpc.ReplicaRequest;
import java.io.IOException;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Creates instances of the project's records from their declarations. */
final class RandomRecords {
  private static final int MAX_ATTEMPT_COUNT = 1000;
  private static final int MAX_RECURSION_DEPTH = 4;

  final List<Class<?>> classes;
  private final Random random = new Random();
  private final Deque<Class<?>> enclosingTypes = new ArrayDeque<>();

  RandomRecords() throws IOException {
    classes =
        ClassPath.from(getClass().getClassLoader()).getAllClasses().stream()
            .filter(info -> info.getName().startsWith("io.curie."))
            .sorted(Comparator.comparing(ClassPath.ClassInfo::getName))
            .<Class<?>>map(ClassPath.ClassInfo::load)
            .toList();
  }

  List<Class<?>> listRecordTypes(Class<?> supertype) {
    return classes.stream().filter(supertype::isAssignableFrom).filter(Class::isRecord).toList();
  }

  Object createRecord(Class<?> type, long seed) throws ReflectiveOperationException {
    random.setSeed(new SplittableRandom(seed).nextLong());
    return createRecord(type);
  }

  private Object createRecord(Class<?> type) throws ReflectiveOperationException {
    enclosingTypes.push(type);
    try {
      return constructRecord(type);
    } finally {
      enclosingTypes.pop();
    }
  }

  /** Retries until the constructor accepts the components. */
  private Object constructRecord(Class<?> type) throws ReflectiveOperationException {
    if (type == Condition.InGroup.class) {
      return Grouping.ofBands("age", 0, 18).createCondition(Value.of(18));
    }
    RecordComponent[] components = type.getRecordComponents();
    var constructor =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    for (int attempt = 1; ; attempt++) {
      List<Object> arguments = new ArrayList<>();
      for (RecordComponent component : components) {
        arguments.add(createValue(component.getAnnotatedType()));
      }
      try {
        return constructor.newInstance(arguments.toArray());
      } catch (InvocationTargetException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private @Nullable Object createValue(AnnotatedType type) throws ReflectiveOperationException {
    if (type.isAnnotationPresent(Nullable.class) && random.nextBoolean()) {
      return null;
    }
    if (type instanceof AnnotatedParameterizedType collectionType) {
      return createCollection(collectionType);
    }
    var rawType = (Class<?>) type.getType();
    return switch (rawType.getSimpleName()) {
      case "boolean", "Boolean" -> random.nextBoolean();
      case "int", "Integer" -> random.nextInt(1, 2 << random.nextInt(12));
      case "long", "Long" -> random.nextLong() >> random.nextInt(Long.SIZE);
      case "double" -> random.nextInt(5) / 4.0;
      case "String" -> "t" + random.nextInt(2);
      case "byte[]" -> Long.toString(random.nextLong()).getBytes(UTF_8);
      case "int[]" -> random.ints(2, -1, 3).toArray();
      case "int[][]" -> new int[random.nextBoolean() ? 0 : 2][1];
      case "BitSet" -> BitSet.valueOf(new long[] {random.nextLong()});
      case "NumberSummary" ->
          NumberSummary.ofTerm(new byte[] {7, -128, 1, 13, 0}, 0, random.nextInt(3));
      case "Instant" -> Instant.ofEpochMilli(random.nextLong(1L << 40));
      case "UUID" -> new UUID(random.nextLong(), random.nextLong());
      case "Value" -> Value.from(random.nextInt(1000));
      case "CurieException" -> CurieException.invalidRequest("message");
      case "VersionVector" -> VersionVector.EMPTY.with(random.nextInt(9), random.nextLong(1, 999));
      case "RecordKey" -> RecordKey.of("cases", "key" + random.nextInt(9));
      case "RecordContent" -> createRecordContent();
      case "IndexRead" ->
          new IndexRead(
              (Restriction) createRecord(Restriction.class),
              (ReplicaRequest) createRecord(ReplicaRequest.CountMatches.class));
      case "ReplicaState" -> createReplicaState();
      case "Suffix" -> new ReplicaState.Suffix(createReplicaState(), 0);
      case "Lineage" -> createDefaultInstance(rawType);
      case "ReadContext" -> null; // DecoderFuzzTest covers it.
      default ->
          rawType.isEnum()
              ? chooseElement(List.of(rawType.getEnumConstants()))
              : createRecord(
                  rawType.isRecord() ? rawType : chooseElement(listRecordTypes(rawType)));
    };
  }

  /** Its decoder refuses a field without a value. */
  private RecordContent createRecordContent() throws ReflectiveOperationException {
    var value = (TypedValue) createRecord(TypedValue.class);
    return new RecordContent(
        new TreeMap<>(Map.of(FieldPath.of("status"), List.of(value))), random.nextBoolean());
  }

  private ReplicaState createReplicaState() {
    return ReplicaState.createInitial(List.of(0, 1, 2), random.nextInt(9));
  }

  private static Object createDefaultInstance(Class<?> type) throws ReflectiveOperationException {
    var constructor = type.getDeclaredConstructor();
    constructor.setAccessible(true);
    return constructor.newInstance();
  }

  private Object createCollection(AnnotatedParameterizedType type)
      throws ReflectiveOperationException {
    AnnotatedType[] arguments = type.getAnnotatedActualTypeArguments();
    List<Object> keys = new ArrayList<>();
    // Without the limit, a record with a list of its own type can grow to any size.
    boolean isAtLimit =
        Collections.frequency(enclosingTypes, enclosingTypes.element()) >= MAX_RECURSION_DEPTH;
    for (int remaining = isAtLimit ? 0 : random.nextInt(3); remaining > 0; remaining--) {
      keys.add(createValue(arguments[0]));
    }
    if (arguments.length == 1) {
      return keys;
    }
    Map<Object, Object> map = new TreeMap<>();
    for (Object key : keys) {
      map.put(key, createValue(arguments[1]));
    }
    return map;
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}

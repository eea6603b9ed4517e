package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.curie.protocol.Condition;
import io.curie.protocol.DateBucket;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.Order;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares random queries, counts and conflict lists with a {@link QueryModel}. The records have
 * arrays of objects, overflowing terms, and conflicts between all types.
 */
final class QueryModelTest {
  private static final List<String> FIELDS = List.of("a", "b", "c.d", "c.e.f", "b.$fold1");
  private static final List<List<String>> INDEXES =
      List.of(
          List.of("a", "b", "c.d"),
          List.of("c.d", "a"),
          List.of("c.e.f", "c.d", "b"),
          List.of("b.$fold1", "a", "c.d.$fold1"));
  private static final List<Object> SCALARS =
      List.of(
          "2026-12-31",
          "2027-01-03T10:00:00Z",
          1,
          "2027-01-03T11:00:00Z",
          "2027-01-03",
          "2027-01-031",
          2);

  private final Map<String, RecordBody> records = new TreeMap<>();
  private final ListMultimap<String, FieldEdit.Put> unreplacedWrites = ArrayListMultimap.create();
  private boolean hasOverflow = true;
  private Random random;
  private FakeSite site;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void resultsEqualTheModel(int seed) {
    createRecords(seed);

    int matchCount = 0;
    for (int step = 0; step < 250; step++) {
      matchCount += verifyRandomQuery(pick(INDEXES));
    }
    assertThat(matchCount).isGreaterThan(1000);
    FieldPath.parseAll(List.of("a", "c", "c.d", "c.e", "c.e.f", "z"))
        .forEach(this::verifyConflictList);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2})
  void keyThatMatchesThroughoutIsListedOnce(int seed) {
    hasOverflow = seed % 3 == 1;
    createRecords(seed);

    int matchCount = 0;
    for (int step = 0; step < 25; step++) {
      matchCount += verifyQueryDuringWrites(pick(INDEXES));
    }
    assertThat(matchCount).isGreaterThan(100);
  }

  /** Returns the number of records that matched throughout. */
  private int verifyQueryDuringWrites(List<String> fields) {
    Where where = createQuery(fields.subList(0, 2));
    Order order = pick(List.of(Order.values()));
    var model = new QueryModel(FieldPath.parseAll(fields), where);
    Set<String> matching = Maps.filterValues(records, model::matches).keySet();
    Set<String> expected = new HashSet<>(matching);
    List<String> keys = new ArrayList<>();
    byte[] cursor = null;
    do {
      int limit = 1 + random.nextInt(30);
      var request =
          new Request.Query(TABLE, getIndexName(fields), where, order, limit, cursor, null);
      var page = site.execute(request, Response.QueryPage.class);
      assertThat(page.indexing()).as("%s reports indexing", request).isFalse();
      assertThat(page.keys()).allMatch(matching::contains);
      keys.addAll(page.keys());
      cursor = page.cursor();
      for (int count = random.nextInt(30); count > 0; count--) {
        String key = "case-" + random.nextInt(150);
        writeRandomly(key);
        if (!matching.contains(key)) {
          expected.remove(key);
        }
      }
    } while (cursor != null);
    assertThat(keys).as("%s order=%s", where, order).doesNotHaveDuplicates().containsAll(expected);
    return expected.size();
  }

  private void createRecords(int seed) {
    random = new Random(seed);
    site = new FakeSite(seed % 2 == 0 ? 3 : 9, 1, 16, seed);
    INDEXES.forEach(fields -> site.putIndex(getIndexName(fields), fields.toArray(String[]::new)));
    for (int step = 0; step < 900; step++) {
      writeRandomly("case-" + random.nextInt(150));
    }
    site.runFor(Duration.ofSeconds(1));
  }

  private void writeRandomly(String key) {
    String field = pick(List.of("a", "a", "b", "b", "c", "c", "c", "c", "c.d", "c.e"));
    Object value =
        switch (field) {
          case "c" ->
              random.nextBoolean() ? createObject() : List.of(createObject(), 1, createObject());
          case "c.e" -> createNestedValue();
          default -> createLeaf();
        };
    TypedValue typed =
        switch (random.nextInt(16)) {
          case 0 ->
              new TypedValue(TypedValue.Type.SET, Value.from(List.of(pickScalar(), pickScalar())));
          case 1 -> new TypedValue(TypedValue.Type.COUNTER, Value.of(1));
          default -> TypedValue.plain(Value.from(value));
        };
    // Only a concurrent write may name a member of a field that is not a map.
    boolean isConcurrent = field.contains(".") || random.nextBoolean();
    var put = new FieldEdit.Put(FieldPath.parse(field), typed, isConcurrent);
    var update = new Update(List.of(put), false, null, Requirement.NONE);
    site.execute(new Request.UpdateRecord(TABLE, key, update, null), Response.Written.class);
    unreplacedWrites
        .get(key)
        .removeIf(earlier -> !isConcurrent && earlier.path().startsWith(put.path()));
    if (typed.type() == TypedValue.Type.PLAIN) {
      unreplacedWrites.put(key, put);
    }
    records.put(key, readAllValues(key));
  }

  /** A get omits the conflicts inside an object that is not displayed, so the writes add them. */
  private RecordBody readAllValues(String key) {
    RecordBody body = readBody(key);
    ListMultimap<FieldPath, RecordBody.Candidate> candidates = ArrayListMultimap.create();
    body.conflicts().forEach(candidates::putAll);
    for (FieldEdit.Put put : unreplacedWrites.get(key)) {
      candidates.put(put.path(), new RecordBody.Candidate(put.value().value(), "", 0));
    }
    return new RecordBody(body.fields(), Multimaps.asMap(candidates), false);
  }

  private RecordBody readBody(String key) {
    return RecordBody.fromBytes(site.get(key).record().body());
  }

  private Object createObject() {
    return Map.of("d", createLeaf(), "e", createNestedValue());
  }

  private Object createNestedValue() {
    Object object = Map.of("f", createLeaf());
    return random.nextBoolean() ? object : List.of(object, Map.of("f", pickScalar()), List.of(1));
  }

  private Object createLeaf() {
    return switch (random.nextInt(20)) {
      case 0 -> List.of(pickScalar(), "x".repeat(hasOverflow ? 9000 : 1));
      case 1 -> Arrays.asList(null, pickScalar());
      case 2, 3, 4, 5, 6, 7 -> List.of(pickScalar(), pickScalar(), pickScalar());
      default -> pickScalar();
    };
  }

  private Where createQuery(List<String> fields) {
    Where where = createWhere(fields.subList(0, random.nextInt(fields.size() + 1)));
    if (random.nextInt(3) == 0) {
      where = where.andFilter(createWhere(List.of(pick(FIELDS))));
    }
    return random.nextBoolean() ? where.includeConflicts() : where;
  }

  /** Returns the number of matching records. */
  private int verifyRandomQuery(List<String> fields) {
    Where where = createQuery(fields);
    List<Grouping> groupings =
        random
            .ints(random.nextInt(3), 0, fields.size())
            .distinct()
            .mapToObj(index -> createGrouping(fields.get(index)))
            .toList();
    var model = new QueryModel(FieldPath.parseAll(fields), where);
    Map<String, RecordBody> expected = new TreeMap<>(Maps.filterValues(records, model::matches));
    Map<Value, Long> expectedGroups = new HashMap<>();
    for (RecordBody record : expected.values()) {
      model
          .listGroups(record, groupings)
          .forEach(group -> expectedGroups.merge(group, 1L, Long::sum));
    }

    var request = new Request.Count(TABLE, getIndexName(fields), groupings, where);
    var counts = site.execute(request, Response.Counts.class);
    assertThat(counts.count()).as("%s", request).isEqualTo(expected.size());
    assertThat(
            counts.groups().stream().collect(toMap(Response.Group::value, Response.Group::count)))
        .as("%s", request)
        .isEqualTo(expectedGroups);
    if (random.nextInt(4) == 0) {
      verifyAggregates(
          request.withAggregate(pick(List.of("a", "b", "c.d"))), model, expected.values());
    }
    assertThat(readAllKeys(request.index(), where))
        .as("%s", request)
        .containsExactlyInAnyOrderElementsOf(expected.keySet());
    return expected.size();
  }

  private List<String> readAllKeys(String index, Where where) {
    Order order = pick(List.of(Order.values()));
    List<String> keys = new ArrayList<>();
    byte[] cursor = null;
    do {
      var request =
          new Request.Query(TABLE, index, where, order, 1 + random.nextInt(40), cursor, null);
      var page = site.execute(request, Response.QueryPage.class);
      keys.addAll(page.keys());
      cursor = page.cursor();
    } while (cursor != null);
    return keys;
  }

  private void verifyConflictList(FieldPath field) {
    Map<String, RecordBody> expected =
        Maps.filterKeys(
            records,
            key ->
                readBody(key).conflicts().keySet().stream()
                    .anyMatch(path -> path.startsWith(field) || field.startsWith(path)));
    var page =
        site.execute(new Request.ListConflicts(TABLE, 1000, null, field), Response.KeyPage.class);
    assertThat(page.keys())
        .as("field=%s", field)
        .containsExactlyInAnyOrderElementsOf(expected.keySet());
  }

  private Where createWhere(List<String> fields) {
    Where where = Where.ALL;
    for (String field : fields) {
      Supplier<Value> operands =
          () ->
              field.endsWith("$fold1")
                  ? QueryModel.foldValue(Value.from(pickScalar()))
                  : Value.from(pickScalar());
      String text = operands.get() instanceof Value.StringValue(String value) ? value : "2027";
      where =
          switch (random.nextInt(field.equals(fields.getLast()) ? 12 : 4)) {
            case 0 -> where.andEqual(field, operands.get());
            case 1, 2 ->
                where.andIn(
                    field, Arrays.asList(operands.get(), operands.get(), operands.get(), null));
            case 3 ->
                field.equals(fields.getFirst())
                    ? where.andEqual(field, operands.get())
                    : where.and(field, new Condition.Exists(false));
            case 4 -> where.andRange(field, operands.get(), null);
            case 5 -> where.andRange(field, null, operands.get());
            case 6 -> where.and(field, new Condition.NotEqual(operands.get()));
            case 7 -> where.and(field, new Condition.Exists(true));
            case 8 -> where.and(field, new Condition.Prefix(text));
            case 9 -> where.and(field, new Condition.Similar(text, 1));
            case 10 ->
                where.and(
                    field,
                    Grouping.ofBands(field, 0, 2)
                        .createCondition(pick(List.of(Value.NULL, Value.of(0), Value.of(2)))));
            default -> {
              DateBucket bucket = pick(List.of(DateBucket.values()));
              yield where.and(
                  field,
                  Grouping.of(field, bucket).createCondition(Value.from(bucket.findLabel(text))));
            }
          };
    }
    return where;
  }

  private Grouping createGrouping(String field) {
    return switch (random.nextInt(5)) {
      case 0 -> Grouping.ofBands(field, 2, 5);
      case 1, 2 -> Grouping.of(field);
      default -> Grouping.of(field, pick(List.of(DateBucket.values())));
    };
  }

  private void verifyAggregates(
      Request.Count request, QueryModel model, Collection<RecordBody> matches) {
    var counts = site.execute(request, Response.Counts.class);
    Function<Stream<RecordBody>, List<Value>> summarize =
        bodies -> {
          var numbers =
              bodies
                  .flatMapToLong(body -> model.listNumbers(body, request.aggregatedField()))
                  .summaryStatistics();
          boolean isEmpty = numbers.getCount() == 0;
          return Value.from(
                  Arrays.asList(
                      numbers.getCount(),
                      numbers.getSum(),
                      isEmpty ? null : numbers.getMin(),
                      isEmpty ? null : numbers.getMax()))
              .asList();
        };
    assertThat(counts.count()).as("%s", request).isEqualTo(matches.size());
    assertThat(listMembers(counts.aggregate()))
        .as("%s", request)
        .isEqualTo(summarize.apply(matches.stream()));
    for (Response.Group group : counts.groups()) {
      assertThat(listMembers(group.aggregate()))
          .as("%s", request)
          .isEqualTo(
              summarize.apply(
                  matches.stream()
                      .filter(
                          body ->
                              model
                                  .listGroups(body, request.groupings())
                                  .contains(group.value()))));
    }
  }

  private static List<Value> listMembers(Response.Aggregate aggregate) {
    return List.of(Value.of(aggregate.count()), aggregate.sum(), aggregate.min(), aggregate.max());
  }

  /** Skewed, so that conjunctions have matches. */
  private Object pickScalar() {
    return pick(SCALARS.subList(0, 1 + random.nextInt(SCALARS.size())));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String getIndexName(List<String> fields) {
    return "index" + INDEXES.indexOf(fields);
  }
}

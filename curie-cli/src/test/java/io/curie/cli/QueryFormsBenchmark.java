package io.curie.cli;

import com.google.common.collect.Iterables;
import io.curie.cli.api.ClusterFile;
import io.curie.client.CurieClient;
import io.curie.client.Index;
import io.curie.client.Table;
import io.curie.protocol.Condition;
import io.curie.protocol.DateBucket;
import io.curie.protocol.Grouping;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times the name search and each form of query on synthetic patients. Its arguments are the
 * directory of a running cluster and the number of patients, which it loads unless the table has
 * them.
 */
public final class QueryFormsBenchmark {
  private static final List<String> SYLLABLES =
      List.of(
          "an ber ca del é fer gar ho in jo ka lö man ne o'r pe qui ros sch ta ü ven wil son ski ez"
              .split(" "));
  private static final int FAMILY_NAME_COUNT = 100_000;
  private static final int SEARCH_COUNT = 10_000;
  private static final int BULK_SIZE = 1000;

  private final Table table;
  private final int patientCount;

  private QueryFormsBenchmark(Table table, int patientCount) {
    this.table = table;
    this.patientCount = patientCount;
  }

  public static void main(String[] arguments) throws Exception {
    ClusterFile cluster = ClusterFile.read(Path.of(arguments[0]));
    try (CurieClient client =
        CurieClient.builder(cluster.sites().getFirst().nodes().getFirst().http())
            .token(cluster.token())
            .requestTimeout(Duration.ofMinutes(2))
            .build()) {
      var benchmark =
          new QueryFormsBenchmark(client.getTable("patients"), Integer.parseInt(arguments[1]));
      benchmark.loadPatients(client);
      for (int round = 0; round < 3; round++) {
        benchmark.measureSearches(new Random(round));
      }
      benchmark.measureCounts();
      benchmark.measureQueries();
    }
  }

  private static Map<String, Object> createPatient(int id) {
    var random = new SplittableRandom(id);
    // The frequency of a name is inversely proportional to its rank.
    var names = new SplittableRandom(-(long) Math.pow(FAMILY_NAME_COUNT, random.nextDouble()));
    String time =
        Instant.parse("2026-01-01T00:00:00Z").plusSeconds(random.nextInt(365 * 86_400)).toString();
    return Map.of(
        "family",
            names
                .ints(names.nextInt(2, 5), 0, SYLLABLES.size())
                .mapToObj(SYLLABLES::get)
                .collect(Collectors.joining()),
        "born", LocalDate.of(1936, 1, 1).plusDays(random.nextInt(90 * 365)).toString(),
        "disease", "d" + random.nextInt(2),
        "time", time,
        "date", time.substring(0, 10),
        "postcode", (int) Math.pow(10_000, random.nextDouble()),
        "age", random.nextInt(90),
        "dose", BigDecimal.valueOf(random.nextInt(1_000_000), 3));
  }

  private void loadPatients(CurieClient client) {
    table.create();
    table.getIndex("name").create("born", "family.$fold1");
    table.getIndex("sound").create("family.$phonetic1", "born");
    table.getIndex("time").create("disease", "time");
    table.getIndex("date").create("disease", "date", "age");
    table.getIndex("dose").create("dose", "disease");
    table.getIndex("postcode").create("postcode");
    for (int start = table.get("p" + (patientCount - 1)).isPresent() ? patientCount : 0;
        start < patientCount;
        start += BULK_SIZE) {
      List<Request.RecordWrite> writes = new ArrayList<>();
      for (int id = start; id < Math.min(patientCount, start + BULK_SIZE); id++) {
        Update.Builder update = Update.builder();
        createPatient(id).forEach(update::set);
        writes.add(new Request.UpdateRecord(table.getName(), "p" + id, update.build(), null));
      }
      Response response = client.execute(new Request.Bulk(table.getName(), writes, null));
      if (!(response instanceof Response.BulkResults results) || results.countFailures() > 0) {
        throw new IllegalStateException("the load failed with " + response);
      }
    }
  }

  private void measureSearches(Random random) {
    double[] millis = new double[SEARCH_COUNT];
    int foundCount = 0;
    int phoneticCount = 0;
    long keyCount = 0;
    for (int index = 0; index < SEARCH_COUNT; index++) {
      int id = random.nextInt(patientCount);
      Map<String, Object> patient = createPatient(id);
      String name = addTypo((String) patient.get("family"), random);
      Where born = Where.equal("born", patient.get("born"));
      long startNanos = System.nanoTime();
      List<String> keys =
          table
              .getIndex("name")
              .query(
                  born.and("family.$fold1", new Condition.Similar(name, 1)),
                  Order.ANY,
                  10,
                  null,
                  List.of())
              .keys();
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
      keyCount += keys.size();
      foundCount += keys.contains("p" + id) ? 1 : 0;
      phoneticCount +=
          table
                  .getIndex("sound")
                  .query(born.andEqual("family.$phonetic1", name), Order.ANY, 10, null, null)
                  .keys()
                  .contains("p" + id)
              ? 1
              : 0;
    }
    Arrays.sort(millis);
    System.out.printf(
        "of %d searches, similar found %d and phonetic %d; %d keys; p50 %.2f ms, p99 %.2f ms%n",
        SEARCH_COUNT,
        foundCount,
        phoneticCount,
        keyCount,
        millis[SEARCH_COUNT / 2],
        millis[SEARCH_COUNT * 99 / 100]);
  }

  private static String addTypo(String name, Random random) {
    var text = new StringBuilder(name);
    int index = random.nextInt(name.length());
    String letter = Character.toString(random.nextInt('a', 'z' + 1));
    switch (random.nextInt(4)) {
      case 0 -> text.insert(index, letter);
      case 1 -> text.deleteCharAt(index);
      case 2 -> text.replace(index, index + 1, letter);
      default -> text.deleteCharAt(index).insert(index == 0 ? 1 : index - 1, name.charAt(index));
    }
    return text.toString();
  }

  private void measureCounts() {
    Where disease = Where.equal("disease", "d0");
    Index date = table.getIndex("date");
    Index dose = table.getIndex("dose");
    Grouping weeks = Grouping.of("date", DateBucket.MMWR_WEEK);
    measureCount("weeks of dates", date.createCount(disease, weeks));
    measureCount(
        "weeks of timestamps",
        table.getIndex("time").createCount(disease, Grouping.of("time", DateBucket.MMWR_WEEK)));
    measureCount(
        "weeks and age bands",
        date.createCount(disease, weeks, Grouping.ofBands("age", 0, 18, 65)));
    measureCount("weeks with mean age", date.createCount(disease, weeks).withAggregate("age"));
    measureCount(
        "bands of distinct numbers",
        dose.createCount(Where.ALL, Grouping.ofBands("dose", 0, 100, 500)));
    measureCount(
        "a field after distinct values", dose.createCount(Where.ALL, Grouping.of("disease")));
    measureCount("sum of distinct numbers", dose.createCount(Where.ALL).withAggregate("dose"));
    measureCount(
        "top 10 postcodes",
        table.getIndex("postcode").createCount(Where.ALL, Grouping.of("postcode")).withTop(10));
    measureCount(
        "ne",
        date.createCount(disease.and("date", new Condition.NotEqual(Value.of("2026-02-01")))));
    measureCount(
        "indexed filter",
        date.createCount(disease.andFilter(Where.ALL.andRange("age", 65, null)), weeks));
    measureCount("other filter", date.createCount(disease.andFilter(Where.equal("postcode", 1))));
  }

  private void measureCount(String name, Request.Count request) {
    measureForm(
        "count, " + name,
        request.where().hasFilter() ? 4 : 22,
        () -> table.getIndex(request.index()).count(request).count());
  }

  private void measureQueries() {
    Where disease = Where.equal("disease", "d0");
    Grouping months = Grouping.of("time", DateBucket.MONTH);
    measureQuery("equal", "postcode", Where.equal("postcode", 1));
    measureQuery("range", "postcode", Where.ALL.andRange("postcode", 5000, null));
    measureQuery(
        "in of 5,000",
        "postcode",
        Where.ALL.andIn("postcode", IntStream.range(5000, 10_000).boxed().toList()));
    measureQuery("prefix", "time", disease.and("time", new Condition.Prefix("2026-03")));
    measureQuery(
        "a month's group",
        "time",
        disease.and("time", months.createCondition(Value.of("2026-03"))));
    measureQuery(
        "null group of dates", "date", disease.and("date", months.createCondition(Value.NULL)));
    measureQuery(
        "null group of timestamps",
        "time",
        disease.and("time", months.createCondition(Value.NULL)));
    measureQuery("absent", "time", disease.and("time", new Condition.Exists(false)));
    measureQuery("indexed filter", "date", disease.andFilter(Where.equal("age", 5)));
    measureQuery(
        "other filter",
        "postcode",
        Where.equal("postcode", 1).andFilter(Where.equal("disease", "d0")));
  }

  private void measureQuery(String name, String index, Where where) {
    for (Order order : List.of(Order.ANY, Order.DESCENDING)) {
      measureForm(
          "pages, " + name + ", " + order,
          4,
          () -> Iterables.size(table.getIndex(index).queryKeys(where, order, 100)));
    }
  }

  private static void measureForm(String name, int runCount, LongSupplier form) {
    double[] millis = new double[runCount];
    long matchCount = 0;
    for (int index = 0; index < millis.length; index++) {
      long startNanos = System.nanoTime();
      matchCount = form.getAsLong();
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(millis, 1, millis.length);
    System.out.printf(
        "%-45s %8d matches, first %8.1f ms, then median %8.1f ms%n",
        name, matchCount, millis[0], millis[runCount / 2]);
  }
}

package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Restriction;
import io.curie.protocol.Attribution;
import io.curie.protocol.FieldPath;
import io.curie.protocol.GetQuerySchedule;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.HistoryPage;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.Order;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Topology;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import io.curie.shard.gateway.LocalCaller;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends the same requests of a restricted token to two clusters that differ only in what it may not
 * see, and requires equal responses.
 *
 * <p>The comparison omits only the signals that docs/access.md lists: the keys that the token
 * writes are in use in both clusters, hidden fields change at the same steps, and no record is
 * erased during a snapshot. Versions, cursors, times, the ids of entries and the deletions in a
 * feed are not compared, because they show how often other data changes.
 */
final class NonInterferenceTest {
  private static final int SEED_COUNT = 4 * Integer.getInteger("seedMultiplier", 1);
  private static final int REQUEST_COUNT = 500;
  private static final List<String> OWN_KEYS = listKeys("own", 5);

  /** Each is in another region, has none, or is erased. */
  private static final List<String> USED_KEYS = listKeys("used", 5);

  /** Each is in another region, or absent. The token only reads them. */
  private static final List<String> SECRET_KEYS = listKeys("secret", 8);

  private static final List<String> HIDDEN_FIELDS = List.of("hiv", "labs", "tests");
  private static final List<String> INDEXES = List.of(INDEX, "by_region", "by_hiv");

  private static List<String> listKeys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void responsesDoNotDependOnWhatTheTokenMayNotSee(int seed) {
    var limit = new Restriction.Limit(FieldPath.of("region"), List.of(Value.of("north")));
    var restriction =
        new Restriction(
            List.of(limit), FieldPath.parseAll(seed % 2 == 0 ? HIDDEN_FIELDS : List.of()));
    var first = new Client(restriction, seed, /* secretSeed= */ 2 * seed);
    var second = new Client(restriction, seed, /* secretSeed= */ 2 * seed + 1);
    assertThat(first.sites.scan(0)).isNotEqualTo(second.sites.scan(0));

    for (int count = 0; count < REQUEST_COUNT; count++) {
      Object expected = first.runStep();
      assertThat(second.runStep()).as("step=%d %s", count, first.lastRequest).isEqualTo(expected);
    }

    assertThat(first.sentKinds).containsAll(listKinds(Request.class).toList());
  }

  private static Stream<Class<?>> listKinds(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(NonInterferenceTest::listKinds)
        : Stream.of(type);
  }

  /** One cluster, and the contexts and versions that the token has read from it. */
  private static final class Client {
    final ScriptedCluster sites = new ScriptedCluster(1, 2, Tuning.DEFAULT);
    final Set<Class<?>> sentKinds = new HashSet<>();
    @Nullable Request lastRequest;
    private final Restriction restriction;
    private final Random random;
    private final Random secrets;
    private final Map<String, RecordData> recordsByKey = new HashMap<>();
    private int otherRequestCount;

    Client(Restriction restriction, int seed, int secretSeed) {
      this.restriction = restriction;
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      secrets = new Random(~secretSeed * 0x9E3779B97F4A7C15L);
      sites.call(0, new Request.PutTable(TABLE, null, null, 30));
      sites.call(
          0,
          new Request.PutIndex(
              TABLE, "by_region", FieldPath.parseAll(List.of("region", "status"))));
      sites.call(0, new Request.PutIndex(TABLE, "by_hiv", List.of(FieldPath.of("hiv"))));
      sites.runSeconds(3);
      sites.isolate(1);
      for (int site = 0; site < 2; site++) {
        for (String key : OWN_KEYS) {
          sites.update(
              site, key, Update.builder().set("region", "north").set("status", drawStatus(random)));
        }
        for (String key : USED_KEYS) {
          writeAsOtherRegion(site, key);
        }
        for (int count = 0; count < 20; count++) {
          changeSecret(site);
        }
      }
      sites.heal();
      sites.runSeconds(8);
    }

    private void changeSecret(int site) {
      if (restriction.hidesFields() && random.nextInt(3) == 0) {
        Update update = drawHiddenEdit(secrets).require(Requirement.EXISTS).build();
        sites.call(site, new Request.UpdateRecord(TABLE, choose(random, OWN_KEYS), update, null));
      }
      String key = choose(secrets, SECRET_KEYS);
      switch (secrets.nextInt(40)) {
        case 0 ->
            sites.call(site, new Request.EraseRecord(TABLE, choose(secrets, USED_KEYS), null));
        case 1, 2, 3, 4 -> sites.call(site, new Request.DeleteRecord(TABLE, key, null, null));
        default ->
            writeAsOtherRegion(site, secrets.nextBoolean() ? key : choose(secrets, USED_KEYS));
      }
    }

    private void writeAsOtherRegion(int site, String key) {
      Update.Builder update = drawHiddenEdit(secrets).set("status", drawStatus(secrets));
      if (secrets.nextInt(4) > 0) {
        update.set("region", choose(secrets, List.of("south", "east")));
      }
      if (secrets.nextBoolean()) {
        update.set("visits", "none");
      }
      sites.call(site, new Request.UpdateRecord(TABLE, key, update.build(), drawKey(secrets)));
    }

    private static Update.Builder drawHiddenEdit(Random source) {
      Update.Builder update = Update.builder().increment("tests", 1 + source.nextInt(1000));
      return switch (source.nextInt(6)) {
        case 0 -> update;
        case 1 -> update.unset("hiv");
        case 2 -> update.add("labs", source.nextInt(5));
        case 3 -> update.set("hiv", Map.of("note", "x".repeat(source.nextInt(2000))));
        default -> update.set("hiv", choose(source, List.of("positive", "negative")));
      };
    }

    /** Returns all that the token learns from one random request and its further pages. */
    @Nullable Object runStep() {
      if (random.nextInt(4) == 0) {
        changeSecret(0);
      }
      return switch (random.nextInt(12)) {
        case 0, 1, 2 -> describe(send(drawRead()));
        case 3, 4 -> describe(send(drawWrite(drawKey(random))));
        case 5 -> {
          // If two operations of a batch fail, a race decides which error it gets.
          Request.RecordWrite write = drawWrite(null);
          boolean isAtomic = random.nextBoolean() && !(write instanceof Request.ImportRecord);
          List<Request.RecordWrite> writes =
              List.of(write, isAtomic ? drawValidWrite() : drawWrite(null));
          yield describe(send(new Request.Bulk(TABLE, writes, drawKey(random), isAtomic)));
        }
        case 6, 7, 8 -> readPages(drawPagedRead());
        case 9 -> random.nextInt(4) == 0 ? readSnapshot() : readFeed();
        default -> describe(send(drawOtherRequest()));
      };
    }

    private Request drawRead() {
      List<FieldPath> fields = drawFields();
      return switch (random.nextInt(4)) {
        case 0, 1 -> new Request.Get(TABLE, drawReadKey(), fields);
        case 2 -> new Request.MultiGet(TABLE, List.of(drawReadKey(), drawReadKey()), fields);
        default ->
            new Request.Count(
                TABLE,
                choose(random, INDEXES),
                drawWhere(),
                random.nextBoolean() ? null : drawField());
      };
    }

    private Function<byte @Nullable [], Request> drawPagedRead() {
      int limit = 1 + random.nextInt(4);
      List<FieldPath> fields = drawFields();
      FieldPath field = random.nextBoolean() ? null : drawField();
      String index = choose(random, INDEXES);
      Where where = drawWhere();
      Order order = choose(random, List.of(Order.values()));
      String key = drawReadKey();
      return switch (random.nextInt(4)) {
        case 0 -> cursor -> new Request.Scan(TABLE, limit, cursor, fields);
        case 1 -> cursor -> new Request.ListConflicts(TABLE, limit, cursor, field);
        case 2 -> cursor -> new ReadHistory(TABLE, key, 1000, cursor);
        default -> cursor -> new Request.Query(TABLE, index, where, order, limit, cursor, fields);
      };
    }

    private Request.RecordWrite drawWrite(@Nullable IdempotencyKey idempotencyKey) {
      String key = choose(random, random.nextInt(3) == 0 ? USED_KEYS : OWN_KEYS);
      RecordData read = random.nextBoolean() ? null : recordsByKey.get(key);
      byte[] context = read == null ? null : read.context();
      Update.Builder update = Update.builder().context(context);
      switch (random.nextInt(12)) {
        case 0 -> {
          return new Request.DeleteRecord(TABLE, key, context, idempotencyKey);
        }
        case 1 -> {
          return drawImport(key, idempotencyKey);
        }
        case 2 -> update = drawHiddenEdit(random).context(context);
        case 3 -> update.set("region", "south");
        case 4, 5 -> update.increment("visits", 1);
        case 6 -> update.form(Map.of("status", drawStatus(random)));
        case 7 -> update.unset("visits");
        default -> update.set("region", "north").set("status", drawStatus(random));
      }
      if (random.nextInt(3) == 0) {
        update.require(
            read == null
                ? choose(random, List.of(Requirement.EXISTS, Requirement.ABSENT))
                : Requirement.UNCHANGED);
      }
      return new Request.UpdateRecord(TABLE, key, update.build(), idempotencyKey);
    }

    /** Its key precedes or follows all others, so either operation of a batch can be its home. */
    private Request.RecordWrite drawValidWrite() {
      Update update = Update.builder().set("region", "north").increment("visits", 1).build();
      return new Request.UpdateRecord(TABLE, choose(random, List.of("a", "z")), update, null);
    }

    private Request.ImportRecord drawImport(String key, @Nullable IdempotencyKey idempotencyKey) {
      SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>();
      fields.put(FieldPath.of("region"), List.of(TypedValue.plain(Value.of("north"))));
      fields.put(FieldPath.of("status"), List.of(TypedValue.plain(Value.of(drawStatus(random)))));
      var mode =
          choose(
              random,
              List.of(
                  RecordImport.Mode.CREATE, RecordImport.Mode.MERGE, RecordImport.Mode.REPLACE));
      var row = new RecordImport(mode, new RecordContent(fields, false));
      return new Request.ImportRecord(TABLE, key, row, null, idempotencyKey);
    }

    private Request drawOtherRequest() {
      String key = choose(random, random.nextBoolean() ? USED_KEYS : OWN_KEYS);
      RecordData read = recordsByKey.get(key);
      List<Request> requests =
          List.of(
              new Request.PreviewImports(TABLE, List.of(drawImport(key, null))),
              new Request.PreviewImports(
                  TABLE, List.of(drawImport(choose(random, USED_KEYS), null))),
              new Attribution("ann", "recode").applyTo(drawWrite(null)),
              new Request.After(read == null ? List.of() : List.of(read.version()), drawRead()),
              new Request.EraseRecord(TABLE, drawReadKey(), null),
              new RevertJob(TABLE, "recode", true, null, 10, null),
              new Request.Keyed("key", new Request.PutTable(TABLE, null, null, 1)),
              new Request.PutIndex(TABLE, "by_tests", List.of(FieldPath.of("tests"))),
              new Request.DropIndex(TABLE, INDEX),
              new Request.GetTable(TABLE),
              new Request.ListTables(),
              new Request.GetIndex(TABLE, choose(random, INDEXES)),
              new Request.ListIndexes(TABLE),
              new Request.GetTopology(),
              new GetQuerySchedule(),
              new Request.Admin("erasure.status", Value.from(Map.of("table", TABLE, "key", key))));
      return requests.get(otherRequestCount++ % requests.size());
    }

    private List<@Nullable Object> readSnapshot() {
      byte[] snapshot = ((Response.SnapshotInfo) send(new SnapshotRequest.Open(60))).snapshot();
      writeAsOtherRegion(0, choose(secrets, SECRET_KEYS));
      List<@Nullable Object> results = new ArrayList<>();
      for (int count = 0; count < 4; count++) {
        results.add(describe(send(new SnapshotRequest.Read(snapshot, drawRead()))));
      }
      results.add(
          readPages(
              cursor ->
                  new SnapshotRequest.Read(snapshot, new Request.Scan(TABLE, 2, cursor, null))));
      results.add(describe(send(new SnapshotRequest.Close(snapshot))));
      return results;
    }

    private Map<String, @Nullable Object> readFeed() {
      Map<String, @Nullable Object> recordsByAlias = new TreeMap<>();
      Response.ChangePage page = null;
      do {
        page =
            (Response.ChangePage)
                send(new Request.ReadChanges(TABLE, 100, page == null ? null : page.cursor(), 0));
        for (Response.Change change : page.changes()) {
          assertThat(change.key()).startsWith(Response.Change.ALIAS_PREFIX);
          recordsByAlias.compute(change.key(), (_, _) -> describe(change.record()));
        }
      } while (!page.changes().isEmpty());
      return recordsByAlias;
    }

    private List<@Nullable Object> readPages(Function<byte @Nullable [], Request> requests) {
      List<@Nullable Object> pages = new ArrayList<>();
      byte[] cursor = null;
      do {
        Response response = send(requests.apply(cursor));
        pages.add(describe(response));
        cursor =
            switch (response) {
              case Response.RecordPage page -> page.cursor();
              case Response.KeyPage page -> page.cursor();
              case Response.QueryPage page -> page.cursor();
              case HistoryPage page -> page.cursor();
              default -> null;
            };
      } while (cursor != null);
      return pages;
    }

    private Response send(Request request) {
      lastRequest = request;
      sentKinds.add(request.getClass());
      sentKinds.add(request.unwrap().getClass());
      List<Response> responses = new ArrayList<>();
      sites.cluster.submit(
          0, request, LocalCaller.NODE.withRestriction(restriction), responses::add);
      sites.cluster.awaitResponses();
      // A query or count may miss the changes of the last second.
      if (request.unwrap() instanceof Request.Write) {
        sites.runSeconds(1);
      }
      return responses.getFirst();
    }

    /** Returns the parts of a response that must be equal, and remembers its records. */
    private @Nullable Object describe(@Nullable Object part) {
      return switch (part) {
        case null -> null;
        case List<?> items -> items.stream().map(this::describe).toList();
        case RecordData record -> {
          recordsByKey.put(record.key(), record);
          yield Arrays.asList(record.key(), describe(record.decodeBody()));
        }
        case RecordBody body -> {
          Map<FieldPath, Object> conflicts = new TreeMap<>();
          body.conflicts()
              .forEach(
                  (field, values) ->
                      conflicts.put(
                          field, values.stream().map(RecordBody.Candidate::value).toList()));
          yield List.of(body.fields(), conflicts, body.deletedConcurrently());
        }
        case HistoryEntry entry ->
            Arrays.asList(
                entry.site(), entry.user(), entry.job(), entry.operation(), entry.changes());
        case Response.Written _ -> "written";
        case Response.Found found -> describe(found.record());
        case Response.Records records -> describe(records.records());
        case Response.BulkResults bulk -> describe(bulk.results());
        case Response.RecordPage page -> describe(page.records());
        case Response.KeyPage page -> page.keys();
        case Response.QueryPage page -> List.of(page.keys(), page.indexing());
        case Response.Counts counts -> List.of(counts.count(), counts.groups(), counts.indexing());
        case Response.ImportPreviews previews -> describe(previews.previews());
        case ImportPreview preview ->
            Arrays.asList(
                preview.outcome(),
                preview.path(),
                preview.failure(),
                preview.decodeBefore(),
                preview.after() == null ? null : RecordContent.fromBody(preview.after()));
        case HistoryPage page -> Arrays.asList(describe(page.entries()), page.pendingSites());
        case Topology topology -> topology.nodes();
        default -> part;
      };
    }

    private String drawReadKey() {
      return choose(random, choose(random, List.of(OWN_KEYS, OWN_KEYS, USED_KEYS, SECRET_KEYS)));
    }

    private FieldPath drawField() {
      return FieldPath.of(choose(random, List.of("region", "status", "visits", "hiv", "tests")));
    }

    private @Nullable List<FieldPath> drawFields() {
      return random.nextBoolean() ? null : Stream.of(drawField(), drawField()).distinct().toList();
    }

    private Where drawWhere() {
      return choose(
          random,
          List.of(
              Where.ALL,
              Where.ALL.includeConflicts(),
              Where.equal("status", "open"),
              Where.equal("region", "north"),
              Where.equal("region", "south"),
              Where.ALL.andIn("region", List.of("north", "south")),
              Where.equal("hiv", "positive"),
              Where.ALL.andFilter(Where.equal("hiv", "positive")),
              Where.ALL.andFilter(Where.equal("visits", "none"))));
    }

    private static @Nullable IdempotencyKey drawKey(Random source) {
      return source.nextBoolean() ? null : new IdempotencyKey.Named("message-" + source.nextInt(8));
    }

    private static String drawStatus(Random source) {
      return choose(source, List.of("open", "closed"));
    }

    private static <T> T choose(Random source, List<T> items) {
      return items.get(source.nextInt(items.size()));
    }
  }
}

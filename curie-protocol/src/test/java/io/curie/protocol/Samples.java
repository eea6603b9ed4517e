package io.curie.protocol;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** At least one instance of each message type. */
final class Samples {
  private static final byte[] OPAQUE = {1, 2, -3};
  private static final List<FieldPath> FIELDS = FieldPath.parseAll(List.of("status", "lab.result"));
  private static final Value NESTED =
      Value.from(
          Map.of(
              "é😀", Arrays.asList(null, true, false, new BigDecimal("1.00"), "x"), "", Map.of()));

  private Samples() {}

  static List<Request> createRequests() {
    Update update =
        Update.builder()
            .set("address", NESTED)
            .unset("phone")
            .add("symptoms", "fever", 1)
            .remove("symptoms", "cough")
            .increment("contact_count", Long.MIN_VALUE)
            .keep(true)
            .context(OPAQUE)
            .require(Requirement.UNCHANGED)
            .build();
    var bulk =
        new Request.Bulk(
            "cases",
            List.of(
                new Request.UpdateRecord("cases", "a", update, null),
                new Request.DeleteRecord("cases", "b", null, null)),
            IdempotencyKey.of("key"));
    return List.of(
        new Request.UpdateRecord("cases", "case-😀\uFFFD", update, IdempotencyKey.of("key")),
        new Request.DeleteRecord("cases", "a", OPAQUE, null),
        new Request.EraseRecord("cases", "a", new IdempotencyKey.Serial(new UUID(-1, 2), 3)),
        bulk,
        new Request.After(List.of(OPAQUE, OPAQUE), bulk),
        new Request.Keyed("retried", new Request.DropIndex("cases", "by_status")),
        new Request.Get("cases", "a", null),
        new AttributedWrite(new Attribution("Zoë", "import-7"), createImport()),
        new ReadHistory("cases", "a", 10, OPAQUE),
        new RevertJob("cases", "import-7", true, "Zoë", 10, OPAQUE, /* returnsVersion= */ false),
        new RevertJob("cases", "import-7", false, null, 10, null),
        new Request.PutTable("cases", null, null, 30),
        new Request.MultiGet("cases", List.of("a", "b"), FIELDS),
        createImport(),
        new Request.PreviewImports("cases", List.of(createImport()), OPAQUE),
        new Request.PreviewImports("cases", List.of(createImport())),
        new Request.Scan("cases", 10, OPAQUE, List.of()),
        new Request.ListConflicts("cases", 10, null),
        new Request.ReadChanges("cases", 10, OPAQUE, 5000),
        new Request.ReadChanges(
            "cases",
            10,
            OPAQUE,
            0,
            FeedOptions.DEFAULT.withSegment(1, 4).withFields("status").withAnySite()),
        new Request.Query(
            "cases",
            "by_status",
            Where.equal("status", "open").andRange("age", 1, null),
            Order.DESCENDING,
            5,
            OPAQUE,
            FIELDS),
        new Request.Count(
            "cases", "by_status", Where.ALL.andIn("status", List.of("open", 2)), FIELDS.get(1)),
        new Request.Count(
            "cases",
            "by_status",
            List.of(Grouping.of("onset", DateBucket.WEEK), Grouping.of("status")),
            Where.equal("status", "open").andFilter(Where.equal("age", 7)).includeConflicts()),
        new Request.ListConflicts("cases", 10, OPAQUE, FIELDS.get(1)),
        new Request.PutTable("cases", null),
        new Request.PutTable("cases", true),
        new Request.GetTable("cases"),
        new Request.ListTables(),
        new Request.PutIndex("cases", "by_status", FIELDS),
        new Request.GetIndex("cases", "by_status"),
        new Request.DropIndex("cases", "by_status"),
        new Request.ListIndexes("cases"),
        new Request.GetTopology(),
        new Request.GetTopology(/* includesReadNodes= */ true),
        new GetQuerySchedule(),
        new SnapshotRequest.Open(60),
        new SnapshotRequest.Close(new byte[] {1, 2}),
        new SnapshotRequest.Read(new byte[] {1, 2}, new Request.Get("t", "k", null)),
        new Request.Admin("node.add", NESTED),
        new Request.Admin("backup.write", NESTED, new byte[] {1, 2}));
  }

  static List<Response> createResponses() {
    var record = new RecordData("a", createBody(), OPAQUE, new byte[] {9});
    var failure = new Response.Failure(ErrorCode.NO_QUORUM, "message");
    var table = new Response.TableInfo("cases", true);
    var index = new Response.IndexInfo("by_status", FIELDS, true);
    Map<String, Long> asOfMillis = Map.of("site1", 1_800_000_000_000L);
    var change =
        new FieldChange(
            FIELDS.get(0), List.of(Value.of(1)), List.of(Value.NULL), List.of(), List.of());
    return List.of(
        new Response.Done(),
        failure,
        new Response.Written(OPAQUE),
        new Response.BulkResults(List.of(new Response.Written(OPAQUE), failure)),
        new Response.Found(record),
        new HistoryPage(
            List.of(
                new HistoryEntry(
                    "id",
                    1,
                    "east",
                    "app",
                    "Zoë",
                    null,
                    HistoryEntry.Operation.UPDATE,
                    List.of(change),
                    false)),
            OPAQUE,
            List.of("west"),
            Map.of("west", 5L)),
        new RevertPage(
            List.of(new RevertResult("a", List.of(change), false, FIELDS, failure)), null),
        new RevertPage(List.of(), OPAQUE, OPAQUE),
        new Response.Tables(
            List.of(
                new Response.TableInfo("a", true),
                new Response.TableInfo("b", true, Map.of(), 30))),
        new Response.Records(Arrays.asList(record, null)),
        new Response.ImportPreviews(List.of(), List.of("_alias-a", "")),
        new Response.ImportPreviews(
            List.of(
                new ImportPreview(
                    ImportPreview.Outcome.OTHER_VALUE, FIELDS.get(0), failure, OPAQUE, null))),
        new Response.RecordPage(List.of(record), OPAQUE),
        new Response.KeyPage(List.of("a"), null),
        new Response.ChangePage(
            List.of(new Response.Change("a", record), new Response.Change("b", null)), OPAQUE),
        new Response.QueryPage(List.of("a"), List.of(record), OPAQUE, true, asOfMillis),
        new Response.QueryPage(List.of("a"), null, null, false, Map.of()),
        new Response.Counts(3, List.of(new Response.Group(Value.NULL, 3)), true, asOfMillis),
        table,
        new Response.Tables(List.of(table)),
        index,
        new Response.Indexes(List.of(index)),
        new Topology(
            "site0",
            2,
            List.of(new Topology.Node(4, "host.example:7100")),
            new int[] {4, -1},
            SiteAvailability.DRAINED),
        new Topology(
            "site0",
            1,
            List.of(),
            new int[] {4, -1},
            SiteAvailability.READY,
            new int[][] {{5, 300}, {}}),
        new QuerySchedule(4000, 1_800_000_000_000_000L, List.of(0, 200)),
        new Response.Admin(NESTED),
        new Response.SnapshotInfo(new byte[] {1, 2}, 60, Map.of("site1", 5L)),
        new Response.Binary(new byte[] {1, 2}));
  }

  /** Encodes {@code {"status": "closed", "lab": {"tags": [1]}}} with a conflict in status. */
  static byte[] createBody() {
    var writer = new RecordBodyWriter(0);
    byte[] closed = Value.of("closed").toBytes();
    writer.writeName("status");
    writer.writeEncodedValue(closed, 0, closed.length);
    writer.writeName("lab");
    writer.beginObject();
    writer.writeName("tags");
    writer.beginSet();
    writer.writeValue(Value.of(1));
    writer.end();
    writer.end();
    writer.endFields();
    writer.beginConflict(FieldPath.of("status"));
    writer.beginCandidate("site3", 30);
    writer.writeValue(Value.of("closed"));
    writer.beginCandidate("site0", 20);
    writer.writeValue(Value.of("open"));
    writer.endConflict();
    return writer.finish(true);
  }

  private static Request.ImportRecord createImport() {
    List<TypedValue> values =
        List.of(new TypedValue(TypedValue.Type.COUNTER, Value.of(2)), TypedValue.plain(Value.NULL));
    var content = new RecordContent(new TreeMap<>(Map.of(FIELDS.get(0), values)), true);
    var export = new RecordImport.Export(-7, FIELDS, RecordContent.EMPTY);
    return new Request.ImportRecord(
        "cases",
        "a",
        new RecordImport(RecordImport.Mode.EDIT, content, FIELDS, export),
        OPAQUE,
        null);
  }
}

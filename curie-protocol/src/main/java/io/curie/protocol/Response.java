package io.curie.protocol;

import io.curie.protocol.Encoded.Tag;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link Request}; any request can return {@link Failure}. A null {@code cursor}
 * marks the last page.
 *
 * <p>Versions are opaque except for their order: of two versions from one site, the greater in
 * unsigned byte order saw everything that the other saw.
 */
@Encoded
public sealed interface Response
    permits Response.Done,
        Response.WriteResult,
        Response.BulkResults,
        Response.Found,
        Response.Records,
        Response.ImportPreviews,
        Response.RecordPage,
        Response.KeyPage,
        Response.ChangePage,
        Response.QueryPage,
        Response.Counts,
        Response.TableInfo,
        Response.Tables,
        Response.IndexInfo,
        Response.Indexes,
        Response.Admin,
        Response.Binary,
        Response.SnapshotInfo,
        HistoryPage,
        RevertPage,
        QuerySchedule,
        Topology {
  default void encode(ByteWriter writer) {
    ResponseCodec.encode(this, writer);
  }

  static Response decode(ByteReader reader) {
    return ResponseCodec.decode(reader);
  }

  /** Success with no data. */
  @Tag(1)
  record Done() implements Response {}

  /** The result of one {@link Request.RecordWrite}. */
  sealed interface WriteResult extends Response {}

  /** A write that is durable in the site. */
  @Tag(3)
  record Written(byte[] version) implements WriteResult {}

  /** An error. The message never contains a key or a field's value. */
  @Encoded
  @Tag(2)
  record Failure(ErrorCode code, String message) implements WriteResult {
    public static Failure of(CurieException exception) {
      return new Failure(exception.getCode(), exception.getMessage());
    }

    public CurieException toException() {
      return new CurieException(code, message);
    }
  }

  /** One result for each operation of a bulk, in order. */
  @Tag(4)
  record BulkResults(List<WriteResult> results) implements Response {
    public int countFailures() {
      int failureCount = 0;
      for (WriteResult result : results) {
        failureCount += result instanceof Failure ? 1 : 0;
      }
      return failureCount;
    }
  }

  /** A record that exists. */
  @Tag(5)
  record Found(RecordData record) implements Response {}

  /** One element for each requested key, in order; null for an absent record. */
  @Tag(6)
  record Records(List<@Nullable RecordData> records) implements Response {}

  /**
   * One element for each import, in order.
   *
   * @param aliases of the keys in the request's {@code feedCursor}, if it has any; "" for a failure
   */
  @Tag({40, 41})
  record ImportPreviews(List<ImportPreview> previews, List<String> aliases) implements Response {
    public ImportPreviews(List<ImportPreview> previews) {
      this(previews, List.of());
    }

    int getTag() {
      return aliases.isEmpty() ? 40 : 41;
    }

    void encodeFields(ByteWriter writer) {
      writer.writeList(previews, ImportPreviewCodec::encode);
      if (!aliases.isEmpty()) {
        writer.writeList(aliases, (alias, output) -> output.writeString(alias));
      }
    }

    static ImportPreviews decodeFields(ByteReader reader, int tag) {
      return new ImportPreviews(
          reader.readList(ImportPreviewCodec::decode),
          tag == 40 ? List.of() : reader.readList(ByteReader::readString));
    }
  }

  /** A page of a scan. */
  @Tag(7)
  record RecordPage(List<RecordData> records, byte @Nullable [] cursor) implements Response {}

  /** A page of the conflict list. */
  @Tag(8)
  record KeyPage(List<String> keys, byte @Nullable [] cursor) implements Response {}

  /** A changed key and its current record, which is null after a delete. */
  @Encoded
  record Change(String key, @Nullable RecordData record) {
    /**
     * Starts each {@code key} for a token that is limited to some records. The record has its own
     * key.
     */
    public static final String ALIAS_PREFIX = "_alias-";
  }

  /** A page of the change feed, which has no end. */
  @Tag(9)
  record ChangePage(List<Change> changes, byte[] cursor) implements Response {}

  /**
   * A page of an index query.
   *
   * @param records one for each key if the query selected fields, otherwise null
   * @param indexing always false
   * @param asOfMillis for each other site's name, the wall time up to which its writes are included
   */
  @Tag(10)
  record QueryPage(
      List<String> keys,
      @Nullable List<RecordData> records,
      byte @Nullable [] cursor,
      boolean indexing,
      Map<String, Long> asOfMillis)
      implements Response {}

  /** The number of matching records with {@code value}, which is an array for two groupings. */
  record Group(Value value, long count, @Nullable Aggregate aggregate) {
    public Group(Value value, long count) {
      this(value, count, null);
    }
  }

  /**
   * Describes the {@code count} numbers of a field. Without any, {@code min}, {@code max} and
   * {@code avg} are {@link Value#NULL}.
   */
  @Encoded
  record Aggregate(long count, Value sum, Value min, Value max, Value avg) {}

  /**
   * The result of a count; {@code groups} is empty without {@code group_by}. See {@link QueryPage}.
   *
   * @param suppressed whether small groups were omitted, because the token may only count
   */
  @Tag({11, 60})
  record Counts(
      long count,
      List<Group> groups,
      boolean indexing,
      Map<String, Long> asOfMillis,
      @Nullable Aggregate aggregate,
      boolean suppressed)
      implements Response {
    public Counts(long count, List<Group> groups, boolean indexing, Map<String, Long> asOfMillis) {
      this(count, groups, indexing, asOfMillis, null, false);
    }

    /** Tag 11 has no aggregates and suppresses nothing. */
    int getTag() {
      boolean isExtended = aggregate != null || suppressed;
      for (Group group : groups) {
        isExtended |= group.aggregate() != null;
      }
      return isExtended ? 60 : 11;
    }

    void encodeFields(ByteWriter writer) {
      boolean isExtended = getTag() != 11;
      writer.writeVarLong(count).writeVarInt(groups.size());
      for (Group group : groups) {
        group.value().encode(writer);
        writer.writeVarLong(group.count());
        if (isExtended) {
          writer.writeNullable(group.aggregate(), ResponseAggregateCodec::encode);
        }
      }
      writer.writeBoolean(indexing).writeVarInt(asOfMillis.size());
      asOfMillis.forEach((site, millis) -> writer.writeString(site).writeVarLong(millis));
      if (isExtended) {
        writer.writeNullable(aggregate, ResponseAggregateCodec::encode).writeBoolean(suppressed);
      }
    }

    static Counts decodeFields(ByteReader reader, int tag) {
      return new Counts(
          reader.readVarLong(),
          reader.readList(
              input ->
                  new Group(Value.decode(input), input.readVarLong(), readAggregate(input, tag))),
          reader.readBoolean(),
          readTimes(reader),
          readAggregate(reader, tag),
          tag != 11 && reader.readBoolean());
    }

    private static Map<String, Long> readTimes(ByteReader reader) {
      Map<String, Long> times = new LinkedHashMap<>();
      for (int remaining = reader.readCount(); remaining > 0; remaining--) {
        times.put(reader.readString(), reader.readVarLong());
      }
      return times;
    }

    private static @Nullable Aggregate readAggregate(ByteReader reader, int tag) {
      return tag == 11 ? null : reader.readNullable(ResponseAggregateCodec::decode);
    }
  }

  /** A table's definition. */
  @Tag({12, 62, 122})
  record TableInfo(
      String name, boolean requireContext, Map<FieldPath, FieldType> fieldTypes, int historyDays)
      implements Response {
    public TableInfo(String name, boolean requireContext) {
      this(name, requireContext, Map.of(), 0);
    }

    int getTag() {
      return historyDays > 0 ? 122 : fieldTypes.isEmpty() ? 12 : 62;
    }

    void encodeFields(ByteWriter writer) {
      encodeMembers(writer, getTag());
    }

    private void encodeMembers(ByteWriter writer, int tag) {
      writer.writeString(name).writeBoolean(requireContext);
      if (tag != 12) {
        FieldType.encodeTypes(fieldTypes, writer);
      }
      if (tag == 122) {
        writer.writeVarInt(historyDays);
      }
    }

    static TableInfo decodeFields(ByteReader reader, int tag) {
      return new TableInfo(
          reader.readString(),
          reader.readBoolean(),
          tag == 12 ? Map.of() : FieldType.decodeTypes(reader),
          tag == 122 ? reader.readVarInt() : 0);
    }
  }

  /** All tables, sorted by name. */
  @Tag({13, 63, 123})
  record Tables(List<TableInfo> tables) implements Response {
    int getTag() {
      // Each tag follows that of the layout of its tables.
      return tables.stream().mapToInt(TableInfo::getTag).max().orElse(12) + 1;
    }

    void encodeFields(ByteWriter writer) {
      int tableTag = getTag() - 1;
      writer.writeList(tables, (table, output) -> table.encodeMembers(output, tableTag));
    }

    static Tables decodeFields(ByteReader reader, int tag) {
      return new Tables(reader.readList(input -> TableInfo.decodeFields(input, tag - 1)));
    }
  }

  /** An index's definition, and whether this site has finished building it. */
  @Tag(14)
  record IndexInfo(String name, List<FieldPath> fields, boolean ready) implements Response {}

  /** A table's indexes, sorted by name. */
  @Tag(15)
  record Indexes(List<IndexInfo> indexes) implements Response {}

  /** An open snapshot, with the times of a {@link QueryPage}. */
  @Tag(110)
  record SnapshotInfo(byte[] snapshot, int leaseSeconds, Map<String, Long> asOfMillis)
      implements Response {}

  /** The result of an administrative operation. */
  @Tag(17)
  record Admin(Value result) implements Response {}

  /** The result of an administrative operation that reads the rows of a backup or salvage. */
  @Tag(70)
  record Binary(byte[] content) implements Response {}
}

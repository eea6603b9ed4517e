package io.curie.protocol;

import io.curie.protocol.Encoded.InTag;
import io.curie.protocol.Encoded.Tag;
import io.curie.protocol.Encoded.With;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An API operation. Constructors throw {@link CurieException} for invalid arguments. Contexts,
 * versions and cursors are opaque. Null {@code fields} select all, and a null {@code cursor} the
 * first page. {@code omitsContext} makes a read cheaper, with empty contexts that writes refuse.
 */
@Encoded
public sealed interface Request
    permits Request.TableRequest,
        Request.After,
        Request.Keyed,
        AttributedWrite,
        Request.ListTables,
        Request.GetTopology,
        GetQuerySchedule,
        Request.Admin,
        SnapshotRequest {
  default void encode(ByteWriter writer) {
    RequestCodec.encode(this, writer);
  }

  /**
   * Decodes a request.
   *
   * @throws MalformedDataException if the bytes are not an encoded request
   * @throws CurieException if the request is invalid
   */
  static Request decode(ByteReader reader) {
    return RequestCodec.decode(reader);
  }

  /** Returns this request without its wrappers, such as {@link After} and {@link Keyed}. */
  default Request unwrap() {
    return this;
  }

  /** A request about one table. */
  sealed interface TableRequest extends Request
      permits RecordRequest,
          Write,
          PreviewImports,
          MultiGet,
          Scan,
          ListConflicts,
          ReadHistory,
          RevertJob,
          ReadChanges,
          Query,
          Count,
          PutTable,
          GetTable,
          PutIndex,
          GetIndex,
          DropIndex,
          ListIndexes {
    String table();
  }

  /** A request about one record. */
  sealed interface RecordRequest extends TableRequest {
    String key();
  }

  /** A change to records. Requests with one idempotency key apply once within a site. */
  sealed interface Write extends TableRequest {
    @Nullable IdempotencyKey idempotencyKey();

    /** Returns a 16-byte digest of everything but the idempotency key. */
    default byte[] computeDigest() {
      return WriteDigests.compute(this);
    }
  }

  /** A change to one record; returns {@link Response.Written}. */
  sealed interface RecordWrite extends RecordRequest, Write {}

  /** Runs {@code request} once the site has everything that each of {@code versions} saw. */
  @Tag(21)
  record After(List<byte[]> versions, Request request) implements Request {
    public After {
      Limits.checkItemCount("version count", versions.size());
      if (request instanceof After) {
        throw CurieException.invalidRequest("after must not be nested");
      }
      if (request instanceof SnapshotRequest.Read) {
        throw CurieException.invalidRequest(
            "a snapshot cannot wait for a version; give the version when you open it");
      }
    }

    @Override
    public Request unwrap() {
      return request.unwrap();
    }

    static After decodeFields(ByteReader reader) {
      return RequestLayouts.decodeAfter(reader);
    }
  }

  /**
   * Gives an idempotency key to a change of a table, index, token or node, so that its attempts
   * apply once within a site. Other administrative operations ignore the key.
   */
  @Tag(22)
  record Keyed(String idempotencyKey, Request request) implements Request {
    public Keyed {
      Limits.checkIdempotencyKey(idempotencyKey);
      if (!acceptsRequest(request)) {
        throw CurieException.invalidRequest(
            "keyed needs a definition or an administrative operation");
      }
    }

    public static boolean acceptsRequest(Request request) {
      return request instanceof PutTable
          || request instanceof PutIndex
          || request instanceof DropIndex
          || request instanceof Admin;
    }

    @Override
    public Request unwrap() {
      return request;
    }

    static Keyed decodeFields(ByteReader reader) {
      return RequestLayouts.decodeKeyed(reader);
    }
  }

  /** Returns {@link Response.Found}, or fails with {@code not_found}. */
  @Tag({5, 50})
  record Get(
      String table, String key, @Nullable List<FieldPath> fields, @InTag boolean omitsContext)
      implements RecordRequest {
    public Get(String table, String key, @Nullable List<FieldPath> fields) {
      this(table, key, fields, /* omitsContext= */ false);
    }

    public Get {
      Limits.checkTableName(table);
      Limits.checkKey(key);
      Limits.checkProjection(fields);
    }
  }

  /** Creates or updates a record. */
  @Tag(1)
  record UpdateRecord(
      String table,
      String key,
      Update update,
      @With(IdempotencyKeyCodec.class) @Nullable IdempotencyKey idempotencyKey)
      implements RecordWrite {
    public UpdateRecord {
      Limits.checkRecordAddress(table, key);
    }
  }

  /**
   * Removes what {@code context} saw of a record or, without one, what the site holds. {@code
   * require} and {@code overwrite} are as in an {@link Update}.
   */
  @Tag(2)
  record DeleteRecord(
      String table,
      String key,
      byte @Nullable [] context,
      Requirement require,
      boolean overwrite,
      @With(IdempotencyKeyCodec.class) @Nullable IdempotencyKey idempotencyKey)
      implements RecordWrite {
    // Explicit, because a compact constructor loses @Nullable on arrays in the class file.
    public DeleteRecord(
        String table,
        String key,
        byte @Nullable [] context,
        Requirement require,
        boolean overwrite,
        @Nullable IdempotencyKey idempotencyKey) {
      Limits.checkRecordAddress(table, key);
      Update.checkContext(context, require, overwrite);
      this.table = table;
      this.key = key;
      this.context = context;
      this.require = require;
      this.overwrite = overwrite;
      this.idempotencyKey = idempotencyKey;
    }

    /** Creates a delete that has no precondition and does not ask to overwrite. */
    public DeleteRecord(
        String table,
        String key,
        byte @Nullable [] context,
        @Nullable IdempotencyKey idempotencyKey) {
      this(table, key, context, Requirement.NONE, false, idempotencyKey);
    }

    void encodeFields(ByteWriter writer) {
      RequestLayouts.encodeDeleteRecord(this, writer);
    }

    static DeleteRecord decodeFields(ByteReader reader) {
      return RequestLayouts.decodeDeleteRecord(reader);
    }
  }

  /** Applies a row of an import. {@code context} is that of the read that exported the row. */
  @Encoded
  @Tag(40)
  record ImportRecord(
      String table,
      String key,
      RecordImport row,
      byte @Nullable [] context,
      @With(IdempotencyKeyCodec.class) @Nullable IdempotencyKey idempotencyKey)
      implements RecordWrite {
    public ImportRecord(
        String table,
        String key,
        RecordImport row,
        byte @Nullable [] context,
        @Nullable IdempotencyKey idempotencyKey) {
      Limits.checkRecordAddress(table, key);
      if ((row.mode() == RecordImport.Mode.EDIT) != (context != null)) {
        throw CurieException.invalidRequest(
            "mode edit needs context, and no other mode accepts it");
      }
      this.table = table;
      this.key = key;
      this.row = row;
      this.context = context;
      this.idempotencyKey = idempotencyKey;
    }
  }

  /** Returns {@link Response.ImportPreviews}, as if {@code imports} were applied in order. */
  @Tag({41, 42})
  record PreviewImports(String table, List<ImportRecord> imports, byte[] feedCursor)
      implements TableRequest {
    public PreviewImports(String table, List<ImportRecord> imports) {
      this(table, imports, new byte[0]);
    }

    public PreviewImports {
      imports = BulkRules.copyImports(table, imports);
    }

    int getTag() {
      return feedCursor.length == 0 ? 41 : 42;
    }

    void encodeFields(ByteWriter writer) {
      RequestLayouts.encodePreviewImports(this, writer);
    }

    static PreviewImports decodeFields(ByteReader reader, int tag) {
      return RequestLayouts.decodePreviewImports(reader, /* hasCursor= */ tag == 42);
    }
  }

  /** Removes a record for good, defeating concurrent and later writes. */
  @Tag(3)
  record EraseRecord(
      String table,
      String key,
      @With(IdempotencyKeyCodec.class) @Nullable IdempotencyKey idempotencyKey)
      implements RecordWrite {
    public EraseRecord {
      Limits.checkRecordAddress(table, key);
    }
  }

  /**
   * Applies each operation atomically; returns {@link Response.BulkResults}.
   *
   * @param operations updates, deletes and imports in {@code table}, without idempotency keys of
   *     their own
   * @param isAtomic whether all operations apply or none; the first failure is then the response
   */
  @Tag({4, 80})
  record Bulk(
      String table,
      List<RecordWrite> operations,
      @With(IdempotencyKeyCodec.class) @Nullable IdempotencyKey idempotencyKey,
      @InTag boolean isAtomic)
      implements Write {
    public Bulk(
        String table, List<RecordWrite> operations, @Nullable IdempotencyKey idempotencyKey) {
      this(table, operations, idempotencyKey, /* isAtomic= */ false);
    }

    public Bulk {
      Limits.checkTableName(table);
      operations = List.copyOf(operations);
      BulkRules.checkOperations(table, operations, isAtomic);
    }

    /**
     * Returns the operation whose partition leads a bulk that is not empty. In an atomic one it has
     * the smallest key, so that a reordered retry finds the outcome of the first attempt.
     */
    public RecordWrite getHomeOperation() {
      return BulkRules.selectHomeOperation(operations, isAtomic);
    }

    /** Returns whether the operations are erasures. */
    public boolean isErasure() {
      return !operations.isEmpty() && operations.get(0) instanceof EraseRecord;
    }
  }

  /** Returns {@link Response.Records} that are causally consistent with each other. */
  @Tag({6, 51})
  record MultiGet(
      String table,
      List<String> keys,
      @Nullable List<FieldPath> fields,
      @InTag boolean omitsContext)
      implements TableRequest {
    public MultiGet(String table, List<String> keys, @Nullable List<FieldPath> fields) {
      this(table, keys, fields, /* omitsContext= */ false);
    }

    public MultiGet {
      Limits.checkTableName(table);
      Limits.checkItemCount("key count", keys.size());
      keys = List.copyOf(keys);
      keys.forEach(Limits::checkKey);
      Limits.checkProjection(fields);
    }
  }

  /** Returns a {@link Response.RecordPage} of a scan. A cursor overrides {@code segment}. */
  @Tag({7, 52})
  record Scan(
      String table,
      int limit,
      byte @Nullable [] cursor,
      @Nullable List<FieldPath> fields,
      ScanSegment segment,
      @InTag boolean omitsContext)
      implements TableRequest {
    /** Scans the whole table. */
    public Scan(
        String table, int limit, byte @Nullable [] cursor, @Nullable List<FieldPath> fields) {
      this(table, limit, cursor, fields, ScanSegment.WHOLE_TABLE);
    }

    public Scan(
        String table,
        int limit,
        byte @Nullable [] cursor,
        @Nullable List<FieldPath> fields,
        ScanSegment segment) {
      this(table, limit, cursor, fields, segment, /* omitsContext= */ false);
    }

    public Scan(
        String table,
        int limit,
        byte @Nullable [] cursor,
        @Nullable List<FieldPath> fields,
        ScanSegment segment,
        boolean omitsContext) {
      Limits.checkTableName(table);
      Limits.checkPageSize(limit);
      Limits.checkProjection(fields);
      this.table = table;
      this.limit = limit;
      this.cursor = cursor;
      this.fields = fields;
      this.segment = segment;
      this.omitsContext = omitsContext;
    }
  }

  /**
   * Returns a {@link Response.KeyPage} of records with unresolved conflicts.
   *
   * @param field unless null, only conflicts of this field, its ancestors and descendants count
   */
  @Tag(8)
  record ListConflicts(String table, int limit, byte @Nullable [] cursor, @Nullable FieldPath field)
      implements TableRequest {
    public ListConflicts(String table, int limit, byte @Nullable [] cursor) {
      this(table, limit, cursor, null);
    }

    public ListConflicts(
        String table, int limit, byte @Nullable [] cursor, @Nullable FieldPath field) {
      Limits.checkTableName(table);
      Limits.checkPageSize(limit);
      this.table = table;
      this.limit = limit;
      this.cursor = cursor;
      this.field = field;
    }

    void encodeFields(ByteWriter writer) {
      RequestLayouts.encodeListConflicts(this, writer);
    }

    static ListConflicts decodeFields(ByteReader reader) {
      return RequestLayouts.decodeListConflicts(reader);
    }
  }

  /** Returns a {@link Response.ChangePage}, after waiting up to {@code waitMillis} for a change. */
  @Tag({9, ReadChanges.OPTIONS_TAG})
  record ReadChanges(
      String table, int limit, byte @Nullable [] cursor, long waitMillis, FeedOptions options)
      implements TableRequest {
    private static final int OPTIONS_TAG = 54;

    /** No signed cursor is this short. */
    private static final byte[] CURRENT_POSITION = {'n', 'o', 'w'};

    public ReadChanges(String table, int limit, byte @Nullable [] cursor, long waitMillis) {
      this(table, limit, cursor, waitMillis, FeedOptions.DEFAULT);
    }

    public ReadChanges(
        String table, int limit, byte @Nullable [] cursor, long waitMillis, FeedOptions options) {
      Limits.checkProjection(options.fields());
      Limits.checkTableName(table);
      Limits.checkPageSize(limit);
      Limits.checkWaitTime(waitMillis);
      this.table = table;
      this.limit = limit;
      this.cursor = cursor;
      this.waitMillis = waitMillis;
      this.options = options;
    }

    /** Returns the cursor that starts a feed without the existing records. */
    public static byte[] getCurrentPositionCursor() {
      return CURRENT_POSITION.clone();
    }

    public ReadChanges withCursor(byte @Nullable [] newCursor) {
      return new ReadChanges(table, limit, newCursor, waitMillis, options);
    }

    int getTag() {
      return options.equals(FeedOptions.DEFAULT) ? RequestCodec.READ_CHANGES_TAG : OPTIONS_TAG;
    }

    void encodeFields(ByteWriter writer) {
      RequestLayouts.encodeReadChanges(this, writer);
    }

    static ReadChanges decodeFields(ByteReader reader, int tag) {
      return RequestLayouts.decodeReadChanges(reader, /* hasOptions= */ tag == OPTIONS_TAG);
    }

    public boolean isFromCurrentPosition() {
      return Arrays.equals(cursor, CURRENT_POSITION);
    }
  }

  /** Returns a {@link Response.QueryPage}, which has records only if {@code fields} is not null. */
  @Tag({10, 53})
  record Query(
      String table,
      String index,
      Where where,
      Order order,
      int limit,
      byte @Nullable [] cursor,
      @Nullable List<FieldPath> fields,
      @InTag boolean omitsContext)
      implements TableRequest {
    public Query(
        String table,
        String index,
        Where where,
        Order order,
        int limit,
        byte @Nullable [] cursor,
        @Nullable List<FieldPath> fields) {
      this(table, index, where, order, limit, cursor, fields, /* omitsContext= */ false);
    }

    public Query(
        String table,
        String index,
        Where where,
        Order order,
        int limit,
        byte @Nullable [] cursor,
        @Nullable List<FieldPath> fields,
        boolean omitsContext) {
      Limits.checkIndex(table, index);
      Limits.checkPageSize(limit);
      Limits.checkProjection(fields);
      this.table = table;
      this.index = index;
      this.where = where;
      this.order = order;
      this.limit = limit;
      this.cursor = cursor;
      this.fields = fields;
      this.omitsContext = omitsContext;
    }
  }

  /**
   * Returns {@link Response.Counts}.
   *
   * @param aggregatedField unless null, the result and each group have an aggregate of its numbers
   * @param topCount unless 0, only that many groups are returned, the largest first
   */
  @Tag(11)
  record Count(
      String table,
      String index,
      List<Grouping> groupings,
      Where where,
      @Nullable FieldPath aggregatedField,
      int topCount)
      implements TableRequest {
    public Count {
      Limits.checkIndex(table, index);
      groupings = List.copyOf(groupings);
      Limits.checkCount(groupings, aggregatedField, topCount);
    }

    public Count(String table, String index, List<Grouping> groupings, Where where) {
      this(table, index, groupings, where, null, 0);
    }

    /** Groups by the values of {@code groupBy}, unless that is null. */
    public Count(String table, String index, Where where, @Nullable FieldPath groupBy) {
      this(table, index, groupBy == null ? List.of() : List.of(new Grouping(groupBy, null)), where);
    }

    public Count withAggregate(String dottedName) {
      return new Count(table, index, groupings, where, FieldPath.parse(dottedName), topCount);
    }

    public Count withTop(int groupCount) {
      return new Count(table, index, groupings, where, aggregatedField, groupCount);
    }

    /** Returns the field of the first grouping, or null if there is none. */
    public @Nullable FieldPath groupBy() {
      return groupings.isEmpty() ? null : groupings.get(0).field();
    }

    void encodeFields(ByteWriter writer) {
      RequestLayouts.encodeCount(this, writer);
    }

    static Count decodeFields(ByteReader reader) {
      return RequestLayouts.decodeCount(reader);
    }
  }

  /**
   * Declares a table for all sites, idempotently; returns {@link Response.Done}.
   *
   * @param requireContext null keeps the setting of an existing table; a new one has true
   * @param fieldTypes replaces the types that writes must meet; null keeps them
   * @param historyDays how long to keep the history of each later write; 0 keeps none, and null
   *     keeps the setting
   */
  @Tag({12, 62, 122})
  record PutTable(
      String table,
      @Nullable Boolean requireContext,
      @Nullable Map<FieldPath, FieldType> fieldTypes,
      @Nullable Integer historyDays)
      implements TableRequest {
    public PutTable {
      Limits.checkName("table", table);
      fieldTypes = fieldTypes == null ? null : FieldType.copyTypes(fieldTypes);
      Limits.checkHistoryDays(historyDays == null ? 0 : historyDays);
    }

    public PutTable(String table, @Nullable Boolean requireContext) {
      this(table, requireContext, null, null);
    }

    int getTag() {
      return historyDays != null ? 122 : fieldTypes == null ? 12 : 62;
    }

    void encodeFields(ByteWriter writer) {
      RequestLayouts.encodePutTable(this, writer);
    }

    static PutTable decodeFields(ByteReader reader, int tag) {
      return RequestLayouts.decodePutTable(reader, tag);
    }
  }

  /** Returns {@link Response.TableInfo}. */
  @Tag(13)
  record GetTable(String table) implements TableRequest {
    public GetTable {
      Limits.checkTableName(table);
    }
  }

  /** Returns {@link Response.Tables}. */
  @Tag(14)
  record ListTables() implements Request {}

  /** Defines an index for all sites, idempotently; returns {@link Response.Done}. */
  @Tag(15)
  record PutIndex(String table, String index, List<FieldPath> fields) implements TableRequest {
    public PutIndex {
      Limits.checkIndex(table, index);
      fields = List.copyOf(fields);
      Limits.checkIndexFields(fields);
    }
  }

  /** Returns {@link Response.IndexInfo}. */
  @Tag(16)
  record GetIndex(String table, String index) implements TableRequest {
    public GetIndex {
      Limits.checkIndex(table, index);
    }
  }

  /** Drops an index in all sites; returns {@link Response.Done}. */
  @Tag(17)
  record DropIndex(String table, String index) implements TableRequest {
    public DropIndex {
      Limits.checkIndex(table, index);
    }
  }

  /** Returns {@link Response.Indexes}. */
  @Tag(18)
  record ListIndexes(String table) implements TableRequest {
    public ListIndexes {
      Limits.checkTableName(table);
    }
  }

  /** Returns {@link Topology} to any valid token. As a liveness probe, it asks no other node. */
  @Tag({19, Topology.READ_NODES_TAG})
  record GetTopology(@InTag boolean includesReadNodes) implements Request {
    public GetTopology() {
      this(/* includesReadNodes= */ false);
    }
  }

  /** An administrative operation, such as {@code status}. Only a restore has a payload. */
  @Tag({20, 70})
  record Admin(String operation, Value arguments, byte[] payload) implements Request {
    public Admin(String operation, Value arguments) {
      this(operation, arguments, new byte[0]);
    }

    public Admin {
      Limits.checkName("operation", operation);
    }

    public Admin(AdminOperation operation, Value arguments) {
      this(operation.getWireName(), arguments);
    }

    int getTag() {
      return payload.length == 0 ? 20 : 70;
    }

    void encodeFields(ByteWriter writer) {
      RequestLayouts.encodeAdmin(this, writer);
    }

    static Admin decodeFields(ByteReader reader, int tag) {
      return RequestLayouts.decodeAdmin(reader, /* hasPayload= */ tag == 70);
    }

    /** Returns null for an unknown name, which a client may still send to a newer server. */
    public @Nullable AdminOperation findOperation() {
      return AdminOperation.findByWireName(operation);
    }

    public boolean changesCatalog() {
      AdminOperation known = findOperation();
      return known != null && known.changesCatalog();
    }
  }
}

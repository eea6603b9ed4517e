package io.curie.protocol;

import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation of the API. Constructors throw {@link CurieException} for invalid arguments, so an
 * instance is always well formed. Contexts, versions and cursors are opaque. A null {@code fields}
 * selects the whole record, and a null {@code cursor} the first page.
 */
public sealed interface Request {
  default void encode(ByteWriter writer) {
    RequestCodec.write(this, writer);
  }

  /**
   * Decodes a request.
   *
   * @throws MalformedDataException if the bytes are not an encoded request
   * @throws CurieException if the request is invalid
   */
  static Request decode(ByteReader reader) {
    return RequestCodec.read(reader);
  }

  /** Returns this request without its {@link After} wrapper, if it has one. */
  default Request unwrap() {
    return this;
  }

  /** A request about one table. */
  sealed interface TableRequest extends Request {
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
      return RequestCodec.computeDigest(this);
    }
  }

  /** A change to one record; returns {@link Response.Written}. */
  sealed interface RecordWrite extends RecordRequest, Write {}

  /** Runs {@code request} once the site has everything that each of {@code versions} saw. */
  record After(List<byte[]> versions, Request request) implements Request {
    public After {
      Limits.checkItemCount("version count", versions.size());
      if (request instanceof After) {
        throw CurieException.invalidRequest("after must not be nested");
      }
    }

    @Override
    public Request unwrap() {
      return request;
    }
  }

  /** Returns {@link Response.Found}, or fails with {@code not_found}. */
  record Get(String table, String key, @Nullable List<FieldPath> fields) implements RecordRequest {
    public Get {
      Limits.checkTableName(table);
      Limits.checkKey(key);
      checkProjection(fields);
    }
  }

  /** Creates or updates a record. */
  record UpdateRecord(
      String table, String key, Update update, @Nullable IdempotencyKey idempotencyKey)
      implements RecordWrite {
    public UpdateRecord {
      checkRecordAddress(table, key);
    }
  }

  /**
   * Removes what {@code context} saw of a record or, without one, what the site holds. {@code
   * require} and {@code overwrite} are as in an {@link Update}.
   */
  record DeleteRecord(
      String table,
      String key,
      byte @Nullable [] context,
      Requirement require,
      boolean overwrite,
      @Nullable IdempotencyKey idempotencyKey)
      implements RecordWrite {
    // Explicit, because a compact constructor loses @Nullable on arrays in the class file.
    public DeleteRecord(
        String table,
        String key,
        byte @Nullable [] context,
        Requirement require,
        boolean overwrite,
        @Nullable IdempotencyKey idempotencyKey) {
      checkRecordAddress(table, key);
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
  }

  /** Removes a record for good, defeating concurrent and later writes. */
  record EraseRecord(String table, String key, @Nullable IdempotencyKey idempotencyKey)
      implements RecordWrite {
    public EraseRecord {
      checkRecordAddress(table, key);
    }
  }

  /**
   * Applies each operation atomically; returns {@link Response.BulkResults}.
   *
   * @param operations updates and deletes in {@code table}, without idempotency keys of their own
   */
  record Bulk(String table, List<RecordWrite> operations, @Nullable IdempotencyKey idempotencyKey)
      implements Write {
    public Bulk {
      Limits.checkTableName(table);
      Limits.checkItemCount("operation count", operations.size());
      operations = List.copyOf(operations);
      for (RecordWrite operation : operations) {
        if (operation instanceof EraseRecord
            || !operation.table().equals(table)
            || operation.idempotencyKey() != null) {
          throw CurieException.invalidRequest(
              "operations must be updates or deletes in the bulk's table, without idempotency keys");
        }
      }
    }
  }

  /** Returns {@link Response.Records} that are causally consistent with each other. */
  record MultiGet(String table, List<String> keys, @Nullable List<FieldPath> fields)
      implements TableRequest {
    public MultiGet {
      Limits.checkTableName(table);
      Limits.checkItemCount("key count", keys.size());
      keys = List.copyOf(keys);
      keys.forEach(Limits::checkKey);
      checkProjection(fields);
    }
  }

  /** Returns a {@link Response.RecordPage} of a scan. A cursor overrides {@code segment}. */
  record Scan(
      String table,
      int limit,
      byte @Nullable [] cursor,
      @Nullable List<FieldPath> fields,
      ScanSegment segment)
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
      Limits.checkTableName(table);
      Limits.checkPageSize(limit);
      checkProjection(fields);
      this.table = table;
      this.limit = limit;
      this.cursor = cursor;
      this.fields = fields;
      this.segment = segment;
    }
  }

  /**
   * Returns a {@link Response.KeyPage} of records with unresolved conflicts.
   *
   * @param field unless null, only conflicts of this field, its ancestors and descendants count
   */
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
  }

  /** Returns a {@link Response.ChangePage}, after waiting up to {@code waitMillis} for a change. */
  record ReadChanges(String table, int limit, byte @Nullable [] cursor, long waitMillis)
      implements TableRequest {
    public ReadChanges(String table, int limit, byte @Nullable [] cursor, long waitMillis) {
      Limits.checkTableName(table);
      Limits.checkPageSize(limit);
      if (waitMillis < 0 || waitMillis > Limits.MAX_WAIT_MILLIS) {
        throw CurieException.invalidRequest(
            "wait_s must be between 0 and " + Limits.MAX_WAIT_MILLIS / 1000);
      }
      this.table = table;
      this.limit = limit;
      this.cursor = cursor;
      this.waitMillis = waitMillis;
    }
  }

  /** Returns a {@link Response.QueryPage}, which has records only if {@code fields} is not null. */
  record Query(
      String table,
      String index,
      Where where,
      Order order,
      int limit,
      byte @Nullable [] cursor,
      @Nullable List<FieldPath> fields)
      implements TableRequest {
    public Query(
        String table,
        String index,
        Where where,
        Order order,
        int limit,
        byte @Nullable [] cursor,
        @Nullable List<FieldPath> fields) {
      checkIndex(table, index);
      Limits.checkPageSize(limit);
      checkProjection(fields);
      this.table = table;
      this.index = index;
      this.where = where;
      this.order = order;
      this.limit = limit;
      this.cursor = cursor;
      this.fields = fields;
    }
  }

  /** Returns {@link Response.Counts}. */
  record Count(String table, String index, List<Grouping> groupings, Where where)
      implements TableRequest {
    public Count {
      checkIndex(table, index);
      groupings = List.copyOf(groupings);
      if (groupings.size() > Limits.MAX_GROUPING_COUNT
          || (groupings.size() > 1 && groupings.get(0).field().equals(groupings.get(1).field()))) {
        throw CurieException.invalidRequest(
            "group_by must name at most " + Limits.MAX_GROUPING_COUNT + " fields, each once");
      }
    }

    /** Groups by the values of {@code groupBy}, unless that is null. */
    public Count(String table, String index, Where where, @Nullable FieldPath groupBy) {
      this(table, index, groupBy == null ? List.of() : List.of(new Grouping(groupBy, null)), where);
    }

    /** Returns the field of the first grouping, or null if there is none. */
    public @Nullable FieldPath groupBy() {
      return groupings.isEmpty() ? null : groupings.get(0).field();
    }
  }

  /**
   * Declares a table for all sites, idempotently; returns {@link Response.Done}.
   *
   * @param requireContext null keeps the setting of an existing table; a new one has true
   */
  record PutTable(String table, @Nullable Boolean requireContext) implements TableRequest {
    public PutTable {
      Limits.checkName("table", table);
    }
  }

  /** Returns {@link Response.TableInfo}. */
  record GetTable(String table) implements TableRequest {
    public GetTable {
      Limits.checkTableName(table);
    }
  }

  /** Returns {@link Response.Tables}. */
  record ListTables() implements Request {}

  /** Defines an index for all sites, idempotently; returns {@link Response.Done}. */
  record PutIndex(String table, String index, List<FieldPath> fields) implements TableRequest {
    public PutIndex {
      checkIndex(table, index);
      fields = List.copyOf(fields);
      if (fields.isEmpty()
          || fields.size() > Limits.MAX_INDEX_FIELD_COUNT
          || new HashSet<>(fields).size() < fields.size()) {
        throw CurieException.invalidRequest(
            "fields must name 1 to " + Limits.MAX_INDEX_FIELD_COUNT + " distinct fields");
      }
    }
  }

  /** Returns {@link Response.IndexInfo}. */
  record GetIndex(String table, String index) implements TableRequest {
    public GetIndex {
      checkIndex(table, index);
    }
  }

  /** Drops an index in all sites; returns {@link Response.Done}. */
  record DropIndex(String table, String index) implements TableRequest {
    public DropIndex {
      checkIndex(table, index);
    }
  }

  /** Returns {@link Response.Indexes}. */
  record ListIndexes(String table) implements TableRequest {
    public ListIndexes {
      Limits.checkTableName(table);
    }
  }

  /**
   * Returns {@link Topology} from the node's memory, for any valid token. Clients also use it as a
   * liveness probe, so it never waits for another node.
   */
  record GetTopology() implements Request {}

  /** An administrative operation, such as {@code status}; returns {@link Response.Admin}. */
  record Admin(String operation, Value arguments) implements Request {
    public Admin {
      Limits.checkName("operation", operation);
    }
  }

  private static void checkRecordAddress(String table, String key) {
    Limits.checkTableName(table);
    Limits.checkKey(key);
  }

  private static void checkIndex(String table, String index) {
    Limits.checkTableName(table);
    Limits.checkName("index", index);
  }

  private static void checkProjection(@Nullable List<FieldPath> fields) {
    Limits.checkItemCount("field count", fields == null ? 0 : fields.size());
  }
}

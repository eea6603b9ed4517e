package io.curie.client;

import io.curie.protocol.AdminOperation;
import io.curie.protocol.Attribution;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FeedOptions;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldType;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.ScanSegment;
import io.curie.protocol.Update;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The operations on one table; thread-safe. Fields are dotted names, and writes return their
 * version. {@link CurieClient} describes failures and asynchronous calls.
 */
public final class Table {
  private final CurieClient client;
  private final String name;
  private final boolean omitsContext;
  private final @Nullable Snapshot snapshot;
  private final Attribution attribution;

  Table(CurieClient client, String name, boolean omitsContext, @Nullable Snapshot snapshot) {
    this(client, name, omitsContext, snapshot, Attribution.NONE);
  }

  private Table(
      CurieClient client,
      String name,
      boolean omitsContext,
      @Nullable Snapshot snapshot,
      Attribution attribution) {
    Limits.checkTableName(name);
    this.client = client;
    this.name = name;
    this.omitsContext = omitsContext;
    this.snapshot = snapshot;
    this.attribution = attribution;
  }

  public String getName() {
    return name;
  }

  /**
   * Returns a handle whose gets, multi-gets, scans and queries are cheaper, because their records
   * have an empty context. An edit or delete of such a record fails with {@code invalid_request}.
   */
  public Table withoutContext() {
    return new Table(client, name, /* omitsContext= */ true, snapshot, attribution);
  }

  /** Returns a handle whose writes, and those of its records, name the end user in the history. */
  public Table withUser(String user) {
    return new Table(
        client, name, omitsContext, snapshot, new Attribution(user, attribution.job()));
  }

  /** Like {@link #withUser}, for a job that {@link TableHistory#revertJob} can undo. */
  public Table withJob(String job) {
    return new Table(
        client, name, omitsContext, snapshot, new Attribution(attribution.user(), job));
  }

  public TableHistory getHistory() {
    return new TableHistory(client, name, attribution.user());
  }

  /** Declares the table for all sites, and keeps the settings of an existing one. */
  public Response.Done create() {
    return client.await(this::createAsync);
  }

  /**
   * Declares the table. With {@code requireContext}, the default, it refuses a write that would
   * replace a value and has neither a context nor {@code overwrite}.
   */
  public Response.Done create(boolean requireContext) {
    return client.await(() -> createAsync(requireContext));
  }

  public CompletableFuture<Response.Done> createAsync() {
    return submitDeclaration(null);
  }

  public CompletableFuture<Response.Done> createAsync(boolean requireContext) {
    return submitDeclaration(requireContext);
  }

  /** Declares the table, and replaces the types that later writes must meet, by dotted name. */
  public Response.Done setFieldTypes(Map<String, FieldType> typesByName) {
    Map<FieldPath, FieldType> types = new HashMap<>();
    typesByName.forEach((field, type) -> types.put(FieldPath.parse(field), type));
    return client.await(
        () ->
            client.submit(
                new Request.PutTable(name, null, types, null), Response.Done.class, done -> done));
  }

  /** Drops the table, which must be empty. A write that this site has not seen undoes the drop. */
  public void drop() {
    client.administer(AdminOperation.TABLE_DROP.getWireName(), Map.of("table", name));
  }

  /** Reads the whole record. */
  public Optional<CurieRecord> get(String key) {
    return get(key, null);
  }

  /** Reads {@code fields} of the record, or all if that is null. */
  public Optional<CurieRecord> get(String key, @Nullable List<String> fields) {
    return client.await(() -> getAsync(key, fields));
  }

  public CompletableFuture<Optional<CurieRecord>> getAsync(String key) {
    return getAsync(key, null);
  }

  public CompletableFuture<Optional<CurieRecord>> getAsync(
      String key, @Nullable List<String> fields) {
    return client.submit(
        addSnapshot(new Request.Get(name, key, parseFields(fields), omitsContext)),
        response ->
            response instanceof Response.Failure failure && failure.code() == ErrorCode.NOT_FOUND
                ? Optional.empty()
                : Optional.of(
                    wrapRecord(CurieClient.castResponse(response, Response.Found.class).record())));
  }

  /** Reads records that are causally consistent with each other, in the order of {@code keys}. */
  public List<Optional<CurieRecord>> multiGet(List<String> keys, @Nullable List<String> fields) {
    return client.await(() -> multiGetAsync(keys, fields));
  }

  public CompletableFuture<List<Optional<CurieRecord>>> multiGetAsync(
      List<String> keys, @Nullable List<String> fields) {
    return client.submit(
        addSnapshot(new Request.MultiGet(name, keys, parseFields(fields), omitsContext)),
        Response.Records.class,
        response ->
            response.records().stream()
                .map(record -> Optional.ofNullable(record).map(this::wrapRecord))
                .toList());
  }

  /**
   * Creates or updates the record atomically. To replace existing values, use {@link
   * CurieRecord#edit}, or give {@code update} a context or {@code overwrite}.
   */
  public byte[] update(String key, Update update) {
    return update(key, update, null);
  }

  /**
   * Updates with the caller's {@code idempotencyKey}, so that the caller can repeat the write after
   * {@code outcome_unknown}. Such a write always goes to the first site.
   */
  public byte[] update(String key, Update update, @Nullable String idempotencyKey) {
    return client.await(() -> updateAsync(key, update, idempotencyKey));
  }

  public CompletableFuture<byte[]> updateAsync(String key, Update update) {
    return updateAsync(key, update, null);
  }

  public CompletableFuture<byte[]> updateAsync(
      String key, Update update, @Nullable String idempotencyKey) {
    return submitWrite(
        new Request.UpdateRecord(name, key, update, IdempotencyKey.of(idempotencyKey)));
  }

  /**
   * Deletes what the site holds of the record, in a table without {@code requireContext}. Otherwise
   * use {@link CurieRecord#delete} or {@link #forceDelete}.
   */
  public byte[] delete(String key) {
    return delete(key, null);
  }

  /** Deletes what the read that returned {@code context} saw of the record. */
  public byte[] delete(String key, byte @Nullable [] context) {
    return client.await(() -> deleteAsync(key, context));
  }

  public CompletableFuture<byte[]> deleteAsync(String key) {
    return deleteAsync(key, null);
  }

  public CompletableFuture<byte[]> deleteAsync(String key, byte @Nullable [] context) {
    return submitWrite(new Request.DeleteRecord(name, key, context, null));
  }

  /** Deletes whatever the site holds of the record, including edits that the caller never read. */
  public byte[] forceDelete(String key) {
    return client.await(() -> forceDeleteAsync(key));
  }

  public CompletableFuture<byte[]> forceDeleteAsync(String key) {
    return submitWrite(new Request.DeleteRecord(name, key, null, Requirement.NONE, true, null));
  }

  /** Erases the record for good: concurrent and later writes of this key fail in every site. */
  public byte[] erase(String key) {
    return client.await(() -> eraseAsync(key));
  }

  public CompletableFuture<byte[]> eraseAsync(String key) {
    return submitWrite(new Request.EraseRecord(name, key, null));
  }

  public BulkWriter createBulk() {
    return new BulkWriter(client, name, attribution);
  }

  /**
   * Returns all records, {@code pageSize} at a time. Only the scan of a {@link Snapshot} shows one
   * instant.
   */
  public Pages<CurieRecord> scan(int pageSize) {
    return new Pages<>(
        client,
        cursor ->
            client.submit(
                addSnapshot(
                    new Request.Scan(
                        name, pageSize, cursor, null, ScanSegment.WHOLE_TABLE, omitsContext)),
                Response.RecordPage.class,
                page -> new Pages.Page<>(wrapRecords(page.records()), page.cursor())));
  }

  /** Returns the keys of records with unresolved conflicts, {@code pageSize} at a time. */
  public Pages<String> listConflicts(int pageSize) {
    return listConflicts(null, pageSize);
  }

  /** Lists only the conflicts that involve the dotted name {@code field}, unless that is null. */
  public Pages<String> listConflicts(@Nullable String field, int pageSize) {
    FieldPath path = field == null ? null : FieldPath.parse(field);
    return new Pages<>(
        client,
        cursor ->
            client.submit(
                addSnapshot(new Request.ListConflicts(name, pageSize, cursor, path)),
                Response.KeyPage.class,
                page -> new Pages.Page<>(page.keys(), page.cursor())));
  }

  /**
   * Reads up to {@code limit} keys that changed in this site, at least once each, waiting up to
   * {@code maxWait} for the first. A null {@code cursor} starts with every record.
   */
  public Response.ChangePage readChanges(byte @Nullable [] cursor, int limit, Duration maxWait) {
    return readChanges(cursor, limit, maxWait, FeedOptions.DEFAULT);
  }

  /** As above, for the segment and the fields of {@code options}. */
  public Response.ChangePage readChanges(
      byte @Nullable [] cursor, int limit, Duration maxWait, FeedOptions options) {
    return client.await(() -> readChangesAsync(cursor, limit, maxWait, options));
  }

  public CompletableFuture<Response.ChangePage> readChangesAsync(
      byte @Nullable [] cursor, int limit, Duration maxWait) {
    return readChangesAsync(cursor, limit, maxWait, FeedOptions.DEFAULT);
  }

  public CompletableFuture<Response.ChangePage> readChangesAsync(
      byte @Nullable [] cursor, int limit, Duration maxWait, FeedOptions options) {
    return client.submit(
        addSnapshot(
            new Request.ReadChanges(
                name,
                limit,
                cursor,
                maxWait.toMillis(),
                omitsContext ? options.withoutContext() : options)),
        Response.ChangePage.class,
        page -> page);
  }

  /** Returns a cursor for the changes from now on, in the segment of {@code options}. */
  public byte[] fetchChangeCursor(FeedOptions options) {
    return readChanges(Request.ReadChanges.getCurrentPositionCursor(), 1, Duration.ZERO, options)
        .cursor();
  }

  /** Returns a handle, without checking that the index exists. */
  public Index getIndex(String indexName) {
    return new Index(this, indexName);
  }

  public List<Response.IndexInfo> listIndexes() {
    return client.await(this::listIndexesAsync);
  }

  public CompletableFuture<List<Response.IndexInfo>> listIndexesAsync() {
    return client.submit(
        new Request.ListIndexes(name), Response.Indexes.class, Response.Indexes::indexes);
  }

  Request addSnapshot(Request read) {
    return snapshot == null ? read : snapshot.wrapRead(read);
  }

  CurieClient getClient() {
    return client;
  }

  boolean omitsContext() {
    return omitsContext;
  }

  List<CurieRecord> wrapRecords(List<RecordData> records) {
    return records.stream().map(this::wrapRecord).toList();
  }

  private CurieRecord wrapRecord(RecordData record) {
    return new CurieRecord(this, record);
  }

  private CompletableFuture<Response.Done> submitDeclaration(@Nullable Boolean requireContext) {
    return client.submit(
        new Request.PutTable(name, requireContext), Response.Done.class, done -> done);
  }

  private CompletableFuture<byte[]> submitWrite(Request.RecordWrite write) {
    return client.submit(
        attribution.applyTo(write), Response.Written.class, Response.Written::version);
  }

  static @Nullable List<FieldPath> parseFields(@Nullable List<String> fields) {
    return fields == null ? null : FieldPath.parseAll(fields);
  }
}

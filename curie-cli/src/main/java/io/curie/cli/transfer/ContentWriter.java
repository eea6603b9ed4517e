package io.curie.cli.transfer;

import io.curie.client.CurieClient;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.WriteReplay;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes whole records idempotently: a record is created only if it is absent, and otherwise is
 * merged with what the site holds; see {@link RowMerge}. Thread-safe, if concurrent calls have no
 * key in common.
 *
 * <p>One update applies a whole row, except that each further value of a conflict needs its own.
 * Such a series is sent only if a {@link RecordSimulation} accepts all of it.
 */
public final class ContentWriter {
  /** What happened to a record, or in a dry run, what would. */
  public enum Status {
    CREATED,
    UPDATED,
    UNCHANGED,
    REJECTED,
    /** Updated, and a field that changed both in the row and in the table keeps both values. */
    CONFLICTED,
    /** Not written: the row has no new edit, and the record has changed since its export. */
    OUTDATED
  }

  /**
   * The result of one record.
   *
   * @param error empty unless the record was rejected
   * @param edits those of the record's first update; empty if it needed none
   */
  public record Outcome(Status status, String error, List<FieldEdit> edits) {
    public Outcome(Status status, String error) {
      this(status, error, List.of());
    }

    static Outcome of(Status status) {
      return new Outcome(status, "");
    }
  }

  /** The errors that one record causes. Any other one ends the call. */
  private static final Set<ErrorCode> RECORD_ERRORS =
      EnumSet.of(
          ErrorCode.INVALID_REQUEST,
          ErrorCode.TYPE_MISMATCH,
          ErrorCode.ERASED,
          ErrorCode.PRECONDITION_FAILED,
          ErrorCode.CONTEXT_REQUIRED,
          ErrorCode.TOO_LARGE);

  private static final int MAX_READ_COUNT = 20;

  private static final String MISSING_MARK_ERROR =
      "--replace applies this row except for deleted_concurrently, which no update can set on an existing record;"
          + " check whether the record should be deleted";

  /** Adds no value, but keeps an update from creating an ordinary record. */
  private static final FieldEdit EMPTY_CONCURRENT_PUT =
      new FieldEdit.Put(
          FieldPath.of("_"),
          new TypedValue(TypedValue.Type.SET, new Value.ArrayValue(List.of())),
          /* isConcurrent= */ true);

  private static final class Task {
    final KeyedContent record;

    /** Whether an interrupted call may have written the row, and somebody changed it afterwards. */
    final boolean mayBeWritten;

    /** What an interrupted call logged before its last update of the row's conflicts. */
    ConflictLog.@Nullable Entry loggedEntry;

    /** The edits of the remaining updates. */
    final Deque<List<FieldEdit>> steps = new ArrayDeque<>();

    Requirement requirement = Requirement.NONE;
    boolean keep;
    byte @Nullable [] context;
    Outcome outcome = Outcome.of(Status.CREATED);
    boolean needsRead;
    int readCount;
    boolean hasWritten;

    Task(KeyedContent record, boolean mayBeWritten) {
      this.record = record;
      this.mayBeWritten = mayBeWritten;
    }

    void reject(String error) {
      steps.clear();
      String suffix = hasWritten ? "; only a part of the row was written" : "";
      outcome = new Outcome(Status.REJECTED, error + suffix);
    }
  }

  private final CurieClient client;
  private final String table;
  private final WritePolicy policy;
  private final boolean isDryRun;
  private final RowBaseline.Origin origin;
  private final SelectionDigests selectionDigests;
  private final boolean keepsTypes;

  /** What a dry run would have written to the records that {@link #mayRepeat}. */
  private final Map<String, RecordContent> simulatedRecords = new ConcurrentHashMap<>();

  private Predicate<String> mayRepeat = _ -> true;
  private volatile boolean mayHaveWritten;

  public ContentWriter(CurieClient client, String table, WritePolicy policy, boolean isDryRun)
      throws IOException {
    this.client = client;
    this.table = table;
    this.policy = policy;
    this.isDryRun = isDryRun;
    origin = Responses.fetchOrigin(client, table);
    selectionDigests = new SelectionDigests(origin);
    // Otherwise the site checks the types, in the first update of a row.
    keepsTypes = isDryRun && Responses.checkTable(client, table).requireContext();
  }

  /** Call it from one thread, before {@link #write} with the same {@code records}. */
  void collectSelectionDigests(List<KeyedContent> records) {
    records.forEach(selectionDigests::addRow);
  }

  /** Lets a dry run forget the other keys. Call it before {@link #write}. */
  void setRepeatedKeys(Set<String> keys) {
    mayRepeat = keys::contains;
  }

  /**
   * Writes {@code records}, whose keys are distinct, and returns the outcome of each.
   *
   * @param uncertainKeys the records that an interrupted call may have written. Writing one again
   *     could undo a later edit, so it is rejected unless it needs no write.
   * @throws IOException if the site fails; any of the records may then have been written
   */
  public List<Outcome> write(List<KeyedContent> records, Set<String> uncertainKeys)
      throws IOException {
    return write(records, uncertainKeys, null);
  }

  /** As above, for a call that can be resumed with {@code log}. */
  List<Outcome> write(
      List<KeyedContent> records, Set<String> uncertainKeys, @Nullable ConflictLog log)
      throws IOException {
    List<Task> tasks =
        records.stream()
            .map(record -> new Task(record, uncertainKeys.contains(record.key())))
            .toList();
    for (Task task : tasks) {
      task.loggedEntry =
          log == null || !task.mayBeWritten ? null : log.findEntry(task.record.key());
      RowBaseline.Ancestor export = findExport(task.record);
      task.needsRead =
          isDryRun
              || task.mayBeWritten
              || findAncestor(task.record) != null
              || (export != null && EditedCells.hasEditedCell(task.record, export));
      if (!task.needsRead) {
        planMerge(task, null, null);
      }
    }
    applyUpdates(tasks, log);
    for (int readCount = 0; readCount < MAX_READ_COUNT; readCount++) {
      List<Task> existing = tasks.stream().filter(task -> task.needsRead).toList();
      if (existing.isEmpty()) {
        break;
      }
      planMerges(existing);
      applyUpdates(existing, log);
    }
    return tasks.stream().map(task -> task.outcome).toList();
  }

  /** Copies {@code source} by a {@link WriteReplay}, which replaces an incomplete copy. */
  public Outcome replayRecord(String key, CrdtRecord source) throws IOException {
    RecordContent expected = RecordContent.fromBody(source.render(null, List.of()));
    var task = new Task(new KeyedContent(key, expected), /* mayBeWritten= */ false);
    RecordData stored =
        Responses.cast(fetchRecords(List.of(task.record)), Response.Records.class)
            .records()
            .getFirst();
    if (stored != null && stored.decodeContent().fields().equals(expected.fields())) {
      return Outcome.of(Status.UNCHANGED);
    }
    if (stored != null) {
      Responses.cast(
          client.execute(new Request.DeleteRecord(table, key, stored.context(), null)),
          Response.Written.class);
    }
    task.steps.addAll(WriteReplay.listSteps(source));
    applyUpdates(List.of(task), null);
    return task.outcome;
  }

  private RowBaseline.@Nullable Ancestor findExport(KeyedContent record) {
    return record.baseline() == null ? null : record.baseline().findExport(origin, record.key());
  }

  private RowBaseline.@Nullable Ancestor findAncestor(KeyedContent record) {
    return record.baseline() == null || policy.mode() == WritePolicy.Mode.REPLACE
        ? null
        : record.baseline().findAncestor(origin, record.key());
  }

  private static RowMerge.Plan planCreation(RecordContent content) {
    return content.deletedConcurrently() && content.fields().isEmpty()
        ? new RowMerge.Plan(
            Status.CREATED, List.of(List.of(EMPTY_CONCURRENT_PUT)), /* keep= */ true)
        : new RowMerge.Plan(Status.CREATED, content.toEditSteps(), /* keep= */ false);
  }

  private void applyUpdates(List<Task> tasks, @Nullable ConflictLog log) throws IOException {
    while (tasks.stream().anyMatch(task -> !task.steps.isEmpty())) {
      if (log != null) {
        logFurtherSteps(tasks, log);
      }
      List<Task> senders = new ArrayList<>();
      List<Request.RecordWrite> writes = new ArrayList<>();
      for (Task task : tasks) {
        try {
          if (!task.steps.isEmpty()) {
            writes.add(
                new Request.UpdateRecord(table, task.record.key(), createUpdate(task), null));
            senders.add(task);
          }
        } catch (CurieException e) {
          handleFailure(task, Response.Failure.of(e));
        }
      }
      if (!writes.isEmpty()) {
        sendBulk(senders, writes);
      }
    }
  }

  private void logFurtherSteps(List<Task> tasks, ConflictLog log) throws IOException {
    List<Task> started =
        tasks.stream()
            .filter(task -> (task.hasWritten || task.loggedEntry != null) && !task.steps.isEmpty())
            .toList();
    if (started.isEmpty()) {
      return;
    }
    Map<String, ConflictLog.Entry> entries = new HashMap<>();
    readRecords(
        started,
        task -> task.record,
        (task, stored) -> {
          if (stored != null) {
            entries.put(
                task.record.key(),
                ConflictLog.Entry.create(stored, task.steps.getFirst(), task.steps.size() == 1));
          }
        });
    log.saveEntries(entries);
  }

  private Update createUpdate(Task task) {
    var update = new Update(task.steps.getFirst(), task.keep, task.context, task.requirement);
    return policy.mode() == WritePolicy.Mode.RESTORE ? update.asRestore() : update;
  }

  private void sendBulk(List<Task> tasks, List<Request.RecordWrite> writes) throws IOException {
    Response response;
    try {
      response = client.execute(new Request.Bulk(table, writes, null));
    } catch (CurieException e) {
      // The client refuses a request that exceeds the frame size.
      response = Response.Failure.of(e);
    }
    if (Responses.isTooLarge(response) && tasks.size() > 1) {
      int middle = tasks.size() / 2;
      sendBulk(tasks.subList(0, middle), writes.subList(0, middle));
      sendBulk(tasks.subList(middle, tasks.size()), writes.subList(middle, tasks.size()));
      return;
    }
    if (mayBeApplied(response)) {
      mayHaveWritten = true;
    }
    List<? extends Response> results =
        Responses.isTooLarge(response)
            ? List.of(response)
            : Responses.cast(response, Response.BulkResults.class).results();
    for (int index = 0; index < tasks.size(); index++) {
      Task task = tasks.get(index);
      if (results.get(index) instanceof Response.Failure failure) {
        handleFailure(task, failure);
      } else {
        task.steps.removeFirst();
        task.hasWritten = true;
        task.keep = false;
        // The first half of a divided update may leave the record absent.
        task.requirement =
            policy.mode() == WritePolicy.Mode.RESTORE ? Requirement.NONE : Requirement.EXISTS;
      }
    }
  }

  private static boolean mayBeApplied(Response response) {
    return switch (response) {
      case Response.BulkResults bulk ->
          bulk.results().stream().anyMatch(ContentWriter::mayBeApplied);
      case Response.Failure failure -> failure.code().isOutcomeUnknown();
      default -> true;
    };
  }

  private void handleFailure(Task task, Response.Failure failure) throws IOException {
    if (!RECORD_ERRORS.contains(failure.code())) {
      throw Responses.toException(failure);
    }
    List<List<FieldEdit>> halves =
        policy.mode() == WritePolicy.Mode.RESTORE && Responses.isTooLarge(failure)
            ? EditSplitter.splitEdits(task.steps.removeFirst())
            : List.of();
    if (halves.isEmpty()) {
      task.needsRead = !task.hasWritten && failure.code() == ErrorCode.PRECONDITION_FAILED;
      task.reject(failure.code().getWireName() + ": " + failure.message());
      return;
    }
    halves.reversed().forEach(task.steps::addFirst);
    if (task.requirement == Requirement.ABSENT && !task.record.content().deletedConcurrently()) {
      // If its first half were all concurrent, the record would be marked as deleted concurrently.
      task.steps.addFirst(List.of());
    }
  }

  /**
   * Returns how many of {@code records} the table holds, whole or as an interrupted restore left
   * them.
   */
  public long countCopies(List<KeyedContent> records) throws IOException {
    var copyCount = new LongAdder();
    readRecords(
        records,
        Function.identity(),
        (record, stored) ->
            copyCount.add(
                stored != null && RowMerge.isPartOf(stored.decodeContent(), record.content())
                    ? 1
                    : 0));
    return copyCount.sum();
  }

  /** Passes each of {@code items} to {@code action} with its stored record. */
  private <T> void readRecords(
      List<T> items,
      Function<T, KeyedContent> rowGetter,
      BiConsumer<T, @Nullable RecordData> action)
      throws IOException {
    Response response = fetchRecords(items.stream().map(rowGetter).toList());
    if (Responses.isTooLarge(response) && items.size() > 1) {
      readRecords(items.subList(0, items.size() / 2), rowGetter, action);
      readRecords(items.subList(items.size() / 2, items.size()), rowGetter, action);
      return;
    }
    List<@Nullable RecordData> records = Responses.cast(response, Response.Records.class).records();
    for (int index = 0; index < items.size(); index++) {
      action.accept(items.get(index), records.get(index));
    }
  }

  /** A site that lacks the exported values would overlook the edits of them. */
  private Response fetchRecords(List<KeyedContent> rows) {
    var read = new Request.MultiGet(table, rows.stream().map(KeyedContent::key).toList(), null);
    List<byte[]> versions =
        rows.stream()
            .filter(row -> findAncestor(row) != null)
            .map(row -> Objects.requireNonNull(row.baseline()).getVersion())
            .filter(version -> version.length > 0)
            .toList();
    if (versions.isEmpty()) {
      Response response = client.execute(read);
      // A get returns a record of any size.
      if (Responses.isTooLarge(response)
          && rows.size() == 1
          && client.execute(new Request.Get(table, rows.getFirst().key(), null))
              instanceof Response.Found found) {
        return new Response.Records(List.of(found.record()));
      }
      return response;
    }
    Response result = client.execute(new Request.After(versions, read));
    if (result instanceof Response.Failure(ErrorCode code, _)
        && code == ErrorCode.INVALID_REQUEST) {
      // The newest version may follow a rotation of the secret that has invalidated the others.
      result =
          client.execute(
              new Request.After(List.of(Collections.max(versions, Arrays::compareUnsigned)), read));
    }
    return switch (result) {
      // The secret was rotated since the export.
      case Response.Failure failure when failure.code() == ErrorCode.INVALID_REQUEST ->
          client.execute(read);
      case Response.Failure failure when failure.code() == ErrorCode.SITE_BEHIND ->
          new Response.Failure(
              failure.code(),
              "this site lacks changes that the export has; repeat the command later, or edit a new export");
      case Response response -> response;
    };
  }

  /** Returns whether a write of this instance may have been applied. */
  boolean mayHaveWritten() {
    return mayHaveWritten;
  }

  private void planMerges(List<Task> tasks) throws IOException {
    readRecords(
        tasks,
        task -> task.record,
        (task, stored) -> {
          RecordContent simulated = simulatedRecords.get(task.record.key());
          task.needsRead = false;
          task.readCount++;
          if (stored == null || simulated != null) {
            planMerge(task, simulated, null);
          } else {
            planMerge(task, stored.decodeContent(), stored.context());
          }
        });
  }

  private void planMerge(Task task, @Nullable RecordContent stored, byte @Nullable [] context) {
    RowMerge.Plan plan;
    try {
      plan = createPlan(task, stored, context);
      checkIsExportedRecord(task.record, plan, context);
    } catch (CurieException e) {
      task.reject(e.getMessage());
      return;
    }
    task.outcome =
        new Outcome(
            plan.status(),
            plan.status() == Status.REJECTED ? MISSING_MARK_ERROR : "",
            plan.steps().isEmpty() ? List.of() : plan.steps().getFirst());
    try {
      if (isDryRun
          ? !plan.steps().isEmpty()
          : plan.steps().size() > 1 && policy.mode() != WritePolicy.Mode.RESTORE) {
        simulatePlan(task.record.key(), stored, plan);
      }
    } catch (CurieException e) {
      task.reject(e.getCode().getWireName() + ": " + e.getMessage());
      return;
    }
    if (!isDryRun) {
      task.steps.addAll(plan.listUpdates());
      task.keep = plan.keep();
      task.context = context;
      task.requirement = stored == null ? Requirement.ABSENT : chooseRequirement(task, plan);
    }
  }

  private void checkIsExportedRecord(
      KeyedContent row, RowMerge.Plan plan, byte @Nullable [] context) {
    RowBaseline.Ancestor ancestor = plan.steps().isEmpty() ? null : findAncestor(row);
    if (ancestor != null && context != null && ancestor.wasDeleted(context)) {
      throw CurieException.invalidRequest(
          "the record was deleted since the export, and its key may now name another one; edit a new export");
    }
  }

  private RowMerge.Plan createPlan(
      Task task, @Nullable RecordContent stored, byte @Nullable [] context) {
    if (policy.mode() == WritePolicy.Mode.CREATE && stored != null) {
      if (!stored.fields().equals(task.record.content().fields())) {
        throw CurieException.invalidRequest(
            "the generated key already exists with other values; use a new prefix for new records, or edit an export to change existing ones");
      }
      return new RowMerge.Plan(Status.UNCHANGED, List.of(), /* keep= */ false);
    }
    if (policy.mode() == WritePolicy.Mode.REPLACE
        && RowBaseline.UNTYPED.equals(task.record.baseline())) {
      throw CurieException.invalidRequest(
          "the output of scan or get does not show which fields are sets, counters or unselected; use `curie export` for --replace");
    }
    RowBaseline.Ancestor ancestor = findAncestor(task.record);
    if (stored == null && ancestor != null) {
      throw CurieException.invalidRequest(
          "the record was deleted since the export, or has not reached this site; to create it again, set --replace");
    }
    RowBaseline.Ancestor export = findExport(task.record);
    if (export == null) {
      EditedCells.checkForeignRow(task.record);
    }
    KeyedContent row =
        export == null ? task.record : EditedCells.interpretRow(task.record, export, stored);
    RowMerge merge =
        stored == null
            ? null
            : new RowMerge(row, stored, policy, ancestor, selectionDigests.getDigests());
    if (!task.mayBeWritten) {
      return merge == null ? planCreation(row.content()) : merge.createPlan();
    }
    boolean mayComplete =
        task.loggedEntry == null
            || (stored != null
                && context != null
                && task.loggedEntry.matchesRecord(stored, context));
    RowMerge.Plan plan = null;
    try {
      plan = merge == null ? null : merge.createResumedPlan(mayComplete);
    } catch (CurieException e) {
      if (mayComplete) {
        throw e;
      }
    }
    if (plan == null) {
      throw CurieException.invalidRequest(
          "the interrupted import may have written this row, and its record may have been "
              + (stored == null ? "deleted" : "edited")
              + " since; check the record before you import the row again");
    }
    return plan;
  }

  private void simulatePlan(String key, @Nullable RecordContent stored, RowMerge.Plan plan) {
    var simulation = new RecordSimulation(stored);
    for (List<FieldEdit> edits : plan.steps()) {
      simulation.applyUpdate(new Update(edits, plan.keep(), null, Requirement.NONE), keepsTypes);
    }
    if (isDryRun && mayRepeat.test(key)) {
      simulatedRecords.compute(key, (_, _) -> simulation.getContent());
    }
  }

  /** Concurrent writes of a register become a conflict, but those of a counter would add up. */
  private Requirement chooseRequirement(Task task, RowMerge.Plan plan) {
    // The exported record may be replaced after the read. One that changes all the time is not
    // rejected for that.
    if (findAncestor(task.record) != null && task.readCount < MAX_READ_COUNT / 2) {
      return Requirement.UNCHANGED;
    }
    boolean writesCounter =
        plan.steps().stream()
            .flatMap(List::stream)
            .anyMatch(
                edit ->
                    edit instanceof FieldEdit.IdempotentIncrement
                        || (edit instanceof FieldEdit.Put put
                            && put.value().type() == TypedValue.Type.COUNTER));
    return writesCounter || plan.keep() ? Requirement.UNCHANGED : Requirement.EXISTS;
  }
}

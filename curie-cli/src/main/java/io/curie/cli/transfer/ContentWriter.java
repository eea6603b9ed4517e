package io.curie.cli.transfer;

import static java.util.Objects.requireNonNull;

import io.curie.client.CurieClient;
import io.curie.protocol.Attribution;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Request;
import io.curie.protocol.Request.ImportRecord;
import io.curie.protocol.Response;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends rows to a site, which applies each in one atomic write. A row first tries to create its
 * record. Any other row is previewed, which gives its status and the values for the checks of its
 * cells, and is written only if it has an effect. Thread-safe, if concurrent calls have no key in
 * common.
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
   * @param preview null if the row was rejected or needed none
   */
  public record Outcome(Status status, String error, @Nullable ImportPreview preview) {
    public Outcome(Status status, String error) {
      this(status, error, null);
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

  private static final int MAX_ATTEMPT_COUNT = 20;

  /** The next request of a row. */
  private enum Step {
    PREVIEW_DRAFT,
    PREVIEW_FINAL,
    WRITE,
    NONE
  }

  private static final class Task {
    final KeyedContent row;

    /** Whether an interrupted call may have written the row, and somebody changed it afterwards. */
    boolean mayBeWritten;

    Step step = Step.NONE;
    @Nullable ImportRecord request;
    Outcome outcome = new Outcome(Status.CREATED, "");

    Task(KeyedContent row, boolean mayBeWritten) {
      this.row = row;
      this.mayBeWritten = mayBeWritten;
    }

    ImportRecord getRequest() {
      return requireNonNull(request);
    }

    void schedule(Step nextStep, ImportRecord nextRequest) {
      step = nextStep;
      request = nextRequest;
    }

    void reject(String error) {
      step = Step.NONE;
      outcome = new Outcome(Status.REJECTED, error);
    }
  }

  private final CurieClient client;
  private final Attribution attribution;
  private final ImportRequests requests;
  private final boolean isDryRun;
  private final DryRunHistory history = new DryRunHistory();
  private final LastWrites lastWrites = new LastWrites();
  private ChangedKeys changedKeys = ChangedKeys.ALL;
  private volatile boolean mayHaveWritten;

  public ContentWriter(CurieClient client, String table, WritePolicy policy, boolean isDryRun)
      throws IOException {
    this(client, table, policy, isDryRun, Attribution.NONE);
  }

  ContentWriter(
      CurieClient client,
      String table,
      WritePolicy policy,
      boolean isDryRun,
      Attribution attribution)
      throws IOException {
    this.attribution = attribution;
    this.client = client;
    this.isDryRun = isDryRun;
    requests = new ImportRequests(table, Responses.fetchOrigin(client, table), policy);
  }

  /** Lets a dry run forget the other keys. Call it before {@link #write}. */
  void setRepeatedKeys(Set<String> keys) {
    history.setRepeatedKeys(keys);
  }

  /** Lets previews show that uncertain keys have not changed. Call it before {@link #write}. */
  void setChangedKeys(ChangedKeys keys) {
    changedKeys = keys;
  }

  LastWrites getLastWrites() {
    return lastWrites;
  }

  /** Returns whether a write of this instance may have been applied. */
  boolean mayHaveWritten() {
    return mayHaveWritten;
  }

  /**
   * Writes {@code records}, whose keys are distinct, and returns the outcome of each.
   *
   * @param uncertainKeys the records that an interrupted call may have written. Writing one again
   *     could undo a later edit, so it is rejected unless it changes nothing.
   * @throws IOException if the site fails; any of the records may then have been written
   */
  public List<Outcome> write(List<KeyedContent> records, Set<String> uncertainKeys)
      throws IOException {
    List<Task> tasks =
        records.stream().map(row -> new Task(row, uncertainKeys.contains(row.key()))).toList();
    tasks.forEach(this::startTask);
    sendTasks(tasks.stream().filter(task -> task.step == Step.WRITE).toList(), Step.WRITE);
    for (int attemptCount = 0;
        attemptCount < MAX_ATTEMPT_COUNT && tasks.stream().anyMatch(task -> task.step != Step.NONE);
        attemptCount++) {
      for (Step step : List.of(Step.PREVIEW_DRAFT, Step.PREVIEW_FINAL, Step.WRITE)) {
        sendTasks(tasks.stream().filter(task -> task.step == step).toList(), step);
      }
    }
    return tasks.stream().map(task -> task.outcome).toList();
  }

  /** Returns the rejection of a record with {@code failure}, or throws if the site has failed. */
  public static Outcome toRejection(Response.Failure failure) throws IOException {
    if (!RECORD_ERRORS.contains(failure.code())) {
      throw Responses.toException(failure);
    }
    return new Outcome(Status.REJECTED, ImportRequests.formatFailure(failure));
  }

  private void startTask(Task task) {
    try {
      requests.checkRow(task.row);
      if (!isDryRun && !task.mayBeWritten && requests.mayCreateUnread(task.row)) {
        task.schedule(Step.WRITE, requests.createCreation(task.row.key(), task.row.content()));
      } else {
        task.schedule(Step.PREVIEW_DRAFT, requests.createDraft(task.row));
      }
    } catch (CurieException e) {
      task.reject(e.getMessage());
    }
  }

  private void sendTasks(List<Task> tasks, Step step) throws IOException {
    if (tasks.isEmpty()) {
      return;
    }
    long precedingBulkCount = lastWrites.startBulk();
    Response response =
        executeRequest(step == Step.WRITE ? createBulk(tasks) : createPreview(tasks));
    if (Responses.isTooLarge(response) && tasks.size() > 1) {
      sendTasks(tasks.subList(0, tasks.size() / 2), step);
      sendTasks(tasks.subList(tasks.size() / 2, tasks.size()), step);
    } else if (Responses.isTooLarge(response)) {
      tasks.getFirst().reject(toRejection((Response.Failure) response).error());
    } else if (step == Step.WRITE) {
      finishWrites(tasks, response, precedingBulkCount);
    } else {
      Response.ImportPreviews result = Responses.cast(response, Response.ImportPreviews.class);
      int endIndex = 0;
      for (Task task : tasks) {
        endIndex += history.listImports(task.getRequest()).size();
        String alias = result.aliases().isEmpty() ? "" : result.aliases().get(endIndex - 1);
        task.mayBeWritten &= changedKeys.mayContain(task.row.key(), alias);
        finishPreview(task, result.previews().get(endIndex - 1));
      }
    }
  }

  private Request createBulk(List<Task> tasks) {
    return attribution.applyTo(
        new Request.Bulk(
            requests.table(),
            tasks.stream().<Request.RecordWrite>map(Task::getRequest).toList(),
            null));
  }

  private Request createPreview(List<Task> tasks) {
    return new Request.PreviewImports(
        requests.table(),
        tasks.stream().flatMap(task -> history.listImports(task.getRequest()).stream()).toList(),
        tasks.stream().anyMatch(task -> task.mayBeWritten)
            ? changedKeys.getAliasCursor()
            : new byte[0]);
  }

  private Response executeRequest(Request request) {
    try {
      return client.execute(request);
    } catch (CurieException e) {
      // The client refuses a request that exceeds the frame size.
      return Response.Failure.of(e);
    }
  }

  private void finishPreview(Task task, ImportPreview preview) {
    ImportRecord request = task.getRequest();
    if (request.row().mode() == RecordImport.Mode.CREATE && preview.before() != null) {
      task.step = Step.NONE;
      task.outcome =
          preview.decodeBefore().fields().equals(task.row.content().fields())
              ? new Outcome(Status.UNCHANGED, "")
              : new Outcome(
                  Status.REJECTED,
                  "the generated key already exists with other values; use a new prefix for new records, also in the _key of a rejected row, or edit an export to change existing ones");
      return;
    }
    if (task.step == Step.PREVIEW_DRAFT) {
      try {
        task.schedule(Step.PREVIEW_FINAL, requests.createFinal(task.row, preview.decodeBefore()));
      } catch (CurieException e) {
        task.reject(e.getMessage());
        return;
      }
      if (!task.getRequest().row().equals(request.row())) {
        return;
      }
    }
    String refusal = requests.findRefusal(task.row, preview);
    if (refusal != null) {
      task.reject(refusal);
      return;
    }
    Status status = Status.valueOf(preview.outcome().name());
    task.outcome = new Outcome(status, "", preview);
    task.step = Step.NONE;
    if (task.mayBeWritten && status != Status.UNCHANGED && status != Status.OUTDATED) {
      task.reject(
          "the interrupted import may have written this row, and its record may have been "
              + (status == Status.CREATED ? "deleted" : "edited")
              + " since, or by a later row with its key; check the record before you import the row again");
    } else if (isDryRun) {
      history.addImport(request, preview);
    } else if (status == Status.CREATED) {
      task.schedule(Step.WRITE, requests.createCreation(request.key(), request.row().content()));
    } else if (preview.after() != null) {
      task.step = Step.WRITE;
    }
  }

  private void finishWrites(List<Task> tasks, Response response, long precedingBulkCount)
      throws IOException {
    if (mayBeApplied(response)) {
      mayHaveWritten = true;
    }
    List<Response.WriteResult> results =
        Responses.cast(response, Response.BulkResults.class).results();
    lastWrites.finishBulk(precedingBulkCount, results);
    for (int index = 0; index < tasks.size(); index++) {
      Task task = tasks.get(index);
      task.step = Step.NONE;
      if (results.get(index) instanceof Response.Failure failure) {
        // The preview rejects a row outside the token's where, and ends the call if the token may
        // not import at all.
        boolean isForbidden = failure.code() == ErrorCode.FORBIDDEN;
        task.reject(
            isForbidden ? ImportRequests.formatFailure(failure) : toRejection(failure).error());
        if (isForbidden || failure.code() == ErrorCode.PRECONDITION_FAILED) {
          task.schedule(Step.PREVIEW_DRAFT, requests.createDraft(task.row));
        }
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
}

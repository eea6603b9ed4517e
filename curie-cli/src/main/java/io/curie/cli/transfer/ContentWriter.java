package io.curie.cli.transfer;

import io.curie.client.CurieClient;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes whole records idempotently: a record is created only if it is absent, and otherwise is
 * merged with what the site holds; see {@link RowMerge}. Thread-safe, if concurrent calls have no
 * key in common.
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

  /** The {@code error} is empty unless the record was rejected. */
  public record Outcome(Status status, String error) {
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

  private static final class Task {
    final KeyedContent record;
    final RowBaseline.@Nullable Ancestor ancestor;

    /** The edits of the remaining updates. */
    final Deque<List<FieldEdit>> steps = new ArrayDeque<>();

    Requirement requirement = Requirement.NONE;
    byte @Nullable [] context;
    Outcome outcome = Outcome.of(Status.CREATED);
    boolean needsRead;

    Task(KeyedContent record, RowBaseline.@Nullable Ancestor ancestor) {
      this.ancestor = ancestor;
      this.record = record;
    }

    void reject(String error) {
      steps.clear();
      requirement = Requirement.NONE;
      outcome = new Outcome(Status.REJECTED, error);
    }
  }

  private final CurieClient client;
  private final String table;
  private final WritePolicy policy;
  private final boolean isDryRun;
  private final RowBaseline.Origin origin;

  public ContentWriter(CurieClient client, String table, WritePolicy policy, boolean isDryRun)
      throws IOException {
    this.client = client;
    this.table = table;
    this.policy = policy;
    this.isDryRun = isDryRun;
    origin = Responses.fetchOrigin(client, table);
  }

  /**
   * Writes {@code records}, whose keys are distinct, and returns the outcome of each.
   *
   * @param mayBePartial whether an interrupted call may have written only some values of conflicts
   * @throws IOException if the site fails; any of the records may then have been written
   */
  public List<Outcome> write(List<KeyedContent> records, boolean mayBePartial) throws IOException {
    List<Task> tasks =
        records.stream().map(record -> new Task(record, findAncestor(record))).toList();
    for (Task task : tasks) {
      task.needsRead = isDryRun || task.ancestor != null;
      if (!task.needsRead) {
        planCreation(task);
      }
    }
    applyUpdates(tasks);
    while (tasks.stream().anyMatch(task -> task.needsRead)) {
      List<Task> existing = tasks.stream().filter(task -> task.needsRead).toList();
      planMerges(existing, mayBePartial);
      applyUpdates(existing);
    }
    return tasks.stream().map(task -> task.outcome).toList();
  }

  private RowBaseline.@Nullable Ancestor findAncestor(KeyedContent record) {
    return record.baseline() == null || policy.mode() == WritePolicy.Mode.REPLACE
        ? null
        : record.baseline().findAncestor(origin, record.key());
  }

  private static void planCreation(Task task) {
    try {
      task.steps.addAll(task.record.content().toEditSteps());
      task.requirement = Requirement.ABSENT;
    } catch (CurieException e) {
      task.reject(e.getCode().getWireName() + ": " + e.getMessage());
    }
  }

  private void applyUpdates(List<Task> tasks) throws IOException {
    while (!isDryRun && tasks.stream().anyMatch(task -> !task.steps.isEmpty())) {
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

  private Update createUpdate(Task task) {
    var update = new Update(task.steps.getFirst(), false, task.context, task.requirement);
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
        task.requirement = Requirement.NONE;
      }
    }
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
      task.needsRead = failure.code() == ErrorCode.PRECONDITION_FAILED;
      task.reject(failure.code().getWireName() + ": " + failure.message());
      return;
    }
    halves.reversed().forEach(task.steps::addFirst);
    if (task.requirement == Requirement.ABSENT && !task.record.content().deletedConcurrently()) {
      // If its first half were all concurrent, the record would be marked as deleted concurrently.
      task.steps.addFirst(List.of());
    }
  }

  private void planMerges(List<Task> tasks, boolean mayBePartial) throws IOException {
    if (tasks.isEmpty()) {
      return;
    }
    List<String> keys = tasks.stream().map(task -> task.record.key()).toList();
    Response response = client.execute(new Request.MultiGet(table, keys, null));
    if (Responses.isTooLarge(response) && tasks.size() > 1) {
      planMerges(tasks.subList(0, tasks.size() / 2), mayBePartial);
      planMerges(tasks.subList(tasks.size() / 2, tasks.size()), mayBePartial);
      return;
    }
    List<@Nullable RecordData> records = Responses.cast(response, Response.Records.class).records();
    for (int index = 0; index < tasks.size(); index++) {
      Task task = tasks.get(index);
      RecordData stored = records.get(index);
      task.needsRead = false;
      if (stored != null) {
        planMerge(task, stored, mayBePartial);
      } else if (task.ancestor != null) {
        task.reject(
            "the record was deleted since the export, or has not reached this site; to create it again, set --replace");
      }
    }
  }

  private void planMerge(Task task, RecordData stored, boolean mayBePartial) {
    try {
      RowMerge.Plan plan =
          new RowMerge(task.record, stored.decodeContent(), policy, task.ancestor, mayBePartial)
              .createPlan();
      task.steps.addAll(plan.steps());
      task.needsRead = !plan.isFinal() && !isDryRun;
      task.context = stored.context();
      task.outcome = Outcome.of(plan.status());
    } catch (CurieException e) {
      task.reject(e.getMessage());
    }
  }
}

package io.curie.cli.transfer;

import io.curie.client.CurieClient;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes whole records idempotently: a record is created only if it is absent, and otherwise is
 * compared with what the site holds. Thread-safe, if concurrent calls have no key in common.
 */
public final class ContentWriter {
  /** What happened to a record, or in a dry run, what would. */
  public enum Status {
    CREATED,
    UPDATED,
    UNCHANGED,
    REJECTED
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
          ErrorCode.TOO_LARGE);

  private static final class Task {
    final KeyedContent record;
    List<Update> updates = List.of();
    Outcome outcome = Outcome.of(Status.CREATED);
    boolean isPresent;

    Task(KeyedContent record) {
      this.record = record;
    }

    void planUpdates(byte @Nullable [] context) {
      try {
        updates = record.content().toUpdates(context);
      } catch (CurieException e) {
        reject(e.getCode(), e.getMessage());
      }
    }

    void reject(ErrorCode code, String message) {
      isPresent = code == ErrorCode.PRECONDITION_FAILED;
      updates = List.of();
      outcome = new Outcome(Status.REJECTED, code.getWireName() + ": " + message);
    }
  }

  private final CurieClient client;
  private final String table;
  private final boolean overwrite;
  private final boolean isDryRun;

  /** With {@code overwrite}, fields that differ from an existing record's replace them. */
  public ContentWriter(CurieClient client, String table, boolean overwrite, boolean isDryRun) {
    this.client = client;
    this.table = table;
    this.overwrite = overwrite;
    this.isDryRun = isDryRun;
  }

  /**
   * Writes {@code records}, whose keys are distinct, and returns the outcome of each.
   *
   * @param mayBePartial whether an interrupted call may have written only some values of conflicts
   * @throws IOException if the site fails; any of the records may then have been written
   */
  public List<Outcome> write(List<KeyedContent> records, boolean mayBePartial) throws IOException {
    List<Task> tasks = records.stream().map(Task::new).toList();
    tasks.forEach(task -> task.planUpdates(null));
    applyUpdates(tasks);
    List<Task> existing =
        tasks.stream().filter(task -> isDryRun ? !task.updates.isEmpty() : task.isPresent).toList();
    compareRecords(existing, mayBePartial);
    applyUpdates(existing);
    return tasks.stream().map(task -> task.outcome).toList();
  }

  private void applyUpdates(List<Task> tasks) throws IOException {
    List<Task> remaining = new ArrayList<>(isDryRun ? List.of() : tasks);
    for (int step = 0; !remaining.isEmpty(); step++) {
      int updateIndex = step;
      remaining.removeIf(task -> task.updates.size() <= updateIndex);
      if (!remaining.isEmpty()) {
        sendBulk(remaining, updateIndex);
      }
    }
  }

  private void sendBulk(List<Task> tasks, int updateIndex) throws IOException {
    List<Request.RecordWrite> writes = new ArrayList<>();
    for (Task task : tasks) {
      Update update = task.updates.get(updateIndex);
      writes.add(new Request.UpdateRecord(table, task.record.key(), update, null));
    }
    Response response;
    try {
      response = client.execute(new Request.Bulk(table, writes, null));
    } catch (CurieException e) {
      // The client refuses a request that exceeds the frame size.
      response = Response.Failure.of(e);
    }
    if (Responses.isTooLarge(response) && tasks.size() > 1) {
      sendBulk(tasks.subList(0, tasks.size() / 2), updateIndex);
      sendBulk(tasks.subList(tasks.size() / 2, tasks.size()), updateIndex);
      return;
    }
    List<? extends Response> results =
        Responses.isTooLarge(response)
            ? List.of(response)
            : Responses.cast(response, Response.BulkResults.class).results();
    for (int index = 0; index < tasks.size(); index++) {
      if (results.get(index) instanceof Response.Failure failure) {
        if (!RECORD_ERRORS.contains(failure.code())) {
          throw Responses.toException(failure);
        }
        tasks.get(index).reject(failure.code(), failure.message());
      }
    }
  }

  private void compareRecords(List<Task> tasks, boolean mayBePartial) throws IOException {
    if (tasks.isEmpty()) {
      return;
    }
    List<String> keys = tasks.stream().map(task -> task.record.key()).toList();
    Response response = client.execute(new Request.MultiGet(table, keys, null));
    if (Responses.isTooLarge(response) && tasks.size() > 1) {
      compareRecords(tasks.subList(0, tasks.size() / 2), mayBePartial);
      compareRecords(tasks.subList(tasks.size() / 2, tasks.size()), mayBePartial);
      return;
    }
    List<@Nullable RecordData> records = Responses.cast(response, Response.Records.class).records();
    for (int index = 0; index < tasks.size(); index++) {
      RecordData stored = records.get(index);
      if (stored != null) {
        compareRecord(tasks.get(index), stored, mayBePartial);
      }
    }
  }

  private void compareRecord(Task task, RecordData stored, boolean mayBePartial) {
    RecordContent actual = stored.decodeContent();
    FieldPath differingField = null;
    boolean isPartial = mayBePartial;
    FieldPath conflictRoot = null;
    for (Map.Entry<FieldPath, List<TypedValue>> field : task.record.content().fields().entrySet()) {
      FieldPath path = field.getKey();
      if (conflictRoot == null || !path.startsWith(conflictRoot)) {
        conflictRoot = field.getValue().size() > 1 ? path : null;
      }
      if (!field.getValue().equals(actual.fields().get(path))) {
        differingField = path;
        isPartial &= conflictRoot != null;
      }
    }
    task.updates = List.of();
    if (differingField == null) {
      task.outcome = Outcome.of(Status.UNCHANGED);
    } else if (overwrite || isPartial) {
      task.outcome = Outcome.of(Status.UPDATED);
      task.planUpdates(stored.context());
    } else {
      task.outcome =
          new Outcome(
              Status.REJECTED,
              "the key already exists with another value of %s; correct the key, or set --overwrite"
                  .formatted(differingField));
    }
  }
}

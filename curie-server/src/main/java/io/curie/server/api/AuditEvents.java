package io.curie.server.api;

import com.google.common.collect.Multimaps;
import io.curie.control.api.AdminArguments;
import io.curie.crdt.RecordKey;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.catchup.Row;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.CurieException;
import io.curie.protocol.HistoryPage;
import io.curie.protocol.Limits;
import io.curie.protocol.QuerySchedule;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.RevertResult;
import io.curie.protocol.Topology;
import io.curie.protocol.Value;
import io.curie.server.audit.AuditEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Extracts from a request and its response what the audit log may hold. */
final class AuditEvents {
  private record Access(@Nullable String table, List<String> keys, boolean isTransfer) {}

  private AuditEvents() {}

  /**
   * Returns one event, or one for each table in a page of a backup, salvage or restore. {@code
   * response} is null while the request runs.
   */
  static List<AuditEvent> create(
      long timeMillis,
      String credential,
      @Nullable String user,
      String client,
      Operation operation,
      Request request,
      List<Value> invalidKeys,
      @Nullable Response response) {
    List<Access> accesses = listAccesses(request, invalidKeys, response);
    List<AuditEvent> events = new ArrayList<>(accesses.size());
    for (Access access : accesses) {
      events.add(
          new AuditEvent(
              timeMillis,
              credential,
              user,
              client,
              operation.label,
              access.table(),
              getTarget(request),
              getResult(response, invalidKeys.size()),
              access.keys(),
              0,
              access.isTransfer()));
    }
    return events;
  }

  private static List<Access> listAccesses(
      Request request, List<Value> invalidKeys, @Nullable Response response) {
    List<RecordKey> keys =
        request instanceof Request.Admin admin ? listTransferredKeys(admin, response) : List.of();
    if (keys.isEmpty()) {
      List<String> namedKeys = addValidKeys(getKeys(request, response), invalidKeys);
      return List.of(new Access(getTable(request), namedKeys, false));
    }
    return Multimaps.index(keys, RecordKey::getTable).asMap().entrySet().stream()
        .map(
            table ->
                new Access(
                    table.getKey(),
                    table.getValue().stream().map(RecordKey::getKey).toList(),
                    true))
        .toList();
  }

  private static List<String> addValidKeys(List<String> keys, List<Value> uncheckedKeys) {
    if (uncheckedKeys.isEmpty()) {
      return keys;
    }
    List<String> allKeys = new ArrayList<>(keys);
    uncheckedKeys.forEach(key -> allKeys.addAll(getValidStrings(key, "key", Limits::checkKey)));
    return allKeys;
  }

  private static List<RecordKey> listTransferredKeys(
      Request.Admin admin, @Nullable Response response) {
    if (response instanceof Response.Binary(byte[] page)) {
      return Row.decodeKeys(BackupPage.fromBytes(page).rows());
    }
    if (!(response instanceof Response.Admin(Value result))) {
      return List.of();
    }
    return switch (admin.findOperation()) {
      case BACKUP_WRITE, BACKUP_WRITE_PART, BACKUP_WRITE_COPIES, BACKUP_LIST_CHANGES ->
          new AdminArguments(result).decode("keys", reader -> reader.readList(RecordKey::decode));
      case null, default -> List.of();
    };
  }

  /**
   * Returns whether {@code request} may run while its event cannot be written. Operators need such
   * requests to repair a site. They change no record, and only a salvage reads any, because its
   * site may have no other node left.
   */
  static boolean isDeferrable(Request request) {
    AdminOperation operation =
        request instanceof Request.Admin admin ? admin.findOperation() : null;
    return operation != null
        && switch (operation.getService()) {
          case COORDINATOR, CREDENTIALS, VERIFICATION -> true;
          case MAINTENANCE ->
              operation == AdminOperation.SALVAGE_IDENTIFY
                  || operation == AdminOperation.SALVAGE_STOP
                  || operation == AdminOperation.SALVAGE_READ;
          case COPIES, TABLE_DROPS -> false;
        };
  }

  /** Returns the table that {@code request} names, if the name is valid. */
  static @Nullable String getTable(Request request) {
    return switch (request) {
      case Request.TableRequest tableRequest -> tableRequest.table();
      case Request.Admin admin -> findName(admin, "table");
      default -> null;
    };
  }

  private static @Nullable String findName(Request.Admin admin, String argument) {
    List<String> names = getValidStrings(admin, argument, name -> Limits.checkName(argument, name));
    return names.isEmpty() ? null : names.getFirst();
  }

  /**
   * Returns the string or the array of strings in {@code argument}, which nothing has validated, or
   * no strings if {@code check} refuses any.
   */
  private static List<String> getValidStrings(
      Request.Admin admin, String argument, Consumer<String> check) {
    Value value =
        admin.arguments() instanceof Value.ObjectValue arguments ? arguments.get(argument) : null;
    return value == null ? List.of() : getValidStrings(value, argument, check);
  }

  private static List<String> getValidStrings(
      Value value, String argument, Consumer<String> check) {
    try {
      List<Value> elements =
          value instanceof Value.ArrayValue array ? array.elements() : List.of(value);
      Limits.checkItemCount(argument, elements.size());
      List<String> strings = elements.stream().map(Value::asString).toList();
      strings.forEach(check);
      return strings;
    } catch (CurieException _) {
      return List.of();
    }
  }

  private static @Nullable String getTarget(Request request) {
    return switch (request) {
      case Request.RecordRequest _ -> null;
      case RevertJob revert -> revert.job();
      case Request.Query query -> query.index();
      case Request.Count count -> count.index();
      case Request.PutIndex definition -> definition.index();
      case Request.DropIndex drop -> drop.index();
      case Request.GetIndex get -> get.index();
      case Request.Admin admin -> {
        String name = findName(admin, "name");
        yield name == null ? admin.operation() : admin.operation() + " " + name;
      }
      default -> null;
    };
  }

  private static String getResult(@Nullable Response response, int invalidCount) {
    if (response == null) {
      return "started";
    }
    if (response instanceof Response.Failure failure) {
      return failure.code().getWireName();
    }
    return response instanceof Response.BulkResults bulk && bulk.countFailures() + invalidCount > 0
        ? "partial"
        : "ok";
  }

  private static List<String> getKeys(Request request, @Nullable Response response) {
    return switch (request) {
      case Request.RecordRequest recordRequest -> List.of(recordRequest.key());
      case ReadHistory read -> List.of(read.key());
      case Request.MultiGet multiGet -> multiGet.keys();
      case Request.PreviewImports preview ->
          preview.imports().stream().map(Request.ImportRecord::key).toList();
      case Request.Bulk bulk -> bulk.operations().stream().map(Request.RecordWrite::key).toList();
      case Request.Admin admin when admin.findOperation() == AdminOperation.ERASURE_STATUS ->
          getValidStrings(admin, "key", Limits::checkKey);
      case Request.Admin admin when admin.findOperation() == AdminOperation.ERASURE_FILTER ->
          getValidStrings(admin, "keys", Limits::checkKey);
      default -> getDisclosedKeys(response);
    };
  }

  /** Returns whether {@code request} is a read that got no record for its key at {@code index}. */
  static boolean isKeyUnread(Request request, Response response, int index) {
    return response instanceof Response.Records found
        ? found.records().get(index) == null
        : response instanceof Response.Failure
            && (request instanceof Request.Get || request instanceof Request.MultiGet);
  }

  private static List<String> getDisclosedKeys(@Nullable Response response) {
    return switch (response) {
      case Response.QueryPage page -> page.keys();
      case Response.KeyPage page -> page.keys();
      case RevertPage page -> page.results().stream().map(RevertResult::key).toList();
      case Response.RecordPage page -> page.records().stream().map(RecordData::key).toList();
      case Response.ChangePage page ->
          page.changes().stream().flatMap(change -> Stream.ofNullable(findKey(change))).toList();
      // Each response is named, so that a new one cannot return records unnoticed.
      case Response.Found _, Response.Records _, Response.ImportPreviews _, HistoryPage _ ->
          List.of(); // The request names these keys.
      case Response.Done _,
          Response.WriteResult _,
          Response.BulkResults _,
          Response.Counts _,
          Response.TableInfo _,
          Response.Tables _,
          Response.IndexInfo _,
          Response.Indexes _,
          Response.SnapshotInfo _,
          Response.Admin _,
          Response.Binary _,
          QuerySchedule _,
          Topology _ ->
          List.of();
      case null -> List.of();
    };
  }

  /** Returns null for a deletion under an alias, which discloses no key. */
  private static @Nullable String findKey(Response.Change change) {
    RecordData record = change.record();
    if (record != null) {
      return record.key();
    }
    return change.key().startsWith(Response.Change.ALIAS_PREFIX) ? null : change.key();
  }
}

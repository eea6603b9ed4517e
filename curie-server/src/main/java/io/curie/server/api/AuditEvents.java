package io.curie.server.api;

import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.server.audit.AuditEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Extracts from a request and its response what the audit log may hold. */
final class AuditEvents {
  private AuditEvents() {}

  static AuditEvent create(
      long timeMillis,
      String credential,
      String client,
      Operation operation,
      Request request,
      Response response) {
    String table =
        request instanceof Request.TableRequest tableRequest ? tableRequest.table() : null;
    return new AuditEvent(
        timeMillis,
        credential,
        client,
        operation.label,
        table,
        getTarget(request),
        getResult(response),
        getKeys(request, response));
  }

  private static @Nullable String getTarget(Request request) {
    return switch (request) {
      case Request.RecordRequest _ -> null;
      case Request.Query query -> query.index();
      case Request.Count count -> count.index();
      case Request.PutIndex definition -> definition.index();
      case Request.DropIndex drop -> drop.index();
      case Request.Admin admin
          when admin.arguments() instanceof Value.ObjectValue arguments
              && arguments.get("name") instanceof Value.StringValue name ->
          admin.operation() + " " + name.value();
      case Request.Admin admin -> admin.operation();
      default -> null;
    };
  }

  private static String getResult(Response response) {
    if (response instanceof Response.Failure failure) {
      return failure.code().getWireName();
    }
    return response instanceof Response.BulkResults bulk && bulk.countFailures() > 0
        ? "partial"
        : "ok";
  }

  private static List<String> getKeys(Request request, Response response) {
    return switch (request) {
      case Request.RecordRequest recordRequest -> List.of(recordRequest.key());
      case Request.MultiGet multiGet -> multiGet.keys();
      case Request.Bulk bulk -> bulk.operations().stream().map(Request.RecordWrite::key).toList();
      default -> getDisclosedKeys(response);
    };
  }

  private static List<String> getDisclosedKeys(Response response) {
    return switch (response) {
      case Response.QueryPage page -> page.keys();
      case Response.KeyPage page -> page.keys();
      case Response.RecordPage page -> page.records().stream().map(RecordData::key).toList();
      case Response.ChangePage page -> page.changes().stream().map(Response.Change::key).toList();
      default -> List.of();
    };
  }
}

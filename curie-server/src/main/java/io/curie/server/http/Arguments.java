package io.curie.server.http;

import io.curie.protocol.AdminOperation;
import io.curie.protocol.Attribution;
import io.curie.protocol.CurieException;
import io.curie.protocol.FeedOptions;
import io.curie.protocol.FieldPath;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.ScanSegment;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.server.json.JsonRequests;
import io.curie.server.json.JsonValues;
import io.curie.server.json.JsonWrites;
import io.curie.server.json.WriteCondition;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The path, query, headers and body of one request. Methods throw {@link CurieException}. */
final class Arguments {
  static final Value EMPTY_OBJECT = new Value.ObjectValue(Map.of());

  private final Route route;
  private final List<String> path;
  private final Map<String, String> query;
  private final HttpHeaders headers;
  private final ConditionalHeaders conditionalHeaders;
  private final ByteBuffer body;
  private final int maxTokenCount;
  private final Map<Integer, Response.Failure> invalidBulkOperations = new TreeMap<>();
  private final List<Value> invalidBulkKeys = new ArrayList<>();

  Arguments(
      Route route, RequestTarget target, HttpHeaders headers, ByteBuffer body, int maxTokenCount) {
    this.route = route;
    this.headers = headers;
    this.body = body;
    this.maxTokenCount = maxTokenCount;
    conditionalHeaders = new ConditionalHeaders(headers);
    path = target.splitPath();
    query = target.parseQuery(route.queryParameters());
  }

  Request parseRequest() {
    Request request = route.parser().apply(this);
    // Ignoring a body that the route did not consume, such as a delete's context, could lose data.
    JsonRequests.checkEmpty(parseOptionalBody());
    if (request instanceof Request.Bulk
        || request instanceof Request.EraseRecord
        || (Request.Keyed.acceptsRequest(request) && !(request instanceof Request.Admin))) {
      conditionalHeaders.checkAbsent();
    }
    if (Request.Keyed.acceptsRequest(request)
        && findIdempotencyKey() instanceof IdempotencyKey.Named(String key)) {
      request = new Request.Keyed(key, request);
    }
    List<String> snapshots = headers.getAll("Curie-Snapshot");
    if (snapshots.size() > 1) {
      throw CurieException.invalidRequest("Curie-Snapshot must be given once");
    }
    if (!snapshots.isEmpty()) {
      request =
          new SnapshotRequest.Read(
              JsonValues.parseOpaque("Curie-Snapshot", snapshots.getFirst()), request);
    }
    request = getAttribution().applyTo(request);
    List<byte[]> versions = new ArrayList<>();
    for (String header : headers.getAll("Curie-After")) {
      for (String version : header.split(",", -1)) {
        versions.add(JsonValues.parseOpaque("Curie-After", version.strip()));
      }
    }
    return versions.isEmpty() ? request : new Request.After(versions, request);
  }

  /**
   * Returns a bulk of the valid operations; {@link #completeResponse} reports the others. An atomic
   * bulk fails with the first invalid one.
   */
  Request parseBulk() {
    String table = getTable();
    Value bulk = parseBody();
    List<Value> operations = JsonWrites.splitBulk(bulk);
    boolean isAtomic = JsonWrites.isAtomicBulk(bulk);
    List<Request.RecordWrite> writes = new ArrayList<>();
    for (int i = 0; i < operations.size(); i++) {
      try {
        writes.add(JsonWrites.parseBulkOperation(table, operations.get(i)));
      } catch (CurieException e) {
        if (isAtomic) {
          throw e.withOperationIndex(i);
        }
        invalidBulkOperations.put(i, Response.Failure.of(e));
        invalidBulkKeys.add(
            operations.get(i) instanceof Value.ObjectValue operation
                    && operation.get("key") instanceof Value.StringValue key
                ? key
                : Value.NULL);
      }
    }
    return new Request.Bulk(table, writes, findIdempotencyKey(), isAtomic);
  }

  /** Returns the unvalidated key of each invalid operation of a bulk. */
  List<Value> getInvalidBulkKeys() {
    return invalidBulkKeys;
  }

  Request parseAdminRequest() {
    String operation = getPathVariable("operation");
    if (!operation.startsWith(AdminOperation.BACKUP_WRITE.getWireName())) {
      return new Request.Admin(operation, parseOptionalBody());
    }
    var payload = new byte[body.remaining()];
    body.get(payload);
    return new Request.Admin(operation, EMPTY_OBJECT, payload);
  }

  Request parseUpdate() {
    Update update = JsonWrites.parseUpdate(parseBody(), conditionalHeaders::applyTo);
    return new Request.UpdateRecord(getTable(), getKey(), update, findIdempotencyKey());
  }

  Request parseDelete() {
    var condition = new WriteCondition(findContext(), Requirement.NONE, getFlag("overwrite"));
    return conditionalHeaders
        .applyTo(condition)
        .toDelete(getTable(), getKey(), findIdempotencyKey());
  }

  Response completeResponse(Response response) {
    if (invalidBulkOperations.isEmpty() || !(response instanceof Response.BulkResults bulk)) {
      return response;
    }
    List<Response.WriteResult> results = new ArrayList<>(bulk.results());
    invalidBulkOperations.forEach(results::add);
    return new Response.BulkResults(results);
  }

  Value parseBody() {
    return JsonValues.parse(body, maxTokenCount);
  }

  Value parseOptionalBody() {
    return body.hasRemaining() ? parseBody() : EMPTY_OBJECT;
  }

  String getPathVariable(String name) {
    return RequestTarget.decode(name, path.get(route.segments().indexOf("{" + name + "}")));
  }

  String getTable() {
    return getPathVariable("table");
  }

  String getKey() {
    return getPathVariable("key");
  }

  String getIndex() {
    return getPathVariable("index");
  }

  @Nullable IdempotencyKey findIdempotencyKey() {
    String key = findHeader("Idempotency-Key");
    return key == null ? null : new IdempotencyKey.Named(key);
  }

  /** A header cannot hold all text, so that of the user is percent-encoded. */
  Attribution getAttribution() {
    String user = findHeader("Curie-User");
    return new Attribution(
        user == null ? null : RequestTarget.decode("Curie-User", user), findHeader("Curie-Job"));
  }

  private @Nullable String findHeader(String name) {
    if (!headers.contains(name)) {
      return null;
    }
    if (headers.getAll(name).size() > 1) {
      throw CurieException.invalidRequest(name + " is given twice");
    }
    return headers.get(name);
  }

  /** An empty context is an error, because a delete without one removes more. */
  private byte @Nullable [] findContext() {
    String text = query.get("context");
    return text == null ? null : JsonValues.parseOpaque("context", text);
  }

  byte @Nullable [] findCursor() {
    String text = findNonEmpty("cursor");
    return text == null ? null : JsonValues.parseOpaque("cursor", text);
  }

  @Nullable FieldPath findField() {
    String text = findNonEmpty("field");
    return text == null ? null : FieldPath.parse(text);
  }

  @Nullable List<FieldPath> findFields() {
    String text = findNonEmpty("fields");
    return text == null ? null : FieldPath.parseAll(List.of(text.split(",", -1)));
  }

  int getLimit() {
    return JsonRequests.parseLimit(findNumber("limit"));
  }

  ScanSegment getSegment() {
    return new ScanSegment(getInteger("segment", 0), getInteger("segment_count", 1));
  }

  byte @Nullable [] findFeedCursor() {
    return "now".equals(findNonEmpty("cursor"))
        ? Request.ReadChanges.getCurrentPositionCursor()
        : findCursor();
  }

  FeedOptions getFeedOptions() {
    return new FeedOptions(
        getSegment(), findFields(), getFlag("omit_context"), getFlag("any_site"));
  }

  long getWaitMillis() {
    Value.NumberValue seconds = findNumber("wait_s");
    return seconds == null ? 0 : Math.round(seconds.toBigDecimal().doubleValue() * 1000);
  }

  boolean getFlag(String name) {
    return switch (query.getOrDefault(name, "false")) {
      case "true" -> true;
      case "false" -> false;
      default -> throw CurieException.invalidRequest(name + " must be true or false");
    };
  }

  private int getInteger(String name, int defaultValue) {
    String text = findNonEmpty(name);
    try {
      return text == null ? defaultValue : Integer.parseInt(text);
    } catch (NumberFormatException e) {
      throw CurieException.invalidRequest(name + " must be a 32-bit integer");
    }
  }

  private Value.@Nullable NumberValue findNumber(String name) {
    String text = findNonEmpty(name);
    try {
      return text == null ? null : new Value.NumberValue(text);
    } catch (CurieException e) {
      throw CurieException.invalidRequest(name + " must be a number");
    }
  }

  private @Nullable String findNonEmpty(String name) {
    String text = query.get(name);
    return text == null || text.isEmpty() ? null : text;
  }
}

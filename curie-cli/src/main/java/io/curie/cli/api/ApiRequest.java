package io.curie.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.Attribution;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.ReadOnlyOperations;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable HTTP request, and a factory method for each endpoint.
 *
 * @param target the encoded path and query
 * @param serverWait how long the server may deliberately delay its response
 */
public record ApiRequest(
    String method,
    String target,
    @Nullable JsonNode body,
    Map<String, String> headers,
    Duration serverWait) {
  private static final String IDEMPOTENCY_KEY = "Idempotency-Key";
  private static final String SNAPSHOTS = "/v1/snapshots";

  public static ApiRequest getStatus() {
    return create("GET", "/v1/status", null);
  }

  public static ApiRequest administer(AdminOperation operation, Map<String, ?> arguments) {
    String path = "/v1/admin/" + operation.getWireName();
    JsonNode body = Json.toTree(arguments);
    return operation.changesCatalog() || operation.changesNodes()
        ? createWrite("POST", path, body)
        : create("POST", path, body);
  }

  /** Returns a request whose body is {@code payload} instead of JSON. */
  public static ApiRequest upload(AdminOperation operation, byte[] payload) {
    return create("POST", "/v1/admin/" + operation.getWireName(), BinaryNode.valueOf(payload));
  }

  /** Checks {@code tables}, or all tables if that is empty. */
  public static ApiRequest verifyReplicas(List<String> tables) {
    return new ApiRequest(
        "POST",
        "/v1/admin/verify",
        Json.toTree(Map.of("tables", tables)),
        Map.of(),
        Duration.ofHours(12));
  }

  public static ApiRequest openSnapshot(int leaseSeconds) {
    return create("POST", SNAPSHOTS, Json.createObject().put("lease_s", leaseSeconds));
  }

  public static ApiRequest closeSnapshot(String snapshot) {
    return create("DELETE", SNAPSHOTS + "/" + encode(snapshot), null);
  }

  public static ApiRequest listTables() {
    return create("GET", "/v1/tables", null);
  }

  /** A null {@code requireContext} keeps the setting of an existing table. */
  public static ApiRequest createTable(String table, @Nullable Boolean requireContext) {
    JsonNode body = Json.createObject().put("require_context", requireContext);
    return createWrite("PUT", getPath(table), body);
  }

  public static ApiRequest getRecord(String table, String key) {
    return create("GET", getPath(table, "records", key), null);
  }

  public static ApiRequest updateRecord(String table, String key, JsonNode update) {
    return createWrite("PATCH", getPath(table, "records", key), update);
  }

  public static ApiRequest deleteRecord(String table, String key) {
    return createWrite("DELETE", getPath(table, "records", key), null);
  }

  public static ApiRequest eraseRecord(String table, String key) {
    return createWrite("POST", getPath(table, "records", key, "erase"), null);
  }

  public static ApiRequest readHistory(String table, String key) {
    return create("GET", getPath(table, "records", key, "history"), null);
  }

  public static ApiRequest revertJob(String table, String job, boolean isDryRun) {
    JsonNode body = Json.createObject().put("dry_run", isDryRun);
    return create("POST", getPath(table, "jobs", job, "revert"), body);
  }

  public static ApiRequest writeBulk(String table, List<? extends JsonNode> operations) {
    JsonNode body = Json.toTree(Map.of("operations", operations));
    return createWrite("POST", getPath(table, "bulk"), body);
  }

  public static ApiRequest scanRecords(String table) {
    return create("GET", getPath(table, "records"), null);
  }

  public static ApiRequest listConflicts(String table) {
    return create("GET", getPath(table, "conflicts"), null);
  }

  public static ApiRequest readChanges(String table, int waitSeconds) {
    String target = getPath(table, "changes") + "?wait_s=" + waitSeconds;
    return new ApiRequest("GET", target, null, Map.of(), Duration.ofSeconds(waitSeconds));
  }

  public static ApiRequest createIndex(String table, String index, List<String> fields) {
    return createWrite(
        "PUT", getPath(table, "indexes", index), Json.toTree(Map.of("fields", fields)));
  }

  public static ApiRequest listIndexes(String table) {
    return create("GET", getPath(table, "indexes"), null);
  }

  public static ApiRequest getIndex(String table, String index) {
    return create("GET", getPath(table, "indexes", index), null);
  }

  public static ApiRequest dropIndex(String table, String index) {
    return createWrite("DELETE", getPath(table, "indexes", index), null);
  }

  public static ApiRequest queryIndex(String table, String index, JsonNode where) {
    JsonNode body = Json.createObject().set("where", where);
    return create("POST", getPath(table, "indexes", index, "query"), body);
  }

  public static ApiRequest countIndex(String table, String index, JsonNode where) {
    JsonNode body = Json.createObject().set("where", where);
    return create("POST", getPath(table, "indexes", index, "count"), body);
  }

  /** Adds a member to the body or, without a body, a query parameter. A null value adds nothing. */
  public ApiRequest withParameter(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    if (body != null) {
      JsonNode extendedBody = Json.createObject().setAll(body.withObject(""));
      extendedBody.withObject("").set(name, Json.toTree(value));
      return new ApiRequest(method, target, extendedBody, headers, serverWait);
    }
    String parameter = (target.contains("?") ? "&" : "?") + name + "=" + encode(value.toString());
    return new ApiRequest(method, target + parameter, null, headers, serverWait);
  }

  /** Sets the {@code Curie-After} header, unless {@code version} is null. */
  public ApiRequest withAfter(@Nullable String version) {
    return withHeader("Curie-After", version);
  }

  /** Sets the {@code Curie-Snapshot} header, unless {@code snapshot} is null. */
  public ApiRequest withSnapshot(@Nullable String snapshot) {
    return withHeader("Curie-Snapshot", snapshot);
  }

  public ApiRequest withAttribution(Attribution attribution) {
    return withHeader("Curie-User", attribution.user() == null ? null : encode(attribution.user()))
        .withHeader("Curie-Job", attribution.job());
  }

  /** Makes the nodes of any other site than {@code site} refuse this request. */
  ApiRequest withSite(String site) {
    return withHeader("Curie-Site", encode(site));
  }

  /** Replaces the random idempotency key of a write, unless {@code key} is null. */
  public ApiRequest withIdempotencyKey(@Nullable String key) {
    return withHeader(IDEMPOTENCY_KEY, key);
  }

  boolean hasSideEffects() {
    // A revert has no effect beyond that of its repetition.
    return !method.equals("GET")
        && !target.startsWith(SNAPSHOTS)
        && !target.matches("/v1/tables/[^/]+/jobs/[^/]+/revert")
        && !(method.equals("POST") && target.matches(".*/indexes/[^/]+/(query|count)"))
        && !ReadOnlyOperations.containsName(target.replace("/v1/admin/", ""));
  }

  boolean isRecordWrite() {
    return hasSideEffects() && target.matches("/v1/tables/[^/]+/(records/.*|bulk)");
  }

  @Nullable String getIdempotencyKey() {
    return headers.get(IDEMPOTENCY_KEY);
  }

  private ApiRequest withHeader(String name, @Nullable String value) {
    if (value == null) {
      return this;
    }
    var extendedHeaders = new HashMap<>(headers);
    extendedHeaders.put(name, value);
    return new ApiRequest(method, target, body, extendedHeaders, serverWait);
  }

  private static ApiRequest create(String method, String path, @Nullable JsonNode body) {
    return new ApiRequest(method, path, body, Map.of(), Duration.ZERO);
  }

  private static ApiRequest createWrite(String method, String path, @Nullable JsonNode body) {
    return create(method, path, body).withIdempotencyKey(IdempotencyKey.Named.generate().text());
  }

  private static String getPath(String... segments) {
    var path = new StringBuilder("/v1/tables");
    for (String segment : segments) {
      if (segment.isEmpty()) {
        throw new IllegalArgumentException("a table name, index name or key is empty");
      }
      path.append('/').append(encode(segment));
    }
    return path.toString();
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}

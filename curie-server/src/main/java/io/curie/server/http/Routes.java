package io.curie.server.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PATCH;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import io.curie.protocol.AdminOperation;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Request;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Value;
import io.curie.server.json.JsonHistory;
import io.curie.server.json.JsonRequests;
import io.curie.server.json.JsonValues;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The operations under {@code /v1}. A test compares them with {@code openapi.json}. */
final class Routes {
  private static final String TABLE = "/v1/tables/{table}";
  private static final String RECORD = TABLE + "/records/{key}";
  private static final String INDEX = TABLE + "/indexes/{index}";

  static final List<Route> ALL =
      List.of(
          new Route(
              GET,
              RECORD,
              in ->
                  new Request.Get(
                      in.getTable(), in.getKey(), in.findFields(), in.getFlag("omit_context")),
              "fields",
              "omit_context"),
          new Route(PATCH, RECORD, Arguments::parseUpdate),
          new Route(
              POST,
              INDEX + "/query",
              in -> JsonRequests.parseQuery(in.getTable(), in.getIndex(), in.parseOptionalBody())),
          new Route(
              POST,
              INDEX + "/count",
              in -> JsonRequests.parseCount(in.getTable(), in.getIndex(), in.parseOptionalBody())),
          new Route(DELETE, RECORD, Arguments::parseDelete, "context", "overwrite"),
          new Route(
              POST,
              RECORD + "/erase",
              in -> new Request.EraseRecord(in.getTable(), in.getKey(), in.findIdempotencyKey())),
          new Route(
              GET,
              RECORD + "/history",
              in -> new ReadHistory(in.getTable(), in.getKey(), in.getLimit(), in.findCursor()),
              "limit",
              "cursor"),
          new Route(
              POST, TABLE + "/history", in -> JsonHistory.parseRead(in.getTable(), in.parseBody())),
          new Route(
              POST,
              TABLE + "/jobs/{job}/revert",
              in ->
                  JsonHistory.parseRevert(
                      in.getTable(),
                      in.getPathVariable("job"),
                      in.getAttribution(),
                      in.parseOptionalBody())),
          new Route(
              POST,
              TABLE + "/multi-get",
              in -> JsonRequests.parseMultiGet(in.getTable(), in.parseBody())),
          new Route(POST, TABLE + "/bulk", Arguments::parseBulk),
          new Route(
              GET,
              TABLE + "/records",
              in ->
                  new Request.Scan(
                      in.getTable(),
                      in.getLimit(),
                      in.findCursor(),
                      in.findFields(),
                      in.getSegment(),
                      in.getFlag("omit_context")),
              "limit",
              "cursor",
              "fields",
              "omit_context",
              "segment",
              "segment_count"),
          new Route(
              GET,
              TABLE + "/conflicts",
              in ->
                  new Request.ListConflicts(
                      in.getTable(), in.getLimit(), in.findCursor(), in.findField()),
              "limit",
              "cursor",
              "field"),
          new Route(
              GET,
              TABLE + "/changes",
              in ->
                  new Request.ReadChanges(
                      in.getTable(),
                      in.getLimit(),
                      in.findFeedCursor(),
                      in.getWaitMillis(),
                      in.getFeedOptions()),
              "limit",
              "cursor",
              "wait_s",
              "fields",
              "omit_context",
              "segment",
              "segment_count",
              "any_site"),
          new Route(
              PUT,
              TABLE,
              in -> JsonRequests.parseTableDefinition(in.getTable(), in.parseOptionalBody())),
          new Route(GET, TABLE, in -> new Request.GetTable(in.getTable())),
          new Route(
              DELETE,
              TABLE,
              in ->
                  new Request.Admin(
                      AdminOperation.TABLE_DROP, Value.from(Map.of("table", in.getTable())))),
          new Route(
              POST, "/v1/snapshots", in -> JsonRequests.parseOpenSnapshot(in.parseOptionalBody())),
          new Route(
              DELETE,
              "/v1/snapshots/{snapshot}",
              in ->
                  new SnapshotRequest.Close(
                      JsonValues.parseOpaque("snapshot", in.getPathVariable("snapshot")))),
          new Route(GET, "/v1/tables", in -> new Request.ListTables()),
          new Route(
              PUT,
              INDEX,
              in ->
                  JsonRequests.parseIndexDefinition(in.getTable(), in.getIndex(), in.parseBody())),
          new Route(GET, INDEX, in -> new Request.GetIndex(in.getTable(), in.getIndex())),
          new Route(DELETE, INDEX, in -> new Request.DropIndex(in.getTable(), in.getIndex())),
          new Route(GET, TABLE + "/indexes", in -> new Request.ListIndexes(in.getTable())),
          new Route(
              GET,
              "/v1/status",
              in -> new Request.Admin(AdminOperation.STATUS, Arguments.EMPTY_OBJECT)),
          new Route(POST, "/v1/admin/{operation}", Arguments::parseAdminRequest));

  private Routes() {}

  static @Nullable Route findRoute(HttpMethod method, List<String> path) {
    HttpMethod effectiveMethod = method.equals(HttpMethod.HEAD) ? GET : method;
    for (Route route : ALL) {
      if (route.method().equals(effectiveMethod) && route.matchesPath(path)) {
        return route;
      }
    }
    return null;
  }

  static List<String> getAllowedMethods(List<String> path) {
    return ALL.stream()
        .filter(route -> route.matchesPath(path))
        .map(route -> route.method().name())
        .toList();
  }
}

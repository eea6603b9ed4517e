package io.curie.cli.transfer;

import com.google.common.collect.Lists;
import io.curie.cli.api.ApiException;
import io.curie.client.CurieClient;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import io.curie.protocol.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reports the Java client's failures like those of the HTTP client, with the same exit codes. */
public final class Responses {
  private Responses() {}

  static <R extends Response> R cast(Response response, Class<R> type) throws ApiException {
    if (response instanceof Response.Failure failure) {
      throw toException(failure);
    }
    return type.cast(response);
  }

  /** Fails before any file is created, if {@code table} is not declared. */
  static Response.TableInfo checkTable(CurieClient client, String table) throws ApiException {
    return cast(client.execute(new Request.GetTable(table)), Response.TableInfo.class);
  }

  static Origin fetchOrigin(CurieClient client, String table) throws IOException {
    return new Origin(getMember(fetchStatus(client), "cluster").asString(), table);
  }

  static Value fetchStatus(CurieClient client) throws ApiException {
    try {
      return client.getStatus();
    } catch (CurieException e) {
      throw toException(Response.Failure.of(e));
    }
  }

  /**
   * The fields of a table that any group of a token hides.
   *
   * @param variesByGroup whether another group may show some of them
   * @param areUnknown whether the token may have some, but its site runs 0.3.0 and reports none
   */
  record HiddenFields(List<FieldPath> fields, boolean variesByGroup, boolean areUnknown) {}

  static HiddenFields fetchHiddenFields(CurieClient client, String table) throws ApiException {
    var request = new Request.Admin(AdminOperation.STATUS, Value.from(Map.of("table", table)));
    Map<String, Value> status =
        cast(client.execute(request), Response.Admin.class).result().asMap();
    Value names = status.get("token_hidden_fields");
    return new HiddenFields(
        names == null
            ? List.of()
            : names.asList().stream().map(name -> FieldPath.parse(name.asString())).toList(),
        Value.of(true).equals(status.get("token_hidden_fields_vary")),
        names == null && !Value.of("admin").equals(status.get("token_role")));
  }

  /** Returns the member {@code name} of an object in a site's status. */
  static Value getMember(Value object, String name) {
    Value member = object.asMap().get(name);
    if (member == null) {
      throw new IllegalArgumentException(
          "the site runs an older version than this command; upgrade it first");
    }
    return member;
  }

  /** Reads records of any size; an absent one is null. */
  public static List<@Nullable RecordData> fetchRecords(
      CurieClient client, String table, List<String> keys) throws ApiException {
    return fetchRecords(client::execute, new Request.MultiGet(table, keys, null));
  }

  static List<@Nullable RecordData> fetchRecords(
      Function<Request, Response> executor, Request.MultiGet read) throws ApiException {
    Response response = executor.apply(read);
    if (!isTooLarge(response)) {
      return cast(response, Response.Records.class).records();
    }
    List<String> keys = read.keys();
    if (keys.size() == 1) {
      var get = new Request.Get(read.table(), keys.getFirst(), read.fields(), read.omitsContext());
      return List.of(cast(executor.apply(get), Response.Found.class).record());
    }
    List<@Nullable RecordData> records = new ArrayList<>();
    for (List<String> half : Lists.partition(keys, Math.ceilDiv(keys.size(), 2))) {
      records.addAll(
          fetchRecords(
              executor,
              new Request.MultiGet(read.table(), half, read.fields(), read.omitsContext())));
    }
    return records;
  }

  /** Returns "" if the node does not know it. A restore or a rebuild changes it. */
  static String fetchIncarnation(CurieClient client) throws ApiException {
    return getMember(fetchStatus(client), "incarnation") instanceof Value.StringValue(String id)
        ? id
        : "";
  }

  static String fetchSiteName(CurieClient client) throws ApiException {
    return cast(client.execute(new Request.GetTopology()), Topology.class).site();
  }

  static boolean isTooLarge(Response response) {
    return response instanceof Response.Failure failure && failure.code() == ErrorCode.TOO_LARGE;
  }

  public static ApiException toException(Response.Failure failure) {
    return new ApiException(
        failure.code().getHttpStatus(), failure.code().getWireName(), failure.message());
  }
}

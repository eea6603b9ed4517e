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

  /** Returns the fields of {@code table} that are hidden from the token of {@code client}. */
  static List<FieldPath> fetchHiddenFields(CurieClient client, String table) throws ApiException {
    var request = new Request.Admin(AdminOperation.STATUS, Value.from(Map.of("table", table)));
    Value names =
        cast(client.execute(request), Response.Admin.class)
            .result()
            .asMap()
            .get("token_hidden_fields");
    return names == null
        ? List.of()
        : names.asList().stream().map(name -> FieldPath.parse(name.asString())).toList();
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
    Response response = client.execute(new Request.MultiGet(table, keys, null));
    if (!isTooLarge(response)) {
      return cast(response, Response.Records.class).records();
    }
    if (keys.size() == 1) {
      return List.of(
          cast(client.execute(new Request.Get(table, keys.getFirst(), null)), Response.Found.class)
              .record());
    }
    List<@Nullable RecordData> records = new ArrayList<>();
    for (List<String> half : Lists.partition(keys, Math.ceilDiv(keys.size(), 2))) {
      records.addAll(fetchRecords(client, table, half));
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

  static ApiException toException(Response.Failure failure) {
    return new ApiException(
        failure.code().getHttpStatus(), failure.code().getWireName(), failure.message());
  }
}

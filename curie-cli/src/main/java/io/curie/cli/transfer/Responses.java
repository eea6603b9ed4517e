package io.curie.cli.transfer;

import io.curie.cli.api.ApiException;
import io.curie.client.CurieClient;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import io.curie.protocol.Value;
import java.io.IOException;

/** Reports the Java client's failures like those of the HTTP client, with the same exit codes. */
final class Responses {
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

  static RowBaseline.Origin fetchOrigin(CurieClient client, String table) throws IOException {
    return new RowBaseline.Origin(getMember(fetchStatus(client), "cluster").asString(), table);
  }

  static Value fetchStatus(CurieClient client) throws ApiException {
    try {
      return client.getStatus();
    } catch (CurieException e) {
      throw toException(Response.Failure.of(e));
    }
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

package io.curie.cli.transfer;

import io.curie.cli.api.ApiException;
import io.curie.client.CurieClient;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;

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
  static void checkTable(CurieClient client, String table) throws ApiException {
    cast(client.execute(new Request.GetTable(table)), Response.TableInfo.class);
  }

  static boolean isTooLarge(Response response) {
    return response instanceof Response.Failure failure && failure.code() == ErrorCode.TOO_LARGE;
  }

  static ApiException toException(Response.Failure failure) {
    return new ApiException(
        failure.code().getHttpStatus(), failure.code().getWireName(), failure.message());
  }
}

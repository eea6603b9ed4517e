package io.curie.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.protocol.ErrorCode;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.Stream;

/** An error response, or the lack of any response. */
public final class ApiException extends IOException {
  /** The status when no node responded and the request was certainly not applied. */
  public static final int UNREACHABLE = 0;

  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;

  public ApiException(int status, String code, String message) {
    super(code + ": " + message);
    this.status = status;
    this.code = code;
  }

  static ApiException fromResponse(int status, JsonNode response) {
    JsonNode error = response.path("error");
    return new ApiException(
        status, error.path("code").asText("http_" + status), error.path("message").asText());
  }

  /** Returns the HTTP status, or {@link #UNREACHABLE}. */
  public int getStatus() {
    return status;
  }

  /** Returns the API's error code, or {@code unreachable}. */
  public String getCode() {
    return code;
  }

  /** Returns whether the same request may succeed later or on another node. */
  public boolean isTransient() {
    return isTransient(status);
  }

  static boolean isTransient(int status) {
    return status == UNREACHABLE || streamCodes(status).anyMatch(ErrorCode::isTransient);
  }

  boolean isReplicatedRejection() {
    return streamCodes(status).anyMatch(ErrorCode::isReplicatedRejection);
  }

  /** The status decides, because a proxy's response has no error code. */
  private static Stream<ErrorCode> streamCodes(int status) {
    return Arrays.stream(ErrorCode.values()).filter(code -> code.getHttpStatus() == status);
  }
}

package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import java.io.IOException;
import java.util.Set;

/**
 * A response in the format of the HTTP API. The read of an absent record succeeds with a null body.
 *
 * @param error the error code, or an empty string after a success
 */
record Reply(Outcome outcome, String error, JsonNode body) {
  /** The code of an HTTP request that could not connect, and so was never sent. */
  static final String UNREACHABLE = "unreachable";

  /** The code of an HTTP request that timed out or lost its connection. */
  static final String NO_RESPONSE = "no_response";

  static final Set<String> TRANSIENT_ERRORS =
      Set.of(
          UNREACHABLE,
          NO_RESPONSE,
          "no_quorum",
          "site_behind",
          "overloaded",
          "outcome_unknown",
          "disk_full");

  private static final Set<String> UNKNOWN_OUTCOME_ERRORS =
      Set.of(NO_RESPONSE, "outcome_unknown", "internal");

  static Reply ofSuccess(JsonNode body) {
    return new Reply(Outcome.OK, "", body);
  }

  static Reply ofError(String code, String message) {
    if (code.equals("not_found")) {
      return ofSuccess(NullNode.instance);
    }
    return new Reply(
        UNKNOWN_OUTCOME_ERRORS.contains(code) ? Outcome.UNKNOWN : Outcome.REFUSED,
        code,
        Json.createObject().put("message", message));
  }

  /** Converts a response body, or one result of a bulk. */
  static Reply ofBody(JsonNode body) {
    JsonNode error = body.path("error");
    return error.isObject()
        ? ofError(error.path("code").asText(), error.path("message").asText())
        : ofSuccess(body);
  }

  boolean isOk() {
    return outcome == Outcome.OK;
  }

  /** Returns whether this is a successful read of a record that exists. */
  boolean hasRecord() {
    return isOk() && !body.isNull();
  }

  /** Returns the body of a success, and throws after a failure. */
  JsonNode requireBody() throws IOException {
    if (!isOk()) {
      throw new IOException(error + ": " + getText("/message"));
    }
    return body;
  }

  String getText(String pointer) {
    return body.at(pointer).asText();
  }

  /**
   * Returns this reply as the result of a write with an earlier attempt of unknown outcome. A
   * failed precondition stays a refusal: had that attempt been applied, its idempotency key would
   * have made this one succeed, and the workloads' preconditions never become true again.
   */
  Reply afterUnknownAttempt() {
    return outcome == Outcome.REFUSED && !error.equals("precondition_failed")
        ? new Reply(Outcome.UNKNOWN, error, body)
        : this;
  }
}

package io.curie.bench.check;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.databind.JsonNode;

/**
 * A completed call, with all its retries and pages. Times are microseconds since the start of the
 * run. The request and the response are JSON text, which takes a fraction of a tree's memory.
 *
 * @param client {@link #FINAL_CLIENT}, or the id of a client that has one call in flight at a time
 * @param isAfter whether the call had {@code Curie-After}
 */
record Operation(
    int client,
    CheckSession.Mode mode,
    int site,
    Call.Kind kind,
    Table table,
    String target,
    boolean isAfter,
    @JsonRawValue String request,
    long startMicros,
    long endMicros,
    Outcome outcome,
    String error,
    @JsonRawValue String response) {
  /** Marks the calls made after the sites have converged, or should have. */
  static final int FINAL_CLIENT = -1;

  JsonNode parseRequest() {
    return Json.parse(request);
  }

  JsonNode parseResponse() {
    return Json.parse(response);
  }

  @JsonIgnore
  boolean isOk() {
    return outcome == Outcome.OK;
  }

  @JsonIgnore
  boolean isFinal() {
    return client == FINAL_CLIENT;
  }

  /** Returns whether this write may have taken effect before {@code other} ended. */
  boolean mayAffect(Operation other) {
    return outcome != Outcome.REFUSED && startMicros <= other.endMicros;
  }

  /** Returns whether {@code other} must observe what this call did or saw. */
  boolean precedes(Operation other) {
    return isOk() && endMicros < other.startMicros && (site == other.site || other.isFinal());
  }

  /** Returns the latest time at which this write can take effect in its site. */
  long getDeadlineMicros() {
    return outcome == Outcome.UNKNOWN ? Long.MAX_VALUE : endMicros;
  }
}

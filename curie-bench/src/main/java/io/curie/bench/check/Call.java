package io.curie.bench.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;

/**
 * A request, independent of its transport.
 *
 * @param target the record's key or the index's name; empty for a request on the table
 * @param body the members of the HTTP body, or the query parameters
 * @param after a version for {@code Curie-After}
 */
record Call(Kind kind, Table table, String target, ObjectNode body, @Nullable String after) {
  /** An operation of the API, with its HTTP method and its path below the table. */
  enum Kind {
    UPDATE("PATCH", "/records/%s"),
    DELETE("DELETE", "/records/%s"),
    ERASE("POST", "/records/%s/erase"),
    BULK("POST", "/bulk"),
    /** An atomic bulk, which is recorded as one operation. */
    BATCH("POST", "/bulk"),
    GET("GET", "/records/%s"),
    MULTI_GET("POST", "/multi-get"),
    QUERY("POST", "/indexes/%s/query"),
    CHANGES("GET", "/changes"),
    SCAN("GET", "/records"),
    COUNT("POST", "/indexes/%s/count"),
    // Only the setup and the final reads use the rest, and only through HTTP.
    CONFLICTS("GET", "/conflicts"),
    HISTORY("GET", "/records/%s/history"),
    REVERT("POST", "/jobs/%s/revert"),
    PUT_TABLE("PUT", ""),
    PUT_INDEX("PUT", "/indexes/%s");

    final String method;
    final String pathFormat;

    Kind(String method, String pathFormat) {
      this.method = method;
      this.pathFormat = pathFormat;
    }

    boolean isWrite() {
      return this == UPDATE || this == DELETE || this == ERASE || this == BULK || this == BATCH;
    }
  }

  /** Returns a call with an empty body. */
  static Call of(Kind kind, Table table, String target) {
    return new Call(kind, table, target, Json.createObject(), null);
  }

  /** Returns a copy whose body has {@code value} at the JSON pointer {@code pointer}. */
  Call with(String pointer, Object value) {
    int nameIndex = pointer.lastIndexOf('/') + 1;
    ObjectNode copy = body.deepCopy();
    ObjectNode parent =
        nameIndex == 1 ? copy : copy.withObject(pointer.substring(0, nameIndex - 1));
    parent.set(pointer.substring(nameIndex), Json.MAPPER.valueToTree(value));
    return new Call(kind, table, target, copy, after);
  }

  Call withAfter(String version) {
    return new Call(kind, table, target, body, version);
  }
}

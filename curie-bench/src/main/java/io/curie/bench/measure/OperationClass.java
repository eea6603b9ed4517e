package io.curie.bench.measure;

import io.curie.protocol.Request;
import java.util.Locale;

/** The groups of operations whose latency is reported separately. */
public enum OperationClass {
  WRITE,
  READ,
  QUERY,
  COUNT,
  MULTI_GET,
  BULK,

  /** A query by patient id, which only the site run separates from {@link #QUERY}. */
  LOOKUP,

  /** A round trip to a node's kernel, which is no operation of the store. */
  ECHO;

  public static OperationClass of(Request request) {
    return switch (request) {
      case Request.RecordWrite _ -> WRITE;
      case Request.Get _ -> READ;
      case Request.Query _ -> QUERY;
      case Request.Count _ -> COUNT;
      case Request.MultiGet _ -> MULTI_GET;
      case Request.Bulk _ -> BULK;
      default ->
          throw new IllegalArgumentException(request.getClass().getSimpleName() + " has no class");
    };
  }

  /** Returns the name in reports. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

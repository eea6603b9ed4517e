package io.curie.protocol;

/** The order of an index query's keys. */
public enum Order {
  /** Any order that is stable across pages; the cheapest. */
  ANY,
  /** By the index's fields, then by key. */
  ASCENDING,
  DESCENDING;

  /** Parses the {@code order} member of a query. */
  public static Order parse(String name) {
    return switch (name) {
      case "asc" -> ASCENDING;
      case "desc" -> DESCENDING;
      default -> throw CurieException.invalidRequest("order must be asc or desc");
    };
  }
}

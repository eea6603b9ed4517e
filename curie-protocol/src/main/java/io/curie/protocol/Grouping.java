package io.curie.protocol;

import org.jspecify.annotations.Nullable;

/** One dimension of a count: the values of {@code field}, or their periods if it has a bucket. */
@Encoded
public record Grouping(FieldPath field, @Nullable DateBucket bucket) {
  public static Grouping of(String dottedName) {
    return new Grouping(FieldPath.parse(dottedName), null);
  }

  public static Grouping of(String dottedName, DateBucket bucket) {
    return new Grouping(FieldPath.parse(dottedName), bucket);
  }
}

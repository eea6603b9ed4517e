package io.curie.protocol;

import org.jspecify.annotations.Nullable;

/** One dimension of a count: the values of {@code field}, or their periods if it has a bucket. */
public record Grouping(FieldPath field, @Nullable DateBucket bucket) {
  public static Grouping of(String dottedName) {
    return new Grouping(FieldPath.parse(dottedName), null);
  }

  public static Grouping of(String dottedName, DateBucket bucket) {
    return new Grouping(FieldPath.parse(dottedName), bucket);
  }

  public void encode(ByteWriter writer) {
    field.encode(writer);
    writer.writeNullable(bucket, Codecs::writeEnum);
  }

  public static Grouping decode(ByteReader reader) {
    return new Grouping(
        FieldPath.decode(reader),
        reader.readNullable(in -> Codecs.readEnum(DateBucket.values(), in)));
  }
}

package io.curie.records;

import io.curie.protocol.Encoded;
import io.curie.protocol.FieldPath;
import io.curie.protocol.TextFunction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Identifies an index. A definition with the same name and other fields is another index. */
@Encoded
public record IndexDefinition(String table, String name, List<FieldPath> fields) {
  public IndexDefinition {
    fields = List.copyOf(fields);
  }

  /** Compares the cheapest members first, since each query searches the shard's indexes. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IndexDefinition index
        && name.equals(index.name)
        && table.equals(index.table)
        && fields.equals(index.fields);
  }

  @Override
  public int hashCode() {
    return 31 * table.hashCode() + name.hashCode();
  }

  boolean hasTextFunction() {
    return fields.stream().anyMatch(field -> TextFunction.find(field) != null);
  }

  boolean hasNestedField() {
    return fields.stream().anyMatch(field -> field.segments().size() > 1);
  }
}

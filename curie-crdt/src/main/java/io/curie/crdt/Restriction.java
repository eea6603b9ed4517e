package io.curie.crdt;

import io.curie.protocol.Condition;
import io.curie.protocol.Encoded;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.List;
import java.util.Set;

/**
 * The records and fields that a token is limited to. {@link RecordAccess} applies it to records.
 *
 * @param limits a record is accessible if it meets all of them; each names another field
 * @param hiddenFields top-level fields that the token can neither read nor write
 */
@Encoded
public record Restriction(
    @Encoded.With(LimitCache.class) List<Limit> limits, List<FieldPath> hiddenFields) {
  public static final Restriction NONE = new Restriction(List.of(), List.of());

  /** Is met if any concurrent value or element of {@code field} is one of {@code values}. */
  @Encoded
  public record Limit(FieldPath field, List<Value> values) {
    /** Returns whether all records that match {@code where} meet this limit. */
    boolean followsFrom(Where where) {
      return switch (where.conditions().get(field)) {
        case Condition.Equal equal -> values.contains(equal.value());
        case Condition.In in -> Set.copyOf(values).containsAll(in.values());
        case null, default -> false;
      };
    }
  }

  public boolean isEmpty() {
    return !limitsRecords() && !hidesFields();
  }

  public boolean limitsRecords() {
    return !limits.isEmpty();
  }

  public boolean hidesFields() {
    return !hiddenFields.isEmpty();
  }

  /** Returns about what this restriction adds to each message and log entry of its token. */
  public long getEncodedBytes() {
    long sizeBytes = 0;
    for (Limit limit : limits) {
      sizeBytes += LimitCache.getCompiled(limit).encodedBytes();
    }
    for (FieldPath field : hiddenFields) {
      sizeBytes += EntryKey.encodePath(field).length;
    }
    return sizeBytes;
  }

  /** Returns whether {@code path} is a hidden field or is nested in one. */
  public boolean hidesField(FieldPath path) {
    return hiddenFields.stream().anyMatch(path::startsWith);
  }

  /** Returns the part of this restriction that a record which matches {@code where} can violate. */
  public Restriction withoutLimitsOf(Where where) {
    return new Restriction(
        limits.stream().filter(limit -> !limit.followsFrom(where)).toList(), hiddenFields);
  }
}

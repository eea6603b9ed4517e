package io.curie.crdt;

import com.google.common.collect.Iterables;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Condition;
import io.curie.protocol.Encoded;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPathCodec;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The records and fields that a token is limited to. {@link RecordAccess} applies it to records.
 *
 * @param limits a record is accessible if it meets all of them; each names another field
 * @param hiddenFields top-level fields that the token can neither read nor write
 * @param alternatives those of a user's further groups, which have none themselves. A record has
 *     the hidden fields of the first restriction whose limits it meets.
 */
public record Restriction(
    List<Limit> limits, List<FieldPath> hiddenFields, List<Restriction> alternatives) {
  public static final Restriction NONE = new Restriction(List.of(), List.of());

  /** Since format version 5, it can replace the number of limits, which is at most 8. */
  private static final int UNION_MARKER = 127;

  /** Keeps {@link #createUnion} linear. A redundant member that remains changes no result. */
  private static final int MAX_COMPARED_MEMBER_COUNT = 4;

  public Restriction(List<Limit> limits, List<FieldPath> hiddenFields) {
    this(limits, hiddenFields, List.of());
  }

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

    /** Returns whether {@code where} fixes the field to other values. */
    boolean contradicts(Where where) {
      return switch (where.conditions().get(field)) {
        case Condition.Equal equal -> !values.contains(equal.value());
        case Condition.In in -> Collections.disjoint(Set.copyOf(values), in.values());
        case null, default -> false;
      };
    }

    boolean includesValuesOf(Limit other) {
      return field.equals(other.field)
          && (other.values.size() == 1
              ? values.contains(other.values.getFirst())
              : Set.copyOf(values).containsAll(other.values));
    }
  }

  /** Returns the union of {@code members}, without those that one of the first makes redundant. */
  public static Restriction createUnion(List<Restriction> members) {
    List<Restriction> kept = new ArrayList<>();
    for (Restriction member : members) {
      if (kept.stream()
          .limit(MAX_COMPARED_MEMBER_COUNT)
          .noneMatch(
              earlier ->
                  member.hiddenFields.containsAll(earlier.hiddenFields)
                      && earlier.includesRecordsOf(member))) {
        kept.add(member);
      }
    }
    return new Restriction(
        kept.getFirst().limits,
        kept.getFirst().hiddenFields,
        List.copyOf(kept.subList(1, kept.size())));
  }

  /** Returns this restriction without its alternatives, and then each of those. */
  public List<Restriction> listMembers() {
    return alternatives.isEmpty()
        ? List.of(this)
        : Stream.concat(Stream.of(new Restriction(limits, hiddenFields)), alternatives.stream())
            .toList();
  }

  /** Returns whether the {@link #limits} follow from those of {@code other}. */
  public boolean includesRecordsOf(Restriction other) {
    for (Limit limit : limits) {
      if (!Iterables.any(other.limits, limit::includesValuesOf)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether only a field with several values can match {@code where} and the limits. */
  public boolean contradicts(Where where) {
    return limits.stream().anyMatch(limit -> limit.contradicts(where));
  }

  public boolean isEmpty() {
    return limits.isEmpty() && hiddenFields.isEmpty();
  }

  public boolean limitsRecords() {
    return !limits.isEmpty() && alternatives.stream().allMatch(Restriction::limitsRecords);
  }

  public boolean hidesFields() {
    return !hiddenFields.isEmpty() || alternatives.stream().anyMatch(Restriction::hidesFields);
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
    for (Restriction alternative : alternatives) {
      sizeBytes += alternative.getEncodedBytes();
    }
    return sizeBytes;
  }

  /**
   * Returns whether {@code path} is a hidden field, or is nested in one, for each member that
   * permits some accessible record.
   */
  public boolean hidesField(FieldPath path) {
    if (alternatives.isEmpty()) {
      return hiddenFields.stream().anyMatch(path::startsWith);
    }
    List<Restriction> showing =
        listMembers().stream().filter(each -> !each.hidesField(path)).toList();
    return listMembers().stream()
        .filter(each -> each.hidesField(path))
        .anyMatch(hiding -> showing.stream().noneMatch(each -> each.includesRecordsOf(hiding)));
  }

  /** Returns the part of this restriction that a record which matches {@code where} can violate. */
  public Restriction withoutLimitsOf(Where where) {
    return new Restriction(
        limits.stream().filter(limit -> !limit.followsFrom(where)).toList(),
        hiddenFields,
        alternatives.stream().map(each -> each.withoutLimitsOf(where)).toList());
  }

  public void encode(ByteWriter writer) {
    if (!alternatives.isEmpty()) {
      writer.writeVarInt(UNION_MARKER).writeList(alternatives, Restriction::encode);
    }
    writer
        .writeList(limits, RestrictionLimitCodec::encode)
        .writeList(hiddenFields, FieldPathCodec::encode);
  }

  public static Restriction decode(ByteReader reader) {
    int limitCount = reader.readVarInt();
    List<Restriction> alternatives = List.of();
    if (limitCount == UNION_MARKER) {
      alternatives = reader.readList(Restriction::decode);
      limitCount = reader.readVarInt();
    }
    List<Limit> limits = new ArrayList<>();
    while (limits.size() < limitCount) {
      limits.add(LimitCache.internLimit(RestrictionLimitCodec.decode(reader)));
    }
    return new Restriction(limits, reader.readList(FieldPathCodec::decode), alternatives);
  }
}

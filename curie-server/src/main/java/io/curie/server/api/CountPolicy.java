package io.curie.server.api;

import io.curie.protocol.Condition;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.shard.catalog.Credential;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a token that may only count from listing the values of a field that it was not given, such
 * as patient ids. A grouping lists values directly, ranges and lists find them by bisection, an
 * equality confirms a guess, and a filter reaches the fields that no index exposes.
 */
final class CountPolicy {
  /** The usual threshold below which health statistics do not publish a cell. */
  private static final int MIN_GROUP_RECORD_COUNT = 5;

  private CountPolicy() {}

  static @Nullable Failure findRefusal(Credential credential, Request.Count count) {
    for (Map.Entry<FieldPath, Condition> entry : count.where().conditions().entrySet()) {
      if (!(entry.getValue() instanceof Condition.Equal)
          && !credential.mayListValues(entry.getKey())) {
        return createRefusal("a condition other than equality", entry.getKey());
      }
    }
    for (FieldPath field : count.where().filter().keySet()) {
      if (!credential.mayListValues(field)) {
        return createRefusal("a filter", field);
      }
    }
    for (Grouping grouping : count.groupings()) {
      if (!grouping.bounds().isEmpty() && !credential.mayListValues(grouping.field())) {
        return createRefusal("a choice of bounds", grouping.field());
      }
    }
    FieldPath aggregated = count.aggregatedField();
    return aggregated == null || credential.mayListValues(aggregated)
        ? null
        : createRefusal("an aggregate", aggregated);
  }

  static Response restrictResponse(
      Credential credential, Request.Count count, Response.Counts counts) {
    // This precedes the groups and includes zero, or else the refusal would confirm the value.
    for (FieldPath field : count.where().conditions().keySet()) {
      if (!credential.mayListValues(field) && isSmall(counts.count(), counts.aggregate())) {
        return createRefusal("a count below " + MIN_GROUP_RECORD_COUNT, field);
      }
    }
    if (isExact(credential, count)) {
      return counts;
    }
    List<Response.Group> groups =
        counts.groups().stream()
            .filter(group -> !isSmall(group.count(), group.aggregate()))
            .toList();
    return groups.size() < counts.groups().size() ? markSuppressed(counts, groups) : counts;
  }

  static Response.Counts markSuppressed(Response.Counts counts, List<Response.Group> groups) {
    return new Response.Counts(
        counts.count(),
        groups,
        counts.indexing(),
        counts.asOfMillis(),
        counts.aggregate(),
        /* suppressed= */ true);
  }

  /** Returns whether {@code credential} gets the whole response to {@code count}, however small. */
  static boolean isExact(Credential credential, Request.Count count) {
    for (FieldPath field : count.where().conditions().keySet()) {
      if (!credential.mayListValues(field)) {
        return false;
      }
    }
    for (Grouping grouping : count.groupings()) {
      if (!credential.mayListValues(grouping.field())) {
        return false;
      }
    }
    return true;
  }

  /** An aggregate of few numbers shows them, however many records lack the field. */
  private static boolean isSmall(long recordCount, Response.@Nullable Aggregate aggregate) {
    return recordCount < MIN_GROUP_RECORD_COUNT
        || (aggregate != null
            && aggregate.count() > 0
            && aggregate.count() < MIN_GROUP_RECORD_COUNT);
  }

  private static Failure createRefusal(String cause, FieldPath field) {
    return new Failure(
        ErrorCode.FORBIDDEN,
        "%s can identify a person, and needs role read or a count token with --field %s"
            .formatted(cause, field));
  }
}

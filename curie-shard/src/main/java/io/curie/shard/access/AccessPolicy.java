package io.curie.shard.access;

import io.curie.crdt.Restriction;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.GetQuerySchedule;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Request;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Where;
import io.curie.records.IndexDefinition;
import io.curie.shard.catalog.Catalog;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which requests a restricted token may make. It refuses each kind of request that it does
 * not list, so a new operation is closed to such tokens until it applies their restriction.
 */
public final class AccessPolicy {
  public static final Failure UNSUPPORTED =
      new Failure(
          ErrorCode.FORBIDDEN, "a token with where or hidden fields cannot use this operation");

  private static final Failure WHOLE_RECORD =
      new Failure(
          ErrorCode.FORBIDDEN,
          "a token with hidden fields cannot delete or import records, because that could remove those fields");

  private AccessPolicy() {}

  /**
   * Returns null if the {@linkplain Request#unwrap unwrapped} request may run. It reads no data.
   */
  public static @Nullable Failure findRefusal(Restriction restriction, Request request) {
    if (restriction.isEmpty()) {
      return null;
    }
    return switch (request) {
      case Request.Get _, Request.MultiGet _, Request.Scan _, Request.ReadChanges _ -> null;
      case ReadHistory _ -> null;
      case Request.Query(_, _, Where where, _, _, _, _, _) ->
          findHiddenField(restriction.withoutLimitsOf(where), listFields(where));
      // The pattern names each component, so that a new one is not overlooked. Groupings are fields
      // of the index.
      case Request.Count(_, _, _, Where where, FieldPath aggregatedField, _) ->
          findHiddenField(
              restriction.withoutLimitsOf(where),
              Stream.concat(listFields(where), Stream.ofNullable(aggregatedField)));
      case Request.ListConflicts list ->
          findHiddenField(restriction, Stream.ofNullable(list.field()));
      case Request.UpdateRecord write ->
          findHiddenField(restriction, write.update().edits().stream().map(FieldEdit::path));
      case Request.DeleteRecord _, Request.ImportRecord _, Request.PreviewImports _ ->
          restriction.hidesFields() ? WHOLE_RECORD : null;
      case Request.Bulk bulk -> findBulkRefusal(restriction, bulk);
      case Request.GetTable _,
          Request.ListTables _,
          Request.GetIndex _,
          Request.ListIndexes _,
          Request.GetTopology _,
          GetQuerySchedule _,
          SnapshotRequest.Open _,
          SnapshotRequest.Close _ ->
          null;
      case Request.Admin admin when admin.findOperation() == AdminOperation.STATUS -> null;
      default -> UNSUPPORTED;
    };
  }

  /** Refuses a bulk with an operation that no member of {@code restriction} may make. */
  private static @Nullable Failure findBulkRefusal(Restriction restriction, Request.Bulk bulk) {
    List<Restriction> hidings =
        restriction.listMembers().stream()
            .map(member -> new Restriction(List.of(), member.hiddenFields()))
            .distinct()
            .toList();
    for (Request.RecordWrite operation : bulk.operations()) {
      if (hidings.stream().noneMatch(each -> findRefusal(each, operation) == null)) {
        return findRefusal(hidings.getFirst(), operation);
      }
    }
    return null;
  }

  /**
   * Returns the members of {@code restriction} that may make {@code write}, which {@link
   * #findRefusal} has accepted. The operations of one bulk can need different groups of a user.
   */
  public static Restriction selectMembers(Restriction restriction, Request.RecordWrite write) {
    if (restriction.alternatives().isEmpty() || !restriction.hidesFields()) {
      return restriction;
    }
    List<Restriction> permitting =
        restriction.listMembers().stream()
            .filter(member -> findRefusal(member, write) == null)
            .toList();
    return new Restriction(
        permitting.getFirst().limits(),
        permitting.getFirst().hiddenFields(),
        permitting.subList(1, permitting.size()));
  }

  /**
   * Returns the part of {@code restriction} that the replicas must apply to {@code request}.
   *
   * @throws CurieException if its index has a hidden field, which the order of the keys would
   *     reveal
   */
  public static Restriction resolveRestriction(
      Restriction restriction, Request.TableRequest request, Catalog catalog) {
    return switch (request) {
      case Request.Query query ->
          resolveForIndex(
              restriction, catalog.findIndex(query.table(), query.index()), query.where());
      case Request.Count count ->
          resolveForIndex(
              restriction, catalog.findIndex(count.table(), count.index()), count.where());
      default -> restriction;
    };
  }

  private static Restriction resolveForIndex(
      Restriction restriction, @Nullable IndexDefinition index, Where where) {
    Restriction remaining = restriction.withoutLimitsOf(where);
    Failure refusal = index == null ? null : findHiddenField(remaining, index.fields().stream());
    if (refusal != null) {
      throw refusal.toException();
    }
    return remaining;
  }

  private static Stream<FieldPath> listFields(Where where) {
    return Stream.concat(where.conditions().keySet().stream(), where.filter().keySet().stream());
  }

  private static @Nullable Failure findHiddenField(
      Restriction restriction, Stream<FieldPath> fields) {
    return fields
        .filter(restriction::hidesField)
        .findFirst()
        .map(
            field ->
                new Failure(
                    ErrorCode.FORBIDDEN,
                    "field %s, which the request or its index names, is hidden from the token"
                        .formatted(field.segments().getFirst())))
        .orElse(null);
  }
}

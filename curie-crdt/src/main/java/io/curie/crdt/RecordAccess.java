package io.curie.crdt;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link Restriction} to the reads and writes of records. Logs are replayed through it,
 * so the result of a logged {@link Mutation.Restricted} must never change. Thread-safe.
 */
public final class RecordAccess {
  /**
   * Limits the fields that a token with hidden fields sees. If it could fill a record, the first
   * refusal would reveal the size of the hidden values.
   */
  static final int MAX_VISIBLE_BYTES = 2 << 20;

  private static final int HIDDEN_SIZE_GRANULARITY_BYTES = 64 << 10;

  private final List<FieldMatcher> matchers = new ArrayList<>();
  private final List<byte[]> hiddenPaths = new ArrayList<>();
  private final List<RecordAccess> alternatives;

  public RecordAccess(Restriction restriction) {
    for (Restriction.Limit limit : restriction.limits()) {
      matchers.add(LimitCache.getCompiled(limit).matcher());
    }
    restriction.hiddenFields().forEach(field -> hiddenPaths.add(EntryKey.encodePath(field)));
    alternatives = restriction.alternatives().stream().map(RecordAccess::new).toList();
  }

  public boolean limitsRecords() {
    return !matchers.isEmpty() && alternatives.stream().allMatch(RecordAccess::limitsRecords);
  }

  public boolean allowsRecord(CrdtRecord record) {
    return meetsLimits(record) || findAlternative(record) != null;
  }

  private boolean meetsLimits(CrdtRecord record) {
    for (FieldMatcher matcher : matchers) {
      if (matcher.listValues(record.openReader(), record.hasConflicts()).isEmpty()) {
        return record.hasOrphanFloors() && findGrant(record) != null;
      }
    }
    return true;
  }

  /**
   * Returns the values by which {@code record} meets the limits, or null if it does not. Those of
   * the fields that a concurrent delete has removed are from one of its {@link AccessEntries}.
   */
  private AccessEntries.@Nullable Grant findGrant(CrdtRecord record) {
    for (Entry access : AccessEntries.listGrantingEntries(record)) {
      AccessEntries.Grant grant = findGrant(record, AccessEntries.getGrant(access));
      if (grant != null) {
        return grant;
      }
    }
    return null;
  }

  private AccessEntries.@Nullable Grant findGrant(
      CrdtRecord record, AccessEntries.@Nullable Grant former) {
    List<AccessEntries.MatchedField> fields = new ArrayList<>(matchers.size());
    for (FieldMatcher matcher : matchers) {
      AccessEntries.MatchedField field = AccessEntries.matchField(record, matcher);
      if (field == null && former != null && listValues(record, matcher).isEmpty()) {
        // The record no longer has the value, so its dot proves nothing for a later write.
        AccessEntries.MatchedField inherited = former.findMatch(matcher);
        field = inherited == null ? null : inherited.omitSource();
      }
      if (field == null) {
        return null;
      }
      fields.add(field);
    }
    return new AccessEntries.Grant(fields);
  }

  /** Returns the {@code deltas} that give {@code after}, with an access entry if they need one. */
  private List<Delta> recordAccess(CrdtRecord before, List<Delta> deltas, CrdtRecord after) {
    if (deltas.stream().allMatch(delta -> delta.listEntries().stream().allMatch(Entry::isFloor))) {
      return deltas;
    }
    RecordAccess writer = Objects.requireNonNullElse(findAlternative(after), this);
    AccessEntries.Grant grant = writer.findGrant(after, null);
    if (grant == null) {
      grant = writer.findGrant(before);
    }
    return grant == null || grant.fields().isEmpty()
        ? deltas
        : AccessEntries.addGrant(before, deltas, grant);
  }

  /** Returns the alternative that applies to {@code record} instead of this access, if any. */
  private @Nullable RecordAccess findAlternative(CrdtRecord record) {
    return alternatives.isEmpty() || meetsLimits(record)
        ? null
        : alternatives.stream().filter(each -> each.meetsLimits(record)).findFirst().orElse(null);
  }

  /**
   * Returns the size of {@code record} for a limit whose refusal the token can observe. It is 0 for
   * an inaccessible record, and counts hidden values only in whole multiples of 64 KiB.
   */
  public long getObservableSizeBytes(CrdtRecord record) {
    RecordAccess alternative = findAlternative(record);
    if (alternative != null) {
      return alternative.getObservableSizeBytes(record);
    }
    if (!record.isPresent() || !allowsRecord(record)) {
      return 0;
    }
    long sizeBytes = record.getDataSizeBytes();
    return hiddenPaths.isEmpty()
        ? sizeBytes
        : sizeBytes - (sizeBytes - sumVisibleBytes(record)) % HIDDEN_SIZE_GRANULARITY_BYTES;
  }

  /** Returns the part of {@code fields}, or of all if that is null, that is not hidden. */
  public @Nullable Projection restrictProjection(CrdtRecord record, @Nullable Projection fields) {
    RecordAccess alternative = findAlternative(record);
    if (alternative != null) {
      return alternative.restrictProjection(record, fields);
    }
    if (hiddenPaths.isEmpty()) {
      return fields;
    }
    List<FieldPath> selected = new ArrayList<>();
    byte[] previous = null;
    for (Entry entry : listVisibleEntries(record)) {
      if (previous == null || !entry.startsWith(previous)) {
        byte[] path = entry.copyPrefix(entry.pathLength());
        previous =
            fields == null
                ? Arrays.copyOf(path, EntryKey.skipName(path, 0))
                : fields.findSelectingPath(path);
        if (previous != null) {
          selected.add(EntryKey.decodePath(previous, 0, previous.length));
        }
      }
    }
    return new Projection(selected);
  }

  /**
   * Removes what would reveal hidden fields from the {@code context} of a restricted projection: a
   * guess could be tested against its state tag, and its length shows the counters.
   */
  public ReadContext restrictContext(CrdtRecord record, ReadContext context) {
    RecordAccess alternative = findAlternative(record);
    if (alternative != null) {
      return alternative.restrictContext(record, context);
    }
    return hiddenPaths.isEmpty()
        ? context
        : context.restrictTo(this::isVisible, computeStateTag(record));
  }

  /**
   * Returns the access for a read of {@code record} that no write will follow. It hides only what
   * all members that permit the record hide.
   */
  public RecordAccess widenFor(CrdtRecord record) {
    if (alternatives.isEmpty()) {
      return this;
    }
    List<RecordAccess> permitting =
        Stream.concat(Stream.of(this), alternatives.stream())
            .filter(each -> each.meetsLimits(record))
            .toList();
    if (permitting.isEmpty()) {
      return this;
    }
    var widest = new RecordAccess(Restriction.NONE);
    for (byte[] path : permitting.getFirst().hiddenPaths) {
      if (permitting.stream()
          .allMatch(
              each -> each.hiddenPaths.stream().anyMatch(other -> Arrays.equals(other, path)))) {
        widest.hiddenPaths.add(path);
      }
    }
    return widest;
  }

  /** Like {@link CrdtRecord#hasConflicts}, but it ignores the conflicts of hidden fields. */
  public boolean hasVisibleConflicts(CrdtRecord record) {
    RecordAccess widest = widenFor(record);
    if (!record.hasConflicts() || widest.hiddenPaths.isEmpty() || record.isDeletedConcurrently()) {
      return record.hasConflicts();
    }
    byte[] body = record.render(widest.restrictProjection(record, null), List.of());
    return !RecordBody.fromBytes(body).conflicts().isEmpty();
  }

  /**
   * Returns the deltas that {@code evaluator} computes from the write's context.
   *
   * @throws CurieException with {@code forbidden} if the record is not accessible before or after
   *     the write, or if a limited field would gain a value outside its limit
   */
  List<Delta> evaluateWrite(
      CrdtRecord before,
      Mutation.Restricted write,
      @Nullable ReadContext context,
      Function<@Nullable ReadContext, List<Delta>> evaluator) {
    RecordAccess reader = Objects.requireNonNullElse(findAlternative(before), this);
    reader.checkAccess(before);
    if (before.isErased() && !write.isVersion4() && findRefusal(before, before) != null) {
      throw createRefusal();
    }
    List<Delta> deltas;
    try {
      deltas = evaluator.apply(reader.translateEntityTag(before, context));
    } catch (CurieException e) {
      throw e.getCode() == ErrorCode.TOO_LARGE && !reader.hiddenPaths.isEmpty()
          ? createSizeError()
          : e;
    }
    if (!write.isVersion4()) {
      CrdtRecord after = before.applyAll(deltas);
      if (write.recordsAccess() && after.isPresent()) {
        // The write may replace the last value that has kept an earlier entry effective.
        boolean needsEntry = !AccessEntries.listSurvivingEntries(before).isEmpty();
        deltas = recordAccess(before, deltas, after);
        after = needsEntry ? before.applyAll(deltas) : after;
      }
      CurieException refusal = findRefusal(before, after);
      if (refusal != null) {
        throw refusal;
      }
    } else if (!(write.mutation() instanceof Mutation.Delete)) {
      checkResult(before, before.applyAll(deltas));
    }
    return deltas;
  }

  /**
   * Returns the error of a write that turns {@code before} into {@code after}, or null if one
   * member of the restriction permits all of it.
   */
  public @Nullable CurieException findRefusal(CrdtRecord before, CrdtRecord after) {
    try {
      checkAccess(before);
      checkErasure(before);
      checkResult(before, after);
      checkAccess(after);
      return null;
    } catch (CurieException refusal) {
      for (RecordAccess alternative : alternatives) {
        CurieException other = alternative.findRefusal(before, after);
        if (other == null || other.getCode() == ErrorCode.TOO_LARGE) {
          return other;
        }
      }
      return refusal;
    }
  }

  private void checkAccess(CrdtRecord record) {
    if (record.isPresent() && !meetsLimits(record)) {
      throw createRefusal();
    }
  }

  /** An erased record has no field that could match, and may have been another region's. */
  private void checkErasure(CrdtRecord record) {
    if (record.isErased() && limitsRecords()) {
      throw createRefusal();
    }
  }

  private void checkResult(CrdtRecord before, CrdtRecord after) {
    if (!hiddenPaths.isEmpty()) {
      long sizeBytes = sumVisibleBytes(after);
      if (sizeBytes > MAX_VISIBLE_BYTES && sizeBytes > sumVisibleBytes(before)) {
        throw createSizeError();
      }
    }
    for (FieldMatcher matcher : matchers) {
      List<byte[]> formerValues = listValues(before, matcher);
      List<byte[]> values = listValues(after, matcher);
      if (values.isEmpty()
          && after.isPresent()
          && (!formerValues.isEmpty() || findGrant(after) == null)) {
        throw createRefusal();
      }
      for (byte[] value : values) {
        if (!matcher.containsValue(value)
            && Collections.binarySearch(formerValues, value, Arrays::compareUnsigned) < 0) {
          throw createRefusal();
        }
      }
    }
  }

  private static List<byte[]> listValues(CrdtRecord record, FieldMatcher matcher) {
    return AccessEntries.listTerms(record, matcher.field().path());
  }

  /**
   * Replaces the entity tag of a restricted read by one that is current under the same condition.
   */
  private @Nullable ReadContext translateEntityTag(
      CrdtRecord record, @Nullable ReadContext context) {
    if (context == null || !context.isEntityTag() || hiddenPaths.isEmpty()) {
      return context;
    }
    long currentTag = record.computeStateTag(record.getStateDigest());
    boolean isCurrent =
        context.getStateTag() == computeStateTag(record)
            || context.getStateTag() == record.computeLocalStateTag(computeVisibleDigest(record));
    return ReadContext.ofStateDigest(isCurrent ? currentTag : ~currentTag, context.getScope());
  }

  /** The ids make it change with a hidden field too, but reveal no value. */
  private long computeStateTag(CrdtRecord record) {
    return record.computeStateTag(computeVisibleDigest(record) + record.getIdDigest());
  }

  private long computeVisibleDigest(CrdtRecord record) {
    return Entries.computeDigest(Entries.removeOrphanFloors(listVisibleEntries(record)));
  }

  private long sumVisibleBytes(CrdtRecord record) {
    return listVisibleEntries(record).stream().mapToLong(Entry::getDataSize).sum();
  }

  private List<Entry> listVisibleEntries(CrdtRecord record) {
    return Entries.filter(record.listStoredEntries(), this::isVisible);
  }

  private boolean isVisible(Entry entry) {
    for (byte[] path : hiddenPaths) {
      if (entry.startsWith(path)) {
        return false;
      }
    }
    return entry.pathLength() > 0;
  }

  /** One message for all causes, so that it does not tell an absent record from another's. */
  private static CurieException createRefusal() {
    return new CurieException(
        ErrorCode.FORBIDDEN,
        "the record is outside the token's where, or the write would leave a field of that where absent or give it another value");
  }

  private static CurieException createSizeError() {
    return CurieException.tooLarge(
        "the write is too large or too deeply nested; a token with hidden fields can grow the other fields to "
            + MAX_VISIBLE_BYTES
            + " bytes");
  }
}

package io.curie.crdt;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The entries that keep an edit accessible to its region if a concurrent delete removes the fields
 * of the token's {@code where}. Each write of such a token that adds a value leaves one, with the
 * values that made the record accessible. No read, digest or context has it.
 *
 * <p>An entry is <em>effective</em> while the record has a value that its actor wrote no later. A
 * delete that observed the entry also observed all those values. Any other write that changes one
 * of its fields removes the entry.
 */
final class AccessEntries {
  /** Of a field with more values within the token's limit, an entry keeps the lowest. */
  static final int MAX_TERM_COUNT = 16;

  /** The value of an entry. */
  @Encoded
  record Grant(List<MatchedField> fields) {
    /** A grant without all sources leaves one with them, which proves the older history. */
    boolean supersedes(Grant older) {
      return hasSameTerms(older) && (hasAllSources() || !older.hasAllSources());
    }

    private boolean hasSameTerms(Grant other) {
      boolean isSame = fields.size() == other.fields.size();
      for (int index = 0; isSame && index < fields.size(); index++) {
        MatchedField field = fields.get(index);
        isSame =
            Arrays.equals(field.path(), other.fields.get(index).path())
                && areEqual(field.terms(), other.fields.get(index).terms());
      }
      return isSame;
    }

    /** Returns whether this grant meets every limit that {@code other} meets. */
    boolean includes(Grant other) {
      return other.fields.stream()
          .allMatch(required -> fields.stream().anyMatch(field -> field.includes(required)));
    }

    private boolean hasAllSources() {
      return fields.stream().allMatch(field -> field.source() != null);
    }

    /** Returns the field of {@code matcher} if one of its terms matches, or else null. */
    @Nullable MatchedField findMatch(FieldMatcher matcher) {
      for (MatchedField field : fields) {
        if (Arrays.equals(field.path(), matcher.field().path())
            && field.terms().stream().anyMatch(matcher::containsValue)) {
          return field;
        }
      }
      return null;
    }
  }

  /**
   * {@code source} is null unless the field had a single entry at the write of this access entry.
   * {@link HistoryAccess} takes it as proof that no write which that one observed had removed it.
   */
  record MatchedField(byte[] path, List<byte[]> terms, @Nullable Source source) {
    boolean includes(MatchedField other) {
      return Arrays.equals(path, other.path)
          && other.terms.stream()
              .allMatch(required -> terms.stream().anyMatch(term -> Arrays.equals(term, required)));
    }

    MatchedField omitSource() {
      return new MatchedField(path, terms, null);
    }
  }

  /** The entry of a field's value, as a {@link HistoryAccess.Anchor} names it. */
  record Source(Dot dot, @Fixed int valueHash, @Fixed int fieldHash) {}

  private AccessEntries() {}

  /** Returns the access entries of {@code record}, also those that are not effective. */
  static List<Entry> listEntries(CrdtRecord record) {
    return record.hasOrphanFloors()
        ? record.openReader().listWithOrphans(EntryKey.ACCESS_KEY)
        : List.of();
  }

  /** Returns the effective entries of {@code record} if it has survived a delete. */
  static List<Entry> listSurvivingEntries(CrdtRecord record) {
    return !record.hasOrphanFloors()
            || Existence.listKinds(record.openReader()).contains(Existence.CREATION)
        ? List.of()
        : Entries.filter(listEntries(record), access -> isEffective(access, record));
  }

  /**
   * Returns the surviving entries that give access. Each value of {@code record} must precede an
   * entry with the same terms or more; any other may have been written for another region.
   */
  static List<Entry> listGrantingEntries(CrdtRecord record) {
    List<Entry> entries = listSurvivingEntries(record);
    return Entries.filter(
        entries,
        access -> {
          Grant grant = getGrant(access);
          return coverAllValues(
              Entries.filter(entries, other -> getGrant(other).includes(grant)), record);
        });
  }

  private static boolean coverAllValues(List<Entry> accessEntries, CrdtRecord record) {
    Predicate<Entry> isCovered =
        entry ->
            entry.isFloor()
                || entry.pathLength() == 0
                || accessEntries.stream().anyMatch(access -> precedes(entry, access));
    return record.openReader().scan(EntryKey.ROOT_PATH, isCovered) == null;
  }

  static Grant getGrant(Entry access) {
    return AccessEntriesGrantCodec.decode(access.readValue());
  }

  /** Returns {@code access} without the dots of its values. */
  static Entry omitSources(Entry access) {
    var grant =
        new Grant(getGrant(access).fields().stream().map(MatchedField::omitSource).toList());
    byte[] value = AccessEntriesGrantCodec.encode(grant, new ByteWriter()).toByteArray();
    return Entry.of(EntryKey.ACCESS_KEY, value, access.stamp());
  }

  static boolean isEffective(Entry access, CrdtRecord record) {
    return record.openReader().scan(EntryKey.ROOT_PATH, entry -> !precedes(entry, access)) != null
        || record.getSuppressedEntries().entries().stream()
            .anyMatch(entry -> precedes(entry, access));
  }

  private static boolean precedes(Entry entry, Entry access) {
    return !entry.isFloor()
        && entry.getDot().actor() == access.getDot().actor()
        && entry.getDot().sequence() <= access.getDot().sequence();
  }

  /** Returns the values of {@code record} that {@code matcher} accepts, or null if it has none. */
  static @Nullable MatchedField matchField(CrdtRecord record, FieldMatcher matcher) {
    List<byte[]> terms = matcher.listValues(record.openReader(), record.hasConflicts());
    if (terms.isEmpty()) {
      return null;
    }
    byte[] path = matcher.field().path();
    List<Entry> entries = terms.size() == 1 ? record.openReader().list(path) : List.of();
    Entry entry = entries.size() == 1 ? entries.getFirst() : null;
    return new MatchedField(
        path,
        terms.subList(0, Math.min(terms.size(), MAX_TERM_COUNT)),
        entry == null || !DiscardedValues.isValue(entry)
            ? null
            : new Source(
                entry.getDot(),
                DiscardedValues.hashValue(entry),
                DiscardedValues.hashField(entry)));
  }

  /** Returns the {@code deltas} of a write to {@code before}, with an entry of {@code grant}. */
  static List<Delta> addGrant(CrdtRecord before, List<Delta> deltas, Grant grant) {
    Stamp stamp = deltas.getLast().getStamp();
    List<Entry> replaced =
        Entries.filter(
            listEntries(before),
            access ->
                access.getDot().actor() == stamp.dot().actor()
                    && grant.supersedes(getGrant(access)));
    byte[] value = AccessEntriesGrantCodec.encode(grant, new ByteWriter()).toByteArray();
    return extendLastDelta(before, deltas, replaced, Entry.of(EntryKey.ACCESS_KEY, value, stamp));
  }

  /**
   * Returns the {@code deltas} of a write to {@code before}, with the removal of the entries whose
   * fields they change. A delete keeps them, for the edits that it has not observed.
   */
  static List<Delta> removeOutdated(CrdtRecord before, List<Delta> deltas) {
    List<Entry> entries = listEntries(before);
    long fieldMask = 0;
    for (Delta delta : entries.isEmpty() ? List.<Delta>of() : deltas) {
      if (delta.isErasure() || (delta.getPrefixCount() > 0 && delta.getPrefixLength(0) == 0)) {
        return deltas;
      }
      fieldMask |= delta.getFieldMask();
    }
    List<Entry> outdated = new ArrayList<>();
    CrdtRecord after = null;
    for (Entry access : entries) {
      for (MatchedField field : getGrant(access).fields()) {
        if ((fieldMask & EntryKey.getFieldMask(field.path(), 0, field.path().length)) != 0) {
          after = after == null ? before.applyAll(deltas) : after;
          if (!areEqual(listTerms(before, field.path()), listTerms(after, field.path()))) {
            outdated.add(access);
            break;
          }
        }
      }
    }
    return outdated.isEmpty() ? deltas : extendLastDelta(before, deltas, outdated, null);
  }

  /** Returns the terms of all concurrent values of the field at {@code path}. */
  static List<byte[]> listTerms(CrdtRecord record, byte[] path) {
    return FieldTerms.listConcurrent(record.openReader(), path, TermCodec.ALL, Integer.MAX_VALUE);
  }

  private static boolean areEqual(List<byte[]> left, List<byte[]> right) {
    return Arrays.deepEquals(left.toArray(), right.toArray());
  }

  private static List<Delta> extendLastDelta(
      CrdtRecord before, List<Delta> deltas, List<Entry> removed, @Nullable Entry added) {
    List<Delta> extended = new ArrayList<>(deltas.subList(0, deltas.size() - 1));
    CrdtRecord previous = extended.isEmpty() ? before : before.applyAll(extended);
    extended.add(deltas.getLast().extendWithAccess(previous, removed, added));
    return extended;
  }
}

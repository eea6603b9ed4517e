package io.curie.records;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.TermQuery;
import io.curie.storage.StoreKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * The indexed values of an overflowing record that match a query, in one version after another.
 * Such a record has no postings for its terms, so the {@link TermHistory} keeps the changes of its
 * values. These entries have the form of {@link Posting}s, but are in no index:
 *
 * <pre>
 * term = 0xF1 byte(tag) value
 * tag  = 2 * field index + (1 if it stands for conflict postings, else 0)
 * </pre>
 */
final class OverflowValues {
  /** No key of a real posting starts with it. */
  static final byte PREFIX = (byte) 0xF1;

  private static final int VALUE_OFFSET = 2;

  /** Per field; bounds the time of a write. */
  private static final int MAX_VALUE_COUNT = 10_000;

  /** Keeps a change from evicting more of the history than one of postings can. */
  private static final int MAX_CHANGE_BYTES = 256 << 10;

  /** Stands for values or changes beyond those limits. */
  private static final List<Posting> UNKNOWN = List.of(new Posting(new byte[] {PREFIX}, 1, 0));

  /** A record, and its result of {@link IndexLayout#listPostings}. */
  record Version(CrdtRecord record, List<Posting> postings) {
    static final Version EMPTY = new Version(CrdtRecord.EMPTY, List.of());

    /** An overflow posting, displayed or conflicting, is the last of a record's postings. */
    boolean overflows() {
      return !postings.isEmpty() && isOverflow(postings.getLast());
    }

    /** Returns null if they are too many, or cannot be computed. */
    private @Nullable List<byte[]> listValues(IndexLayout layout, byte tag) {
      boolean isConflict = tag % 2 == 1;
      List<byte[]> values =
          postings.stream()
                  .anyMatch(
                      each ->
                          ConflictPostings.isConflictPosting(each) == isConflict
                              && isOverflow(each))
              ? layout.tryListValues(record, tag / 2, isConflict, MAX_VALUE_COUNT + 1)
              : List.of();
      return values == null || values.size() > MAX_VALUE_COUNT ? null : values;
    }

    private static boolean isOverflow(Posting posting) {
      return ConflictPostings.removePrefix(posting).hasTerm(IndexTerms.OVERFLOW_TERM);
    }
  }

  private final TermQuery query;
  private final Map<Byte, SortedMultiset<byte[]>> valuesByTag = new HashMap<>();

  /** Has a tag once for each of its values, matching or not. */
  private final Multiset<Byte> presentTags = HashMultiset.create();

  private boolean isKnown = true;

  OverflowValues(TermQuery query) {
    this.query = query;
  }

  static boolean isEntry(Posting posting) {
    return posting.key()[0] == PREFIX;
  }

  /** Returns the removals and additions of entries that turn {@code before} into {@code after}. */
  static List<Posting> listChanges(IndexLayout layout, Version before, Version after) {
    if (!before.overflows() && !after.overflows()) {
      return List.of();
    }
    List<Posting> changes = new ArrayList<>();
    for (int index = 0; index < 2 * layout.getFieldCount(); index++) {
      byte tag = (byte) index;
      List<byte[]> oldValues = before.listValues(layout, tag);
      List<byte[]> newValues = after.listValues(layout, tag);
      if (oldValues == null || newValues == null) {
        return UNKNOWN;
      }
      PostingChanges.forEachMissing(
          oldValues,
          newValues,
          Arrays::compareUnsigned,
          value -> changes.add(createEntry(tag, value).toRemoval()));
      PostingChanges.forEachMissing(
          newValues,
          oldValues,
          Arrays::compareUnsigned,
          value -> changes.add(createEntry(tag, value)));
    }
    long sizeBytes = changes.stream().mapToLong(entry -> entry.key().length).sum();
    return sizeBytes > MAX_CHANGE_BYTES ? UNKNOWN : changes;
  }

  /** Adds the values of the record's current {@code version}. */
  void addVersion(IndexLayout layout, Version version) {
    for (byte tag = 0; version.overflows() && tag < 2 * layout.getFieldCount(); tag++) {
      List<byte[]> values = version.listValues(layout, tag);
      if (values == null) {
        isKnown = false;
        return;
      }
      for (byte[] value : values) {
        addValue(tag, value);
      }
    }
  }

  void addEntry(Posting entry) {
    if (entry.termLength() < VALUE_OFFSET) {
      isKnown = false;
    } else {
      addValue(entry.key()[1], copyValue(entry));
    }
  }

  void removeEntry(Posting entry) {
    if (entry.termLength() < VALUE_OFFSET) {
      isKnown = false;
    } else {
      getValues(entry.key()[1]).remove(copyValue(entry));
      presentTags.remove(entry.key()[1]);
    }
  }

  /** Returns false once an entry has stood for values beyond the limits. */
  boolean isKnown() {
    return isKnown;
  }

  /** Like {@link TermQuery#listValues}, with only each field's first value in the direction. */
  List<List<byte[]>> listFirstValues(boolean isConflict, boolean reverse) {
    return query.collectValues(
        fieldIndex -> {
          if (!presentTags.contains(getTag(fieldIndex, isConflict))) {
            return query.listAbsentValues(fieldIndex);
          }
          NavigableSet<byte[]> values = getValues(getTag(fieldIndex, isConflict)).elementSet();
          return values.isEmpty()
              ? List.of()
              : List.of(reverse ? values.getLast() : values.getFirst());
        });
  }

  private void addValue(byte tag, byte[] value) {
    presentTags.add(tag);
    if (query.containsValue(tag / 2, value)) {
      getValues(tag).add(value);
    }
  }

  private SortedMultiset<byte[]> getValues(byte tag) {
    return valuesByTag.computeIfAbsent(tag, _ -> TreeMultiset.create(Arrays::compareUnsigned));
  }

  private static byte getTag(int fieldIndex, boolean isConflict) {
    return (byte) (2 * fieldIndex + (isConflict ? 1 : 0));
  }

  private static Posting createEntry(byte tag, byte[] value) {
    byte[] key = StoreKeys.concatenate(new byte[] {PREFIX, tag}, value);
    return new Posting(key, key.length, 0);
  }

  private static byte[] copyValue(Posting entry) {
    return Arrays.copyOfRange(entry.key(), VALUE_OFFSET, entry.termLength());
  }
}

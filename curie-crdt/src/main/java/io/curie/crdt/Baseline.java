package io.curie.crdt;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the writer of a mutation saw of the fields that it assigns. The sources are its context and
 * the observed entries that the record still has.
 */
final class Baseline {
  /** In display order; MARKER stands for a map. */
  private static final int[] KINDS = {
    EntryKey.MARKER, EntryKey.ELEMENT, EntryKey.COUNTER, EntryKey.REGISTER
  };

  private final CrdtRecord record;
  private final EntryReader reader;
  private final @Nullable ReadContext context;
  private final List<FieldEdit> edits;
  private @Nullable ObservedValues values;

  /** A null {@code context} observes the whole record. */
  Baseline(CrdtRecord record, @Nullable ReadContext context, List<FieldEdit> edits) {
    this.record = record;
    this.context = context;
    this.edits = edits;
    reader = record.openReader();
    values = getContextValues();
  }

  /** Returns the context's fingerprints, or else those of the observed entries that remain. */
  ObservedValues getValues() {
    if (values == null) {
      List<FieldPath> paths =
          edits.stream().filter(Mutation::isAssignment).map(FieldEdit::path).toList();
      List<Entry> observed =
          Entries.filter(new Projection(paths).selectEntries(reader), this::isObserved);
      values = ObservedValues.ofEntries(Entries.removeOrphanFloors(observed, _ -> true));
    }
    return values;
  }

  /** Returns the types that the field had, the displayed one first; none if it was absent. */
  List<Integer> listKinds(byte[] path) {
    ObservedValues observed = getContextValues();
    List<Integer> kinds = new ArrayList<>();
    for (int kind : KINDS) {
      boolean isPresent =
          switch (kind) {
            case EntryKey.REGISTER -> hasEntry(path, kind);
            case EntryKey.COUNTER -> !listCounterEntries(path).isEmpty();
            default ->
                hasEntry(path, kind)
                    || (kind == EntryKey.MARKER && hasEntry(path, EntryKey.CHILD))
                    || (observed != null && observed.containsType(path, kind));
          };
      if (isPresent) {
        kinds.add(kind);
      }
    }
    return kinds;
  }

  /**
   * Returns whether the read showed the field as a {@code kind}, or as a conflict. A context also
   * covers the fields that its read did not select, and the members of hidden objects.
   */
  boolean isDisplayed(byte[] path, int kind) {
    ObservedValues observed = getContextValues();
    return observed == null
        || observed.containsType(path, kind)
        || observed.containsConflict(path)
        || (kind == EntryKey.REGISTER
            && listEntries(EntryKey.appendKind(path, kind)).stream()
                .anyMatch(observed::containsRegister));
  }

  boolean mayHaveConflict(byte[] path) {
    ObservedValues observed = getContextValues();
    return observed == null || observed.containsConflict(path);
  }

  /** Returns the observed entries that remain of those that start with {@code prefix}. */
  List<Entry> listEntries(byte[] prefix) {
    return Entries.filter(reader.list(prefix), entry -> !entry.isFloor() && isObserved(entry));
  }

  BigInteger getCounterValue(byte[] path) {
    List<Entry> entries = new ArrayList<>(listCounterEntries(path));
    if (entries.stream().noneMatch(Entry::isFloor)) {
      // A version 1 context has no floors.
      for (Entry entry : reader.list(EntryKey.appendKind(path, EntryKey.COUNTER))) {
        if (entry.isFloor()
            && isObserved(entry)
            && entries.stream().anyMatch(total -> !entry.isOrphanAfter(total))) {
          entries.add(entry);
        }
      }
    }
    return Counters.getValue(entries);
  }

  /** Checks that a field without a fingerprint was absent, and not removed since. */
  void checkFieldsAreKnown() {
    if (context != null && context.getValues() == null && !context.isUnchanged(record)) {
      throw createUnknownError();
    }
  }

  /**
   * Checks that an element outside {@code remaining} was in the set only if it has a fingerprint.
   */
  void checkElementsAreKnown(byte[] path, List<Entry> remaining) {
    checkFieldsAreKnown();
    ObservedValues observed = getValues();
    if (!observed.hasAllElements()
        && observed.containsType(path, EntryKey.ELEMENT)
        && !observed.containsSet(path, remaining)) {
      throw createUnknownError();
    }
  }

  private @Nullable ObservedValues getContextValues() {
    return context == null ? null : context.getValues();
  }

  private List<Entry> listCounterEntries(byte[] path) {
    byte[] prefix = EntryKey.appendKind(path, EntryKey.COUNTER);
    return context == null ? reader.list(prefix) : context.listCounterEntries(prefix);
  }

  private boolean hasEntry(byte[] path, int kind) {
    byte[] prefix = EntryKey.appendKind(path, kind);
    Entry first =
        reader.scan(
            prefix, entry -> entry.startsWith(prefix) && (entry.isFloor() || !isObserved(entry)));
    return first != null && first.startsWith(prefix);
  }

  private boolean isObserved(Entry entry) {
    return context == null || entry.getDot().isCoveredBy(context.getFrontier());
  }

  private static CurieException createUnknownError() {
    return new CurieException(
        ErrorCode.PRECONDITION_FAILED,
        "record changed since the context was read, and a context records at most "
            + ObservedValues.MAX_COUNT
            + " values to compare an input with; read again, or read fewer fields");
  }
}

package io.curie.crdt;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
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
  private final Mutation.Rules rules;
  private final ReadScope scope;
  private @Nullable ObservedValues values;
  private @Nullable Boolean isIncomplete;

  /** A null {@code context} observes the whole record. */
  Baseline(
      CrdtRecord record,
      @Nullable ReadContext context,
      List<FieldEdit> edits,
      Mutation.Rules rules) {
    this.rules = rules;
    scope = context == null || rules.isLegacy() ? ReadScope.ALL : context.getScope();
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
          Entries.filter(
              new Projection(paths).selectEntries(openObservedReader(paths)),
              entry -> isObserved(entry) && isSelected(entry));
      if (context != null && !rules.isLegacy()) {
        observed = replaceCounters(observed, paths, context);
      }
      values = ObservedValues.ofEntries(record, Entries.removeOrphanFloors(observed), rules);
    }
    return values;
  }

  /** Returns a reader in which nothing that followed the read hides a field at {@code paths}. */
  private EntryReader openObservedReader(List<FieldPath> paths) {
    if (context == null || rules.isBeforeVersion5() || !record.hasCompetingValues()) {
      return reader;
    }
    var hiddenObjects = new HiddenObjects(reader);
    if (paths.stream()
        .map(EntryKey::encodePath)
        .allMatch(
            path -> hiddenObjects.findDots(path).isEmpty() && !hiddenObjects.isInHiddenMap(path))) {
      return reader;
    }
    List<Entry> observed =
        Entries.filter(reader.listAll(), entry -> entry.isFloor() || existedAtRead(entry));
    RecordDiff diff = RecordDiff.create(observed, record.getFrontier(), VersionVector.EMPTY);
    return CrdtRecord.EMPTY.join(VersionVector.EMPTY, diff, VersionVector.EMPTY).openReader();
  }

  /** A later increment replaces a total, so the counters at {@code paths} come from the context. */
  private List<Entry> replaceCounters(
      List<Entry> observed, List<FieldPath> paths, ReadContext source) {
    List<Entry> entries = Entries.filter(observed, entry -> entry.getKind() != EntryKey.COUNTER);
    for (FieldPath path : paths) {
      entries.addAll(
          Entries.filter(source.listCounterEntries(EntryKey.encodePath(path)), this::isSelected));
    }
    entries.sort(null);
    return entries;
  }

  private boolean isSelected(Entry entry) {
    return !scope.excludes(entry.copyPrefix(entry.pathLength()));
  }

  /** Returns the types that the field had, the displayed one first; none if it was absent. */
  List<Integer> listKinds(byte[] path) {
    ObservedValues observed = findReadValues();
    List<Integer> kinds = new ArrayList<>();
    for (int kind : KINDS) {
      boolean isPresent =
          switch (kind) {
            case EntryKey.REGISTER ->
                hasEntry(path, kind) || (observed != null && observed.displaysType(path, kind));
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
    ObservedValues observed = findReadValues();
    return observed == null
        || observed.containsType(path, kind)
        || observed.containsConflict(path)
        || (kind == EntryKey.REGISTER && isRegisterDisplayed(path, observed));
  }

  private boolean isRegisterDisplayed(byte[] path, ObservedValues observed) {
    List<Entry> remaining = listEntries(EntryKey.appendKind(path, EntryKey.REGISTER));
    // Without competing values, only a reused dot explains an observed value that was not
    // displayed.
    return remaining.stream().anyMatch(observed::containsRegister)
        || (observed.displaysType(path, EntryKey.REGISTER)
            && (remaining.isEmpty() || scope.hasCompetingValues()));
  }

  boolean mayHaveConflict(byte[] path) {
    ObservedValues observed = getContextValues();
    return observed == null ? !scope.excludes(path) : observed.containsConflict(path);
  }

  /** Returns the type of the field in a form, or none if it was absent. */
  List<Integer> listInputKind(byte[] path) {
    Comparator<Integer> displayedFirst =
        Comparator.comparing(
            kind ->
                hasAllTypes() ? !getValues().displaysType(path, kind) : !isDisplayed(path, kind));
    return listKinds(path).stream().sorted(displayedFirst).limit(1).toList();
  }

  /**
   * Returns whether {@link #getValues} has the type of each displayed field, registers included.
   */
  boolean hasAllTypes() {
    return !rules.isLegacy() && !scope.isUnknown();
  }

  /**
   * Returns false if the field has a value that the read could have returned, but did not select.
   */
  boolean isFullyRead(byte[] path) {
    if (context == null || !scope.excludes(path)) {
      return true;
    }
    Entry unread =
        reader.scan(
            path,
            entry -> entry.startsWith(path) && (!existedAtRead(entry) || scope.includes(entry)));
    return unread == null || !unread.startsWith(path);
  }

  /** Checks that the field, or with the root path the record, may be removed as a whole. */
  void checkIsFullyRead(byte[] path) {
    if (!isFullyRead(path)) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "write would remove values that its read did not select; read again without fields, or with all that the write removes");
    }
  }

  /**
   * Returns whether a delete may have followed the read. One that removed everything leaves no
   * trace.
   */
  boolean mayBeDeleted() {
    boolean hasRemainingEntry =
        reader.scan(EntryKey.ROOT_PATH, entry -> !existedAtRead(entry)) != null
            || record.getSuppressedEntries().entries().stream().anyMatch(this::existedAtRead);
    return !hasRemainingEntry
        || (Existence.isDeletedConcurrently(reader) && (!wasMarked() || hasUnreadTombstone()));
  }

  /** Returns true only if the read found the record, which is now marked, marked too. */
  private boolean wasMarked() {
    if (context == null || !scope.isUnknown()) {
      return scope.isDeletedConcurrently();
    }
    return context.isUnchanged(record) || context.hasOldestEntriesIn(record);
  }

  private boolean hasUnreadTombstone() {
    if (context == null) {
      return false;
    }
    VersionVector read = context.getSequences().max(context.getFrontier());
    return Existence.listTombstones(reader).stream()
        .anyMatch(
            tombstone ->
                Existence.isFromDelete(tombstone) && !tombstone.getDot().isCoveredBy(read));
  }

  /** For a total, returns whether it has increments from before the read that are not removed. */
  boolean existedAtRead(Entry entry) {
    if (entry.isFloor() || context == null || entry.getDot().isCoveredBy(context.getFrontier())) {
      return !entry.isFloor();
    }
    Entry total = entry.isTotal() ? context.findTotal(entry) : null;
    if (total == null) {
      return false;
    }
    Entry floor =
        reader.list(entry.copyPrefix(entry.keyLength() - 1)).stream()
            .filter(Entry::isFloor)
            .findAny()
            .orElse(null);
    return floor == null || Counters.getLastSequence(floor) < total.getDot().sequence();
  }

  /** Returns whether {@link #checkValueIsKnown} can fail. */
  boolean lacksValues() {
    return !rules.isLegacy() && context != null && context.getValues() == null;
  }

  /**
   * Checks that the context tells what the read displayed for a field of the given {@code kinds}.
   */
  void checkValueIsKnown(List<Integer> kinds) {
    if (!lacksValues()) {
      return;
    }
    if (scope.isUnknown() && !kinds.isEmpty()) {
      throw createScopeError();
    }
    // Of competing values, the one that remains may not be the one that was displayed.
    if (kinds.isEmpty() || scope.hasCompetingValues() || record.hasCompetingValues()) {
      checkFieldsAreKnown();
    }
  }

  /** Checks that a field without a known type was absent, and not a register that was replaced. */
  void checkWasAbsent(byte[] path) {
    if (!rules.isLegacy()
        && !scope.excludes(path)
        && (reader.findFirst(path) != null || record.hasCompetingValues())) {
      if (scope.isUnknown()) {
        throw createScopeError();
      }
      checkFieldsAreKnown();
    }
  }

  /** Returns {@code field} without newer entries, or fails if its objects have lost any since. */
  Field getReadObjects(Field field) {
    var read =
        new Field(
            Entries.filter(
                field.entries(),
                entry ->
                    entry.isTotal() ? existedAtRead(entry) : !entry.isFloor() && isObserved(entry)),
            field.pathLength());
    checkFieldsAreKnown();
    ObservedValues observed = getContextValues();
    if (observed != null && !observed.containsObjects(read)) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "discard names an object whose conflict has changed since the read; read the record again");
    }
    return read;
  }

  static CurieException createScopeError() {
    return new CurieException(
        ErrorCode.PRECONDITION_FAILED,
        "context or ETag does not tell which values its read returned, because it is from an earlier release or its read named too many fields; read the whole record again");
  }

  /** Returns the observed entries that remain of those that start with {@code prefix}. */
  List<Entry> listEntries(byte[] prefix) {
    return Entries.filter(reader.list(prefix), entry -> !entry.isFloor() && isObserved(entry));
  }

  /** Returns whether the read displayed only the increments that followed a retraction. */
  boolean displaysLaterNumber(byte[] path) {
    return (getContextValues() != null || record.hasConflicts())
        && getValues().containsLaterNumber(path);
  }

  /** Returns whether the counter at {@code path} displayed {@code number}. */
  boolean displaysNumber(byte[] path, BigInteger number) {
    return displaysLaterNumber(path)
        ? getValues().containsLaterNumber(path, number)
        : number.equals(getCounterValue(path));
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
    entries.sort(null);
    return Counters.getValue(entries);
  }

  /** Checks that a difference from the counter's value at the read still has its base. */
  void checkCounterRemains(byte[] path) {
    if (!rules.isLegacy() && !hasReadValue(path, listRemainingCounterEntries(path))) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "update edits a counter that was removed, replaced or discarded since its read; read the record again");
    }
  }

  /** Returns whether the counter that the read displayed was neither removed nor replaced since. */
  boolean hasRemainingCounter(byte[] path) {
    List<Entry> remaining = listRemainingCounterEntries(path);
    return !remaining.isEmpty() && hasReadValue(path, remaining);
  }

  /** A base stands for removed increments, so it must not hide their removal since the read. */
  private boolean hasReadValue(byte[] path, List<Entry> remaining) {
    return Counters.getValue(remaining).equals(getCounterValue(path))
        && Counters.getValue(Counters.removeBases(remaining))
            .equals(Counters.getValue(Counters.removeBases(listCounterEntries(path))));
  }

  /** Returns what remains of {@link #listCounterEntries}, without any later increment. */
  List<Entry> listRemainingCounterEntries(byte[] path) {
    List<Entry> entries = reader.list(EntryKey.appendKind(path, EntryKey.COUNTER));
    if (context == null) {
      return entries;
    }
    List<Entry> remaining = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.isFloor()) {
        if (!remaining.isEmpty() && Counters.isSameRun(entry, remaining.getLast())) {
          remaining.add(entry);
        }
      } else if (existedAtRead(entry)) {
        // A total that a discard suppressed at the read is not in the context.
        Entry total = context.findTotal(entry);
        if (total != null) {
          remaining.add(total);
        }
      } else if (Counters.isSubtraction(entry)) {
        remaining.add(entry);
      }
    }
    return remaining;
  }

  /** Checks that a field without a fingerprint was absent, and not removed since. */
  void checkFieldsAreKnown() {
    if (isIncomplete == null) {
      isIncomplete = context != null && context.getValues() == null && !context.isUnchanged(record);
    }
    if (isIncomplete) {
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

  /** Returns null if every observed entry counts as displayed. */
  private @Nullable ObservedValues findReadValues() {
    return context != null && hasAllTypes() ? getValues() : getContextValues();
  }

  private @Nullable ObservedValues getContextValues() {
    return context == null ? null : context.getValues();
  }

  List<Entry> listCounterEntries(byte[] path) {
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
    return context == null || context.observes(entry);
  }

  private static CurieException createUnknownError() {
    return new CurieException(
        ErrorCode.PRECONDITION_FAILED,
        "record changed since the context was read, and a context records at most "
            + ObservedValues.MAX_COUNT
            + " values to compare an input with; read again, or read fewer fields");
  }
}

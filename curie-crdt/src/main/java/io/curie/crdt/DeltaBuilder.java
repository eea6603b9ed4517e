package io.curie.crdt;

import com.google.common.collect.Iterables;
import io.curie.crdt.RemovedEntries.EntryId;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Collects the entries that one mutation adds to a record and removes from it. */
final class DeltaBuilder {
  static final byte[] NO_VALUE = {};

  private final CrdtRecord record;
  private final EntryReader reader;
  private final @Nullable ReadContext context;
  private final boolean mayReplace;
  private final Mutation.Rules rules;
  private final long restartSequence;
  private Stamp stamp;

  private final List<byte[]> clearedPrefixes = new ArrayList<>();
  private final List<Entry> added = new ArrayList<>();
  private final List<Entry> removed = new ArrayList<>();

  /** The floor to add for each key. */
  private final Map<Entry, Entry> floors = new TreeMap<>(Entry::compareKey);

  private @Nullable List<Entry> storedEntries;
  private boolean hasSkippedEntries;
  private boolean clearsTombstones;
  private boolean isDelete;
  private final SuppressedEntries suppressed;
  private final @Nullable SuppressedRemovals suppressedRemovals;

  /** What was removed without {@link #mayReplace}, and must therefore be added again. */
  private final List<Entry> protectedEntries = new ArrayList<>();

  private VersionVector clearedDots = VersionVector.EMPTY;
  private long addedSize;
  private long removedSize;

  /**
   * The part of {@link #addedSize} that gives counters their first assignment, of a number that
   * they had.
   */
  private long reassignedSize;

  /** Caches {@link #getStoredSize}. */
  private int storedSize = -1;

  private boolean mayExceedSizeLimit;

  /** Set by {@link #build}; see {@link RetractionKeeper#findRetractionMillis}. */
  long retractionMillis;

  /** A null {@code context} observes the whole record. */
  DeltaBuilder(
      CrdtRecord record,
      @Nullable ReadContext context,
      boolean mayReplace,
      Mutation.Rules rules,
      Stamp stamp,
      long restartSequence) {
    this.rules = rules;
    this.restartSequence = restartSequence;
    this.record = record;
    this.reader = record.openReader();
    this.context = context;
    this.mayReplace = mayReplace;
    this.stamp = stamp;
    suppressed = record.getSuppressedEntries();
    suppressedRemovals = suppressed.isEmpty() ? null : new SuppressedRemovals(suppressed, reader);
  }

  CrdtRecord getRecord() {
    return record;
  }

  Mutation.Rules getRules() {
    return rules;
  }

  /** Returns the visible and the suppressed entries that start with {@code prefix}. */
  List<Entry> listStoredEntries(byte[] prefix) {
    if (storedEntries == null) {
      storedEntries = record.listStoredEntries();
    }
    return Entries.selectPrefix(storedEntries, prefix);
  }

  SuppressedEntries getSuppressedEntries() {
    return suppressed;
  }

  /** One delta may then be as large as a request, since an object in conflict needs one dot. */
  void allowOversizedRecord() {
    mayExceedSizeLimit = true;
  }

  Delta build() {
    long suppressedSize = suppressedRemovals == null ? 0 : removeSuppressed(suppressedRemovals);
    // The encoded size is an upper bound of the data size, and cheaper to get.
    long growth = addedSize - removedSize - reassignedSize;
    if (growth > 0
        && !mayExceedSizeLimit
        && record.getSizeBytes() + growth > Limits.MAX_RECORD_BYTES) {
      checkSize(suppressedSize);
    }
    if (isDelete && needsDeleteTombstone()) {
      replaceDeleteTombstones();
    } else if (needsEditTombstone()) {
      replaceEditTombstones();
    }
    if (!changesValues()) {
      long lastChange = record.getChangeFrontier().get(stamp.dot().actor());
      floors.replaceAll((_, floor) -> Counters.replaceLastSequence(floor, lastChange));
    } else if (addsOnlyElementTombstones()) {
      long lastChange = record.getChangeFrontier().get(stamp.dot().actor());
      floors.replaceAll((_, floor) -> ElementTombstones.addLastChange(floor, lastChange));
    } else if (!rules.isBeforeVersion5()) {
      replaceRemovalEntries();
    }
    if (rules.isBeforeVersion6()) {
      TimedBlanks.finalizeDiscards(record, stamp, added, removed);
    } else {
      var keeper = new RetractionKeeper(record, stamp, added, removed);
      hasSkippedEntries |= keeper.keepBlanks();
      retractionMillis = keeper.findRetractionMillis(this::isObserved, floors.values());
    }
    added.addAll(floors.values());
    added.sort(null);
    for (Entry entry : protectedEntries) {
      int index = Collections.binarySearch(added, entry, Entry::compareKey);
      if (index < 0 || !added.get(index).hasSameValue(entry)) {
        checkMayReplace();
      }
    }
    List<byte[]> prefixes = EntryKey.sortPrefixes(clearedPrefixes);
    return Delta.create(stamp, clearedDots, prefixes, added, listSparedIds(prefixes));
  }

  /**
   * Discarded values have a limit of their own, and only their excess counts toward the record's.
   */
  private void checkSize(long suppressedSize) {
    long excess =
        rules.isLegacy() ? suppressedSize : Math.max(0, suppressedSize - Limits.MAX_RECORD_BYTES);
    if (getResultDataSize() + excess > Limits.MAX_RECORD_BYTES) {
      throw rules.isLegacy() || excess == 0
          ? createSizeError()
          : CurieException.tooLarge(
              "update would grow the record and its discarded values past "
                  + 2 * Limits.MAX_RECORD_BYTES
                  + " bytes; replace or unset the fields whose conflicts were discarded");
    }
  }

  /**
   * A delta has one vector for all its {@code prefixes}, which can cover entries that must stay.
   */
  private List<EntryId> listSparedIds(List<byte[]> prefixes) {
    List<EntryId> ids = new ArrayList<>();
    if (!clearsTombstones && !prefixes.isEmpty() && prefixes.getFirst().length == 0) {
      Existence.listTombstones(reader).forEach(tombstone -> ids.add(EntryId.of(tombstone)));
    }
    if (isDelete) {
      Entries.filter(AccessEntries.listEntries(record), access -> !isObserved(access))
          .forEach(access -> ids.add(EntryId.of(access)));
    }
    if (rules.isLegacy() || (!hasSkippedEntries && suppressed.isEmpty())) {
      return ids;
    }
    Set<Entry> removedEntries = new TreeSet<>(removed);
    for (byte[] prefix : prefixes) {
      for (Entry entry : Iterables.concat(reader.list(prefix), suppressed.list(prefix))) {
        if (!entry.isFloor()
            && entry.getDot().isCoveredBy(clearedDots)
            && !removedEntries.contains(entry)) {
          ids.add(EntryId.of(entry));
        }
      }
    }
    return ids;
  }

  /** Returns the data size of the suppressed entries that stay. */
  private long removeSuppressed(SuppressedRemovals removals) {
    long size = removals.getDataSize();
    if (!rules.isLegacy()) {
      removals.listTotals().forEach(this::addObservedFloor);
    }
    for (Entry entry : removals.listEntries(this::isObserved)) {
      if (entry.getKind() == EntryKey.COUNTER) {
        addFloor(entry.isTotal() ? Counters.createFloor(entry) : entry);
      }
      if (!entry.isFloor()) {
        size -= entry.getDataSize();
        removed.add(entry);
        clearedPrefixes.add(entry.copyPrefix(entry.keyLength()));
        clearedDots = clearedDots.including(entry.getDot());
      }
    }
    return size;
  }

  /** Returns the record's {@link Summary#dataSize} after the changes so far. */
  long getResultDataSize() {
    return record.getSummary().dataSize() + addedSize - removedSize;
  }

  int getAddedCount() {
    return added.size();
  }

  boolean isObserved(Entry entry) {
    return context == null || context.observes(entry) || Retractions.isDerived(entry);
  }

  /** Checks that a context without a scope has a fingerprint of {@code entry}. */
  void checkWasReturned(Entry entry) {
    if (rules.isLegacy()
        || context == null
        || !context.getScope().isUnknown()
        || entry.pathLength() == 0) {
      return;
    }
    ObservedValues values = context.getValues();
    if (values == null || !values.containsEntry(entry)) {
      throw Baseline.createScopeError();
    }
  }

  boolean mayReplace() {
    return mayReplace;
  }

  void checkMayReplace() {
    if (!mayReplace) {
      throw new CurieException(
          ErrorCode.CONTEXT_REQUIRED,
          "write would replace or remove an existing value; send the context of a read of this"
              + " record (or its ETag in If-Match), or overwrite=true to replace it unread");
    }
  }

  /**
   * Checks that the mutation may remove the entries under {@code prefix} whose keys are not in the
   * sorted list {@code kept}. Unlike the check in {@link #build}, it stops at the first of them.
   */
  void checkMayRemove(byte[] prefix, List<Entry> kept) {
    if (!mayReplace) {
      Entry first =
          reader.scan(
              prefix, entry -> Collections.binarySearch(kept, entry, Entry::compareKey) >= 0);
      if (first != null && first.startsWith(prefix)) {
        checkMayReplace();
      }
    }
  }

  /** Makes this write the displayed one, even if the record has values from a faster clock. */
  void advanceTimestamp() {
    for (Entry entry : reader.listAll()) {
      if (entry.stamp().compareTo(stamp) > 0) {
        long timestampMillis = Math.min(entry.stamp().getTimeMillis() + 1, Fragment.MAX_TIMESTAMP);
        stamp = new Stamp(stamp.dot(), timestampMillis);
      }
    }
  }

  /** Like {@link #advanceTimestamp}, and also before the values of other types. */
  void advancePastOtherTypes() {
    advanceTimestamp();
    // The dot does not decide between types with one time.
    stamp = new Stamp(stamp.dot(), Math.min(stamp.timestampMillis() + 1, Fragment.MAX_TIMESTAMP));
    orderTypesByTime();
  }

  /** Gives this write the {@link Stamp#ORDERS_TYPES_BIT}, before it adds an entry. */
  void orderTypesByTime() {
    stamp = new Stamp(stamp.dot(), stamp.timestampMillis() | Stamp.ORDERS_TYPES_BIT);
  }

  /** Adds a copy of {@code entry} with this write's stamp, and removes the original. */
  void rewrite(Entry entry) {
    clearNamed(entry.copyPrefix(entry.keyLength()), entry::hasSameId);
    add(entry.withStamp(stamp).withOrdinal(0));
  }

  /** Like {@link #clear(byte[])}, for values that the request does not name. */
  void replace(byte[] prefix) {
    if (!mayReplace) {
      protectedEntries.addAll(TimedBlanks.selectOthers(reader.list(prefix)));
    }
    clear(prefix);
  }

  /** Removes the observed entries that start with {@code prefix}. */
  void clear(byte[] prefix) {
    int start = removed.size();
    clearNamed(prefix, _ -> true);
    for (int index = start; index < removed.size(); index++) {
      checkWasReturned(removed.get(index));
    }
  }

  /** Removes the observed entries that start with {@code prefix} and are suppressed. */
  void clearSuppressed(byte[] prefix) {
    if (suppressedRemovals != null) {
      suppressedRemovals.addPrefix(prefix);
    }
  }

  /** Like {@link #clear}, for the entries that the request names, which need not have been read. */
  void clearNamed(byte[] prefix, Predicate<Entry> isNamed) {
    clearSuppressed(prefix);
    List<Entry> entries = reader.list(prefix);
    boolean isUsed = false;
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      Entry floor = entry.isTotal() ? createObservedFloor(entries, index) : null;
      if (floor != null) {
        checkWasReturned(entry);
        addFloor(floor);
      } else if (entry.isTotal() && !suppressed.isEmpty() && !rules.isLegacy()) {
        // The present floor may be derived from a resolution, which another site can overrule.
        addObservedFloor(entry);
      }
      if (!entry.isFloor() && isObserved(entry) && isNamed.test(entry)) {
        isUsed = true;
        removed.add(entry);
        removedSize += entry.getDataSize();
        clearedDots = clearedDots.including(entry.getDot());
      } else {
        hasSkippedEntries = true;
      }
    }
    if (isUsed) {
      clearedPrefixes.add(prefix);
    }
  }

  /** Removes the existence entries of the given {@code kinds}, whether observed or not. */
  void clearExistence(Set<Existence> kinds) {
    for (Entry entry : reader.list(EntryKey.EXISTENCE_KEY)) {
      if (kinds.contains(Existence.of(entry)) && !Existence.isRevert(entry)) {
        removed.add(entry);
        clearedDots = clearedDots.including(entry.getDot());
        clearedPrefixes.add(EntryKey.EXISTENCE_KEY);
      } else {
        hasSkippedEntries = true;
      }
    }
  }

  /** Removes the tombstones that {@code sequences} cover, also those that this site has pruned. */
  void clearTombstones(VersionVector sequences) {
    clearsTombstones = true;
    clearedDots = clearedDots.max(sequences);
    clearedPrefixes.add(Version3Existence.TOMBSTONE_PREFIX);
    if (!rules.isBeforeVersion4()) {
      clearedPrefixes.add(EntryKey.TOMBSTONE_KEY);
    }
  }

  /** Removes all observed entries, and leaves a tombstone. */
  void deleteRecord() {
    replace(EntryKey.ROOT_PATH);
    isDelete = true;
  }

  /** Returns whether the mutation advances the {@link CrdtRecord#getChangeFrontier}. */
  private boolean changesValues() {
    return !added.isEmpty()
        || !removed.isEmpty()
        || floors.values().stream()
            .anyMatch(floor -> !floor.isTombstone() && !Counters.isConditionalFloor(floor));
  }

  private boolean addsOnlyElementTombstones() {
    return added.isEmpty()
        && removed.isEmpty()
        && clearedPrefixes.isEmpty()
        && floors.values().stream().allMatch(Counters::isElementTombstone);
  }

  private void replaceRemovalEntries() {
    for (Entry removal : RemovalEntries.listEntries(record)) {
      clearedDots = clearedDots.including(removal.getDot());
      clearedPrefixes.add(EntryKey.REMOVAL_KEY);
    }
    if (RemovalEntries.isNeeded(reader, added, removed)) {
      added.add(RemovalEntries.createEntry(record.getFrontier(), stamp));
    }
  }

  /** A delete that removes nothing from a record that was created after its read has no effect. */
  private boolean needsDeleteTombstone() {
    return !rules.isLegacy()
        && record.isPresent()
        && ((!rules.isBeforeVersion4() && changesValues()) || Existence.needsTombstones(reader));
  }

  private void replaceDeleteTombstones() {
    if (rules.isBeforeVersion4() || record.hasTombstone()) {
      // Without a change, the change frontier still depends on the tombstones of other actors.
      clearTombstones(
          changesValues()
              ? record.getFrontier()
              : record.getFrontier().min(VersionVector.EMPTY.including(stamp.dot())));
    }
    Entry tombstone =
        rules.isBeforeVersion4()
            ? Version3Existence.createTombstone(stamp, /* remaining= */ null)
            : Existence.createTombstone(stamp);
    floors.put(tombstone, tombstone);
  }

  /** Returns whether this edit and concurrent ones may together void a field confirmation. */
  private boolean needsEditTombstone() {
    if (addedSize > 0
        || rules.isLegacy()
        || !(rules.isBeforeVersion4()
            ? Existence.needsTombstones(reader)
            : Existence.listKinds(reader).contains(Existence.FIELD_CONFIRMATION))) {
      return false;
    }
    boolean removesValues =
        removed.stream().anyMatch(entry -> entry.pathLength() > 0)
            || Entries.containsResolution(added);
    if (clearsTombstones) {
      // Unlike a delete, a keep adds an entry. A concurrent keep needs the removals that it knows.
      return !added.isEmpty()
          && (removesValues
              || !Existence.listTombstones(reader).stream().allMatch(Existence::isFromDelete));
    }
    return removesValues && record.getSummary().dataSize() > 0;
  }

  private void replaceEditTombstones() {
    for (Entry tombstone : Existence.listTombstones(reader)) {
      if (!Existence.isFromDelete(tombstone)) {
        clearedDots = clearedDots.including(tombstone.getDot());
        clearedPrefixes.add(tombstone.copyPrefix(tombstone.keyLength()));
      }
    }
    addFloor(Version3Existence.createTombstone(stamp, listRemainingEntries()));
  }

  List<Entry> listRemainingEntries() {
    return Version3Existence.listRemainingEntries(reader, added, removed);
  }

  /** Removes the observed resolutions of a field that is replaced, with what they suppress. */
  void clearResolutions(byte[] path) {
    clearSuppressed(EntryKey.appendKind(path, EntryKey.RESOLUTION));
  }

  /**
   * Returns the floor that removes the observed increments of the total at {@code index}, or null
   * if the run's present floor includes them.
   */
  @Nullable Entry createObservedFloor(List<Entry> entries, int index) {
    Entry observed = findObservedTotal(entries.get(index));
    boolean hasFloor = index + 1 < entries.size() && entries.get(index + 1).isFloor();
    long floorSequence = hasFloor ? Counters.getLastSequence(entries.get(index + 1)) : 0;
    return observed != null && observed.getDot().sequence() > floorSequence
        ? Counters.createFloor(observed)
        : null;
  }

  /** Returns the total that the run of {@code total} had at the read, if it had one. */
  private @Nullable Entry findObservedTotal(Entry total) {
    if (context == null || isObserved(total)) {
      return total;
    }
    Entry observed = context.findTotal(total);
    if (observed != null
        && Subtraction.followsTotal(listStoredEntries(Slot.getKey(total)), observed)) {
      // The floor could divide a part, whose cancellation some sites may have pruned.
      throw UnreadRevert.createError();
    }
    return observed;
  }

  private void addObservedFloor(Entry total) {
    Entry observed = findObservedTotal(total);
    if (observed != null) {
      addFloor(Counters.createFloor(observed));
    }
  }

  void incrementCounter(byte[] path, BigInteger amount) {
    List<Entry> entries = reader.list(EntryKey.appendKind(path, EntryKey.COUNTER));
    Counters.checkRange(Counters.getValue(entries), amount);
    var runs = new CounterRuns(record, rules, stamp);
    Entry total = runs.findContinuedTotal(entries, restartSequence);
    if (total == null) {
      startRun(path, amount);
    } else {
      removedSize += total.getDataSize();
      add(total.copyPrefix(total.keyLength()), runs.encodeNextTotal(entries, total, amount));
    }
  }

  /** Adds an increment that replaces no total. */
  void startRun(byte[] path, BigInteger amount) {
    add(Counters.createTotalKey(path, stamp.dot()), amount.toByteArray());
  }

  /** Returns the entry of an element that an add must keep, to preserve its event time. */
  @Nullable Entry findLatestEvent(byte[] elementKey) {
    return rules.isBeforeVersion5() ? null : EventTimes.findLatest(reader.list(elementKey), stamp);
  }

  /** Records the event time, if there is one, of the removal of {@code elements} from a set. */
  void addElementTombstone(byte[] path, List<Entry> elements) {
    if (!isTimed()) {
      return;
    }
    List<Entry> unrecorded =
        ElementTombstones.selectUnrecorded(record, path, elements, stamp.getTimeMillis());
    if (!unrecorded.isEmpty()) {
      addFloor(ElementTombstones.createTombstone(path, unrecorded, stamp));
    }
  }

  /** Returns whether this write has an event time, and format version 5 or later logged it. */
  boolean isTimed() {
    return stamp.hasEventTime() && !rules.isBeforeVersion5();
  }

  /** Like {@link #incrementCounter}, but concurrent increments with one {@code id} count once. */
  void addIdempotentIncrement(byte[] path, BigInteger amount, long id) {
    List<Entry> entries = reader.list(EntryKey.appendKind(path, EntryKey.COUNTER));
    Counters.checkRange(Counters.getValue(entries), amount);
    Set<Long> usedIds = Counters.collectIdempotentFloors(entries).keySet();
    long storedId = Counters.computeIncrementId(id, amount);
    while (usedIds.contains(storedId)) {
      storedId++;
    }
    add(Counters.createIdempotentKey(path, stamp.dot(), storedId), amount.toByteArray());
  }

  /**
   * Assigns {@code value} to a counter whose read had the {@code observed} entries. A resolution
   * with a listed value removes no increment, so those of two sites that each keep the counter
   * still add up.
   */
  void assignCounter(byte[] path, List<Entry> observed, BigInteger value) {
    clearResolutions(path);
    List<Entry> includedFloors = List.of();
    boolean isListed = Counters.containsValue(observed, value);
    if (isListed) {
      if (!mayReplace && Counters.groupValues(observed).size() > 1) {
        checkMayReplace();
      }
      clear(Counters.createAssignmentPrefix(path));
      includedFloors = new CounterRuns(record, rules, stamp).createIncludedFloors(path, observed);
    } else {
      BigInteger observedValue = Counters.getValue(observed);
      Counters.checkRange(observedValue, value.subtract(observedValue));
      replace(EntryKey.appendKind(path, EntryKey.COUNTER));
    }
    long previousSize = addedSize;
    addAssignment(path, observed, value, includedFloors);
    if (isListed
        && reader.findFirst(Counters.createAssignmentPrefix(path)) == null
        && reader.findFirst(EntryKey.appendKind(path, EntryKey.COUNTER)) != null) {
      reassignedSize += addedSize - previousSize;
    }
  }

  /** Adds the base of a difference from {@code value}, and removes the observed bases. */
  void replaceBase(byte[] path, List<Entry> observed, BigInteger value, BaseTerms terms) {
    for (Entry entry : reader.list(Counters.createAssignmentPrefix(path))) {
      if (Counters.isBase(entry)) {
        clearNamed(entry.copyPrefix(entry.keyLength()), _ -> true);
      }
    }
    List<Entry> floors =
        Counters.addIdempotentFloors(
            new CounterRuns(record, rules, stamp).createIncludedFloors(path, observed), observed);
    add(Counters.createBase(path, value, floors, terms, stamp));
  }

  /** Adds an assignment that also includes any copy of an {@code observed} idempotent increment. */
  void addAssignment(
      byte[] path, List<Entry> observed, BigInteger value, List<Entry> includedFloors) {
    add(
        Counters.createAssignment(
            path, value, Counters.addIdempotentFloors(includedFloors, observed), stamp));
  }

  /** Adds a {@linkplain ConditionalFloors conditional floor} of the {@code observed} increments. */
  void addConditionalFloor(byte[] path, List<Entry> observed) {
    Entry floor =
        Counters.createConditionalFloor(
            path, Counters.getValue(observed), Counters.createFloors(observed), stamp);
    List<Entry> stored = listStoredEntries(EntryKey.appendKind(path, EntryKey.COUNTER));
    if (ConditionalFloors.isEffective(floor, stored)
        && stored.stream()
            .filter(Counters::isConditionalFloor)
            .map(existing -> Counters.replaceLastSequence(existing, stamp.dot().sequence()))
            .noneMatch(floor::hasSameValue)) {
      floors.put(floor, floor);
    }
  }

  void addTypedValue(byte[] path, TypedValue typed) {
    Value value = typed.value();
    switch (typed.type()) {
      case PLAIN -> addValue(path, value);
      case SET -> createElements(path, value.asList()).forEach(this::add);
      case COUNTER -> {
        var amount = new BigInteger(((Value.NumberValue) value).text());
        add(
            rules.isLegacy()
                ? Entry.of(Counters.createTotalKey(path, stamp.dot()), amount.toByteArray(), stamp)
                : Counters.createAssignment(path, amount, List.of(), stamp));
      }
    }
  }

  private void addValue(byte[] path, Value value) {
    if (value instanceof Value.ObjectValue object) {
      add(EntryKey.appendKind(path, EntryKey.MARKER), NO_VALUE);
      object.members().forEach((name, member) -> addValue(EntryKey.appendName(path, name), member));
    } else {
      add(createRegister(path, value));
    }
  }

  /**
   * Adds {@code floor} under this write's dot. A run gets its highest floor, in version 2 its
   * first.
   */
  void addFloor(Entry floor) {
    if (!Counters.isContinuable(floor)) {
      return;
    }
    floors.merge(
        floor,
        floor.withStamp(stamp).withOrdinal(0),
        (first, next) -> rules.isLegacy() ? first : Counters.selectHigherFloor(first, next));
  }

  void add(byte[] key, byte[] value) {
    add(Entry.of(key, value, stamp));
  }

  void add(Entry entry) {
    added.add(entry);
    addedSize += entry.getDataSize();
    // Each entry repeats its path, so a small update could otherwise expand without bound.
    if (addedSize > getMaxAddedBytes() && addedSize > getStoredSize()) {
      throw createSizeError();
    }
  }

  Entry createRegister(byte[] path, Value value) {
    return ValueEntries.createRegister(path, value, stamp);
  }

  List<Entry> createElements(byte[] path, List<Value> elements) {
    return ValueEntries.createElements(path, elements, stamp);
  }

  /** Replicas may split a record into different fragments, so its encoded size can differ. */
  private int getStoredSize() {
    if (storedSize < 0) {
      storedSize =
          rules.isBeforeVersion4() ? record.getSizeBytes() : record.computeLogicalSizeBytes();
    }
    return storedSize;
  }

  private int getMaxAddedBytes() {
    return mayExceedSizeLimit ? Limits.MAX_BODY_BYTES : Limits.MAX_RECORD_BYTES;
  }

  private CurieException createSizeError() {
    return CurieException.tooLarge(
        "update would grow the record past " + getMaxAddedBytes() + " bytes");
  }
}

package io.curie.crdt;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects the entries that one mutation adds to a record and removes from it. */
final class DeltaBuilder {
  static final byte[] NO_VALUE = {};

  private final CrdtRecord record;
  private final EntryReader reader;
  private final @Nullable ReadContext context;
  private final boolean mayReplace;
  private final long restartSequence;
  private Stamp stamp;

  private final List<byte[]> clearedPrefixes = new ArrayList<>();
  private final List<Entry> added = new ArrayList<>();
  private final SuppressedEntries suppressed;
  private final @Nullable SuppressedRemovals suppressedRemovals;

  /** What was removed without {@link #mayReplace}, and must therefore be added again. */
  private final List<Entry> protectedEntries = new ArrayList<>();

  private VersionVector clearedDots = VersionVector.EMPTY;
  private long addedSize;
  private long removedSize;
  private boolean mayExceedSizeLimit;

  /** A null {@code context} observes the whole record. */
  DeltaBuilder(
      CrdtRecord record,
      @Nullable ReadContext context,
      boolean mayReplace,
      Stamp stamp,
      long restartSequence) {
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
    long growth = addedSize - removedSize;
    if (growth > 0
        && !mayExceedSizeLimit
        && record.getSizeBytes() + growth > Limits.MAX_RECORD_BYTES
        && getResultDataSize() + suppressedSize > Limits.MAX_RECORD_BYTES) {
      throw createSizeError();
    }
    added.sort(null);
    for (Entry entry : protectedEntries) {
      int index = Collections.binarySearch(added, entry, Entry::compareKey);
      if (index < 0 || !added.get(index).hasSameValue(entry)) {
        checkMayReplace();
      }
    }
    for (int ordinal = 1; ordinal < added.size(); ordinal++) {
      added.set(ordinal, added.get(ordinal).withOrdinal(ordinal));
    }
    return new Delta(stamp, clearedDots, EntryKey.sortPrefixes(clearedPrefixes), added);
  }

  /** Returns the data size of the suppressed entries that stay. */
  private long removeSuppressed(SuppressedRemovals removals) {
    long size = removals.getDataSize();
    Set<Entry> addedKeys = new TreeSet<>(Entry::compareKey);
    addedKeys.addAll(added);
    for (Entry entry : removals.listEntries(this::isObserved)) {
      if (entry.getKind() == EntryKey.COUNTER) {
        Entry floor = entry.isTotal() ? Counters.createFloor(entry) : entry;
        if (addedKeys.add(floor)) {
          addCopy(floor);
        }
      }
      if (!entry.isFloor()) {
        size -= entry.getDataSize();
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

  boolean isObserved(Entry entry) {
    return context == null || entry.getDot().isCoveredBy(context.getFrontier());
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
        long timestampMillis = Math.min(entry.stamp().timestampMillis() + 1, Segment.MAX_TIMESTAMP);
        stamp = new Stamp(stamp.dot(), timestampMillis);
      }
    }
  }

  /** Like {@link #clear(byte[])}, for values that the request does not name. */
  void replace(byte[] prefix) {
    if (!mayReplace) {
      protectedEntries.addAll(reader.list(prefix));
    }
    clear(prefix);
  }

  /** Removes the observed entries that start with {@code prefix}. */
  void clear(byte[] prefix) {
    if (suppressedRemovals != null) {
      suppressedRemovals.addPrefix(prefix);
    }
    List<Entry> entries = reader.list(prefix);
    boolean isUsed = false;
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      Entry floor = entry.isTotal() ? createObservedFloor(entries, index) : null;
      if (floor != null) {
        addCopy(floor);
      }
      if (!entry.isFloor() && isObserved(entry)) {
        isUsed = true;
        removedSize += entry.getDataSize();
        clearedDots = clearedDots.including(entry.getDot());
      }
    }
    if (isUsed) {
      clearedPrefixes.add(prefix);
    }
  }

  /** Removes the observed resolutions of a field that is replaced, with what they suppress. */
  void clearResolutions(byte[] path) {
    if (suppressedRemovals != null) {
      suppressedRemovals.addPrefix(EntryKey.appendKind(path, EntryKey.RESOLUTION));
    }
  }

  /**
   * Returns the floor that removes the observed increments of the total at {@code index}, or null
   * if the run's present floor includes them.
   */
  @Nullable Entry createObservedFloor(List<Entry> entries, int index) {
    Entry total = entries.get(index);
    Entry observed = context == null || isObserved(total) ? total : context.findTotal(total);
    boolean hasFloor = index + 1 < entries.size() && entries.get(index + 1).isFloor();
    long floorSequence = hasFloor ? Counters.getLastSequence(entries.get(index + 1)) : 0;
    return observed != null && observed.getDot().sequence() > floorSequence
        ? Counters.createFloor(observed)
        : null;
  }

  void incrementCounter(byte[] path, BigInteger amount) {
    List<Entry> entries = reader.list(EntryKey.appendKind(path, EntryKey.COUNTER));
    BigInteger newValue = Counters.getValue(entries).add(amount);
    // A merge can exceed the range; increments toward zero are then still allowed.
    if (newValue.bitLength() >= Long.SIZE && newValue.signum() == amount.signum()) {
      throw CurieException.invalidRequest("increment would overflow the 64-bit counter");
    }
    for (Entry entry : entries) {
      if (entry.isTotal()
          && entry.getDot().actor() == stamp.dot().actor()
          && entry.getDot().sequence() > restartSequence) {
        removedSize += entry.getDataSize();
        add(
            entry.copyPrefix(entry.keyLength()),
            Counters.getAmount(entry).add(amount).toByteArray());
        return;
      }
    }
    add(Counters.createTotalKey(path, stamp.dot()), amount.toByteArray());
  }

  void addTypedValue(byte[] path, TypedValue typed) {
    Value value = typed.value();
    switch (typed.type()) {
      case PLAIN -> addValue(path, value);
      case SET -> createElements(path, value.asList()).forEach(this::add);
      case COUNTER -> {
        var amount = new BigInteger(((Value.NumberValue) value).text());
        add(Counters.createTotalKey(path, stamp.dot()), amount.toByteArray());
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

  /** Adds {@code entry}'s key and value under this write's dot. */
  void addCopy(Entry entry) {
    add(entry.withStamp(stamp).withOrdinal(0));
  }

  void add(byte[] key, byte[] value) {
    add(Entry.of(key, value, stamp));
  }

  void add(Entry entry) {
    added.add(entry);
    addedSize += entry.getDataSize();
    // Each entry repeats its path, so a small update could otherwise expand without bound.
    if (addedSize > Math.max(getMaxAddedBytes(), record.getSizeBytes())) {
      throw createSizeError();
    }
  }

  Entry createRegister(byte[] path, Value value) {
    int valueBytes = value instanceof Value.StringValue text ? text.value().length() : 0;
    var entry = new ByteWriter(path.length + valueBytes + 16);
    value.encode(entry.writeRaw(path).writeByte(EntryKey.REGISTER));
    int keyLength = path.length + 1;
    return Entry.wrap(entry.array(), 0, keyLength, entry.size() - keyLength, stamp, 0);
  }

  /** Returns the entries in key order, so that their lookups parse each segment only once. */
  List<Entry> createElements(byte[] path, List<Value> elements) {
    byte[] prefix = EntryKey.appendKind(path, EntryKey.ELEMENT);
    List<Entry> entries = new ArrayList<>(elements.size());
    for (Value element : elements) {
      // The key identifies a number by value, so its exact text is stored too.
      entries.add(
          Entry.of(
              EntryKey.concatenate(prefix, TermCodec.encode(element)),
              element instanceof Value.NumberValue ? element.toBytes() : NO_VALUE,
              stamp));
    }
    entries.sort(Entry::compareKey);
    return entries;
  }

  private int getMaxAddedBytes() {
    return mayExceedSizeLimit ? Limits.MAX_BODY_BYTES : Limits.MAX_RECORD_BYTES;
  }

  private CurieException createSizeError() {
    return CurieException.tooLarge(
        "update would grow the record past " + getMaxAddedBytes() + " bytes");
  }
}

package io.curie.crdt;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.Limits;
import io.curie.protocol.Requirement;
import io.curie.protocol.Value;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates one mutation against a record. */
final class DeltaBuilder {
  private static final byte[] NO_VALUE = {};

  /** Bounds the work of an update that repeats a long path for each of many elements. */
  private static final long MAX_ELEMENT_PATH_BYTES = 4L * Limits.MAX_BODY_BYTES;

  private final CrdtRecord record;
  private final EntryReader reader;
  private final @Nullable ReadContext context;
  private final long restartSequence;
  private Stamp stamp;

  private final List<byte[]> clearedPrefixes = new ArrayList<>();
  private final List<Entry> added = new ArrayList<>();
  private VersionVector clearedDots = VersionVector.EMPTY;
  private long addedSize;
  private long removedSize;

  DeltaBuilder(
      CrdtRecord record, @Nullable ReadContext context, Stamp stamp, long restartSequence) {
    this.restartSequence = restartSequence;
    this.record = record;
    this.reader = record.openReader();
    this.context = context;
    this.stamp = stamp;
  }

  Delta build(Mutation mutation) {
    if (record.isErased() && !(mutation instanceof Mutation.Erase)) {
      throw new CurieException(ErrorCode.ERASED, "record was erased");
    }
    switch (mutation) {
      case Mutation.Edit edit -> evaluateEdits(edit);
      case Mutation.Delete _ -> clear(EntryKey.ROOT_PATH);
      case Mutation.Erase _ -> {
        if (!record.isErased()) {
          add(EntryKey.ERASURE_KEY, NO_VALUE);
        }
      }
    }
    clearedPrefixes.sort(Arrays::compareUnsigned);
    added.sort(null);
    for (int ordinal = 1; ordinal < added.size(); ordinal++) {
      added.set(ordinal, added.get(ordinal).withOrdinal(ordinal));
    }
    return new Delta(stamp, clearedDots, clearedPrefixes, added);
  }

  private void evaluateEdits(Mutation.Edit mutation) {
    checkRequirement(mutation.require());
    // A context comes from a read that found the record, so its update follows a concurrent delete.
    boolean mayCreate = context == null || mutation.require() == Requirement.ABSENT;
    if (FieldEdit.Put.areAllConcurrent(mutation.edits())) {
      mayCreate = false;
      advanceTimestamp();
    }
    if (mutation.keep() || (mayCreate && !record.isPresent())) {
      clear(EntryKey.EXISTENCE_KEY);
      add(EntryKey.EXISTENCE_KEY, NO_VALUE);
    }
    for (FieldEdit edit : mutation.edits()) {
      switch (edit) {
        case FieldEdit.Unset _ -> clear(EntryKey.encodePath(edit.path()));
        case FieldEdit.SetValue set -> {
          byte[] path = resolvePath(edit);
          clear(path);
          addValue(path, set.value());
        }
        case FieldEdit.EditElements elements -> editElements(resolvePath(edit), elements);
        case FieldEdit.Increment increment -> incrementCounter(resolvePath(edit), increment);
        case FieldEdit.Put put -> putValue(put);
      }
    }
    // The encoded size is an upper bound of the data size, and cheaper to get.
    long growth = addedSize - removedSize;
    if (growth > 0
        && record.getSizeBytes() + growth > Limits.MAX_RECORD_BYTES
        && record.getSummary().dataSize() + growth > Limits.MAX_RECORD_BYTES) {
      throw createSizeError();
    }
  }

  private void checkRequirement(Requirement requirement) {
    String failure =
        switch (requirement) {
          case NONE -> null;
          case EXISTS -> record.isPresent() ? null : "require=exists, but the record is absent";
          case ABSENT -> record.isPresent() ? "require=absent, but the record exists" : null;
          case UNCHANGED ->
              context != null && context.getIdDigest() == record.getSummary().idDigest()
                  ? null
                  : "require=unchanged, but the record changed since the context was read";
        };
    if (failure != null) {
      throw new CurieException(ErrorCode.PRECONDITION_FAILED, failure);
    }
  }

  /** Returns the encoded path of {@code edit}, each of whose ancestors must be a map or absent. */
  private byte[] resolvePath(FieldEdit edit) {
    byte[] path = EntryKey.ROOT_PATH;
    for (String name : edit.path().segments()) {
      Entry first = path.length == 0 ? null : reader.findFirst(path);
      if (first != null && first.getKindAt(path.length) > EntryKey.CHILD) {
        throw createTypeError("a dotted name", EntryKey.MARKER, first.getKindAt(path.length));
      }
      path = EntryKey.appendName(path, name);
    }
    return path;
  }

  /** Makes this write the displayed one, even if the record has values from a faster clock. */
  private void advanceTimestamp() {
    for (Entry entry : reader.listAll()) {
      if (entry.stamp().compareTo(stamp) > 0) {
        long timestampMillis = Math.min(entry.stamp().timestampMillis() + 1, Segment.MAX_TIMESTAMP);
        stamp = new Stamp(stamp.dot(), timestampMillis);
      }
    }
  }

  private void putValue(FieldEdit.Put put) {
    byte[] path = put.isConcurrent() ? EntryKey.encodePath(put.path()) : resolvePath(put);
    if (!put.isConcurrent()) {
      clear(path);
    }
    Value value = put.value().value();
    switch (put.value().type()) {
      case PLAIN -> addValue(path, value);
      case SET -> {
        byte[] prefix = EntryKey.appendKind(path, EntryKey.ELEMENT);
        encodeElements(prefix, value.asList()).forEach(this::add);
      }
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
      int valueBytes = value instanceof Value.StringValue text ? text.value().length() : 0;
      var entry = new ByteWriter(path.length + valueBytes + 16);
      value.encode(entry.writeRaw(path).writeByte(EntryKey.REGISTER));
      int keyLength = path.length + 1;
      add(Entry.wrap(entry.array(), 0, keyLength, entry.size() - keyLength, stamp, 0));
    }
  }

  private void editElements(byte[] path, FieldEdit.EditElements edit) {
    if ((long) path.length * (edit.added().size() + edit.removed().size())
        > MAX_ELEMENT_PATH_BYTES) {
      throw CurieException.tooLarge("field name of add or remove is too long for its elements");
    }
    byte[] prefix = resolveKind(path, EntryKey.ELEMENT, "add or remove");
    for (Entry element : encodeElements(prefix, edit.removed())) {
      clear(element.copyPrefix(element.keyLength()));
    }
    for (Entry element : encodeElements(prefix, edit.added())) {
      clear(element.copyPrefix(element.keyLength()));
      add(element);
    }
  }

  /** Returns the entries in key order, so that their lookups parse each segment only once. */
  private List<Entry> encodeElements(byte[] prefix, List<Value> elements) {
    List<Entry> entries = new ArrayList<>(elements.size());
    for (Value element : elements) {
      // The key identifies a number by value, so its exact text is stored too.
      entries.add(
          createEntry(
              EntryKey.concatenate(prefix, TermCodec.encode(element)),
              element instanceof Value.NumberValue ? element.toBytes() : NO_VALUE));
    }
    entries.sort(Entry::compareKey);
    return entries;
  }

  private void incrementCounter(byte[] path, FieldEdit.Increment edit) {
    List<Entry> entries = reader.list(resolveKind(path, EntryKey.COUNTER, "increment"));
    BigInteger amount = BigInteger.valueOf(edit.amount());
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

  /**
   * Checks that the field is absent or has a value of {@code kind}, and returns the key prefix of
   * that value. An edit of the displayed value resolves the conflicts with other types.
   */
  private byte[] resolveKind(byte[] path, int kind, String operation) {
    byte[] prefix = EntryKey.appendKind(path, kind);
    Entry first = reader.findFirst(path);
    if (first != null && first.getKindAt(path.length) == kind) {
      for (int otherKind = kind + 1; otherKind <= EntryKey.REGISTER; otherKind++) {
        clear(EntryKey.appendKind(path, otherKind));
      }
    } else if (first != null && reader.findFirst(prefix) == null) {
      throw createTypeError(operation, kind, first.getKindAt(path.length));
    }
    return prefix;
  }

  /** Removes the observed entries that start with {@code prefix}. */
  private void clear(byte[] prefix) {
    List<Entry> entries = reader.list(prefix);
    boolean isUsed = false;
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      Dot dot = entry.getDot();
      if (entry.isTotal()) {
        boolean hasFloor = index + 1 < entries.size() && entries.get(index + 1).isFloor();
        addFloor(entry, hasFloor ? Counters.getLastSequence(entries.get(index + 1)) : 0);
      }
      if (!entry.isFloor() && (context == null || dot.isCoveredBy(context.getFrontier()))) {
        isUsed = true;
        removedSize += entry.getDataSize();
        clearedDots = clearedDots.including(dot);
      }
    }
    if (isUsed) {
      clearedPrefixes.add(prefix);
    }
  }

  /** Removes the observed increments of a run, unless its floor already includes them. */
  private void addFloor(Entry total, long floorSequence) {
    Entry observed = context == null ? total : context.findTotal(total);
    if (observed != null && observed.getDot().sequence() > floorSequence) {
      add(Counters.createFloorKey(observed), Counters.createFloorValue(observed));
    }
  }

  private void add(byte[] key, byte[] value) {
    add(createEntry(key, value));
  }

  private Entry createEntry(byte[] key, byte[] value) {
    byte[] bytes = value.length == 0 ? key : EntryKey.concatenate(key, value);
    return Entry.wrap(bytes, 0, key.length, value.length, stamp, 0);
  }

  private void add(Entry entry) {
    added.add(entry);
    addedSize += entry.getDataSize();
    // Each entry repeats its path, so a small update could otherwise expand without bound.
    if (addedSize > Math.max(Limits.MAX_RECORD_BYTES, record.getSizeBytes())) {
      throw createSizeError();
    }
  }

  private static CurieException createSizeError() {
    return CurieException.tooLarge(
        "update would grow the record past " + Limits.MAX_RECORD_BYTES + " bytes");
  }

  private static CurieException createTypeError(String operation, int expected, int actual) {
    return new CurieException(
        ErrorCode.TYPE_MISMATCH,
        operation
            + " needs a "
            + getTypeName(expected)
            + ", but the field is a "
            + getTypeName(actual));
  }

  private static String getTypeName(int kind) {
    return switch (kind) {
      case EntryKey.ELEMENT -> "set";
      case EntryKey.COUNTER -> "counter";
      case EntryKey.REGISTER -> "register";
      default -> "map";
    };
  }
}

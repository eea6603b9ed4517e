package io.curie.storage;

import static io.curie.storage.EntryTable.NO_ENTRY;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of consecutive writes to one table: first the deleted ranges, which apply only to
 * older data, then one entry per key. Entries are named by their locations in an {@link
 * EntryTable}.
 */
final class TableBuffer {
  private static final int RANGE_BYTES = 176;
  private static final byte[] NO_BYTES = {};
  private static final ByteBuffer NO_VALUE = ByteBuffer.wrap(NO_BYTES);

  // An entry's state is one of these kinds, plus IS_NEW if older data lacks its key.
  private static final int VALUE = 0;
  private static final int DELETION = 1;
  private static final int DEFERRED = 2;

  /** The entry was canceled, and counts as absent from this buffer. */
  private static final int CANCELED = 3;

  /** The value continues the one in older data. */
  private static final int SUFFIX = 4;

  private static final int KIND_MASK = 7;
  private static final int IS_NEW = 8;

  private record DeferredValue(Supplier<byte[]> encoder, int byteCount) {}

  private final EntryTable entries = new EntryTable();
  private final EntryOrder order = new EntryOrder(entries);
  private final Map<Integer, DeferredValue> deferredValues = new HashMap<>();
  private final RangeSet deletedRanges = new RangeSet();
  private long otherBytes;

  /** Returns the entry of {@code key}, whose {@link KeyHash} is {@code hash}, or NO_ENTRY. */
  int find(byte[] key, long hash) {
    int entry = entries.find(key, hash);
    return entry == NO_ENTRY || getKind(entry) == CANCELED ? NO_ENTRY : entry;
  }

  EntryOrder.Cursor openCursor(KeyRange range, boolean reverse) {
    return order.openCursor(range, reverse);
  }

  /** Visits each key in ascending order, with its value or suffix, or null for a deletion. */
  <E extends Exception> void forEach(Visitor<E> visitor) throws E {
    EntryOrder.Cursor cursor = openCursor(new KeyRange(NO_BYTES, null), false);
    for (int entry = cursor.next(); entry != NO_ENTRY; entry = cursor.next()) {
      visitor.visit(getKey(entry), getValue(entry), isSuffix(entry));
    }
  }

  byte[] getKey(int entry) {
    return entries.copyKey(entry);
  }

  int compareKey(int entry, byte[] key) {
    return entries.compareKey(entry, key);
  }

  boolean isSuffix(int entry) {
    return getKind(entry) == SUFFIX;
  }

  /** Returns false, and does nothing, if this buffer has replaced or deleted the value. */
  boolean tryAppend(byte[] key, ByteBuffer suffix) {
    long hash = KeyHash.compute(key);
    int entry = find(key, hash);
    if (entry == NO_ENTRY ? deletedRanges.contains(key) : !isSuffix(entry)) {
      return false;
    }
    if (entry == NO_ENTRY) {
      order.add(key, entries.put(key, hash, suffix, SUFFIX));
    } else {
      entries.write(entry, key, hash, entries.getValueLength(entry), suffix, SUFFIX);
    }
    return true;
  }

  boolean isDeletion(int entry) {
    return getKind(entry) == DELETION || getKind(entry) == CANCELED;
  }

  /** Returns the value or the suffix, or null for a deletion. */
  byte @Nullable [] getValue(int entry) {
    return switch (getKind(entry)) {
      case VALUE, SUFFIX -> entries.copyValue(entry);
      case DEFERRED -> Objects.requireNonNull(deferredValues.get(entry)).encoder().get();
      default -> null;
    };
  }

  RangeSet getDeletedRanges() {
    return deletedRanges;
  }

  long getSizeBytes() {
    return entries.getSizeBytes() + otherBytes;
  }

  void put(byte[] key, byte[] value, boolean isAbsent) {
    put(key, ByteBuffer.wrap(value), isAbsent);
  }

  void put(byte[] key, ByteBuffer value, boolean isAbsent) {
    write(key, KeyHash.compute(key), value, VALUE, isAbsent);
  }

  void putDeferred(byte[] key, Supplier<byte[]> encoder, int valueBytes, boolean isAbsent) {
    int entry = write(key, KeyHash.compute(key), NO_VALUE, DEFERRED, isAbsent);
    deferredValues.put(entry, new DeferredValue(encoder, valueBytes));
    otherBytes += valueBytes;
  }

  void delete(byte[] key) {
    long hash = KeyHash.compute(key);
    int entry = find(key, hash);
    if (entry != NO_ENTRY && (entries.getState(entry) & IS_NEW) != 0) {
      cancel(entry);
    } else {
      write(key, hash, NO_VALUE, DELETION, false);
    }
  }

  void deleteRange(KeyRange range) {
    EntryOrder.Cursor cursor = openCursor(range, false);
    for (int entry = cursor.next(); entry != NO_ENTRY; entry = cursor.next()) {
      cancel(entry);
    }
    deletedRanges.add(range);
    otherBytes += RANGE_BYTES;
  }

  /** Applies the writes of {@code newer}, which stays unchanged. */
  void addAll(TableBuffer newer) {
    addRange(newer, new KeyRange(NO_BYTES, null));
  }

  /** Returns about the size of a copy of the entries in {@code range}. */
  long measureRange(KeyRange range) {
    long sizeBytes = 0;
    EntryOrder.Cursor cursor = openCursor(range, false);
    for (int entry = cursor.next(); entry != NO_ENTRY; entry = cursor.next()) {
      DeferredValue deferred = deferredValues.get(entry);
      sizeBytes += Slab.HEADER_BYTES + getKey(entry).length;
      sizeBytes += deferred == null ? entries.getValueLength(entry) : deferred.byteCount();
    }
    return sizeBytes;
  }

  /** Like {@link #addAll}, for the writes in the non-empty {@code range}. */
  void addRange(TableBuffer newer, KeyRange range) {
    newer.deletedRanges.listOverlapping(range).forEach(this::deleteRange);
    EntryOrder.Cursor cursor = newer.openCursor(range, false);
    for (int entry = cursor.next(); entry != NO_ENTRY; entry = cursor.next()) {
      byte[] key = newer.getKey(entry);
      byte[] value = newer.entries.copyValue(entry);
      boolean isAbsent = (newer.entries.getState(entry) & IS_NEW) != 0;
      switch (newer.getKind(entry)) {
        case VALUE -> put(key, value, isAbsent);
        case SUFFIX -> append(key, value);
        case DEFERRED -> {
          DeferredValue deferred = Objects.requireNonNull(newer.deferredValues.get(entry));
          putDeferred(key, deferred.encoder(), deferred.byteCount(), isAbsent);
        }
        default -> delete(key);
      }
    }
  }

  private void append(byte[] key, byte[] suffix) {
    if (!tryAppend(key, ByteBuffer.wrap(suffix))) {
      int entry = find(key, KeyHash.compute(key));
      byte[] value = entry == NO_ENTRY ? null : getValue(entry);
      put(key, value == null ? suffix : StoreKeys.concatenate(value, suffix), false);
    }
  }

  private int write(byte[] key, long hash, ByteBuffer value, int kind, boolean isAbsent) {
    int previous = find(key, hash);
    if (previous == NO_ENTRY) {
      int entry = entries.put(key, hash, value, kind | (isAbsent ? IS_NEW : 0));
      order.add(key, entry);
      return entry;
    }
    releaseDeferredValue(previous);
    return entries.write(
        previous, key, hash, 0, value, kind | (entries.getState(previous) & IS_NEW));
  }

  private void cancel(int entry) {
    releaseDeferredValue(entry);
    entries.setState(entry, CANCELED);
    order.remove(getKey(entry));
  }

  private void releaseDeferredValue(int entry) {
    if (getKind(entry) == DEFERRED) {
      otherBytes -= Objects.requireNonNull(deferredValues.remove(entry)).byteCount();
      entries.setState(entry, DELETION | (entries.getState(entry) & IS_NEW));
    }
  }

  private int getKind(int entry) {
    return entries.getState(entry) & KIND_MASK;
  }

  /** Receives the entries of a buffer. */
  interface Visitor<E extends Exception> {
    void visit(byte[] key, byte @Nullable [] value, boolean isSuffix) throws E;
  }
}

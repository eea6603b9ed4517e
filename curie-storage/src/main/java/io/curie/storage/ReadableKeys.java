package io.curie.storage;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the keys of a store that has bad blocks, without those that the blocks hold or hide. */
public record ReadableKeys(StoreReader reader, StoreTable table) {
  /** A search for the end of a bad block compares this many bytes beyond its start key. */
  private static final int EXTRA_KEY_BYTES = 64;

  /** Returns the first {@code limit} readable keys of {@code range}; fewer only at its end. */
  public List<byte[]> listKeys(KeyRange range, int limit) {
    List<byte[]> keys = new ArrayList<>();
    byte[] from = range.from();
    while (from != null && keys.size() < limit) {
      try (StoreCursor cursor = reader.openCursor(table, from, range.toExclusive(), false)) {
        while (keys.size() < limit && cursor.next()) {
          keys.add(cursor.getKey());
          from = StoreKeys.getSuccessor(keys.getLast());
        }
        return keys;
      } catch (StoreCorruptedException | UnreadableFileException _) {
        from = findReadableStart(new KeyRange(from, range.toExclusive()));
      }
    }
    return keys;
  }

  /**
   * Returns the start of a readable part of {@code range} after its own, or null. It treats keys as
   * numbers, doubles its step until a read succeeds, and then bisects the last step.
   */
  private byte @Nullable [] findReadableStart(KeyRange range) {
    int length = range.from().length + EXTRA_KEY_BYTES;
    var failed = new BigInteger(1, Arrays.copyOf(range.from(), length));
    BigInteger step = BigInteger.ONE;
    while (!canStartAt(failed.add(step), length, range)) {
      failed = failed.add(step);
      step = step.shiftLeft(1);
    }
    for (step = step.shiftRight(1); step.signum() > 0; step = step.shiftRight(1)) {
      if (!canStartAt(failed.add(step), length, range)) {
        failed = failed.add(step);
      }
    }
    return encodeKey(failed.add(BigInteger.ONE), length, range);
  }

  private boolean canStartAt(BigInteger number, int length, KeyRange range) {
    byte[] key = encodeKey(number, length, range);
    if (key != null) {
      try (StoreCursor cursor = reader.openCursor(table, key, range.toExclusive(), false)) {
        cursor.next();
      } catch (StoreCorruptedException | UnreadableFileException _) {
        return false;
      }
    }
    return true;
  }

  /** Returns null if the key follows {@code range}. */
  private static byte @Nullable [] encodeKey(BigInteger number, int length, KeyRange range) {
    if (number.bitLength() > length * Byte.SIZE) {
      return null;
    }
    // The extra bit keeps the leading zeros.
    byte[] key = Arrays.copyOfRange(number.setBit(length * Byte.SIZE).toByteArray(), 1, length + 1);
    return range.contains(key) ? key : null;
  }
}

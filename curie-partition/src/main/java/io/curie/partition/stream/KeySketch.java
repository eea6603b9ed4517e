package io.curie.partition.stream;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import com.dynatrace.hash4j.hashing.Hashing;
import io.curie.crdt.RecordKey;

/** Estimates the number of distinct keys in 256 bytes, with a standard error of 5%. */
public final class KeySketch {
  private static final int PRECISION = 8;

  private final UltraLogLog registers;

  public KeySketch() {
    registers = UltraLogLog.create(PRECISION);
  }

  /** Opens the result of {@link #toBytes}. */
  public KeySketch(byte[] bytes) {
    registers = UltraLogLog.wrap(bytes);
  }

  public void add(RecordKey key) {
    registers.add(Hashing.komihash5_0().hashBytesToLong(key.toBytes()));
  }

  public boolean isEmpty() {
    return registers.isEmpty();
  }

  public double estimateKeyCount() {
    return isEmpty() ? 0 : registers.getDistinctCountEstimate();
  }

  public byte[] toBytes() {
    return registers.getState();
  }
}

package io.curie.storage;

/** Bounds one step of a long task on the store's thread to about a millisecond. */
final class StepBudget {
  private static final int ROW_COST_BYTES = 8 << 10;

  private long remainingBytes = 1 << 20;

  boolean isExhausted() {
    return remainingBytes <= 0;
  }

  /** Accounts for processing one row of {@code sizeBytes}. */
  void chargeRow(int sizeBytes) {
    remainingBytes -= ROW_COST_BYTES + sizeBytes;
  }
}

package io.curie.records;

import io.curie.storage.Store;
import java.util.function.BooleanSupplier;

/** Bounds one step of a long task on the store's thread to about a millisecond. */
final class StepBudget {
  private static final int ROW_COST_BYTES = 8 << 10;
  private static final int POSTING_COST_BYTES = 128;

  static final int DEFAULT_BYTES = 1 << 20;

  private long remainingBytes = DEFAULT_BYTES;
  private BooleanSupplier hasWriteBudget = () -> true;

  /** Returns a budget of 32 small rows, for work that requests should not notice. */
  static StepBudget createSmall() {
    var budget = new StepBudget();
    budget.remainingBytes = DEFAULT_BYTES / 4;
    return budget;
  }

  /** Like {@link #createSmall}, and also bounds the step's writes to {@code store}. */
  static StepBudget createForWrites(Store store) {
    StepBudget budget = createSmall();
    budget.hasWriteBudget = store.createWriteBudget(DEFAULT_BYTES);
    return budget;
  }

  long getRemainingBytes() {
    return remainingBytes;
  }

  boolean isExhausted() {
    return remainingBytes <= 0 || !hasWriteBudget.getAsBoolean();
  }

  /** Accounts for decoding and examining one posting. */
  void chargePosting() {
    chargePostings(1);
  }

  /** Accounts for decoding and parsing a value of a term. */
  void chargeValueTest() {
    chargePostings(8);
  }

  void chargePostings(long postingCount) {
    remainingBytes -= postingCount * POSTING_COST_BYTES;
  }

  /** Accounts for creating and finding keys of {@code keyBytes}. */
  void chargeSeek(int keyBytes) {
    remainingBytes -= POSTING_COST_BYTES + keyBytes;
  }

  /** Accounts for processing one row of {@code sizeBytes}. */
  void chargeRow(int sizeBytes) {
    remainingBytes -= ROW_COST_BYTES + sizeBytes;
  }
}

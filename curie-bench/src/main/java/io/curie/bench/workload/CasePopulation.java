package io.curie.bench.workload;

import io.curie.bench.run.ProcessSlot;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Which cases exist, their statuses, and which are active. Thread-safe. It only steers the choice
 * of operations: a race between threads costs at most an access to a deleted case.
 *
 * <p>Several processes have one joint distribution. All access the cases of the first ranks, whose
 * ids are their ranks. Each other case and rank belongs to one process, which can therefore check
 * it. A process that draws another's rank takes its own adjacent one, which is about as frequent.
 */
final class CasePopulation {
  static final int OPEN = 1;
  static final int STATUS_COUNT = 4;

  private static final int DELETED = 0;
  private static final double KEY_EXPONENT = 0.99;
  private static final int RECORDS_PER_ACTIVE_CASE = 10;
  private static final int UNIFORM_ACCESS_PERCENT = 10;
  private static final int ACCESSES_PER_REPLACEMENT = 20;
  private static final int MAX_SHARED_COUNT = 256;
  private static final int MAX_DRAWS = 64;
  private static final int CHUNK_BITS = 16;

  private final AtomicReferenceArray<byte[]> statusChunks =
      new AtomicReferenceArray<>(1 << (Integer.SIZE - 1 - CHUNK_BITS));
  private final ProcessSlot process;
  private final int sharedCount;
  private final AtomicInteger ownedCount;

  /** The cases at this process's own ranks. */
  private final AtomicIntegerArray activeCases;

  private final Zipf ranks;

  /**
   * Creates a population whose first {@code initialCount} cases the processes are going to write.
   */
  CasePopulation(int initialCount, ProcessSlot process, RandomGenerator random) {
    this.process = process;
    ownedCount = new AtomicInteger(process.countOwnedNumbers(initialCount));
    int activeCount = Math.ceilDiv(initialCount, RECORDS_PER_ACTIVE_CASE);
    sharedCount = process.isAlone() ? 0 : Math.min(MAX_SHARED_COUNT, activeCount / 2);
    activeCases = new AtomicIntegerArray(Math.ceilDiv(activeCount - sharedCount, process.count()));
    for (int index = 0; index < activeCases.length(); index++) {
      activeCases.set(index, drawExclusiveId(random));
    }
    ranks = new Zipf(activeCount, KEY_EXPONENT);
  }

  /** Adds the cases below {@code idLimit}, which exist already. Their statuses are guesses. */
  void addExistingCases(int idLimit, RandomGenerator random) {
    ownedCount.set(process.countOwnedNumbers(idLimit));
    IntStream.concat(
            IntStream.range(0, sharedCount),
            IntStream.range(0, ownedCount.get()).map(process::getOwnedNumber))
        .forEach(id -> drawInitialStatus(id, random));
  }

  /** Returns the cases that now have the first {@code count} ranks. */
  IntStream streamBusiestCases(int count) {
    return IntStream.range(0, Math.min(count, activeCases.length())).map(activeCases::get);
  }

  int allocateCase() {
    return process.getOwnedNumber(ownedCount.getAndIncrement());
  }

  boolean isShared(int id) {
    return id < sharedCount;
  }

  boolean isExclusive(int id) {
    return !isShared(id) && process.ownsNumber(id);
  }

  /** Draws the case of a read or an edit, and lets the active set drift. */
  int drawCase(boolean isUniform, RandomGenerator random) {
    if (isUniform || random.nextInt(100) < UNIFORM_ACCESS_PERCENT) {
      return drawAnyCase(random);
    }
    if (random.nextInt(ACCESSES_PER_REPLACEMENT) == 0) {
      activeCases.set(random.nextInt(activeCases.length()), drawAnyCase(random));
    }
    int rank = ranks.drawRank(random);
    if (isShared(rank)) {
      return rank;
    }
    int index = (rank - sharedCount) / process.count();
    if (getStatus(activeCases.get(index)) == DELETED) {
      activeCases.set(index, drawAnyCase(random));
    }
    return activeCases.get(index);
  }

  /** Draws a case uniformly and marks it deleted. */
  int drawDeletedCase(RandomGenerator random) {
    int id = drawAnyCase(random);
    setStatus(id, DELETED);
    return id;
  }

  /** Gives a new case its status: open with probability 0.2. */
  int drawInitialStatus(int id, RandomGenerator random) {
    return setStatus(
        id, random.nextInt(5) == 0 ? OPEN : random.nextInt(OPEN + 1, STATUS_COUNT + 1));
  }

  /** Gives a case a different status. Reopening a quarter of the others keeps 20% open. */
  int drawNextStatus(int id, RandomGenerator random) {
    int current = getStatus(id);
    int next = current != OPEN && random.nextInt(4) == 0 ? OPEN : current;
    while (next == current) {
      next = random.nextInt(OPEN + 1, STATUS_COUNT + 1);
    }
    return setStatus(id, next);
  }

  private int drawAnyCase(RandomGenerator random) {
    int id = drawExclusiveId(random);
    for (int draw = 1; draw < MAX_DRAWS && getStatus(id) == DELETED; draw++) {
      id = drawExclusiveId(random);
    }
    return id;
  }

  private int drawExclusiveId(RandomGenerator random) {
    return process.getOwnedNumber(
        random.nextInt(process.countOwnedNumbers(sharedCount), ownedCount.get()));
  }

  private int getStatus(int id) {
    int slot = getSlot(id);
    return getChunk(slot)[slot % (1 << CHUNK_BITS)];
  }

  private int setStatus(int id, int status) {
    int slot = getSlot(id);
    getChunk(slot)[slot % (1 << CHUNK_BITS)] = (byte) status;
    return status;
  }

  /** Numbers the cases that this process accesses densely, so that it stores no others. */
  private int getSlot(int id) {
    return isShared(id) ? id : sharedCount + id / process.count();
  }

  private byte[] getChunk(int slot) {
    int index = slot >> CHUNK_BITS;
    if (statusChunks.get(index) == null) {
      statusChunks.compareAndSet(index, null, new byte[1 << CHUNK_BITS]);
    }
    return statusChunks.get(index);
  }
}

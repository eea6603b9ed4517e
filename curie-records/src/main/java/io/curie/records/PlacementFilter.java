package io.curie.records;

import com.google.common.hash.Hashing;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Hashes of the terms under which one partition's {@link MovedKeys} are listed, from a sequential
 * scan of its history. A page can thus pass their other postings without a search, which reads the
 * record and a block for each of its changes. It is valid after each step of the scan.
 */
final class PlacementFilter {
  /** Scanning this many takes about as long as one search. */
  private static final int STEP_CHANGE_COUNT = 512;

  private static final short EMPTY_SLOT = 0;

  /** Only a search can find the key's term. The hashes of terms are odd. */
  private static final short UNKNOWN_TERM = 2;

  private final IndexReader reader;
  private final TermSavepoint savepoint;
  private final int repetitionFlags;

  /** Oldest first. */
  private final Queue<BlockRange> remainingRanges;

  private int nextBlockIndex;

  /** A later entry of the catch-up may cancel a removal that the scan has seen. */
  private boolean isWithinCatchUp;

  /** The scan has continued to the end of a catch-up only for the keys that it already had. */
  private boolean hasOmittedKeys;

  private long[] keyHashes = new long[2];
  private short[] termHashes = new short[2];
  private int keyCount;

  PlacementFilter(IndexReader reader, boolean reverse, HistoryReader history) {
    this.reader = reader;
    savepoint = history.getSavepoint();
    repetitionFlags = reader.getRepetitionFlags(reverse);
    remainingRanges = new ArrayDeque<>(history.getRanges());
    nextBlockIndex = remainingRanges.element().getFirstNeededIndex();
  }

  /** Returns true only if the posting's key has moved, and is not listed under its term. */
  boolean excludesPosting(Posting posting) {
    short termHash = termHashes[findSlot(hashKey(posting.copyKeySuffix()))];
    return !isWithinCatchUp && (termHash & 1) == 1 && termHash != hashTerm(posting);
  }

  /**
   * Continues the scan, unless that may take much more than {@code freeBytes}.
   *
   * @return by how many bytes this filter has grown
   */
  long scanStep(long freeBytes, StepBudget budget) {
    long oldBytes = getSizeBytes();
    boolean isFull = oldBytes > freeBytes && !hasCapacity(keyCount + STEP_CHANGE_COUNT);
    hasOmittedKeys |= isFull && isWithinCatchUp;
    int changeCount = 0;
    while (changeCount < STEP_CHANGE_COUNT
        && !remainingRanges.isEmpty()
        && (isWithinCatchUp || !(isFull || hasOmittedKeys))) {
      changeCount += scanBlock(budget);
    }
    return getSizeBytes() - oldBytes;
  }

  /** Returns the number of the block's entries. */
  private int scanBlock(StepBudget budget) {
    BlockRange range = remainingRanges.element();
    byte[] block = range.findBlock(nextBlockIndex++, budget);
    if (nextBlockIndex == range.getBlockCount()) {
      remainingRanges.remove();
      nextBlockIndex = 0;
    }
    ChangeExtent catchUp = range.getCatchUp();
    isWithinCatchUp =
        catchUp != null
            && !remainingRanges.isEmpty()
            && catchUp.equals(remainingRanges.element().getCatchUp());
    if (block == null) {
      return 0;
    }
    int entryCount = 0;
    for (var entry = new ChangeBlock(block); entry.nextEntry(); entryCount++) {
      var change = new TermChange(range.getPosition(entry), entry.readPostings());
      budget.chargePostings(change.postings().size());
      if (savepoint.precedes(change.position())) {
        addChange(hashKey(entry.copyKeySuffix()), change);
      }
    }
    return entryCount;
  }

  private boolean hasCapacity(int count) {
    return 4L * count <= 3L * keyHashes.length;
  }

  private long getSizeBytes() {
    return (long) keyHashes.length * (Long.BYTES + Short.BYTES);
  }

  /** The removals of a key's first change after the savepoint are postings that it had at that. */
  private void addChange(long keyHash, TermChange change) {
    short known = termHashes[findSlot(keyHash)];
    if (known == EMPTY_SLOT && hasOmittedKeys) {
      return;
    }
    if (known == hashPosition(change.position()) || cancelsRemoval(change)) {
      putTermHash(keyHash, UNKNOWN_TERM);
    } else if (known == EMPTY_SLOT || isPositionHash(known)) {
      // A write before the savepoint may follow the merge of its admission.
      boolean isFirstChange = change.position() > savepoint.position();
      short termHash = isFirstChange ? findTermHash(change) : UNKNOWN_TERM;
      if (termHash != EMPTY_SLOT) {
        putTermHash(keyHash, termHash);
      }
    }
  }

  private static boolean cancelsRemoval(TermChange change) {
    for (Posting posting : change.postings()) {
      if (posting.isRemoval() && (posting.flags() & Posting.PENDING_REMOVAL) != 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * If the version before {@code change} certainly did not match, returns {@link #EMPTY_SLOT}, or
   * {@link #hashPosition} if the next one may.
   */
  private short findTermHash(TermChange change) {
    for (Posting stored : change.postings()) {
      boolean isPending = stored.hasTag() && !stored.isRemoval();
      Posting posting = isPending ? stored.toPublishedChange() : stored;
      if (!removesDisplayedTerm(posting)) {
        continue;
      }
      boolean isMatch = reader.getQuery().containsTerm(posting.key());
      if (isMatch && (posting.flags() & repetitionFlags) == 0) {
        return hashTerm(posting);
      }
      if (!isMatch && posting.flags() == Posting.REMOVAL && !reader.includesConflicts()) {
        // It was the version's only term.
        return change.postings().stream().anyMatch(reader::mayMatch)
            ? hashPosition(change.position())
            : EMPTY_SLOT;
      }
    }
    return UNKNOWN_TERM;
  }

  private static boolean removesDisplayedTerm(Posting posting) {
    return (posting.flags() & (Posting.REMOVAL | Posting.OVERFLOW | Posting.TAGS))
            == Posting.REMOVAL
        && !ConflictPostings.isConflictPosting(posting)
        && !OverflowValues.isEntry(posting);
  }

  private void putTermHash(long keyHash, short termHash) {
    int slot = findSlot(keyHash);
    boolean isNewKey = termHashes[slot] == EMPTY_SLOT;
    keyHashes[slot] = keyHash;
    termHashes[slot] = termHash;
    if (isNewKey && !hasCapacity(++keyCount)) {
      growTable();
    }
  }

  private void growTable() {
    long[] oldKeyHashes = keyHashes;
    short[] oldTermHashes = termHashes;
    keyHashes = new long[2 * oldKeyHashes.length];
    termHashes = new short[keyHashes.length];
    keyCount = 0;
    for (int slot = 0; slot < oldKeyHashes.length; slot++) {
      if (oldTermHashes[slot] != EMPTY_SLOT) {
        putTermHash(oldKeyHashes[slot], oldTermHashes[slot]);
      }
    }
  }

  private int findSlot(long keyHash) {
    int mask = keyHashes.length - 1;
    int slot = (int) keyHash & mask;
    while (termHashes[slot] != EMPTY_SLOT && keyHashes[slot] != keyHash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private static long hashKey(byte[] keySuffix) {
    return Hashing.sipHash24().hashBytes(keySuffix).asLong();
  }

  /**
   * Marks a key that has not matched before {@code position}. Another change at that position would
   * remove the terms of a version that does not count. The result is negative and even.
   */
  private static short hashPosition(long position) {
    return (short) (Short.MIN_VALUE | (position << 1));
  }

  private static boolean isPositionHash(short hash) {
    return hash < 0 && (hash & 1) == 0;
  }

  private static short hashTerm(Posting posting) {
    int hash =
        Hashing.farmHashFingerprint64().hashBytes(posting.key(), 0, posting.termLength()).asInt();
    return (short) (hash | 1);
  }
}

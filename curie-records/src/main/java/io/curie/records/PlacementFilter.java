package io.curie.records;

import com.google.common.hash.Hashing;
import io.curie.crdt.RecordKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Hashes of the terms under which one partition's {@link MovedKeys} are listed, from a sequential
 * scan of its history. A page can thus pass their other postings without a search, which takes a
 * seek in each segment. It is valid after each step of the scan.
 */
final class PlacementFilter {
  /** Scanning this many takes about as long as one search. */
  private static final int STEP_CHANGE_COUNT = 512;

  private static final short EMPTY_SLOT = 0;

  /** Only a search can find the key's term. The hashes of terms are odd. */
  private static final short UNKNOWN_TERM = 2;

  private final IndexReader reader;
  private final TermBaseline baseline;
  private final int repetitionFlags;

  /** Oldest first. */
  private final Queue<TermSegment> remainingSegments;

  private @Nullable TermChange nextChange;
  private int stepChangeCount;
  private long[] keyHashes = new long[2];
  private short[] termHashes = new short[2];
  private int keyCount;

  /** {@code segments} start with the newest. */
  PlacementFilter(
      IndexReader reader, boolean reverse, TermBaseline baseline, List<TermSegment> segments) {
    this.reader = reader;
    this.baseline = baseline;
    repetitionFlags = reader.getRepetitionFlags(reverse);
    remainingSegments = new ArrayDeque<>(segments.reversed());
  }

  /** Returns true only if {@code key} has moved, and is not listed under the posting's term. */
  boolean excludesPosting(RecordKey key, Posting posting) {
    short termHash = keyCount == 0 ? EMPTY_SLOT : termHashes[findSlot(hashKey(key))];
    return termHash != EMPTY_SLOT && termHash != UNKNOWN_TERM && termHash != hashTerm(posting);
  }

  /**
   * Continues the scan, unless that may take much more than {@code freeBytes}.
   *
   * @return by how many bytes this filter has grown
   */
  long scanStep(long freeBytes, StepBudget budget) {
    TermSegment segment = remainingSegments.peek();
    long oldBytes = getSizeBytes();
    if (segment == null || (oldBytes > freeBytes && !hasCapacity(keyCount + STEP_CHANGE_COUNT))) {
      return 0;
    }
    TermChange from = nextChange;
    nextChange = null;
    stepChangeCount = 0;
    List<TermChange> group = new ArrayList<>();
    boolean isComplete =
        segment.visitAllChanges(
            reader.getView().store(),
            reader.getLayout().getFingerprint(),
            from,
            change -> visitChange(segment, change, group, budget));
    if (isComplete) {
      addGroup(remainingSegments.remove(), group);
    }
    return getSizeBytes() - oldBytes;
  }

  private boolean hasCapacity(int count) {
    return 4L * count <= 3L * keyHashes.length;
  }

  private long getSizeBytes() {
    return (long) keyHashes.length * (Long.BYTES + Short.BYTES);
  }

  /** Collects the changes of one key and position in {@code group}; a step ends between two. */
  private boolean visitChange(
      TermSegment segment, TermChange change, List<TermChange> group, StepBudget budget) {
    if (!group.isEmpty()
        && (group.getFirst().position() != change.position()
            || !Arrays.equals(group.getFirst().storeKey(), change.storeKey()))) {
      addGroup(segment, group);
      group.clear();
      if (stepChangeCount >= STEP_CHANGE_COUNT) {
        nextChange = change;
        return false;
      }
    }
    stepChangeCount++;
    budget.chargePostings(change.postings().size());
    group.add(change);
    return true;
  }

  /** The removals of a key's first change after the baseline are postings that it had at that. */
  private void addGroup(TermSegment segment, List<TermChange> group) {
    if (group.isEmpty() || !baseline.precedes(group.getFirst().position())) {
      return;
    }
    // A write before the baseline may follow the merge of its admission. Several changes of one
    // position are stored in no order, while the rows of a catch-up form one change.
    boolean isFirstChange =
        group.getFirst().position() > baseline.position()
            && (group.size() == 1 || segment.isCatchUp());
    short termHash = isFirstChange ? findTermHash(group) : UNKNOWN_TERM;
    if (termHash != EMPTY_SLOT) {
      putIfAbsent(hashKey(RecordKeys.decode(group.getFirst().storeKey(), 0)), termHash);
    }
  }

  /** Returns {@link #EMPTY_SLOT} if the version before {@code group} certainly did not match. */
  private short findTermHash(List<TermChange> group) {
    for (TermChange change : group) {
      for (Posting posting : change.postings()) {
        if (!removesDisplayedTerm(posting)) {
          continue;
        }
        boolean isMatch = reader.getQuery().containsTerm(posting.key());
        if (isMatch && (posting.flags() & repetitionFlags) == 0) {
          return hashTerm(posting);
        }
        if (!isMatch && posting.flags() == Posting.REMOVAL && !reader.includesConflicts()) {
          return EMPTY_SLOT; // It was the version's only term.
        }
      }
    }
    return UNKNOWN_TERM;
  }

  private static boolean removesDisplayedTerm(Posting posting) {
    return (posting.flags() & (Posting.REMOVAL | Posting.OVERFLOW)) == Posting.REMOVAL
        && !ConflictPostings.isConflictPosting(posting)
        && !OverflowValues.isEntry(posting);
  }

  private void putIfAbsent(long keyHash, short termHash) {
    int slot = findSlot(keyHash);
    if (termHashes[slot] == EMPTY_SLOT) {
      keyHashes[slot] = keyHash;
      termHashes[slot] = termHash;
      if (!hasCapacity(++keyCount)) {
        growTable();
      }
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
        putIfAbsent(oldKeyHashes[slot], oldTermHashes[slot]);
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

  private static long hashKey(RecordKey key) {
    return Hashing.sipHash24().hashBytes(key.toBytes()).asLong();
  }

  private static short hashTerm(Posting posting) {
    int hash =
        Hashing.farmHashFingerprint64().hashBytes(posting.key(), 0, posting.termLength()).asInt();
    return (short) (hash | 1);
  }
}

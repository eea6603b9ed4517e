package io.curie.records;

import static io.curie.records.PlacementTable.EMPTY_SLOT;

import com.google.common.hash.Hashing;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Hashes of the terms under which one partition's {@link MovedKeys} are listed, from a sequential
 * scan of its history. A page can thus pass their other postings without a search, which reads the
 * record and a block for each of its changes. It is valid after each step of the scan.
 */
final class PlacementFilter {
  /** Scanning this many takes about as long as one search. */
  private static final int STEP_CHANGE_COUNT = 512;

  /** Only a search can find the key's term. The hashes of terms are odd. */
  private static final short UNKNOWN_TERM = 2;

  /**
   * The key's changes have added no matching posting that is a first term or precedes the page. If
   * a later change removes such a posting, the key has therefore had it since before those changes.
   */
  private static final short NO_EARLY_ADDITION = 4;

  /** Like {@link #NO_EARLY_ADDITION}, but only for first terms. */
  private static final short NO_FIRST_TERM_ADDITION = 6;

  private final IndexReader reader;
  private final Predicate<Posting> precedesPage;
  private final TermSavepoint savepoint;
  private final int repetitionFlags;

  /** Oldest first. */
  private final Queue<BlockRange> remainingRanges;

  private int nextBlockIndex;

  /** A later entry of the catch-up may cancel a removal that the scan has seen. */
  private boolean isWithinCatchUp;

  /** The scan has continued to the end of a catch-up only for the keys that it already had. */
  private boolean hasOmittedKeys;

  private final PlacementTable table = new PlacementTable();

  PlacementFilter(
      IndexReader reader, boolean reverse, HistoryReader history, Predicate<Posting> precedesPage) {
    this.precedesPage = precedesPage;
    this.reader = reader;
    savepoint = history.getSavepoint();
    repetitionFlags = reader.getRepetitionFlags(reverse);
    remainingRanges = new ArrayDeque<>(history.getRanges());
    nextBlockIndex = remainingRanges.element().getFirstNeededIndex();
  }

  /** Returns true only if the posting's key has moved, and this page does not list it there. */
  boolean excludesPosting(Posting posting) {
    return !isWithinCatchUp && excludesPosting(table, posting);
  }

  /**
   * As above, for the table of a completed page of the same query that started no later. A key's
   * oldest matching version is final, so the table stays valid while the history grows.
   */
  static boolean excludesPosting(PlacementTable table, Posting posting) {
    short termHash = table.getTermHash(hashKey(posting.copyKeySuffix()));
    return (termHash & 1) == 1 && termHash != hashTerm(posting);
  }

  /** Returns null while a later entry of a catch-up may invalidate the table. */
  @Nullable PlacementTable findValidTable() {
    return isWithinCatchUp ? null : table;
  }

  /**
   * Continues the scan, unless that may take much more than {@code freeBytes}.
   *
   * @return by how many bytes this filter has grown
   */
  long scanStep(long freeBytes, StepBudget budget) {
    long oldBytes = table.getSizeBytes();
    boolean isFull = oldBytes > freeBytes && !table.hasCapacity(STEP_CHANGE_COUNT);
    hasOmittedKeys |= isFull && isWithinCatchUp;
    int changeCount = 0;
    while (changeCount < STEP_CHANGE_COUNT
        && !remainingRanges.isEmpty()
        && (isWithinCatchUp || !(isFull || hasOmittedKeys))) {
      changeCount += scanBlock(budget);
    }
    return table.getSizeBytes() - oldBytes;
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

  /** The removals of a key's first change after the savepoint are postings that it had at that. */
  private void addChange(long keyHash, TermChange change) {
    short known = table.getTermHash(keyHash);
    if (known == EMPTY_SLOT && hasOmittedKeys) {
      return;
    }
    if (known == hashPosition(change.position()) || cancelsRemoval(change)) {
      table.putTermHash(keyHash, UNKNOWN_TERM);
    } else if (known != UNKNOWN_TERM && (known & 1) == 0) {
      // A write before the savepoint may follow the merge of its admission.
      boolean isFirstChange = change.position() > savepoint.position();
      short termHash = isFirstChange ? findTermHash(change, known) : UNKNOWN_TERM;
      if (termHash != EMPTY_SLOT) {
        table.putTermHash(keyHash, termHash);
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
   * Returns what {@code change} adds to the {@code known} state of a key whose term is not known
   * yet. For a key that an earlier page has listed, the hash of any term before this page will do.
   */
  private short findTermHash(TermChange change, short known) {
    if (change.postings().stream().noneMatch(reader::mayMatch)) {
      return known;
    }
    boolean isOldestCandidate = known == EMPTY_SLOT || isPositionHash(known);
    boolean addsFirstTerm = false;
    boolean addsEarlyTerm = known == NO_FIRST_TERM_ADDITION;
    for (Posting stored : change.postings()) {
      boolean isPending = stored.hasTag() && !stored.isRemoval();
      Posting posting = isPending ? stored.toPublishedChange() : stored;
      boolean isFirstTerm = (posting.flags() & repetitionFlags) == 0;
      if (!removesDisplayedTerm(posting)) {
        if (!posting.isRemoval() && reader.mayMatch(posting)) {
          addsFirstTerm |= isFirstTerm;
          addsEarlyTerm = addsEarlyTerm || isFirstTerm || precedesPage.test(posting);
        }
      } else if (reader.getQuery().containsTerm(posting.key())) {
        if (isFirstTerm || (known != NO_FIRST_TERM_ADDITION && precedesPage.test(posting))) {
          return hashTerm(posting);
        }
      } else if (isOldestCandidate
          && posting.flags() == Posting.REMOVAL
          && !reader.includesConflicts()) {
        // It was the version's only term.
        return hashPosition(change.position());
      }
    }
    if (addsFirstTerm) {
      return UNKNOWN_TERM;
    }
    return addsEarlyTerm ? NO_FIRST_TERM_ADDITION : NO_EARLY_ADDITION;
  }

  private static boolean removesDisplayedTerm(Posting posting) {
    return (posting.flags() & (Posting.REMOVAL | Posting.OVERFLOW | Posting.TAGS))
            == Posting.REMOVAL
        && !ConflictPostings.isConflictPosting(posting)
        && !OverflowValues.isEntry(posting);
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

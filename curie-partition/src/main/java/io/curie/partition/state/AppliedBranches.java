package io.curie.partition.state;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordKey;
import io.curie.partition.stream.BranchTip;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Names the branch of an applied dot. */
final class AppliedBranches {
  // The columns of lastBranches.
  private static final int ACTOR = 0;
  private static final int FIRST_SEQUENCE = 1;
  private static final int LAST_SEQUENCE = 2;
  private static final int BRANCH_ID = 3;
  private static final int COLUMN_COUNT = 4;

  private static final class CachedHistory {
    final BranchPages pages;

    /** {@link #pages} lack no branch that starts up to this sequence. */
    long validSequence;

    CachedHistory(BranchPages pages) {
      this.pages = pages;
    }
  }

  private final int partition;
  private final int partitionCount;
  private final Function<RecordKey, CrdtRecord> recordReader;
  private final Map<Integer, CachedHistory> historiesByActor = new HashMap<>();

  /** For each actor, dots that are known to be in one branch. Each read asks about several. */
  private long[] lastBranches = {};

  AppliedBranches(int partition, int partitionCount, Function<RecordKey, CrdtRecord> recordReader) {
    this.partition = partition;
    this.partitionCount = partitionCount;
    this.recordReader = recordReader;
  }

  /** Reads the history only for a newer dot than in any earlier call. */
  long findBranchId(Dot dot) {
    int row = findRow(dot.actor());
    if (row < lastBranches.length
        && dot.sequence() >= lastBranches[row + FIRST_SEQUENCE]
        && dot.sequence() <= lastBranches[row + LAST_SEQUENCE]) {
      return lastBranches[row + BRANCH_ID];
    }
    CachedHistory cached = historiesByActor.get(dot.actor());
    BranchPages history =
        cached != null && dot.sequence() <= cached.validSequence ? cached.pages : readHistory(dot);
    return history.findBranchId(dot.sequence());
  }

  /** Reports an admitted delta. Only a write to an internal table can start a branch. */
  void recordAdmitted(RecordKey key, Dot dot) {
    if (key.toBytes()[0] != '_') {
      extendBranch(dot);
    }
  }

  /** Reports the applied delta of a client's write, which starts no branch. */
  void extendBranch(Dot dot) {
    int row = findRow(dot.actor());
    if (row < lastBranches.length && lastBranches[row + LAST_SEQUENCE] == dot.sequence() - 1) {
      lastBranches[row + LAST_SEQUENCE]++;
    }
  }

  /** Returns the length of {@link #lastBranches} if {@code actor} has no row. */
  private int findRow(int actor) {
    int row = 0;
    while (row < lastBranches.length && lastBranches[row + ACTOR] != actor) {
      row += COLUMN_COUNT;
    }
    return row;
  }

  /**
   * Returns whether {@code dot} names another write than in the branch {@code branchId}. A cached
   * history may have branches that the stored one has dropped, so this always reads the latter: all
   * replicas must give the same result at one log position.
   */
  boolean isOtherBranch(Dot dot, long branchId) {
    return BranchTip.areDifferent(readHistory(dot).findBranchId(dot.sequence()), branchId);
  }

  /** Returns whether a dot of {@code context}, all of which are applied, names another write. */
  boolean hasDivergedFrom(ReadContext context, Mutation mutation) {
    return context.listBranches().stream()
        .anyMatch(
            observed ->
                acceptsUnknownBranch(mutation)
                    ? isOtherBranch(observed.dot(), observed.id())
                    : readHistory(observed.dot()).findBranchId(observed.dot().sequence())
                        != observed.id());
  }

  /** Before format version 3, an id that only one side knew counted as a match. */
  private static boolean acceptsUnknownBranch(Mutation mutation) {
    return switch (mutation) {
      case Mutation.Edit edit -> edit.rules() == Mutation.Rules.VERSION_2;
      case Mutation.Delete delete -> delete.rules() == Mutation.Rules.VERSION_2;
      case Mutation.Import _, Mutation.Restricted _, Mutation.Timed _ -> false;
      case Mutation.Recorded _, Mutation.Revert _, Mutation.Copy _, Mutation.CopyHistory _ -> false;
      case Mutation.Erase _, Mutation.Refuse _ -> true;
    };
  }

  /** Returns the key of the page that records the next branch of {@code actor}. */
  RecordKey findNextPageKey(int actor) {
    return refreshHistory(actor).pages.getNextPageKey();
  }

  private BranchPages readHistory(Dot dot) {
    CachedHistory cached = refreshHistory(dot.actor());
    cached.validSequence = Math.max(cached.validSequence, dot.sequence());
    int row = findRow(dot.actor());
    if (row == lastBranches.length) {
      lastBranches = Arrays.copyOf(lastBranches, row + COLUMN_COUNT);
    }
    lastBranches[row + ACTOR] = dot.actor();
    lastBranches[row + FIRST_SEQUENCE] = cached.pages.getLastBranchSequence();
    lastBranches[row + LAST_SEQUENCE] = cached.validSequence;
    lastBranches[row + BRANCH_ID] = cached.pages.findBranchId(Long.MAX_VALUE);
    return cached.pages;
  }

  private CachedHistory refreshHistory(int actor) {
    CachedHistory cached =
        historiesByActor.computeIfAbsent(
            actor, _ -> new CachedHistory(new BranchPages(actor, partition, partitionCount)));
    cached.pages.readPages(recordReader);
    return cached;
  }
}

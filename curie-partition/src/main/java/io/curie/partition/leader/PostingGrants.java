package io.curie.partition.leader;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.RecordKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The postings that one leadership has granted to the owners of their terms. An owner returns them
 * without asking, so a change that may remove one is proposed only after a revocation.
 */
public final class PostingGrants {
  /** Reaches the owners. Each call retries until the owner's majority has confirmed it. */
  public interface Revoker {
    void revokeTerm(int partition, long termHash, Runnable onRevoked);

    void revokeAll(int partition, Runnable onRevoked);
  }

  /** A change to {@code key}, which may affect the indexes that {@code affects} accepts. */
  record Change(RecordKey key, Predicate<IndexTerms> affects) {}

  private static final class Grant {
    final IndexTerms terms;
    final List<RecordKey> keys = new ArrayList<>();
    final List<Runnable> waiters = new ArrayList<>();

    Grant(IndexTerms terms) {
      this.terms = terms;
    }
  }

  private final int partition;
  private final Revoker revoker;
  private final Map<Long, Grant> grants = new HashMap<>();
  private final ListMultimap<RecordKey, Long> hashesByKey = ArrayListMultimap.create();
  private final ListMultimap<RecordKey, Change> runningChanges = ArrayListMultimap.create();
  private final List<Runnable> resetWaiters = new ArrayList<>();

  /** Whether an earlier leader's grants may exist. */
  private boolean needsReset = true;

  PostingGrants(int partition, Revoker revoker) {
    this.partition = partition;
    this.revoker = revoker;
  }

  /** Returns false if a change to one of {@code keys} is already past its revocation. */
  public boolean tryGrant(long termHash, IndexTerms terms, List<RecordKey> keys) {
    Grant grant = grants.computeIfAbsent(termHash, _ -> new Grant(terms));
    if (!resetWaiters.isEmpty()
        || !grant.waiters.isEmpty()
        || keys.stream()
            .flatMap(key -> runningChanges.get(key).stream())
            .anyMatch(change -> change.affects().test(terms))) {
      return false;
    }
    for (RecordKey key : keys) {
      if (!hashesByKey.containsEntry(key, termHash)) {
        hashesByKey.put(key, termHash);
        grant.keys.add(key);
      }
    }
    return true;
  }

  /** Makes the next change revoke everything, as the rows of a catch-up require. */
  void requireReset() {
    needsReset |= !grants.isEmpty();
    grants.clear();
    hashesByKey.clear();
  }

  /** Runs {@code action} once no grant covers {@code changes}. {@link #endChanges} must follow. */
  void startChanges(List<Change> changes, Runnable action) {
    int[] pendingCount = {1};
    Runnable countDown =
        () -> {
          if (--pendingCount[0] == 0) {
            action.run();
          }
        };
    if (needsReset) {
      pendingCount[0]++;
      resetWaiters.add(countDown);
      if (resetWaiters.size() == 1) {
        revoker.revokeAll(
            partition,
            () -> {
              needsReset = false;
              runWaiters(resetWaiters);
            });
      }
    }
    for (Change change : changes) {
      runningChanges.put(change.key(), change);
      for (long hash : List.copyOf(hashesByKey.get(change.key()))) {
        Grant grant = grants.get(hash);
        if (grant != null && change.affects().test(grant.terms)) {
          pendingCount[0]++;
          revoke(hash, grant, countDown);
        }
      }
    }
    countDown.run();
  }

  void endChanges(List<Change> changes) {
    changes.forEach(change -> runningChanges.remove(change.key(), change));
  }

  private void revoke(long hash, Grant grant, Runnable onRevoked) {
    grant.waiters.add(onRevoked);
    if (grant.waiters.size() == 1) {
      revoker.revokeTerm(
          partition,
          hash,
          () -> {
            if (grants.remove(hash, grant)) {
              grant.keys.forEach(key -> hashesByKey.remove(key, hash));
            }
            runWaiters(grant.waiters);
          });
    }
  }

  private static void runWaiters(List<Runnable> waiters) {
    List<Runnable> ready = List.copyOf(waiters);
    waiters.clear();
    ready.forEach(Runnable::run);
  }
}

package io.curie.partition.propose;

import io.curie.crdt.RecordKey;
import io.curie.partition.state.BatchIntent;
import io.curie.partition.state.BatchTable;
import io.curie.partition.state.WriteId;
import io.curie.runtime.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders the batches and held multi-gets that compete for the keys of one leadership, the oldest
 * first. It decides only who goes next; the intents' locks and the holds keep the answers right.
 *
 * <p>A request waits only for older ones, or for a batch that is already preparing. A preparing
 * batch holds the epoch and other partitions' locks, so it waits only for a few older batches that
 * are preparing too. Otherwise it fails, and its retry first <em>claims</em> its keys in all
 * partitions, which needs neither the epoch nor the log. So there is no deadlock and no starvation.
 *
 * <p>The next batch may follow a commit into the log at once, so that both share a sync. The single
 * writes that have waited go between the two.
 */
public final class BatchQueue {
  /** More would delay the site's next epoch. Fewer would make each batch wait for an epoch. */
  private static final int MAX_PREDECESSOR_COUNT = 7;

  private static final Duration CLAIM_WAIT = Duration.ofMillis(250);

  /** After this wait, a multi-get asks again with a priority before that of all batches. */
  private static final Duration READ_WAIT = Duration.ofMillis(300);

  /** The longest wait of a prepare, or of a multi-get with that priority. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  /** Ends the claim of a failed home. A waiting one repeats its claim after {@link #CLAIM_WAIT}. */
  private static final Duration CLAIM_TIMEOUT = Duration.ofMillis(800);

  private enum Kind {
    CLAIM,
    READ,
    PREPARE
  }

  private static final class Entry {
    final Kind kind;
    final List<RecordKey> keys;
    final @Nullable WriteId attempt;

    /** Null once it has run. */
    @Nullable Consumer<Boolean> callback;

    Entry(Kind kind, List<RecordKey> keys, @Nullable WriteId attempt, Consumer<Boolean> callback) {
      this.kind = kind;
      this.keys = keys;
      this.attempt = attempt;
      this.callback = callback;
    }

    void complete(boolean isNext) {
      Consumer<Boolean> pending = callback;
      callback = null;
      if (pending != null) {
        pending.accept(isNext);
      }
    }
  }

  private record WaitingWrite(RecordKey key, Runnable retry) {}

  private final Scheduler scheduler;
  private final BatchTable table;
  private final WriteHolds holds;
  private final LockWaiters lockWaiters;
  private final Runnable update;
  private final NavigableMap<Long, Entry> entries = new TreeMap<>();

  /** The entries of each key, by priority. */
  private final Map<RecordKey, NavigableMap<Long, Entry>> entriesByKey = new HashMap<>();

  private final Set<WriteId> awaitedLocks = new HashSet<>();
  private final Set<WriteId> committingAttempts = new HashSet<>();
  private final Set<WaitingWrite> waitingWrites = new LinkedHashSet<>();
  private boolean isClosed;

  BatchQueue(Scheduler scheduler, BatchTable table, WriteHolds holds, LockWaiters lockWaiters) {
    this.scheduler = scheduler;
    this.table = table;
    this.holds = holds;
    this.lockWaiters = lockWaiters;
    update = scheduler.createTrigger(this::startNextEntries);
    holds.setReleaseListener(this::scheduleUpdate);
  }

  /**
   * Keeps younger requests from {@code keys}, and ends their holds. The result is true once the
   * batch may prepare, or false if it must claim them again. A claim of no key ends the earlier
   * one.
   */
  public void claimKeys(long priority, List<RecordKey> keys, Consumer<Boolean> callback) {
    if (keys.isEmpty()) {
      removeEntry(priority, entry -> entry.kind == Kind.CLAIM);
      callback.accept(true);
      return;
    }
    var claim = new Entry(Kind.CLAIM, keys, null, callback);
    addEntry(priority, claim);
    holds.releaseYoungerHolds(priority, keys);
    update.run();
    scheduler.schedule(CLAIM_WAIT, () -> claim.complete(false));
    scheduler.schedule(CLAIM_TIMEOUT, () -> removeEntry(priority, claim::equals));
  }

  /** Calls back with true once a multi-get may hold {@code keys}, or with false after a timeout. */
  public void awaitReadTurn(long priority, List<RecordKey> keys, Consumer<Boolean> callback) {
    if (mayRead(priority, keys)) {
      callback.accept(true);
    } else {
      var read = new Entry(Kind.READ, keys, null, callback);
      addEntry(priority, read);
      scheduler.schedule(
          priority < 0 ? MAX_WAIT : READ_WAIT, () -> removeEntry(priority, read::equals));
    }
  }

  /**
   * Calls back with true once {@code intent} is next for its keys, or with false if it must not
   * wait for that. Later ones wait until {@link #removePrepare}.
   */
  void awaitPrepareTurn(BatchIntent intent, Consumer<Boolean> callback) {
    long priority = intent.priority();
    var prepare = new Entry(Kind.PREPARE, intent.listKeys(), intent.attempt(), callback);
    if (table.hasIntent(intent.attempt())) {
      callback.accept(true); // An earlier leader has prepared it.
    } else if (!mayPrepare(priority, prepare.keys)) {
      callback.accept(false);
    } else if (intent.isWholeBatch() && isNext(priority, prepare)) {
      // It takes no lock, so nothing has to wait for its result.
      removeEntry(priority, entry -> entry.kind == Kind.CLAIM);
      callback.accept(true);
    } else {
      addEntry(priority, prepare);
      if (isNext(priority, prepare)) {
        prepare.complete(true);
      } else {
        update.run();
        scheduler.schedule(
            MAX_WAIT,
            () -> removeEntry(priority, each -> each.equals(prepare) && each.callback != null));
      }
    }
  }

  /** Runs {@code retry} once a write would find {@code key} unlocked, or after a timeout. */
  public void awaitWriteTurn(RecordKey key, Runnable retry) {
    var write = new WaitingWrite(key, retry);
    waitingWrites.add(write);
    scheduleUpdate();
    scheduler.schedule(MAX_WAIT, () -> retryWrite(write));
  }

  /** Records that all later proposals follow the commit of {@code attempt}. */
  void startCommit(WriteId attempt) {
    committingAttempts.add(attempt);
    scheduleUpdate();
  }

  /** Records the end of that commit. If it has failed, its lock refuses the proposals after it. */
  void endCommit(WriteId attempt) {
    committingAttempts.remove(attempt);
  }

  /** Ends the turn of {@code attempt}, or its wait. */
  void removePrepare(long priority, WriteId attempt) {
    removeEntry(priority, entry -> attempt.equals(entry.attempt));
  }

  /** A later entry ends by its timeout, because the locks may belong to a replaced state. */
  void close() {
    isClosed = true;
    List.copyOf(entries.keySet()).forEach(priority -> removeEntry(priority, _ -> true));
    List.copyOf(waitingWrites).forEach(this::retryWrite);
  }

  private void retryWrite(WaitingWrite write) {
    if (waitingWrites.remove(write)) {
      write.retry().run();
    }
  }

  private void addEntry(long priority, Entry entry) {
    removeEntry(priority, _ -> true);
    entries.put(priority, entry);
    for (RecordKey key : entry.keys) {
      entriesByKey.computeIfAbsent(key, _ -> new TreeMap<>()).put(priority, entry);
    }
  }

  private void removeEntry(long priority, Predicate<Entry> filter) {
    Entry entry = entries.get(priority);
    if (entry == null || !filter.test(entry)) {
      return;
    }
    entries.remove(priority);
    for (RecordKey key : entry.keys) {
      entriesByKey.computeIfPresent(
          key,
          (_, queue) -> {
            queue.remove(priority);
            return queue.isEmpty() ? null : queue;
          });
    }
    scheduleUpdate();
    entry.complete(false);
  }

  private void scheduleUpdate() {
    if (!(entries.isEmpty() && waitingWrites.isEmpty()) && !isClosed) {
      update.run();
    }
  }

  private void startNextEntries() {
    for (WaitingWrite write : List.copyOf(waitingWrites)) {
      if (mayWrite(write.key())) {
        retryWrite(write);
      } else {
        updateAfterUnlock(write.key());
      }
    }
    for (long priority : List.copyOf(entries.keySet())) {
      Entry entry = entries.get(priority);
      if (entry == null || entry.callback == null) {
        continue;
      }
      boolean isReady =
          switch (entry.kind) {
            case CLAIM -> mayPrepare(priority, entry.keys);
            case READ -> mayRead(priority, entry.keys);
            case PREPARE -> isNext(priority, entry);
          };
      if (isReady) {
        entry.complete(true);
        removeEntry(priority, each -> each.equals(entry) && each.kind == Kind.READ);
      } else {
        entry.keys.forEach(this::updateAfterUnlock);
      }
    }
  }

  private void updateAfterUnlock(RecordKey key) {
    BatchIntent holder = table.findLock(key);
    if (holder != null && awaitedLocks.add(holder.attempt())) {
      lockWaiters.awaitUnlock(
          key,
          _ -> {
            awaitedLocks.remove(holder.attempt());
            scheduleUpdate();
          });
    }
  }

  /** Returns whether the batch would wait only for a few older ones, which are all preparing. */
  private boolean mayPrepare(long priority, List<RecordKey> keys) {
    Set<Long> predecessors = new HashSet<>();
    for (RecordKey key : keys) {
      BatchIntent holder = findBlockingLock(key);
      if (holds.isHeld(key) || (holder != null && holder.priority() > priority)) {
        return false;
      }
      for (Map.Entry<Long, Entry> other : getEntries(key).entrySet()) {
        boolean isPreparing = other.getValue().kind == Kind.PREPARE;
        if (other.getKey() < priority
            ? !isPreparing
                || (predecessors.add(other.getKey()) && predecessors.size() > MAX_PREDECESSOR_COUNT)
            : isPreparing && other.getKey() > priority) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean isNext(long priority, Entry prepare) {
    for (RecordKey key : prepare.keys) {
      BatchIntent holder = findBlockingLock(key);
      if (holder != null && !holder.attempt().equals(prepare.attempt)) {
        return false;
      }
      for (Entry older : getEntries(key).headMap(priority, false).values()) {
        if (older.kind == Kind.PREPARE) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean mayWrite(RecordKey key) {
    return findBlockingLock(key) == null
        && getEntries(key).values().stream()
            .noneMatch(entry -> entry.kind == Kind.PREPARE && entry.callback == null);
  }

  /** Returns the intent that would still lock {@code key} when a new proposal is applied. */
  private @Nullable BatchIntent findBlockingLock(RecordKey key) {
    BatchIntent holder = table.findLock(key);
    return holder == null || committingAttempts.contains(holder.attempt()) ? null : holder;
  }

  /** A hold would abort a preparing batch. */
  private boolean mayRead(long priority, List<RecordKey> keys) {
    for (RecordKey key : entries.isEmpty() ? List.<RecordKey>of() : keys) {
      for (Map.Entry<Long, Entry> other : getEntries(key).entrySet()) {
        Kind kind = other.getValue().kind;
        if (kind == Kind.PREPARE || (kind == Kind.CLAIM && other.getKey() < priority)) {
          return false;
        }
      }
    }
    return true;
  }

  private NavigableMap<Long, Entry> getEntries(RecordKey key) {
    return entriesByKey.getOrDefault(key, Collections.emptyNavigableMap());
  }
}

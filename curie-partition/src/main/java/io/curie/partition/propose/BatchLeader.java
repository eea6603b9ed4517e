package io.curie.partition.propose;

import io.curie.multiraft.Group;
import io.curie.partition.epoch.EpochHolds;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.BatchIntent;
import io.curie.partition.state.BatchManifest;
import io.curie.partition.state.BatchTable;
import io.curie.partition.state.Command;
import io.curie.partition.state.WriteId;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Puts the steps of atomic batches into the log of one leadership. A batch that the {@link
 * BatchQueue} does not let wait fails with {@link BatchTable#CONFLICT}.
 */
public final class BatchLeader {
  /** The partition has prepared the attempt, but a multi-get keeps it from committing now. */
  public static final Failure HELD =
      new Failure(ErrorCode.OVERLOADED, "multi-gets kept the keys of the batch locked");

  private final Group<Optional<ApplyResult>> group;
  private final BatchTable table;
  private final ProposalQueue proposals;
  private final WriteHolds writeHolds;
  private final BatchQueue queue;
  private final EpochHolds epochHolds;

  /** The priorities of the attempts whose {@link BatchCommand.Prepare} waits in the queue. */
  private final Map<WriteId, Long> waitingAttempts = new HashMap<>();

  private Set<WriteId> polledAttempts = Set.of();
  private boolean isClosed;

  public BatchLeader(
      Scheduler scheduler,
      Group<Optional<ApplyResult>> group,
      BatchTable table,
      ProposalQueue proposals,
      WriteHolds writeHolds,
      LockWaiters lockWaiters,
      EpochHolds epochHolds) {
    this.group = group;
    this.table = table;
    this.proposals = proposals;
    this.writeHolds = writeHolds;
    queue = new BatchQueue(scheduler, table, writeHolds, lockWaiters);
    this.epochHolds = epochHolds;
  }

  /** Callers must not acquire a hold once this leader {@link #isClosed}. */
  public EpochHolds getEpochHolds() {
    return epochHolds;
  }

  public BatchQueue getQueue() {
    return queue;
  }

  public boolean hasIntent(WriteId attempt) {
    return table.hasIntent(attempt);
  }

  public boolean isClosed() {
    return isClosed;
  }

  /**
   * Applies {@code command}. The result is never {@link ApplyResult.Locked}. An intent with a
   * manifest of several partitions needs a hold of this leader's {@link EpochHolds}.
   *
   * @param deadlineNanos the end of its wait for room in the log
   * @param catalogEpoch for a batch of one partition, as in {@link PendingWrite}
   */
  public void runCommand(
      BatchCommand command, long deadlineNanos, long catalogEpoch, Consumer<ApplyResult> callback) {
    var write =
        new PendingWrite(
            (_, latestMillis) -> encodeCommand(command, latestMillis),
            deadlineNanos,
            catalogEpoch,
            callback);
    if (isClosed) {
      write.complete(new ApplyResult.NotLeader());
    } else if (group.isBlockedByFullDisk() || !(group.hasDiskSpace() || mayUseReserve(command))) {
      write.complete(ApplyResult.reject(PendingWrite.DISK_FULL));
    } else if (command instanceof BatchCommand.Prepare(BatchIntent intent)) {
      prepareIntent(intent, write);
    } else if (command instanceof BatchCommand.Commit(WriteId attempt, _, _)
        && table.hasIntent(attempt)) {
      // The home keeps the intent's epoch open, so this leader needs no grant.
      queue.startCommit(attempt);
      proposals.addCheckedWrite(
          write.withCallback(
              result -> {
                queue.endCommit(attempt);
                write.complete(result);
              }));
    } else {
      // It creates no delta, so it needs neither the current epoch nor a branch.
      group.propose(
          write.command().toLogEntry(0, 0),
          command instanceof BatchCommand.Probe(WriteId attempt)
              ? write.withCallback(result -> write.complete(checkHolds(attempt, result)))
              : write);
    }
  }

  private static byte[] encodeCommand(BatchCommand command, long latestMillis) {
    return new Command.Batch(
            command instanceof BatchCommand.Prepare(BatchIntent intent)
                ? new BatchCommand.Prepare(intent.adaptToLag(latestMillis))
                : command)
        .toBytes();
  }

  /** The steps that end an attempt are small, and release its keys and its epoch. */
  private static boolean mayUseReserve(BatchCommand command) {
    return !(command instanceof BatchCommand.Prepare || command instanceof BatchCommand.Refuse);
  }

  /** Keeps an aborted attempt that waits for a lock from taking it. */
  public void cancelPrepare(WriteId attempt) {
    Long priority = waitingAttempts.get(attempt);
    if (priority != null) {
      queue.removePrepare(priority, attempt);
    }
  }

  private void prepareIntent(BatchIntent intent, PendingWrite write) {
    WriteId attempt = intent.attempt();
    Consumer<ApplyResult> onResult =
        result -> {
          queue.removePrepare(intent.priority(), attempt);
          write.complete(
              result instanceof ApplyResult.Locked
                  ? ApplyResult.reject(BatchTable.CONFLICT)
                  : checkHolds(attempt, result));
        };
    waitingAttempts.put(attempt, intent.priority());
    queue.awaitPrepareTurn(
        intent,
        isNext -> {
          waitingAttempts.remove(attempt);
          if (isNext) {
            proposals.addWrite(write.withCallback(onResult));
          } else {
            write.complete(ApplyResult.reject(BatchTable.CONFLICT));
          }
        });
  }

  /** A hold that started before the intent existed has not waited for its end. */
  private ApplyResult checkHolds(WriteId attempt, ApplyResult vote) {
    BatchIntent intent = table.findIntent(attempt);
    return vote instanceof ApplyResult.Acknowledged && intent != null && isHeld(intent)
        ? ApplyResult.reject(HELD)
        : vote;
  }

  /** A multi-get's hold waits for locks, so a batch must not wait for a hold. */
  private boolean isHeld(BatchIntent intent) {
    return !writeHolds.isEmpty() && intent.listKeys().stream().anyMatch(writeHolds::isHeld);
  }

  /** Records that all partitions have applied {@code attempt}. */
  public void finishAttempt(WriteId attempt) {
    epochHolds.markFinished(attempt);
    runCommand(
        new BatchCommand.Forget(attempt),
        Long.MAX_VALUE,
        Long.MAX_VALUE,
        _ -> epochHolds.forgetAttempt(attempt));
  }

  /** Returns the attempts that some partition may not have applied. */
  public List<BatchManifest> listUnfinishedManifests() {
    return table.getManifests().stream()
        .filter(manifest -> !epochHolds.isFinished(manifest.attempt()))
        .toList();
  }

  /** Returns the intents of other homes that already existed at the previous call. */
  public List<BatchIntent> pollOverdueIntents() {
    List<BatchIntent> remote =
        table.getIntents().stream().filter(intent -> intent.manifest() == null).toList();
    Set<WriteId> previous = polledAttempts;
    polledAttempts = remote.stream().map(BatchIntent::attempt).collect(Collectors.toSet());
    return remote.stream().filter(intent -> previous.contains(intent.attempt())).toList();
  }

  /** Returns whether the partition has no intent and no manifest. */
  public boolean isIdle() {
    return table.getIntents().isEmpty() && table.getManifests().isEmpty();
  }

  public void close() {
    isClosed = true;
    queue.close();
    epochHolds.expireWaiters(Long.MAX_VALUE);
  }
}

package io.curie.partition.state;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordAccess;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RepeatedEntries;
import io.curie.partition.state.OutcomeGroup.Outcome;
import io.curie.protocol.CurieException;
import io.curie.protocol.Encoded;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Update;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A partition's prepared intents, and the manifests of the batches whose home it is. Part of the
 * replicated state; models/atomic-batch.pml specifies the protocol.
 *
 * <p>A commit evaluates its writes again, and cannot fail: the locks keep local changes away from
 * their records, and no admission happens in between, because the home keeps the epoch open.
 */
public final class BatchTable {
  /** The partition has not prepared the attempt. Another one may succeed soon. */
  public static final Failure CONFLICT =
      new Failure(ErrorCode.OVERLOADED, "other requests kept the keys of the batch locked");

  /** The result of a {@link BatchCommand.Probe} of an attempt that can never commit. */
  public static final Failure NOT_PREPARED =
      new Failure(ErrorCode.PRECONDITION_FAILED, "the attempt is aborted");

  /** An attempt of the batch may be committed, but not all partitions have applied it. */
  public static final Failure UNFINISHED =
      new Failure(
          ErrorCode.OUTCOME_UNKNOWN,
          "the batch waits for one of its partitions; retry it with the same idempotency key");

  /**
   * The intent has survived a restart of all replicas, so it cannot be the first to commit. After a
   * rollback, the lost history may have aborted it.
   */
  public static final Failure RESTARTED =
      new Failure(ErrorCode.PRECONDITION_FAILED, "the attempt was prepared before a restart");

  private static final Logger LOG = LoggerFactory.getLogger(BatchTable.class);
  private static final Outcome COMMITTED = new Outcome(0, null);
  private static final Outcome ABORTED = new Outcome(0, CONFLICT);
  private static final ApplyResult DONE = new ApplyResult.Acknowledged();

  /** What a partition knows of an attempt. It keeps the last two for 10 minutes or more. */
  public enum Status {
    UNKNOWN,
    PREPARED,
    ABORTED,
    COMMITTED
  }

  @Encoded
  record Saved(
      List<BatchIntent> intents,
      List<BatchManifest> manifests,
      long commitEpoch,
      List<WriteId> epochCommits,
      List<Restart> restarts,
      long restartedSequence,
      long originalCommitCount) {}

  /**
   * The intent of {@code attempt} has survived restarts, the first after {@code sequence}.
   *
   * @param commitKey the key for its {@link RestartedCommit}, which no other history uses
   */
  @Encoded
  record Restart(WriteId attempt, long sequence, RecordKey commitKey) {}

  private final PartitionState state;
  private final LocalWrites writes;
  private final IdempotencyTable idempotency;
  private final PurgeTrigger purges;
  private final Map<WriteId, BatchIntent> intents = new LinkedHashMap<>();
  private final Map<RecordKey, BatchIntent> locks = new HashMap<>();
  private final Map<WriteId, BatchManifest> manifests = new LinkedHashMap<>();

  /**
   * The attempts that were committed in {@link #commitEpoch}. A home without a majority keeps that
   * epoch open, and may probe them long after their outcomes have expired.
   */
  private final Set<WriteId> epochCommits = new LinkedHashSet<>();

  private long commitEpoch;
  private final Map<WriteId, Restart> restarts = new LinkedHashMap<>();

  /** The end of the last {@link RestartedCommit}, or 0. */
  private long restartedSequence;

  /** The number of {@link OriginalCommits} that this partition has ever written. */
  private long originalCommitCount;

  /** Spares most of those the search for their page's key. */
  private final Map<String, RecordKey> lastPageKey = new HashMap<>();

  BatchTable(
      PartitionState state,
      LocalWrites writes,
      IdempotencyTable idempotency,
      PurgeTrigger purges,
      @Nullable Saved saved) {
    this.state = state;
    this.writes = writes;
    this.idempotency = idempotency;
    this.purges = purges;
    if (saved != null) {
      saved.intents().forEach(this::addIntent);
      saved.manifests().forEach(manifest -> manifests.put(manifest.attempt(), manifest));
      commitEpoch = saved.commitEpoch();
      saved.restarts().forEach(restart -> restarts.put(restart.attempt(), restart));
      restartedSequence = saved.restartedSequence();
      originalCommitCount = saved.originalCommitCount();
      epochCommits.addAll(saved.epochCommits());
    }
  }

  Saved save() {
    return new Saved(
        List.copyOf(intents.values()),
        List.copyOf(manifests.values()),
        commitEpoch,
        List.copyOf(getEpochCommits()),
        List.copyOf(restarts.values()),
        restartedSequence,
        originalCommitCount);
  }

  /** Called at the start of {@code branch}, which may follow a rollback. */
  void recordRestart(BranchHistory.Branch branch, int partition, int partitionCount) {
    for (WriteId attempt : intents.keySet()) {
      String prefix = branch.id() + "-" + attempt.group().high() + "-" + attempt.slot();
      RecordKey key = RestartedCommit.RECORDS.findKey(prefix, partition, partitionCount);
      Restart earlier = restarts.get(attempt);
      long sequence = earlier == null ? branch.firstSequence() - 1 : earlier.sequence();
      restarts.put(attempt, new Restart(attempt, sequence, key));
    }
  }

  /** No counter run may continue across this sequence, because a rejoin may drop its delta. */
  long getRestartedSequence() {
    return restartedSequence;
  }

  /** Returns the intent that locks {@code key}, or null. */
  public @Nullable BatchIntent findLock(RecordKey key) {
    return locks.isEmpty() ? null : locks.get(key);
  }

  /** Returns a key of {@code intent} that another attempt locks, or null. */
  public @Nullable RecordKey findLockedKey(BatchIntent intent) {
    for (BatchIntent.Part part : intent.parts()) {
      BatchIntent holder = findLock(part.write().key());
      if (holder != null && !holder.attempt().equals(intent.attempt())) {
        return part.write().key();
      }
    }
    return null;
  }

  public @Nullable BatchIntent findIntent(WriteId attempt) {
    return intents.get(attempt);
  }

  public boolean isRestarted(WriteId attempt) {
    return restarts.containsKey(attempt);
  }

  public boolean hasIntent(WriteId attempt) {
    return intents.containsKey(attempt);
  }

  /** Returns a view, which callers must not change. */
  public Collection<BatchIntent> getIntents() {
    return intents.values();
  }

  /** Returns a view, which callers must not change. */
  public Collection<BatchManifest> getManifests() {
    return manifests.values();
  }

  /** It extends the lifetime of an outcome, so only a command or a stopped replica may call it. */
  public Status getStatus(WriteId attempt) {
    if (intents.containsKey(attempt)) {
      return Status.PREPARED;
    }
    Outcome outcome =
        getEpochCommits().contains(attempt) ? COMMITTED : idempotency.findOutcome(attempt);
    if (outcome == null) {
      return Status.UNKNOWN;
    }
    return outcome.equals(COMMITTED) ? Status.COMMITTED : Status.ABORTED;
  }

  private Set<WriteId> getEpochCommits() {
    if (commitEpoch != state.getEpochNumber()) {
      epochCommits.clear();
    }
    return epochCommits;
  }

  /** Applies a write of a single record, unless its key is locked. */
  ApplyResult applyWrite(WriteCommand write, long timestampMillis) {
    if (findLock(write.key()) == null) {
      return writes.applyWrite(write, timestampMillis);
    }
    purges.purgeIfErased(write.key());
    return new ApplyResult.Locked(write.key());
  }

  ApplyResult apply(BatchCommand command) {
    return apply(command, (_, write) -> write.run());
  }

  /** Passes the key and the action of each write to {@code writeRunner}, which must run it. */
  public ApplyResult apply(BatchCommand command, BiConsumer<RecordKey, Runnable> writeRunner) {
    return switch (command) {
      case BatchCommand.Prepare(BatchIntent intent) -> prepareIntent(intent, writeRunner);
      case BatchCommand.Commit commit -> commitIntent(commit, writeRunner);
      case BatchCommand.Abort(WriteId attempt) -> abortAttempt(attempt);
      case BatchCommand.Probe(WriteId attempt) ->
          switch (getStatus(attempt)) {
            case PREPARED, COMMITTED -> DONE;
            case UNKNOWN, ABORTED -> {
              abortAttempt(attempt);
              yield ApplyResult.reject(NOT_PREPARED);
            }
          };
      case BatchCommand.Forget(WriteId attempt) -> {
        manifests.remove(attempt);
        yield DONE;
      }
      case BatchCommand.Refuse(WriteId batchId, CurieException error) -> {
        ApplyResult earlier = findEarlierResult(batchId, null);
        yield earlier == null ? refuseBatch(batchId, error) : earlier;
      }
    };
  }

  private ApplyResult prepareIntent(
      BatchIntent intent, BiConsumer<RecordKey, Runnable> writeRunner) {
    ApplyResult result = findResultWithoutIntent(intent);
    if (result != null) {
      intent.listKeys().forEach(purges::purgeIfErased);
      return result;
    }
    if (intent.isWholeBatch()) {
      return applyParts(intent, writeRunner, /* needsDelta= */ false);
    }
    addIntent(intent);
    BatchManifest manifest = intent.manifest();
    if (manifest != null) {
      manifests.put(intent.attempt(), manifest);
    }
    return DONE;
  }

  /** Returns null if {@code intent} is new and all of its writes would succeed. */
  private @Nullable ApplyResult findResultWithoutIntent(BatchIntent intent) {
    Status status = intent.isWholeBatch() ? Status.UNKNOWN : getStatus(intent.attempt());
    if (status != Status.UNKNOWN) {
      return status == Status.ABORTED ? ApplyResult.reject(CONFLICT) : DONE;
    }
    BatchManifest manifest = intent.manifest();
    ApplyResult earlier =
        manifest == null ? null : findEarlierResult(manifest.batchId(), getHomeWrite(intent));
    if (earlier != null) {
      return earlier;
    }
    RecordKey lockedKey = findLockedKey(intent);
    if (lockedKey != null) {
      return new ApplyResult.Locked(lockedKey);
    }
    long recordBytes = 0;
    for (BatchIntent.Part part : intent.parts()) {
      CrdtRecord before = writes.borrowRecord(part.write().key());
      recordBytes += getObservableSizeBytes(part.write(), before);
      CurieException cause =
          recordBytes > Limits.MAX_BATCH_RECORD_BYTES
              ? CurieException.tooLarge(
                  "the records of the atomic bulk have more than %d bytes"
                      .formatted(Limits.MAX_BATCH_RECORD_BYTES))
              : writes.findRejection(part.write(), before, intent.timestampMillis());
      if (cause != null) {
        CurieException error = cause.withOperationIndex(part.index());
        return manifest == null || error.getCode().isTransient()
            ? new ApplyResult.Rejected(error)
            : refuseBatch(manifest.batchId(), error);
      }
    }
    return null;
  }

  private static long getObservableSizeBytes(WriteCommand write, CrdtRecord record) {
    Mutation.Restricted restricted = Mutation.findRestricted(write.mutation());
    return restricted == null || restricted.isVersion4()
        ? record.getDataSizeBytes()
        : new RecordAccess(restricted.restriction()).getObservableSizeBytes(record);
  }

  /**
   * The smallest key of the batch scopes its idempotency key, and is a part of the home's intent.
   */
  private static WriteCommand getHomeWrite(BatchIntent intent) {
    return Collections.min(
            intent.parts(), Comparator.comparing(part -> part.write().key().getKey()))
        .write();
  }

  private @Nullable ApplyResult findEarlierResult(
      WriteId batchId, @Nullable WriteCommand homeWrite) {
    for (BatchManifest manifest : manifests.values()) {
      if (manifest.batchId().hasSameKey(batchId)) {
        return ApplyResult.reject(UNFINISHED);
      }
    }
    WriteId storedId =
        idempotency.resolveId(
            batchId, () -> homeWrite != null && writes.isRecordAccessible(homeWrite));
    // Another caller's result would confirm a guess of its operations on inaccessible records.
    Outcome outcome =
        storedId.equals(batchId.findUnscopedId())
            ? IdempotencyTable.KEY_REUSED
            : idempotency.findOutcome(storedId);
    return outcome == null ? null : writes.createResult(storedId, outcome, homeWrite);
  }

  private ApplyResult refuseBatch(WriteId batchId, CurieException error) {
    addOutcome(batchId, Outcome.of(batchId.bodyDigest(), error));
    return new ApplyResult.Rejected(error);
  }

  private ApplyResult commitIntent(
      BatchCommand.Commit command, BiConsumer<RecordKey, Runnable> writeRunner) {
    WriteId attempt = command.attempt();
    boolean isDecided = command.isDecided();
    Restart restart = restarts.get(attempt);
    if (restart != null && !isDecided) {
      return ApplyResult.reject(RESTARTED);
    }
    BatchIntent intent = removeIntent(attempt);
    if (intent == null && !isDecided && getStatus(attempt) != Status.COMMITTED) {
      return ApplyResult.reject(NOT_PREPARED);
    }
    if (intent == null) {
      return manifests.containsKey(attempt) ? new ApplyResult.Applied(null) : DONE;
    }
    addOutcome(attempt, COMMITTED);
    getEpochCommits().add(attempt);
    commitEpoch = state.getEpochNumber();
    long firstSequence = state.getLocalSequence() + 1;
    ApplyResult result = applyParts(intent, writeRunner, /* needsDelta= */ !command.isVersion4());
    if (restart != null && state.getLocalSequence() >= firstSequence) {
      restartedSequence = state.getLocalSequence();
      int actor = state.getLocalActor();
      var commit =
          new RestartedCommit(attempt, actor, restart.sequence(), firstSequence, restartedSequence);
      Update.Builder update = RestartedCommit.RECORDS.setList(Update.builder(), List.of(commit));
      if (!command.isVersion4()) {
        RestartedCommit.FINGERPRINTS.setList(update, listFingerprints(intent, commit));
      }
      Mutation mutation = Mutation.of(update.build());
      writes.applyChecked(new WriteCommand(restart.commitKey(), mutation, null, attempt), 0);
    } else if (!command.isVersion4() && needsOriginalSequence(intent, firstSequence)) {
      recordOriginalCommit(attempt, firstSequence);
    }
    return result;
  }

  private boolean needsOriginalSequence(BatchIntent intent, long firstSequence) {
    var firstDot = new Dot(state.getLocalActor(), firstSequence);
    return state.getLocalSequence() >= firstSequence
        && intent.parts().stream()
            .map(BatchIntent.Part::write)
            .anyMatch(
                write ->
                    RepeatedEntries.needsSequence(
                        write.mutation(), writes.borrowRecord(write.key()), firstDot));
  }

  private void recordOriginalCommit(WriteId attempt, long firstSequence) {
    long index = originalCommitCount++;
    String prefix = OriginalCommits.getPagePrefix(state.getLocalActor(), index);
    lastPageKey.keySet().retainAll(Set.of(prefix));
    RecordKey key =
        lastPageKey.computeIfAbsent(
            prefix, _ -> state.findInternalKey(RestartedCommit.RECORDS, prefix));
    Mutation mutation = OriginalCommits.createMutation(index, attempt, firstSequence);
    writes.applyChecked(new WriteCommand(key, mutation, null, attempt), 0);
  }

  private List<Long> listFingerprints(BatchIntent intent, RestartedCommit commit) {
    long skippedCount = commit.firstSequence() - commit.commonSequence() - 1;
    Predicate<Dot> isWritten =
        dot -> dot.actor() == state.getLocalActor() && dot.sequence() >= commit.firstSequence();
    List<Long> fingerprints = new ArrayList<>();
    for (RecordKey key : intent.listKeys()) {
      fingerprints.addAll(
          RepeatedEntries.listFingerprints(key, state.getRecord(key), isWritten, skippedCount));
    }
    return fingerprints;
  }

  /**
   * Only the home's result has a version. That names the home's last delta, so it shows a rollback
   * of the other partitions' writes only if the home has written too.
   *
   * @param needsDelta whether a home whose parts change nothing writes an internal record
   */
  private ApplyResult applyParts(
      BatchIntent intent, BiConsumer<RecordKey, Runnable> writeRunner, boolean needsDelta) {
    long previousSequence = state.getLocalSequence();
    List<Integer> failedIndexes = new ArrayList<>(0);
    for (BatchIntent.Part part : intent.parts()) {
      writeRunner.accept(
          part.write().key(),
          () -> {
            if (!writes.applyChecked(part.write(), intent.timestampMillis())) {
              failedIndexes.add(part.index());
            }
          });
    }
    BatchManifest manifest = intent.manifest();
    if (!failedIndexes.isEmpty()) {
      LOG.error("operations {} of a prepared batch were rejected at its commit", failedIndexes);
      CurieException error =
          new CurieException(ErrorCode.INTERNAL, "the batch may be applied without this operation")
              .withOperationIndex(failedIndexes.getFirst());
      return manifest == null
          ? new ApplyResult.Rejected(error)
          : refuseBatch(manifest.batchId(), error);
    }
    if (manifest == null) {
      return DONE;
    }
    if (needsDelta && state.getLocalSequence() == previousSequence) {
      RecordKey key =
          state.findInternalKey(RestartedCommit.RECORDS, "home-" + state.getLocalActor());
      Mutation mutation = RestartedCommit.RECORDS.createMutation(List.of());
      writes.applyChecked(new WriteCommand(key, mutation, null, intent.attempt()), 0);
    }
    WriteId batchId = manifest.batchId();
    addOutcome(batchId, new Outcome(batchId.bodyDigest(), null));
    return new ApplyResult.Applied(batchId.isNamed() ? writes.getWriteVersion() : null);
  }

  private ApplyResult abortAttempt(WriteId attempt) {
    BatchIntent intent = removeIntent(attempt);
    if (intent != null) {
      manifests.remove(attempt);
      intent.listKeys().forEach(purges::purgeIfErased);
    }
    if (getStatus(attempt) == Status.UNKNOWN) {
      addOutcome(attempt, ABORTED);
    }
    return DONE;
  }

  private void addOutcome(WriteId id, Outcome outcome) {
    idempotency.addOutcome(id, outcome, writes::getWriteVersion);
  }

  private void addIntent(BatchIntent intent) {
    intents.put(intent.attempt(), intent);
    intent.parts().forEach(part -> locks.put(part.write().key(), intent));
  }

  private @Nullable BatchIntent removeIntent(WriteId attempt) {
    restarts.remove(attempt);
    BatchIntent intent = intents.remove(attempt);
    if (intent != null) {
      intent.parts().forEach(part -> locks.remove(part.write().key()));
    }
    return intent;
  }
}

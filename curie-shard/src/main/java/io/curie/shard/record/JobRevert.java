package io.curie.shard.record;

import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RevertPlanner;
import io.curie.partition.state.EncodedWrite;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.RevertResult;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.replica.Tokens;
import io.curie.shard.rpc.CallClient;
import io.curie.shard.rpc.LeaderWrite;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplyBudget;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Serves one page of a {@link RevertJob}. It lets a replica of one partition after another plan the
 * next records, and then writes the plans. A plan applies only to the state that it was made for,
 * so an edit in between leads to a new plan.
 */
public final class JobRevert {
  private static final int MAX_ATTEMPT_COUNT = 8;
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** Ends a page that has found few records in many partitions. */
  private static final Duration PLANNING_TIME = Duration.ofMillis(500);

  private final SiteClient siteClient;
  private final Tokens tokens;
  private final RevertJob request;
  private final WriteGuard guard;
  private final ReplyBudget.Reservation reservation;
  private final Consumer<Response> callback;
  private final byte[] cursorScope;
  private final long planningDeadlineNanos;
  private final List<RevertPlanner.Result> plans = new ArrayList<>();
  private final List<RevertResult> results = new ArrayList<>();
  private int partition;
  private @Nullable RecordKey lastKey;

  /** Why the revert may have missed writes. It fails with that after its last result. */
  private @Nullable String omission;

  private long plannedBytes;
  private int runningCount;
  private byte @Nullable [] newestVersion;

  public JobRevert(
      CatalogCache catalogs,
      Catalog.Table table,
      RevertJob request,
      RequestContext context,
      Consumer<Response> callback) {
    // Only its own history entries show that a job is already reverted.
    if (table.historyDays() == 0) {
      throw table.createHistoryError();
    }
    siteClient = context.createCancellableClient();
    tokens = context.getCursorTokens();
    this.request = request;
    reservation = siteClient.replies().createReservation();
    this.callback = reservation.releaseBefore(callback);
    guard = new WriteGuard(catalogs, table, context);
    planningDeadlineNanos = siteClient.getDeadlineNanos(PLANNING_TIME);
    cursorScope =
        new ByteWriter()
            .writeString("revert")
            .writeString(request.table())
            .writeString(request.job())
            .writeBoolean(request.isDryRun())
            .toByteArray();
    if (request.cursor() != null) {
      ByteReader cursor =
          tokens.verify(
              cursorScope, request.cursor(), "cursor is of another table, job or dry_run");
      partition = cursor.readVarInt();
      lastKey = cursor.readNullable(RecordKey::decode);
      // A cursor of format version 4 ends here.
      omission = cursor.hasRemaining() ? cursor.readString() : null;
    }
  }

  public void planNextRecords() {
    if (isAtEnd()
        || plans.size() >= request.limit()
        || plannedBytes >= MAX_PAGE_BYTES
        || siteClient.hasPassed(planningDeadlineNanos)) {
      writePlans();
      return;
    }
    Scatter.start(
        siteClient,
        partition,
        ReplicaReply.Reverts.class,
        new ReplicaRequest.PlanReverts(
            partition,
            request.table(),
            HistoryService.createScope(guard.getTable(), partition),
            request.job(),
            lastKey,
            /* isOnlyKey= */ false,
            request.limit() - plans.size()),
        reply -> {
          Failure overload = reservation.tryAdd(reply.sizeBytes());
          if (overload != null) {
            callback.accept(overload);
            return;
          }
          plans.addAll(reply.results());
          plannedBytes += reply.sizeBytes();
          lastKey = reply.lastKey();
          omission = omission == null ? reply.omission() : omission;
          partition += lastKey == null ? 1 : 0;
          planNextRecords();
        },
        callback);
  }

  private boolean isAtEnd() {
    return partition == siteClient.environment().cluster().partitionCount();
  }

  private void writePlans() {
    plans.forEach(plan -> results.add(plan.report()));
    runningCount = plans.size() + 1;
    for (int index = 0; index < plans.size(); index++) {
      writePlan(index, plans.get(index), 1);
    }
    finishStep();
  }

  private void writePlan(int index, RevertPlanner.Result plan, int attemptCount) {
    results.set(index, plan.report());
    Mutation mutation = plan.mutation();
    if (mutation == null || request.isDryRun()) {
      finishStep();
      return;
    }
    if (siteClient.isCancelled().getAsBoolean()) {
      failRecord(index, CallClient.CANCELLED);
      return;
    }
    ReplicaRequest.PartitionKey key =
        siteClient.getPartitionKey(request.table(), plan.report().key());
    RandomGenerator random = siteClient.environment().random();
    var source = new UUID(random.nextLong(), random.nextLong());
    var write =
        new LeaderWrite(
            siteClient,
            key.partition(),
            result -> {
              guard.recordResult(result);
              if (!(result instanceof Failure failure)) {
                recordVersion(((Response.Written) result).version());
                finishStep();
              } else if (failure.code() == ErrorCode.PRECONDITION_FAILED
                  && attemptCount < MAX_ATTEMPT_COUNT) {
                planAgain(index, key, attemptCount + 1);
              } else {
                failRecord(index, failure);
              }
            });
    WriteId id = WriteId.of(new IdempotencyKey.Serial(source, 0), 0);
    guard.confirmToken(() -> sendWrite(write, key.key(), mutation, id), write::fail);
  }

  /** A site's versions sort by their bytes. */
  private void recordVersion(byte[] version) {
    if (request.returnsVersion()
        && (newestVersion == null || Arrays.compareUnsigned(version, newestVersion) > 0)) {
      newestVersion = version;
    }
  }

  private void sendWrite(LeaderWrite write, RecordKey key, Mutation mutation, WriteId id) {
    write.startAttempt(
        new LeaderWrite.CheckedWrite(
            EncodedWrite.of(new WriteCommand(key, guard.restrictMutation(mutation), null, id)),
            guard.getCatalogEpoch(),
            () -> guard.repeatChecks(() -> sendWrite(write, key, mutation, id), write::fail)));
  }

  private void planAgain(int index, ReplicaRequest.PartitionKey key, int attemptCount) {
    Scatter.start(
        siteClient,
        key.partition(),
        ReplicaReply.Reverts.class,
        new ReplicaRequest.PlanReverts(
            key.partition(),
            request.table(),
            HistoryService.createScope(guard.getTable(), key.partition()),
            request.job(),
            key.key(),
            /* isOnlyKey= */ true,
            1),
        reply -> {
          Failure overload = reservation.tryAdd(reply.sizeBytes());
          if (overload != null) {
            failRecord(index, overload);
          } else if (reply.results().isEmpty()) {
            failRecord(
                index, new Failure(ErrorCode.NOT_FOUND, "the history was erased or has expired"));
          } else {
            writePlan(index, reply.results().getFirst(), attemptCount);
          }
        },
        failure -> failRecord(index, failure));
  }

  private void failRecord(int index, Failure failure) {
    results.set(index, RevertResult.ofFailure(results.get(index).key(), failure));
    finishStep();
  }

  private void finishStep() {
    if (--runningCount > 0) {
      return;
    }
    if (isAtEnd() && omission != null && results.isEmpty()) {
      callback.accept(
          new Failure(
              ErrorCode.NOT_FOUND,
              "the revert has only the writes that have entries: " + omission));
      return;
    }
    var position =
        new ByteWriter().writeVarInt(partition).writeNullable(lastKey, RecordKey::encode);
    if (omission != null) {
      position.writeString(omission);
    }
    boolean isLast = isAtEnd() && omission == null;
    callback.accept(
        new RevertPage(results, isLast ? null : tokens.sign(cursorScope, position), newestVersion));
  }
}

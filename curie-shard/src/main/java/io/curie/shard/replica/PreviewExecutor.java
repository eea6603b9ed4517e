package io.curie.shard.replica;

import io.curie.crdt.ChangeCost;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.ImportEvaluator;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordAccess;
import io.curie.crdt.VersionVector;
import io.curie.partition.Partition;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.Response;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import io.curie.shard.rpc.ReplicaRequest.PreviewedRow;
import io.curie.shard.rpc.ReplyLimits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates imports against this shard's replicas, and writes nothing.
 *
 * @param access null unless the token is restricted; it hides no field
 */
record PreviewExecutor(
    ReadBatcher readBatcher,
    ReplyLimits limits,
    long maxStoredBytes,
    @Nullable RecordAccess access) {
  /** What the evaluation of {@code row} needs from its replica. Any thread may read it. */
  private record Input(
      PreviewedRow row,
      CrdtRecord record,
      VersionVector sequences,
      @Nullable ReadContext context) {}

  void previewImports(ReplicaRequest.PreviewImports request, ReplicaCall call) {
    readBatcher.awaitKeys(
        request.rows().stream().map(PreviewedRow::key).toList(),
        call,
        replicas -> call.awaitMemory(() -> readInputs(request, replicas, call)));
  }

  private void readInputs(
      ReplicaRequest.PreviewImports request, ReadBatcher.Replicas replicas, ReplicaCall call) {
    BitSet unreadable =
        replicas.findUnreadable(
            RecordExecutor.getPartitions(request.rows().stream().map(PreviewedRow::key).toList()));
    if (!unreadable.isEmpty()) {
      call.accept(new ReplicaReply.Unreadable(unreadable));
      return;
    }
    List<Input> inputs = new ArrayList<>();
    long storedBytes = 0;
    long workBytes = 0;
    for (PreviewedRow row : request.rows()) {
      Partition replica = replicas.get(row.key().partition());
      CrdtRecord record = replica.getRecord(row.key().key());
      storedBytes += record.getSizeBytes();
      if (exceedsLimit(request, storedBytes, maxStoredBytes)) {
        call.accept(new ReplicaReply.Failed(limits.createTooLargeFailure()));
        return;
      }
      ReadContext context = row.context();
      if (context != null && record.isBehind(context, replica.getSequences())) {
        if (context.isCoveredExcept(replica.getSequences(), replica.getClosedActors())) {
          // Those changes were lost with their site, so waiting would not help.
          inputs.add(new Input(row, record, replica.getSequences(), null));
          continue;
        }
        call.accept(
            new ReplicaReply.Failed(
                ErrorCode.SITE_BEHIND,
                "a row's context has changes that this site has not received"));
        return;
      }
      boolean isValid =
          context != null
              && context.listBranches().stream()
                  .allMatch(branch -> replica.findBranchId(branch.dot()) == branch.id());
      inputs.add(new Input(row, record, replica.getSequences(), isValid ? context : null));
      workBytes +=
          (record.getSizeBytes() + row.sizeBytes()) * ChangeCost.estimateDeltaCount(row.mutation());
    }
    call.computeReply(workBytes, () -> evaluateInputs(request, inputs));
  }

  private ReplicaReply evaluateInputs(ReplicaRequest.PreviewImports request, List<Input> inputs) {
    Map<PartitionKey, CrdtRecord> results = new HashMap<>();
    List<ImportPreview> previews = new ArrayList<>();
    long replyBytes = 0;
    for (Input input : inputs) {
      CrdtRecord record = results.getOrDefault(input.row().key(), input.record());
      VersionVector sequences = input.sequences().max(record.getFrontier());
      var evaluator =
          new ImportEvaluator(
              record,
              input.row().mutation(),
              input.context(),
              new Dot(request.actor(), sequences.get(request.actor()) + 1),
              request.timestampMillis(),
              /* restartSequence= */ 0,
              sequences);
      ImportPreview preview = evaluator.createPreview();
      CurieException refusal =
          access == null ? null : access.findRefusal(record, evaluator.getResult());
      if (refusal != null) {
        previews.add(
            new ImportPreview(
                ImportPreview.Outcome.FAILED, null, Response.Failure.of(refusal), null, null));
        continue;
      }
      previews.add(preview);
      results.put(input.row().key(), evaluator.getResult());
      replyBytes += ReplicaReply.Previews.estimateBytes(previews.getLast());
      if (exceedsLimit(request, replyBytes, limits.maxResponseBytes())) {
        return new ReplicaReply.Failed(limits.createTooLargeFailure());
      }
    }
    return new ReplicaReply.Previews(previews);
  }

  /** Like a get, the preview of one row returns a record of any size. */
  private static boolean exceedsLimit(
      ReplicaRequest.PreviewImports request, long sizeBytes, long maxBytes) {
    return request.rows().size() > 1 && sizeBytes > maxBytes;
  }
}

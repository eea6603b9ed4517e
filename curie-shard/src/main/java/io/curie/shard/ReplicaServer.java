package io.curie.shard;

import io.curie.crdt.Restriction;
import io.curie.shard.access.AccessPolicy;
import io.curie.shard.admin.MaintenanceExecutor;
import io.curie.shard.admin.ShardVerifier;
import io.curie.shard.batch.BatchCoordinator;
import io.curie.shard.bundle.QueryBundler;
import io.curie.shard.query.SiteCounter;
import io.curie.shard.replica.BundleExecutor;
import io.curie.shard.replica.CatalogExecutor;
import io.curie.shard.replica.ChangeExecutor;
import io.curie.shard.replica.HistoryExecutor;
import io.curie.shard.replica.QueryExecutor;
import io.curie.shard.replica.ReadDemands;
import io.curie.shard.replica.ReadQueue;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.replica.RecordRenderer;
import io.curie.shard.replica.RefusalClassifier;
import io.curie.shard.replica.ReplicaCall;
import io.curie.shard.replica.SnapshotExecutor;
import io.curie.shard.rpc.CallClient;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The replica's side of a request. It hands each {@link ReplicaRequest} to the part of this shard
 * that executes it.
 */
record ReplicaServer(
    RecordRenderer renderer,
    RecordExecutor records,
    BatchCoordinator batches,
    QueryExecutor queries,
    SnapshotExecutor snapshots,
    SiteCounter counter,
    QueryBundler bundler,
    BundleExecutor bundles,
    ChangeExecutor changes,
    HistoryExecutor history,
    CatalogExecutor catalog,
    ShardVerifier verifier,
    MaintenanceExecutor maintenance,
    RefusalClassifier refusals,
    ReadQueue readQueue,
    ReadDemands demands)
    implements CallClient.Handler {
  @Override
  public void execute(
      ReplicaRequest request, BooleanSupplier isCancelled, Consumer<ReplicaReply> callback) {
    dispatch(
        request,
        new ReplicaCall(
            readQueue,
            demands.estimateDemand(request),
            isCancelled,
            reply -> callback.accept(refusals.classify(reply))));
  }

  private void dispatch(ReplicaRequest request, ReplicaCall call) {
    switch (request) {
      case ReplicaRequest.WriteRecord write -> records.writeRecord(write, call);
      case ReplicaRequest.GetRecord get -> records.getRecord(get, renderer, call);
      case ReplicaRequest.WriteBatch batch -> batches.writeBatch(batch, call);
      case ReplicaRequest.RunBatchCommand step -> batches.runCommand(step, call);
      case ReplicaRequest.ClaimKeys claim -> batches.claimKeys(claim, call);
      case ReplicaRequest.Restricted read -> dispatchRestricted(read, call);
      case ReplicaRequest.AtSnapshot read -> snapshots.execute(read, renderer, call);
      case ReplicaRequest.CheckSnapshot _ ->
          throw new IllegalArgumentException("the check names no snapshot");
      case ReplicaRequest.HoldWrites hold -> records.holdWrites(hold, call);
      case ReplicaRequest.ReadRecords read -> records.readRecords(read, renderer, call);
      case ReplicaRequest.CheckRecords check -> records.checkRecords(check, call);
      case ReplicaRequest.PreviewImports preview -> records.previewImports(preview, renderer, call);
      case ReplicaRequest.CheckTip check -> records.checkTip(check, call);
      case ReplicaRequest.ReadPage read -> queries.readPage(read, renderer, call);
      case ReplicaRequest.CountMatches count -> queries.countMatches(count, renderer, call);
      case ReplicaRequest.FindRecord find -> queries.findRecord(find, call);
      case ReplicaRequest.CountSite count ->
          counter.countSite(count, Restriction.NONE, call::isCancelled, call);
      case ReplicaRequest.ReadBundle bundle -> bundles.readBundle(bundle, renderer, call);
      case ReplicaRequest.JoinBundle join -> bundler.joinBundle(join, call);
      case ReplicaRequest.ReportQueryLoad report -> call.accept(bundler.planTurns(report));
      case ReplicaRequest.FindRoute _ -> call.accept(counter.createFullRoute());
      case ReplicaRequest.ReadTerms read ->
          call.accept(new ReplicaReply.Unreadable(read.partitions()));
      case ReplicaRequest.ReadChanges read -> changes.readChanges(read, renderer, call);
      case ReplicaRequest.ReadHistoryRows read -> history.readRows(read, Restriction.NONE, call);
      case ReplicaRequest.ReadSequences read -> history.readSequences(read, call);
      case ReplicaRequest.PlanReverts plan -> history.planReverts(plan, call);
      case ReplicaRequest.ReadCatalog read -> catalog.readCatalog(read, call);
      case ReplicaRequest.ReadTable read -> catalog.readTable(read, call);
      case ReplicaRequest.ListStoredTables list -> catalog.listStoredTables(list, call);
      case ReplicaRequest.SyncCatalog sync -> catalog.syncCatalog(sync, call);
      case ReplicaRequest.ReadCatalogCopy read -> call.accept(catalog.readCopy(read));
      case ReplicaRequest.StoreCatalogCopy store -> catalog.storeCopy(store, call);
      case ReplicaRequest.VerifyShard verify ->
          verifier.verifyShard(verify, call::isCancelled, call);
      case ReplicaRequest.ReadVerificationProgress _ -> call.accept(verifier.getProgress());
      case ReplicaRequest.ReadVerificationState _ -> call.accept(verifier.getState());
      case ReplicaRequest.ReadBackupPage read -> maintenance.readBackupPage(read, call);
      case ReplicaRequest.ListBackupChanges list -> maintenance.listBackupChanges(list, call);
      case ReplicaRequest.StageRestoredChunk stage -> maintenance.stageChunk(stage, call);
      case ReplicaRequest.UploadChunkPart part -> maintenance.uploads().addPart(part, call);
      case ReplicaRequest.ReadTips read -> maintenance.readTips(read, call);
      case ReplicaRequest.FindErasedKeys find -> maintenance.findErasedKeys(find, call);
      case ReplicaRequest.StopReplicas _ -> call.accept(maintenance.stopReplicas());
      case ReplicaRequest.ResolveStoppedBatches resolve ->
          call.accept(maintenance.resolveStoppedBatches(resolve));
      case ReplicaRequest.ReadSalvagePage read -> call.accept(maintenance.readSalvagePage(read));
      case ReplicaRequest.RemoveDroppedHistory removal ->
          call.accept(maintenance.removeDroppedHistory(removal));
      case ReplicaRequest.CheckPurge check -> maintenance.checkPurge(check, call);
      case ReplicaRequest.PurgeFormerValues purge -> maintenance.purgeFormerValues(purge, call);
    }
  }

  /** Refuses every request that is not known to apply the restriction, or to disclose nothing. */
  private void dispatchRestricted(ReplicaRequest.Restricted restricted, ReplicaCall call) {
    RecordRenderer limited = renderer.withRestriction(restricted.restriction());
    switch (restricted.request()) {
      case ReplicaRequest.GetRecord get -> records.getRecord(get, limited, call);
      case ReplicaRequest.ReadRecords read -> records.readRecords(read, limited, call);
      case ReplicaRequest.ReadPage read -> queries.readPage(read, limited, call);
      case ReplicaRequest.CountMatches count -> queries.countMatches(count, limited, call);
      case ReplicaRequest.CountSite count ->
          counter.countSite(count, restricted.restriction(), call::isCancelled, call);
      case ReplicaRequest.ReadChanges read -> changes.readChanges(read, limited, call);
      case ReplicaRequest.PreviewImports preview when !restricted.restriction().hidesFields() ->
          records.previewImports(preview, limited, call);
      case ReplicaRequest.ReadHistoryRows read ->
          history.readRows(read, restricted.restriction(), call);
      case ReplicaRequest.HoldWrites _, ReplicaRequest.CheckRecords _ ->
          dispatch(restricted.request(), call);
      default -> call.accept(new ReplicaReply.Failed(AccessPolicy.UNSUPPORTED));
    }
  }
}

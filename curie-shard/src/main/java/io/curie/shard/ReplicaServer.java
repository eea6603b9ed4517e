package io.curie.shard;

import io.curie.crdt.RecordAccess;
import io.curie.crdt.Restriction;
import io.curie.shard.access.AccessPolicy;
import io.curie.shard.admin.MaintenanceExecutor;
import io.curie.shard.admin.ShardVerifier;
import io.curie.shard.batch.BatchCoordinator;
import io.curie.shard.query.SiteCounter;
import io.curie.shard.replica.CatalogExecutor;
import io.curie.shard.replica.ChangeExecutor;
import io.curie.shard.replica.HistoryExecutor;
import io.curie.shard.replica.QueryExecutor;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.replica.RefusalClassifier;
import io.curie.shard.replica.SnapshotExecutor;
import io.curie.shard.routing.TermDirectory;
import io.curie.shard.routing.TermExecutor;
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
    RecordExecutor records,
    BatchCoordinator batches,
    QueryExecutor queries,
    SnapshotExecutor snapshots,
    SiteCounter counter,
    TermDirectory termDirectory,
    TermExecutor terms,
    ChangeExecutor changes,
    HistoryExecutor history,
    CatalogExecutor catalog,
    ShardVerifier verifier,
    MaintenanceExecutor maintenance,
    RefusalClassifier refusals)
    implements CallClient.Handler {
  @Override
  public void execute(
      ReplicaRequest request, BooleanSupplier isCancelled, Consumer<ReplicaReply> callback) {
    dispatch(request, isCancelled, reply -> callback.accept(refusals.classify(reply)));
  }

  private void dispatch(
      ReplicaRequest request, BooleanSupplier isCancelled, Consumer<ReplicaReply> callback) {
    switch (request) {
      case ReplicaRequest.WriteRecord write -> records.writeRecord(write, callback);
      case ReplicaRequest.GetRecord get -> records.getRecord(get, callback);
      case ReplicaRequest.WriteBatch batch -> batches.writeBatch(batch, callback);
      case ReplicaRequest.RunBatchCommand step -> batches.runCommand(step, callback);
      case ReplicaRequest.ClaimKeys claim -> batches.claimKeys(claim, callback);
      case ReplicaRequest.Restricted read -> dispatchRestricted(read, isCancelled, callback);
      case ReplicaRequest.AtSnapshot read -> snapshots.execute(read, isCancelled, callback);
      case ReplicaRequest.CheckSnapshot _ ->
          throw new IllegalArgumentException("the check names no snapshot");
      case ReplicaRequest.HoldWrites hold -> records.holdWrites(hold, callback);
      case ReplicaRequest.ReadRecords read -> records.readRecords(read, callback);
      case ReplicaRequest.CheckRecords check -> records.checkRecords(check, callback);
      case ReplicaRequest.PreviewImports preview -> records.previewImports(preview, callback);
      case ReplicaRequest.CheckTip check -> records.checkTip(check, callback);
      case ReplicaRequest.ReadPage read -> queries.readPage(read, isCancelled, callback);
      case ReplicaRequest.CountMatches count -> queries.countMatches(count, isCancelled, callback);
      case ReplicaRequest.CountSite count -> counter.countSite(count, callback);
      case ReplicaRequest.FindRoute find -> termDirectory.findRoute(find, callback);
      case ReplicaRequest.ReadTerms read -> terms.readTerms(read, callback);
      case ReplicaRequest.ReadChanges read -> changes.readChanges(read, callback);
      case ReplicaRequest.ReadHistoryRows read ->
          history.readRows(read, Restriction.NONE, callback);
      case ReplicaRequest.PlanReverts plan -> history.planReverts(plan, callback);
      case ReplicaRequest.ReadCatalog read -> catalog.readCatalog(read, callback);
      case ReplicaRequest.ListStoredTables list -> catalog.listStoredTables(list, callback);
      case ReplicaRequest.SyncCatalog sync -> catalog.syncCatalog(sync, callback);
      case ReplicaRequest.ReadCatalogCopy read -> callback.accept(catalog.readCopy(read));
      case ReplicaRequest.StoreCatalogCopy store -> catalog.storeCopy(store, callback);
      case ReplicaRequest.VerifyShard verify -> verifier.verifyShard(verify, isCancelled, callback);
      case ReplicaRequest.ReadVerificationProgress _ -> callback.accept(verifier.getProgress());
      case ReplicaRequest.ReadBackupPage read -> maintenance.readBackupPage(read, callback);
      case ReplicaRequest.ListBackupChanges list -> maintenance.listBackupChanges(list, callback);
      case ReplicaRequest.StageRestoredChunk stage -> maintenance.stageChunk(stage, callback);
      case ReplicaRequest.UploadChunkPart part -> maintenance.uploads().addPart(part, callback);
      case ReplicaRequest.ReadTips read -> maintenance.readTips(read, callback);
      case ReplicaRequest.FindErasedKeys find -> maintenance.findErasedKeys(find, callback);
      case ReplicaRequest.StopReplicas _ -> callback.accept(maintenance.stopReplicas());
      case ReplicaRequest.ResolveStoppedBatches resolve ->
          callback.accept(maintenance.resolveStoppedBatches(resolve));
      case ReplicaRequest.ReadSalvagePage read ->
          callback.accept(maintenance.readSalvagePage(read));
      case ReplicaRequest.CheckPurge check -> maintenance.checkPurge(check, callback);
    }
  }

  /** Refuses every request that is not known to apply the restriction, or to disclose nothing. */
  private void dispatchRestricted(
      ReplicaRequest.Restricted restricted,
      BooleanSupplier isCancelled,
      Consumer<ReplicaReply> callback) {
    var access = new RecordAccess(restricted.restriction());
    switch (restricted.request()) {
      case ReplicaRequest.GetRecord get -> records.withAccess(access).getRecord(get, callback);
      case ReplicaRequest.ReadRecords read ->
          records.withAccess(access).readRecords(read, callback);
      case ReplicaRequest.ReadPage read ->
          queries.withAccess(access).readPage(read, isCancelled, callback);
      case ReplicaRequest.CountMatches count ->
          queries.withAccess(access).countMatches(count, isCancelled, callback);
      case ReplicaRequest.ReadChanges read ->
          changes.withAccess(access).readChanges(read, callback);
      case ReplicaRequest.PreviewImports preview when !restricted.restriction().hidesFields() ->
          records.withAccess(access).previewImports(preview, callback);
      case ReplicaRequest.ReadHistoryRows read ->
          history.readRows(read, restricted.restriction(), callback);
      case ReplicaRequest.HoldWrites _, ReplicaRequest.CheckRecords _ ->
          dispatch(restricted.request(), isCancelled, callback);
      default -> callback.accept(new ReplicaReply.Failed(AccessPolicy.UNSUPPORTED));
    }
  }
}

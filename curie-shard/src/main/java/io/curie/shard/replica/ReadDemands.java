package io.curie.shard.replica;

import io.curie.protocol.Limits;
import io.curie.shard.replica.ReadQueue.Demand;
import io.curie.shard.rpc.PageSource;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplyLimits;
import java.util.BitSet;

/**
 * States what each kind of request holds of records between two events. The switch has no default,
 * so that a new kind does not compile until it is listed.
 */
public record ReadDemands(ReplyLimits limits) {
  private static final long RECORD_BYTES = Limits.MAX_RECORD_BYTES;

  /** A page of a history, its last row with the old and new values, and their decoded form. */
  private static final long HISTORY_BYTES = 4 * RECORD_BYTES;

  public Demand estimateDemand(ReplicaRequest request) {
    return switch (request) {
      case ReplicaRequest.Restricted restricted -> estimateDemand(restricted.request());
      case ReplicaRequest.AtSnapshot read -> estimateSnapshotDemand(read.request());
      // IndexTaskRunner charges the hits of a query, whose records RenderQueue paces.
      case ReplicaRequest.ReadPage read ->
          read.source() instanceof PageSource.Matches
              ? Demand.NONE
              : estimateSliceDemand(read.source().getClass(), read.partitions());
      case ReplicaRequest.ReadChanges read ->
          read.options() == null
              ? Demand.NONE
              : estimateSliceDemand(read.getClass(), read.partitions());
      case ReplicaRequest.FindRecord find -> new Demand(find.getClass(), RECORD_BYTES);
      case ReplicaRequest.ReadHistoryRows read -> new Demand(read.getClass(), HISTORY_BYTES);
      case ReplicaRequest.PlanReverts plan ->
          new Demand(plan.getClass(), limits.memory().getRevertPlanBytes());
      // Each row has its stored record, its result, and the bodies of both.
      case ReplicaRequest.PreviewImports preview ->
          new Demand(preview.getClass(), 4 * estimateRecordBytes(preview.rows().size()));
      // These read records only in the event that sends their reply; see RenderQueue.
      case ReplicaRequest.GetRecord _,
          ReplicaRequest.ReadRecords _,
          ReplicaRequest.CheckRecords _,
          ReplicaRequest.FindErasedKeys _,
          ReplicaRequest.ReadCatalog _,
          ReplicaRequest.ReadTable _,
          ReplicaRequest.ReadSalvagePage _,
          ReplicaRequest.ListBackupChanges _,
          ReplicaRequest.CheckPurge _,
          ReplicaRequest.PurgeFormerValues _ ->
          Demand.NONE;
      // The gateway's admission, the log's limits and ChunkUploads bound what is written.
      case ReplicaRequest.WriteRecord _,
          ReplicaRequest.WriteBatch _,
          ReplicaRequest.RunBatchCommand _,
          ReplicaRequest.StageRestoredChunk _,
          ReplicaRequest.UploadChunkPart _,
          ReplicaRequest.StoreCatalogCopy _ ->
          Demand.NONE;
      // Counts and bundles have the pools of index reads. A shard runs one verification, and paces
      // backups.
      case ReplicaRequest.CountMatches _,
          ReplicaRequest.CountSite _,
          ReplicaRequest.ReadBundle _,
          ReplicaRequest.JoinBundle _,
          ReplicaRequest.VerifyShard _,
          ReplicaRequest.ReadBackupPage _ ->
          Demand.NONE;
      // These read no record.
      case ReplicaRequest.ClaimKeys _,
          ReplicaRequest.HoldWrites _,
          ReplicaRequest.CheckSnapshot _,
          ReplicaRequest.CheckTip _,
          ReplicaRequest.ReadTips _,
          ReplicaRequest.FindRoute _,
          ReplicaRequest.ReportQueryLoad _,
          ReplicaRequest.ReadTerms _,
          ReplicaRequest.ListStoredTables _,
          ReplicaRequest.RemoveDroppedHistory _,
          ReplicaRequest.ReadSequences _,
          ReplicaRequest.SyncCatalog _,
          ReplicaRequest.ReadCatalogCopy _,
          ReplicaRequest.ReadVerificationProgress _,
          ReplicaRequest.ReadVerificationState _,
          ReplicaRequest.StopReplicas _,
          ReplicaRequest.ResolveStoppedBatches _ ->
          Demand.NONE;
    };
  }

  /** Other threads read all records of a snapshot. */
  private Demand estimateSnapshotDemand(ReplicaRequest request) {
    return switch (request) {
      case ReplicaRequest.Restricted restricted -> estimateSnapshotDemand(restricted.request());
      case ReplicaRequest.GetRecord get -> new Demand(get.getClass(), RECORD_BYTES);
      case ReplicaRequest.ReadRecords read ->
          new Demand(read.getClass(), RECORD_BYTES + estimateRecordBytes(read.keys().size()));
      case ReplicaRequest.ReadPage read ->
          estimateSliceDemand(read.source().getClass(), read.partitions());
      default -> estimateDemand(request);
    };
  }

  /** A slice holds its rendered rows while the next ones are loaded. */
  private Demand estimateSliceDemand(Class<?> kind, BitSet partitions) {
    return new Demand(kind, limits.getMaxSliceBytes(partitions) + RECORD_BYTES);
  }

  private long estimateRecordBytes(int recordCount) {
    return Math.min(recordCount * RECORD_BYTES, limits.maxResponseBytes());
  }
}

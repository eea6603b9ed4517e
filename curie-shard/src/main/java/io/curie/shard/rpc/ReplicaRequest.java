package io.curie.shard.rpc;

import io.curie.control.api.SnapshotId;
import io.curie.control.api.SnapshotIdCodec;
import io.curie.crdt.HistoryAccess;
import io.curie.crdt.Mutation;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordKey;
import io.curie.crdt.Restriction;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupSelection;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.propose.BatchQueue;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.BatchWriteCodec;
import io.curie.partition.state.EncodedWrite;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Since;
import io.curie.protocol.Encoded.Tag;
import io.curie.protocol.FeedOptions;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FormatVersion;
import io.curie.records.HitOrder;
import io.curie.records.IndexHit;
import io.curie.records.IndexPrefix;
import io.curie.records.TermSavepoint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway asks of a shard. Each type names its successful {@link ReplicaReply}. Nobody
 * modifies a request's collections once it exists. A null {@code fields} selects whole records.
 */
@Encoded
public sealed interface ReplicaRequest {

  /** A record's key and its partition. */
  @Encoded
  record PartitionKey(int partition, RecordKey key) {}

  /**
   * Asks the leader to apply a write; {@link ReplicaReply.Written}.
   *
   * @param catalogEpoch that of the {@link CatalogCopy} with which the gateway has checked the
   *     write
   */
  @Tag(0)
  record WriteRecord(int partition, EncodedWrite command, long maxQueueNanos, long catalogEpoch)
      implements ReplicaRequest {}

  /**
   * Asks the leader of the home {@code partition}, which one of {@code writes} is in, to apply all
   * of them or none; {@link ReplicaReply.Written}. The other components are as in {@link
   * WriteRecord}.
   */
  @Tag(130)
  record WriteBatch(
      int partition,
      WriteId batchId,
      @Encoded.With(BatchWriteCodec.class) List<WriteCommand> writes,
      long maxQueueNanos,
      long catalogEpoch)
      implements ReplicaRequest {}

  /** Asks the leader to apply a step of a batch; {@link ReplicaReply.Written}. */
  @Tag(131)
  record RunBatchCommand(int partition, BatchCommand command, long maxQueueNanos)
      implements ReplicaRequest {}

  /** Calls {@link BatchQueue#claimKeys} in the leader; {@link ReplicaReply.Written} for true. */
  @Tag(133)
  record ClaimKeys(int partition, @Fixed long priority, List<RecordKey> keys)
      implements ReplicaRequest {}

  /**
   * Commits {@code commits} in the stopped replicas of {@code partitions}, and then lists their
   * status of {@code attempts} and of their intents; {@link ReplicaReply.BatchStatuses}.
   */
  @Tag(132)
  record ResolveStoppedBatches(
      List<Integer> partitions, List<WriteId> attempts, List<WriteId> commits)
      implements ReplicaRequest {}

  /** Runs the read {@code request} for a restricted token, and has its reply. */
  @Tag(90)
  record Restricted(Restriction restriction, ReplicaRequest request) implements ReplicaRequest {
    void encodeFields(ByteWriter writer) {
      restriction.encode(writer);
      ReplicaRequestCodec.encode(request, writer);
    }

    static Restricted decodeFields(ByteReader reader) {
      return new Restricted(Restriction.decode(reader), ReplicaRequestCodec.decode(reader));
    }
  }

  /**
   * Runs the read {@code request} on a snapshot; its reply or {@link ReplicaReply.SnapshotMissing}.
   */
  @Tag(110)
  record AtSnapshot(SnapshotId id, ReplicaRequest request) implements ReplicaRequest {
    void encodeFields(ByteWriter writer) {
      SnapshotIdCodec.encode(id, writer);
      ReplicaRequestCodec.encode(request, writer);
    }

    static AtSnapshot decodeFields(ByteReader reader) {
      return new AtSnapshot(SnapshotIdCodec.decode(reader), ReplicaRequestCodec.decode(reader));
    }
  }

  /** Within {@link AtSnapshot}, waits until it can be read; {@link ReplicaReply.Confirmed}. */
  @Tag(111)
  record CheckSnapshot(BitSet partitions) implements ReplicaRequest {}

  /** Reads one record; {@link ReplicaReply.Found}, or {@code not_found}. */
  @Tag(1)
  record GetRecord(PartitionKey key, @Nullable List<FieldPath> fields, boolean omitsContext)
      implements ReplicaRequest {}

  /** Asks the leader to defer later writes to {@code keys}; {@link ReplicaReply.WritesHeld}. */
  @Tag(19)
  record HoldWrites(
      int partition,
      List<RecordKey> keys,
      @Fixed long holdId,
      @Fixed long priority,
      long timeoutNanos)
      implements ReplicaRequest {}

  /**
   * Reads several records; {@link ReplicaReply.Records}.
   *
   * @param holdId {@link #NO_HOLD}, or a hold in the keys' one partition, which the read requires
   *     and releases
   */
  @Tag(2)
  record ReadRecords(
      List<PartitionKey> keys,
      @Nullable List<FieldPath> fields,
      boolean omitsContext,
      @Fixed long holdId)
      implements ReplicaRequest {
    public static final long NO_HOLD = 0;
  }

  /** Asks whether records changed since they had {@code stamps}; {@link ReplicaReply.Checked}. */
  @Tag(3)
  record CheckRecords(List<PartitionKey> keys, List<RecordStamp> stamps)
      implements ReplicaRequest {}

  /** An import of about {@code sizeBytes}. Its {@code context} is null unless it is authentic. */
  record PreviewedRow(
      PartitionKey key, Mutation.Import mutation, @Nullable ReadContext context, long sizeBytes) {}

  /** Evaluates {@code rows} in order as writes of {@code actor}; {@link ReplicaReply.Previews}. */
  @Tag(80)
  record PreviewImports(List<PreviewedRow> rows, @Fixed int actor, @Fixed long timestampMillis)
      implements ReplicaRequest {}

  /** Asks whether the partition has applied {@code tip}; {@link ReplicaReply.Checked}. */
  @Tag(18)
  record CheckTip(int partition, BranchTip tip) implements ReplicaRequest {}

  /**
   * Lists up to {@code limit} hits that follow {@code after}; {@link ReplicaReply.Page}.
   *
   * @param minEpoch see {@link io.curie.partition.Partition#awaitEpoch}
   * @param savepoints see {@link io.curie.records.IndexQuery#startPage}
   */
  @Tag(4)
  record ReadPage(
      BitSet partitions,
      PageSource source,
      @Nullable IndexHit after,
      int limit,
      boolean includesRecords,
      @Nullable List<FieldPath> fields,
      boolean omitsContext,
      long minEpoch,
      @Nullable List<TermSavepoint> savepoints)
      implements ReplicaRequest {
    /** The standard deviations by which a page asks for more rows than it expects to need. */
    public static final int SPARE_DEVIATION_COUNT = 3;

    /**
     * Returns the request for one shard's {@code subset} of the partitions. Keys are hashed to
     * partitions, so its share of an ordered page is binomial. A shard that has more rows than it
     * was asked for costs another round.
     */
    public ReadPage narrowTo(BitSet subset) {
      double mean = (double) limit * subset.cardinality() / partitions.cardinality();
      int partLimit =
          source.order() == HitOrder.UNORDERED
              ? limit
              : Math.min(limit, (int) (mean + SPARE_DEVIATION_COUNT * Math.sqrt(mean)) + 3);
      if (savepoints == null) {
        return withPart(subset, partLimit, null);
      }
      List<TermSavepoint> selected = new ArrayList<>();
      int partition = -1;
      for (TermSavepoint savepoint : savepoints) {
        partition = partitions.nextSetBit(partition + 1);
        if (subset.get(partition)) {
          selected.add(savepoint);
        }
      }
      return withPart(subset, partLimit, selected);
    }

    ReadPage withPart(BitSet subset, int partLimit, @Nullable List<TermSavepoint> selected) {
      return new ReadPage(
          subset,
          source,
          after,
          partLimit,
          includesRecords,
          fields,
          omitsContext,
          minEpoch,
          selected);
    }
  }

  /** Counts in {@code partitions}; {@link ReplicaReply.Counts}. */
  @Tag(5)
  record CountMatches(BitSet partitions, CountQuery query, long minEpoch)
      implements ReplicaRequest {}

  /**
   * Runs {@code items} behind one barrier; {@link ReplicaReply.BundleReplies}.
   *
   * @param minEpoch the highest of the items
   */
  @Tag(160)
  @Encoded.Since(FormatVersion.V6)
  record ReadBundle(BitSet partitions, long minEpoch, List<IndexPrefix> prefixes, List<Item> items)
      implements ReplicaRequest {
    public static final int NO_PREFIX = -1;

    /**
     * An encoded {@link IndexRead}, of which the shard runs the part in the bundle's partitions. If
     * it names no partition, it reads all.
     *
     * @param prefixIndex its {@link IndexRead#findProbedPrefix} in the bundle, or {@link
     *     #NO_PREFIX}
     * @param termHash the {@link IndexPrefix#computeHash} of its conditions
     */
    public record Item(@Encoded.Biased int prefixIndex, @Fixed long termHash, byte[] read) {}
  }

  /** Adds {@code read} to the shard's next bundle; {@link ReplicaReply.BundleParts}. */
  @Tag(161)
  @Encoded.Since(FormatVersion.V6)
  record JoinBundle(IndexRead read) implements ReplicaRequest {}

  /**
   * Reports what the sender has seen since its last report; {@link ReplicaReply.Schedule}.
   *
   * @param queryCount the queries and counts of its clients
   * @param readCount the reads in its {@code bundleCount} bundles
   * @param callMicros the sum of the durations of each bundle's median call
   */
  @Tag(162)
  @Encoded.Since(FormatVersion.V6)
  record ReportQueryLoad(long queryCount, long readCount, long bundleCount, long callMicros)
      implements ReplicaRequest {}

  /**
   * Asks for a recent count of the whole site; {@link ReplicaReply.SiteCounts}.
   *
   * @param catchUpEpoch a published epoch whose admissions the result includes
   */
  @Tag(10)
  record CountSite(CountQuery query, long catchUpEpoch) implements ReplicaRequest {}

  /**
   * Asks for the partitions of a term; {@link ReplicaReply.Route}. Only format version 5 sends it,
   * and the answer is all partitions.
   */
  @Tag(11)
  record FindRoute(IndexPrefix prefix, long hash, long catchUpEpoch) implements ReplicaRequest {}

  /**
   * Polls for new terms. Only format version 5 sends it. It is refused, which makes the sender ask
   * {@code partitions} in each lookup.
   */
  @Tag(12)
  record ReadTerms(
      BitSet partitions,
      BitSet slices,
      @Fixed long logPosition,
      @Nullable Scan scan,
      long catchUpEpoch)
      implements ReplicaRequest {
    public record Scan(IndexPrefix prefix, byte[] position) {}
  }

  /**
   * Reads up to {@code limit} changed records; {@link ReplicaReply.Changes}.
   *
   * @param positions one for each partition in ascending order, or none to get the first ones
   * @param movedEpochs null, or what the consumer had received in another site. The first positions
   *     then precede all other changes; otherwise they are the current ones.
   * @param options how to render the records, or null for only their keys
   * @param needsEpochs whether the reply must have its epochs
   */
  @Tag(6)
  record ReadChanges(
      BitSet partitions,
      String table,
      List<Long> positions,
      @Nullable VersionVector movedEpochs,
      int limit,
      @Nullable FeedOptions options,
      boolean needsEpochs)
      implements ReplicaRequest {}

  /**
   * Checks the shard's replicas of {@code partitions}, for {@code tables} or, if that is empty, for
   * all; {@link VerificationReport}.
   *
   * @param firstHistoryDay history that expires earlier is skipped, as a site may have removed it
   */
  @Tag(9)
  record VerifyShard(BitSet partitions, List<String> tables, int firstHistoryDay)
      implements ReplicaRequest {}

  /** Asks for a {@link ReplicaReply.VerificationProgress}. */
  @Tag(60)
  record ReadVerificationProgress() implements ReplicaRequest {}

  /** Asks for a {@link ReplicaReply.VerificationState}. */
  @Tag(170)
  @Since(FormatVersion.V6)
  record ReadVerificationState() implements ReplicaRequest {}

  /**
   * Reads the system table; {@link ReplicaReply.Definitions}.
   *
   * @param leaseNode the sender's node, or null if that knows that it is not in the layout
   */
  @Tag(7)
  record ReadCatalog(@Fixed long knownDigest, @Nullable Integer leaseNode)
      implements ReplicaRequest {}

  /**
   * Makes the shard refresh its catalog; {@link ReplicaReply.CatalogSynced}.
   *
   * @param awaitsBuild whether to give index builds a moment to finish first
   */
  @Tag(8)
  record SyncCatalog(boolean awaitsBuild) implements ReplicaRequest {}

  /** Reads the shard's own copy of the catalog; {@link ReplicaReply.Definitions}. */
  @Tag(50)
  record ReadCatalogCopy(@Fixed long knownVersion, @Nullable Integer leaseNode)
      implements ReplicaRequest {}

  /** Makes {@code copy}, or a newer one, durable on the shard; {@link ReplicaReply.Confirmed}. */
  @Tag(51)
  record StoreCatalogCopy(CatalogCopy copy) implements ReplicaRequest {}

  /** Reads from the state that {@code pinId} keeps; {@link ReplicaReply.BackedUp}. */
  @Tag(20)
  record ReadBackupPage(int partition, @Fixed long pinId, BackupSelection selection)
      implements ReplicaRequest {}

  /** Lists the keys that changed before the pin {@code pinId}; {@link ReplicaReply.ChangedKeys}. */
  @Tag(100)
  record ListBackupChanges(int partition, @Fixed long pinId, long sequence, @Fixed long branchId)
      implements ReplicaRequest {}

  /** Asks the leader to stage a chunk of a restore; {@link ReplicaReply.Confirmed}. */
  @Tag(21)
  record StageRestoredChunk(RowChunk chunk) implements ReplicaRequest {}

  /** Selects the erased ones of {@code keys}; {@link ReplicaReply.ErasedKeys}. */
  @Tag(22)
  record FindErasedKeys(List<PartitionKey> keys) implements ReplicaRequest {}

  /**
   * Asks whether the shard's files are free of an erased record; {@link ReplicaReply.Confirmed}.
   */
  @Tag(23)
  record CheckPurge(PartitionKey key) implements ReplicaRequest {}

  /**
   * Like {@link CheckPurge}, for {@link io.curie.partition.purge.FormerValues}, whose purge it
   * requests. The reply may also be {@link ReplicaReply.ValuesHeld}.
   */
  @Tag(151)
  record PurgeFormerValues(PartitionKey key, @Nullable VersionVector formerWrites)
      implements ReplicaRequest {}

  /** Stops the shard's replicas for a salvage; {@link ReplicaReply.Stopped}. */
  @Tag(24)
  record StopReplicas() implements ReplicaRequest {}

  /** Reads from a stopped replica; {@link ReplicaReply.BackedUp}. */
  @Tag(25)
  record ReadSalvagePage(int partition, boolean isDetached, @Nullable RecordKey after)
      implements ReplicaRequest {}

  /**
   * Reads the branch of each actor's last applied delta within {@code sequences}; {@link
   * ReplicaReply.Tips}.
   */
  @Tag(26)
  record ReadTips(int partition, VersionVector sequences) implements ReplicaRequest {}

  /**
   * Reads the definitions of one table, even if it is dropped; {@link ReplicaReply.Definitions}.
   */
  @Tag(72)
  record ReadTable(String table) implements ReplicaRequest {}

  /** Lists the tables that may have records in {@code partitions}; {@link ReplicaReply.Tables}. */
  @Tag(70)
  record ListStoredTables(BitSet partitions) implements ReplicaRequest {}

  /**
   * Makes the leaders among these partitions remove the history of {@code table} up to their
   * sequences; {@link ReplicaReply.HistoryRemoved}.
   */
  @Tag(200)
  @Encoded.Since(FormatVersion.V6)
  record RemoveDroppedHistory(String table, Map<Integer, VersionVector> sequencesByPartition)
      implements ReplicaRequest {}

  /** Looks for a present record of {@code table}; {@link ReplicaReply.RecordSearch}. */
  @Tag(71)
  record FindRecord(BitSet partitions, String table) implements ReplicaRequest {}

  /** Gives the leader a part of an encoded {@link RowChunk}; {@link ReplicaReply.PartReceived}. */
  @Tag(27)
  record UploadChunkPart(
      int partition, @Fixed long uploadId, int totalBytes, int offset, byte[] bytes)
      implements ReplicaRequest {}

  /** Returns whether a late delivery could repeat a write; see {@link CallServer}. */
  default boolean isWrite() {
    return this instanceof WriteRecord
        || this instanceof WriteBatch
        || this instanceof RunBatchCommand;
  }

  /** The last write that a page of a history has passed; see {@link HistoryAccess}. */
  @Encoded
  record HistoryPosition(String lastId, List<List<HistoryAccess.Anchor>> anchors) {}

  /**
   * Which entries belong to a table's history.
   *
   * @param retentionDays the table's longest {@code history_days}, or 0 if that is unknown
   * @param formerActors the incarnations that had ended before the table was created
   * @param formerSequences the partition's writes that were to a dropped table
   * @param recreationMillis see {@link io.curie.shard.catalog.FormerWrites}
   */
  @Encoded
  record HistoryScope(
      int retentionDays,
      List<@Encoded.Signed Integer> formerActors,
      VersionVector formerSequences,
      @Encoded.Signed long recreationMillis) {
    /** Returns this scope without {@code sequences}. */
    public HistoryScope excludeWrites(VersionVector sequences) {
      return new HistoryScope(
          retentionDays, formerActors, formerSequences.max(sequences), recreationMillis);
    }
  }

  /** Reads what each of {@code partitions} has applied; {@link ReplicaReply.Sequences}. */
  @Tag(122)
  record ReadSequences(BitSet partitions) implements ReplicaRequest {}

  /** Reads up to {@code limit} writes of a record's history; {@link ReplicaReply.History}. */
  @Tag(120)
  record ReadHistoryRows(
      PartitionKey key, HistoryScope scope, @Nullable HistoryPosition after, int limit)
      implements ReplicaRequest {}

  /**
   * Plans the revert of {@code job} in up to {@code limit} records; {@link ReplicaReply.Reverts}.
   *
   * @param key the record after which they start, if any, or with {@code isOnlyKey} the only one
   */
  @Tag(121)
  record PlanReverts(
      int partition,
      String table,
      HistoryScope scope,
      String job,
      @Nullable RecordKey key,
      boolean isOnlyKey,
      int limit)
      implements ReplicaRequest {}

  /** Returns false if a replica without a leader may serve this request. */
  default boolean needsMajority() {
    return !(this instanceof CheckTip);
  }
}

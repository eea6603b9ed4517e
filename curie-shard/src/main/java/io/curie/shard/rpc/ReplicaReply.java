package io.curie.shard.rpc;

import io.curie.crdt.NumberSummary;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RevertPlanner;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.StoppedReplica;
import io.curie.partition.catchup.BackupChanges;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.recovery.AttemptStatus;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Biased;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Signed;
import io.curie.protocol.Encoded.Since;
import io.curie.protocol.Encoded.Tag;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.QuerySchedule;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response.Change;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Value;
import io.curie.records.GroupCounts;
import io.curie.records.IndexDefinition;
import io.curie.records.IndexHit;
import io.curie.records.TermSavepoint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The result of a {@link ReplicaRequest}. */
@Encoded(subtypes = VerificationReport.class)
public interface ReplicaReply {
  /** The heap that the objects of one row or group take. */
  int ROW_OVERHEAD_BYTES = 128;

  /** Estimates the heap that this reply holds, or returns 0 if its kind is always small. */
  default long getSizeBytes() {
    return 0;
  }

  /** Estimates the heap that a row with {@code record} holds. */
  static long estimateRowBytes(@Nullable RecordData record) {
    return record == null
        ? ROW_OVERHEAD_BYTES
        : (long) ROW_OVERHEAD_BYTES
            + record.key().length()
            + record.body().length
            + record.context().length;
  }

  /** An error for the client, which another replica would give too. */
  @Tag(0)
  record Failed(Failure failure) implements ReplicaReply {
    public Failed(ErrorCode code, String message) {
      this(new Failure(code, message));
    }
  }

  /** The request never left the gateway. */
  @Tag(1)
  record NotSent() implements ReplicaReply {}

  /** The request may have taken effect, or may still do so. */
  @Tag(2)
  record Unknown() implements ReplicaReply {}

  /** Nothing was done. The shard believes that {@code leaderNode} leads; -1 if unknown. */
  @Tag(3)
  record NotLeader(@Biased int leaderNode) implements ReplicaReply {}

  /** Nothing was read, because the shard cannot serve {@code partitions} now. */
  @Tag(4)
  record Unreadable(BitSet partitions) implements ReplicaReply {}

  /**
   * Nothing was done in time, although the majorities are live. A read lists the late {@code
   * partitions}.
   */
  @Tag(40)
  record TimedOut(BitSet partitions) implements ReplicaReply {}

  /** Nothing was read, because the replicas of {@code partitions} have lost the snapshot. */
  @Tag(110)
  record SnapshotMissing(BitSet partitions) implements ReplicaReply {}

  /** Nothing was read, because the shard has not finished building the index. */
  @Tag(5)
  record IndexBuilding() implements ReplicaReply {}

  /**
   * The write is durable, and {@code version} is for the client.
   *
   * @param isInBurst see {@link io.curie.partition.Partition#isAbsorbingBurst}
   * @param followerLagPercent see {@link io.curie.partition.Partition#getFollowerLagPercent}
   */
  @Tag(6)
  record Written(byte[] version, boolean isInBurst, int followerLagPercent)
      implements ReplicaReply {
    public Written(byte[] version) {
      this(version, /* isInBurst= */ false, /* followerLagPercent= */ 0);
    }
  }

  @Tag(122)
  record Sequences(Map<Integer, VersionVector> sequencesByPartition) implements ReplicaReply {}

  /** The partitions that the shard leads, and in which the removal is finished. */
  @Tag(200)
  @Encoded.Since(FormatVersion.V6)
  record HistoryRemoved(BitSet partitions) implements ReplicaReply {}

  @Tag(70)
  record Tables(List<String> names) implements ReplicaReply {}

  /** Without a record so far, the search continues in {@code remainingPartitions}, if any. */
  @Tag(71)
  record RecordSearch(boolean hasRecord, BitSet remainingPartitions) implements ReplicaReply {}

  /** A present record. */
  @Tag(7)
  record Found(RecordData record) implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      return estimateRowBytes(record);
    }
  }

  /** A record, or null if it is absent. */
  record StampedRecord(@Nullable RecordData record, RecordStamp stamp) {}

  /**
   * The records of the requested keys, in their order.
   *
   * @param version the vector of the newest epoch that any of their partitions had reached
   */
  @Tag(8)
  record Records(List<StampedRecord> records, VersionVector version) implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      long sizeBytes = 0;
      for (StampedRecord each : records) {
        sizeBytes += estimateRowBytes(each.record());
      }
      return sizeBytes;
    }
  }

  /** One element for each requested row, in order. */
  @Tag(80)
  record Previews(List<ImportPreview> previews) implements ReplicaReply {
    public static long estimateBytes(ImportPreview preview) {
      return (long) ROW_OVERHEAD_BYTES
          + (preview.before() == null ? 0 : preview.before().length)
          + (preview.after() == null ? 0 : preview.after().length);
    }

    @Override
    public long getSizeBytes() {
      return previews.stream().mapToLong(Previews::estimateBytes).sum();
    }
  }

  /** The leader has started the hold. */
  @Tag(39)
  record WritesHeld() implements ReplicaReply {}

  /** Whether the checked records, or the deltas up to the checked tip, are unchanged. */
  @Tag(9)
  record Checked(boolean isUnchanged) implements ReplicaReply {}

  /** A hit, and its record if the request includes records. */
  record Row(IndexHit hit, @Nullable RecordData record) {
    public long getSizeBytes() {
      return estimateRowBytes(record) + hit.term().length + hit.key().getSizeBytes();
    }
  }

  /**
   * All hits up to and including {@code end}, in order. There may be fewer than the limit.
   *
   * @param end null if no hit follows {@code rows}
   * @param savepoints one for each partition, if the request's are not null
   * @param branchDigest the sum of the change feed's branch ids at {@code savepoints}
   */
  @Tag(10)
  record Page(
      List<Row> rows,
      @Nullable IndexHit end,
      List<TermSavepoint> savepoints,
      @Fixed long branchDigest)
      implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      long sizeBytes = 0;
      for (Row row : rows) {
        sizeBytes += row.getSizeBytes();
      }
      return sizeBytes;
    }
  }

  /**
   * The count of the records whose grouping field has the order-preserving encoding {@code term}.
   */
  record Group(byte[] term, long count, NumberSummary numbers) {}

  /** The count of matching records, and the groups if the request asks for them. */
  @Tag(11)
  record Counts(long total, NumberSummary numbers, List<Group> groups) implements ReplicaReply {
    public static Counts of(long total, NumberSummary numbers, GroupCounts counts) {
      Map<byte[], Long> countsByTerm = counts.asMap();
      List<Group> groups = new ArrayList<>(countsByTerm.size());
      countsByTerm.forEach(
          (term, count) -> groups.add(new Group(term, count, counts.getNumbers(term))));
      return new Counts(total, numbers, groups);
    }

    @Override
    public long getSizeBytes() {
      return groups.stream()
          .mapToLong(
              group -> ROW_OVERHEAD_BYTES + group.term().length + group.numbers().getSizeBytes())
          .sum();
    }
  }

  /**
   * The sum of the shards' counts.
   *
   * @param asOfMillis per site, the time up to which its writes are included
   * @param validNanos for how much longer it may serve new requests
   */
  @Tag(16)
  record SiteCounts(Counts counts, List<@Fixed Long> asOfMillis, @Signed long validNanos)
      implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      return counts.getSizeBytes();
    }

    public SiteCounts withValidNanos(long newValidNanos) {
      return new SiteCounts(counts, asOfMillis, newValidNanos);
    }
  }

  /**
   * The partitions that a gateway of format version 5 must ask.
   *
   * @param asOfMillis per site, the time up to which its writes have no match in other partitions
   */
  @Tag(17)
  record Route(BitSet partitions, List<@Fixed Long> asOfMillis) implements ReplicaReply {}

  /** The replies to the items of a bundle, in any order. An item without a match may have none. */
  @Tag(160)
  @Encoded.Since(FormatVersion.V6)
  record BundleReplies(List<ItemReply> replies) implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      return replies.stream().mapToLong(item -> item.reply().getSizeBytes()).sum();
    }
  }

  /** The replies of all shards to one read of a bundle. */
  @Tag(161)
  @Encoded.Since(FormatVersion.V6)
  record BundleParts(List<PartReply> parts) implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      return parts.stream().mapToLong(part -> part.reply().getSizeBytes()).sum();
    }
  }

  /** The site's turns, as its planner has just chosen them. */
  @Tag(162)
  @Encoded.Since(FormatVersion.V6)
  record Schedule(QuerySchedule schedule) implements ReplicaReply {}

  /** The read would delay its bundle, so it needs a call of its own. */
  @Tag(163)
  @Encoded.Since(FormatVersion.V6)
  record Deferred() implements ReplicaReply {}

  /**
   * The changes up to {@code positions}, and whether any partition has changes beyond its own.
   *
   * @param startDigest the sum of the partitions' branch ids at the requested positions
   * @param endDigest that sum at {@code positions}
   * @param startEpochs epochs of which no change follows the requested positions
   * @param endEpochs such epochs for {@code positions}
   */
  @Tag(12)
  record Changes(
      List<Change> changes,
      List<Long> positions,
      boolean hasMore,
      @Fixed long startDigest,
      @Fixed long endDigest,
      VersionVector startEpochs,
      VersionVector endEpochs)
      implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      return changes.stream().mapToLong(change -> estimateRowBytes(change.record())).sum();
    }
  }

  /**
   * A {@link CatalogCopy}, whose {@code definitions} are null if the caller does not need them.
   *
   * @param catalogEpoch that of a cached copy; 0 for a read of the system table, which is current
   */
  @Tag(13)
  record Definitions(@Fixed long version, @Nullable Value definitions, long catalogEpoch)
      implements ReplicaReply {}

  /**
   * The indexes that the shard has yet to build.
   *
   * @param leaseNodes those that have lately read the catalog from the shard, or null if unknown
   */
  @Tag(14)
  record CatalogSynced(
      List<IndexDefinition> buildingIndexes,
      List<IndexDefinition> unusedSuccessors,
      @Nullable List<Integer> leaseNodes)
      implements ReplicaReply {}

  /** A page of a pinned state. */
  @Tag(20)
  record BackedUp(BackupPage page) implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      return page.rows().length;
    }
  }

  /** The shard's stopped replicas, and epochs that cover their states. */
  @Tag(23)
  record Stopped(List<StoppedReplica> replicas, VersionVector version) implements ReplicaReply {}

  @Tag(130)
  record BatchStatuses(List<AttemptStatus> statuses) implements ReplicaReply {}

  /** What the request asked for is done. */
  @Tag(21)
  record Confirmed() implements ReplicaReply {}

  /** A record or its history may hold the values whose purge was requested. */
  @Tag(151)
  record ValuesHeld() implements ReplicaReply {}

  @Tag(26)
  record Tips(List<BranchTip> tips) implements ReplicaReply {}

  /** What the running verification of a shard has still to check. */
  @Tag(60)
  record VerificationProgress(int replicaCount, int indexCount) implements ReplicaReply {}

  /**
   * How far the running or the last verification of a shard has come.
   *
   * @param report what it has found so far; null if none has started
   * @param ageMillis the time since it was requested
   */
  @Tag(170)
  @Since(FormatVersion.V6)
  record VerificationState(
      int replicaCount, int indexCount, @Nullable VerificationReport report, long ageMillis)
      implements ReplicaReply {}

  /** The upload continues at {@code nextOffset}, which is its length once the chunk is staged. */
  @Tag(27)
  record PartReceived(int nextOffset, List<RecordKey> stagedKeys) implements ReplicaReply {}

  /** The requested keys whose records are erased. */
  @Tag(22)
  record ErasedKeys(List<RecordKey> keys) implements ReplicaReply {}

  /** The reply to {@link ReplicaRequest.ListBackupChanges}. */
  @Tag(100)
  record ChangedKeys(BackupChanges changes) implements ReplicaReply {}

  /**
   * A page of a history.
   *
   * @param formerSequences the record's writes that the page has found to be to a dropped table
   * @param pendingSites those whose entries the page may lack
   */
  @Tag(120)
  record History(
      List<HistoryEntry> entries,
      ReplicaRequest.@Nullable HistoryPosition next,
      VersionVector formerSequences,
      List<String> pendingSites,
      long sizeBytes)
      implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      return sizeBytes;
    }
  }

  /**
   * Plans of a revert, and the record after which the partition has more, or null.
   *
   * @param omission why the partition may lack entries of the job, or null
   */
  @Tag(121)
  record Reverts(
      List<RevertPlanner.Result> results,
      @Nullable RecordKey lastKey,
      @Nullable String omission,
      long sizeBytes)
      implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      return sizeBytes;
    }
  }
}

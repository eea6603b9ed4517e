package io.curie.shard.rpc;

import io.curie.crdt.RecordKey;
import io.curie.partition.scrub.TableDigest;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Tag;
import io.curie.records.IndexDefinition;
import java.util.List;

/** What one shard found when it checked its replicas. */
@Encoded
@Tag(15)
public record VerificationReport(
    List<ReplicaDigest> digests,
    List<IndexMismatch> mismatches,
    List<IndexDefinition> buildingIndexes)
    implements ReplicaReply {
  /** A replica's record hashes. Replicas at one change position must agree on them. */
  public record ReplicaDigest(
      int partition, long changePosition, List<TableDigest> tables, long tombstoneCount) {}

  /** An index that differs from a full scan; {@code keys} is empty if only its counts do. */
  public record IndexMismatch(IndexDefinition index, List<RecordKey> keys) {}
}

package io.curie.partition.migration;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.storage.StoredFormat;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An unfinished admission of format version 3, which left the deltas of a large one in the stream's
 * log.
 *
 * @param deltasByKey they precede the {@code unloaded} deltas of the same keys
 */
@Encoded
public record Version3Admission(
    Map<RecordKey, List<byte[]>> deltasByKey, List<Unloaded> unloaded, @Nullable Listing listing) {
  public static final StoredFormat<Version3Admission> FORMAT =
      new StoredFormat<>(
          "admission", 3, Version3AdmissionCodec::encode, Version3AdmissionCodec::decode);

  /** One actor's unmerged deltas, as offsets from {@code firstSequence}. */
  @Encoded
  public record Unloaded(@Fixed int actor, long firstSequence, BitSet remaining) {}

  /** No delta is merged yet, and only the first {@code reportedCount} are in the change feed. */
  @Encoded
  public record Listing(VersionVector after, VersionVector through, long reportedCount) {}
}

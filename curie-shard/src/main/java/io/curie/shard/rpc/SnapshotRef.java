package io.curie.shard.rpc;

import io.curie.control.api.SnapshotId;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response.Failure;
import java.util.List;

/**
 * The content of a snapshot's token.
 *
 * @param actor the incarnation of the site that has the snapshot
 * @param asOfMillis per site index, a time up to which it includes that site's writes
 */
@Encoded
public record SnapshotRef(@Fixed int actor, SnapshotId id, List<Long> asOfMillis) {
  public static final Failure EXPIRED =
      new Failure(
          ErrorCode.SNAPSHOT_EXPIRED,
          "the snapshot was closed, its lease has ended, or it is of another site; open a new one");

  static final Failure LOST =
      new Failure(
          ErrorCode.SNAPSHOT_EXPIRED,
          "no replica of a partition has the snapshot, or the index as it was then; open a new one");
}

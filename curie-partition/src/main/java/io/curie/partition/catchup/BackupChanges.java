package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next keys in a partition's change feed between an earlier backup and a pin.
 *
 * @param pinPosition the position of the feed at the pin
 * @param nextPosition the position after {@code keys}, or null if the feed has expired or is of
 *     another site or branch
 */
@Encoded
public record BackupChanges(
    Position pinPosition, @Nullable Position nextPosition, List<RecordKey> keys) {
  public static final int MAX_CHANGE_COUNT = 1024;

  /** A position of the feed, and the id of its branch, which is 0 if that is unknown. */
  public record Position(long sequence, @Fixed long branchId) {}
}

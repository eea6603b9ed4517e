package io.curie.shard.rpc;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.util.List;

/**
 * Lets any replica tell whether a record has changed since it was read, even if it changed back.
 *
 * @param digest a hash of a present record's entry ids, or 0
 * @param position for a present record, the sum of its frontier, which rises with each change. An
 *     absent one has no frontier, so this is the partition's change position instead.
 * @param wasLocked whether a batch had locked the key, and so may have been visible elsewhere
 */
@Encoded
public record RecordStamp(@Fixed long digest, long position, boolean wasLocked) {
  private static final int MAX_CHECKED_CHANGE_COUNT = 256;

  public static RecordStamp of(Partition partition, RecordKey key, CrdtRecord record) {
    boolean isLocked = partition.findLockWaiters(key) != null;
    return record.isPresent()
        ? new RecordStamp(record.getIdDigest() | 1, record.getFrontier().getSum(), isLocked)
        : new RecordStamp(0, partition.getChangePosition(), isLocked);
  }

  /** Returns true only if {@code key}, which has {@code record}, is unchanged since this stamp. */
  public boolean isCurrent(Partition partition, RecordKey key, CrdtRecord record) {
    RecordStamp current = of(partition, key, record);
    if (digest == current.digest && position == current.position) {
      return true;
    }
    if (digest != 0 || current.digest != 0) {
      return false;
    }
    List<RecordKey> changedKeys = partition.readChanges(position, MAX_CHECKED_CHANGE_COUNT);
    return changedKeys != null
        && position + changedKeys.size() >= current.position
        && !changedKeys.contains(key);
  }
}

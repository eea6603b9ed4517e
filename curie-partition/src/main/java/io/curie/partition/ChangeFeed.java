package io.curie.partition;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.Tuning;
import io.curie.storage.SequenceLog;
import io.curie.storage.Store;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a partition's latest changes, from any site, by position. Part of the replicated
 * state.
 */
final class ChangeFeed {
  private final SequenceLog log;
  private final long retainedBytes;

  ChangeFeed(Store store, int partition, Tuning tuning) {
    byte[] keyPrefix = new ByteWriter().writeShort(partition).writeByte('f').toByteArray();
    log = new SequenceLog(store, keyPrefix, tuning.chunkBytes());
    retainedBytes = tuning.changeFeedBytes();
  }

  /** Drops the oldest changes beyond the bound, but never the last one, and saves the rest. */
  void save() {
    log.truncatePrefix(log.findTruncationPoint(getPosition(), retainedBytes));
    log.save();
  }

  long getPosition() {
    return log.getLastSequence();
  }

  void append(RecordKey key) {
    log.append(getPosition() + 1, key.toBytes());
  }

  @Nullable List<RecordKey> read(long position, int limit) {
    if (log.getContiguousEnd(position) != getPosition()) {
      return null;
    }
    List<RecordKey> keys = new ArrayList<>();
    long lastPosition = Math.min(getPosition(), position + limit);
    for (long next = position + 1; next <= lastPosition; next++) {
      keys.add(RecordKey.fromBytes(log.get(next)));
    }
    return keys;
  }
}

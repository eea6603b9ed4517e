package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.runtime.Tuning;
import io.curie.storage.SequenceLog;
import io.curie.storage.Store;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a partition's latest changes, from any site, by position. Part of the replicated
 * state.
 *
 * <p>The keys of a catch-up collect in a second log. Its admission gives them their positions with
 * one reference, at the last of those positions.
 *
 * <pre>
 * entry     = key | reference
 * reference = 0xFF varlong(key count) varlong(sequence of the last key in the second log)
 * </pre>
 */
final class ChangeFeed {
  /** No key starts with this byte, which is not valid in UTF-8. */
  private static final int REFERENCE_TAG = 0xFF;

  @Encoded
  record Saved(long publishedSequence) {}

  private final SequenceLog log;
  private final SequenceLog catchUpKeys;
  private final long retainedBytes;

  /** The last sequence of {@link #catchUpKeys} that has a position. */
  private long publishedSequence;

  ChangeFeed(Store store, int partition, Tuning tuning, @Nullable Saved saved) {
    log = openLog(store, partition, 'f', tuning);
    catchUpKeys = openLog(store, partition, 'c', tuning);
    retainedBytes = tuning.changeFeedBytes();
    publishedSequence = saved == null ? 0 : saved.publishedSequence();
  }

  /** Drops the oldest changes beyond the bound, but never the last one, and saves the rest. */
  Saved save() {
    for (SequenceLog each : List.of(log, catchUpKeys)) {
      each.truncatePrefix(each.findTruncationPoint(each.getLastSequence(), retainedBytes));
      each.save();
    }
    return new Saved(publishedSequence);
  }

  long getPosition() {
    return log.getLastSequence();
  }

  void append(RecordKey key) {
    log.append(getPosition() + 1, key.toBytes());
  }

  /** Adds {@code key} to the changes that {@link #publish} appends. */
  void prepare(RecordKey key) {
    catchUpKeys.append(publishedSequence + getPreparedCount() + 1, key.toBytes());
  }

  void publish() {
    long keyCount = getPreparedCount();
    if (keyCount > 0) {
      publishedSequence += keyCount;
      var reference = new ByteWriter().writeByte(REFERENCE_TAG).writeVarLong(keyCount);
      log.append(getPosition() + keyCount, reference.writeVarLong(publishedSequence).toByteArray());
    }
  }

  void discardPrepared() {
    catchUpKeys.truncateSuffix(publishedSequence);
  }

  /** Returns up to {@code limit} keys after {@code position}, or null if any has expired. */
  @Nullable List<RecordKey> read(long position, int limit) {
    if (position > getPosition()) {
      return null;
    }
    List<RecordKey> keys = new ArrayList<>();
    long lastPosition = Math.min(getPosition(), position + limit);
    for (long next = position + 1; next <= lastPosition; next++) {
      RecordKey key = findKey(next);
      if (key == null) {
        return null;
      }
      keys.add(key);
    }
    return keys;
  }

  private long getPreparedCount() {
    return Math.max(0, catchUpKeys.getLastSequence() - publishedSequence);
  }

  private @Nullable RecordKey findKey(long position) {
    long entryPosition = log.getNextSequence(position - 1);
    long distance = entryPosition - position;
    ByteReader entry = log.read(entryPosition);
    if (entry.readByte() != REFERENCE_TAG) {
      return distance == 0 ? RecordKey.fromBytes(log.get(position)) : null;
    }
    long keyCount = entry.readVarLong();
    long sequence = entry.readVarLong() - distance;
    return distance < keyCount && catchUpKeys.getNextSequence(sequence - 1) == sequence
        ? RecordKey.fromBytes(catchUpKeys.get(sequence))
        : null;
  }

  private static SequenceLog openLog(Store store, int partition, char name, Tuning tuning) {
    byte[] keyPrefix = new ByteWriter().writeShort(partition).writeByte(name).toByteArray();
    return SequenceLog.openWriteThrough(store, keyPrefix, tuning.chunkBytes());
  }
}

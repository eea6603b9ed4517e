package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupChanges;
import io.curie.partition.state.FeedMarks.Mark;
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
public final class ChangeFeed {
  /** No key starts with this byte, which is not valid in UTF-8. */
  private static final int REFERENCE_TAG = 0xFF;

  /** Bounds the changes that a consumer gets again in another site. */
  private static final long MARK_INTERVAL_MILLIS = 10_000;

  @Encoded
  record Saved(long publishedSequence) {}

  private final SequenceLog log;
  private final SequenceLog catchUpKeys;
  private final FeedMarks marks;
  private final FeedLineage lineage;
  private final long retainedBytes;
  private final long retentionMillis;
  private @Nullable Mark lastMark;

  /** The last mark that was older than the retention when another was added. It is not saved. */
  private @Nullable Mark expiredMark;

  /** The last sequence of {@link #catchUpKeys} that has a position. */
  private long publishedSequence;

  private long maxVisiblePosition = Long.MAX_VALUE;

  ChangeFeed(Store store, int partition, Tuning tuning, FeedMarks marks, @Nullable Saved saved) {
    this.marks = marks;
    lineage = new FeedLineage(store, partition);
    lastMark = marks.findLast();
    retentionMillis = tuning.feedRetention().toMillis();
    log = openLog(store, partition, 'f', tuning);
    catchUpKeys = openLog(store, partition, 'c', tuning);
    retainedBytes = tuning.changeFeedBytes();
    publishedSequence = saved == null ? 0 : saved.publishedSequence();
  }

  /** Drops the expired changes beyond the retained bytes, and saves the rest. */
  Saved save() {
    saveLog(log, expiredMark == null ? 0 : expiredMark.position());
    saveLog(catchUpKeys, expiredMark == null ? 0 : expiredMark.catchUpSequence());
    return new Saved(publishedSequence);
  }

  private void saveLog(SequenceLog keys, long expiredSequence) {
    keys.truncatePrefix(
        Math.min(expiredSequence, keys.findTruncationPoint(keys.getLastSequence(), retainedBytes)));
    keys.save();
  }

  void startBranch(long id) {
    lineage.startBranch(getPosition(), id);
  }

  public long getBranchId(long position) {
    return lineage.getBranchId(position);
  }

  public FeedMarks getMarks() {
    return marks;
  }

  /** Returns whether a mark is due, if the last one was applied {@code elapsedMillis} ago. */
  public boolean needsMark(long elapsedMillis) {
    return lastMark == null
        || (lastMark.position() < getPosition()
            && elapsedMillis >= Math.min(MARK_INTERVAL_MILLIS, retentionMillis / 4));
  }

  void addMark(long elapsedMillis, VersionVector epochs, int actor, boolean hasCatchUp) {
    long timeMillis = lastMark == null ? 0 : lastMark.timeMillis() + elapsedMillis;
    lastMark = new Mark(timeMillis, getPosition(), publishedSequence, epochs, actor);
    marks.addMark(lastMark, hasCatchUp);
    expiredMark = marks.dropMarksBefore(timeMillis - retentionMillis);
  }

  long getPosition() {
    return Math.min(log.getLastSequence(), maxVisiblePosition);
  }

  /** Keeps the feed at {@code position} while an {@link AdmissionListing} appends its keys. */
  void hideChangesAfter(long position) {
    maxVisiblePosition = position;
  }

  void showChanges() {
    maxVisiblePosition = Long.MAX_VALUE;
  }

  void append(RecordKey key) {
    log.append(log.getLastSequence() + 1, key.toBytes());
  }

  /** Adds {@code key} to the changes that {@link #publish} appends. */
  void prepare(RecordKey key) {
    catchUpKeys.append(publishedSequence + getPreparedCount() + 1, key.toBytes());
  }

  /**
   * Like {@link #prepare}, for a row without an effect. A consumer from another site may have seen
   * a change to it that was then undone. The logs of format version 3 omit such keys.
   */
  void prepareUnchanged(RecordKey key) {
    if (lastMark != null) {
      prepare(key);
    }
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

  /** Returns the first changes after {@code start} that precede a pin at {@code endPosition}. */
  public BackupChanges listBackupChanges(BackupChanges.Position start, long endPosition) {
    var end = new BackupChanges.Position(endPosition, getBranchId(endPosition));
    long position = start.sequence();
    int count = Math.clamp(endPosition - position, 0, BackupChanges.MAX_CHANGE_COUNT);
    boolean isAncestor =
        position <= endPosition
            && start.branchId() != 0
            && start.branchId() == getBranchId(position);
    List<RecordKey> keys = isAncestor ? read(position, count) : null;
    if (keys == null) {
      return new BackupChanges(end, null, List.of());
    }
    var next = new BackupChanges.Position(position + count, getBranchId(position + count));
    return new BackupChanges(end, next, keys.stream().distinct().toList());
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

package io.curie.partition.state;

import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.storage.SequenceLog;
import io.curie.storage.Store;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The time and the epochs of some positions of the {@link ChangeFeed}. Part of the replicated
 * state. Its time is the sum of the intervals that leaders have measured, so no wall clock expires
 * a change.
 */
public final class FeedMarks implements FeedEpochs {
  /** Each checkpoint rewrites the last chunk. */
  private static final int CHUNK_BYTES = 2 << 10;

  /**
   * The state at one {@link Command.MarkFeed}.
   *
   * @param catchUpSequence the last key of a catch-up that had a position
   * @param epochs the partition's; that of {@code actor} could still get writes
   */
  @Encoded
  record Mark(
      long timeMillis,
      long position,
      long catchUpSequence,
      VersionVector epochs,
      @Fixed int actor) {}

  @Encoded
  record Saved(VersionVector unlistedEpochs, boolean hasUnlistedRows) {}

  private final SequenceLog log;

  /** Covers the applied changes whose keys the feed may lack. */
  private VersionVector unlistedEpochs;

  /** Whether the next catch-up may have staged rows before the first mark. */
  private boolean hasUnlistedRows;

  FeedMarks(Store store, int partition, @Nullable Saved saved) {
    byte[] keyPrefix = new ByteWriter().writeShort(partition).writeByte('m').toByteArray();
    log = new SequenceLog(store, keyPrefix, CHUNK_BYTES);
    unlistedEpochs = saved == null ? VersionVector.EMPTY : saved.unlistedEpochs();
    hasUnlistedRows = saved != null && saved.hasUnlistedRows();
  }

  Saved save() {
    log.save();
    return new Saved(unlistedEpochs, hasUnlistedRows);
  }

  /** Returns true only before the first entry of a leader of format version 4. */
  boolean isEmpty() {
    return log.isEmpty();
  }

  @Nullable Mark findLast() {
    return isEmpty() ? null : readMark(log.getLastSequence());
  }

  void addMark(Mark mark, boolean hasCatchUp) {
    if (isEmpty()) {
      unlistedEpochs = unlistedEpochs.max(mark.epochs());
      hasUnlistedRows = hasCatchUp;
    }
    log.append(
        log.getLastSequence() + 1, FeedMarksMarkCodec.encode(mark, new ByteWriter()).toByteArray());
  }

  /** Records a catch-up to {@code epochs}. A full sync has no rows of deleted records. */
  void recordCatchUp(VersionVector epochs, boolean isFullSync) {
    if (isFullSync || hasUnlistedRows) {
      unlistedEpochs = unlistedEpochs.max(epochs);
    }
    hasUnlistedRows = false;
  }

  /** Makes the last mark up to {@code timeMillis} the first one, and returns it if there is one. */
  @Nullable Mark dropMarksBefore(long timeMillis) {
    long sequence = 0;
    for (long next = log.getFirstSequence();
        next > 0 && next <= log.getLastSequence() && readMark(next).timeMillis() <= timeMillis;
        next++) {
      sequence = next;
    }
    log.truncatePrefix(sequence - 1);
    return sequence == 0 ? null : readMark(sequence);
  }

  @Override
  public VersionVector getCompleteEpochs(long position) {
    Mark mark = findLastMatch(each -> each.position() <= position);
    return mark == null
        ? VersionVector.EMPTY
        : mark.epochs().with(mark.actor(), Math.max(0, mark.epochs().get(mark.actor()) - 1));
  }

  @Override
  public long findPosition(VersionVector epochs) {
    Mark mark = findLastMatch(each -> epochs.covers(each.epochs()));
    return mark == null ? -1 : mark.position();
  }

  @Override
  public boolean listsAllChangesAfter(VersionVector epochs) {
    return !isEmpty() && epochs.covers(unlistedEpochs);
  }

  /** {@code isMatch} must hold for a prefix. The search starts at the end, which is in memory. */
  private @Nullable Mark findLastMatch(Predicate<Mark> isMatch) {
    Mark match = null;
    long low = Math.max(1, log.getFirstSequence());
    long high = log.getLastSequence();
    for (long distance = 0; low <= high; distance = Math.min(2 * distance + 1, high)) {
      long sequence = Math.max((low + high) / 2, high - distance);
      Mark mark = readMark(sequence);
      if (isMatch.test(mark)) {
        match = mark;
        low = sequence + 1;
      } else {
        high = sequence - 1;
      }
    }
    return match;
  }

  private Mark readMark(long sequence) {
    return FeedMarksMarkCodec.decode(log.read(sequence));
  }
}

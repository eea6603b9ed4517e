package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.migration.Version1Rows;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;

/**
 * What one partition has received of one catch-up, over all its rounds. Part of the replicated
 * state. Each round reads a newer pin, and brings a row for each key with a change that the
 * receiver has neither staged nor applied.
 */
public final class Transfer implements Version1Rows.Source {
  @Encoded
  record Saved(
      @Fixed long pinId,
      Coverage coverage,
      Position position,
      VersionVector sequences,
      boolean isFullSync,
      long earlierRowCount,
      long byteCount) {}

  private long pinId;
  private Coverage coverage = Coverage.NONE;
  private Position position = Position.START;
  private VersionVector sequences = VersionVector.EMPTY;
  private boolean isFullSync;
  private long earlierRowCount;
  private long byteCount;

  Transfer() {}

  Transfer(Saved saved) {
    pinId = saved.pinId();
    coverage = saved.coverage();
    position = saved.position();
    sequences = saved.sequences();
    isFullSync = saved.isFullSync();
    earlierRowCount = saved.earlierRowCount();
    byteCount = saved.byteCount();
  }

  /** Returns the id of the pin that the current round reads. */
  public long getPinId() {
    return pinId;
  }

  /** Returns whether any round is or was a full sync. */
  @Override
  public boolean isFullSync() {
    return isFullSync;
  }

  /** Returns the size of all accepted chunks, which is 0 only before the first. */
  public long getByteCount() {
    return byteCount;
  }

  /** Returns whether all rows of the current round are staged. */
  boolean isComplete() {
    return position.isEnd();
  }

  /** Returns whether the current round starts or continues a full sync. */
  boolean isFullSyncRound() {
    return coverage.fullSync() != null;
  }

  /** Returns the causal context in which a key without a row in this full sync is empty. */
  VersionVector getFullSyncSequences() {
    return coverage.getBaseSequences();
  }

  /** Returns the number of rows received, which counts a key once per round. */
  long getRowCount() {
    return earlierRowCount + position.rowCount();
  }

  /** Returns the causal context of the last accepted chunk. It covers those of all others. */
  @Override
  public VersionVector getSequences() {
    return sequences;
  }

  /** Returns what earlier pins have added to the causal context of {@code key}. */
  VersionVector getStagedSequences(RecordKey key) {
    return coverage.getSequences(key);
  }

  /** Returns the components in which the source is ahead, which cover all that a row can add. */
  VersionVector getSuppliedSequences(VersionVector localSequences) {
    VersionVector supplied = sequences;
    for (int index = 0; index < localSequences.size(); index++) {
      if (localSequences.getCounter(index) >= sequences.get(localSequences.getActor(index))) {
        supplied = supplied.with(localSequences.getActor(index), 0);
      }
    }
    return supplied;
  }

  /**
   * Like {@link #getStagedSequences}, with the current pin once its rows have passed {@code key}.
   */
  VersionVector getReceivedSequences(RecordKey key) {
    RecordKey lastKey = position.lastKey();
    boolean isPassed = position.isEnd() || (lastKey != null && key.compareTo(lastKey) <= 0);
    return isPassed ? sequences : coverage.getSequences(key);
  }

  Coverage getCoverage() {
    return coverage;
  }

  Position getPosition() {
    return position;
  }

  /** Starts the round that reads {@code nextPinId}, unless it is the current one. */
  void expectPin(long nextPinId) {
    if (nextPinId != pinId) {
      pinId = nextPinId;
      coverage = coverage.extend(position, sequences);
      earlierRowCount = getRowCount();
      position = Position.START;
    }
  }

  /**
   * Starts a round without rows, unless it is the current one. It is complete if nothing has
   * followed the round of the pin {@code -fallbackPinId}, and can never end otherwise.
   */
  void expectFallback(long fallbackPinId) {
    if (fallbackPinId != pinId) {
      boolean isUnchanged =
          pinId == -fallbackPinId ? isComplete() : position.equals(Position.START);
      expectPin(fallbackPinId);
      if (isUnchanged) {
        position = new Position(0, null, /* isFullSync= */ false, /* isEnd= */ true);
      }
    }
  }

  /** Records {@code chunk} and returns true if it continues the current round. */
  boolean accept(RowChunk chunk) {
    if (chunk.pinId() != pinId || !chunk.follows(position)) {
      return false;
    }
    position = chunk.end();
    byteCount += chunk.rows().length;
    if (chunk.pinSequences() != null) {
      sequences = chunk.pinSequences();
    }
    if (chunk.startsFullSync()) {
      startFullSync();
    }
    return true;
  }

  Saved save() {
    return new Saved(pinId, coverage, position, sequences, isFullSync, earlierRowCount, byteCount);
  }

  private void startFullSync() {
    isFullSync = true;
    coverage = coverage.startFullSync(sequences);
  }
}

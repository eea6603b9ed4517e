package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/**
 * What one partition has received of one catch-up, over all its rounds. Part of the replicated
 * state. Each round reads a newer pin, and brings a row for each key with a change that the
 * receiver has neither staged nor applied.
 */
public final class Transfer {
  private long pinId;
  private Coverage coverage = Coverage.NONE;
  private Position position = Position.START;
  private VersionVector sequences = VersionVector.EMPTY;
  private boolean isFullSync;
  private long earlierRowCount;
  private long byteCount;

  /** Returns the id of the pin that the current round reads. */
  public long getPinId() {
    return pinId;
  }

  /** Returns whether any round is or was a full sync. */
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

  void encode(ByteWriter writer) {
    CoverageCodec.encode(coverage, writer.writeLong(pinId));
    CatchUpMessagePositionCodec.encode(position, writer);
    sequences.encode(writer);
    writer.writeBoolean(isFullSync).writeVarLong(earlierRowCount).writeVarLong(byteCount);
  }

  static Transfer decode(ByteReader reader) {
    var transfer = new Transfer();
    transfer.pinId = reader.readLong();
    transfer.coverage = CoverageCodec.decode(reader);
    transfer.position = CatchUpMessagePositionCodec.decode(reader);
    transfer.sequences = VersionVector.decode(reader);
    transfer.isFullSync = reader.readBoolean();
    transfer.earlierRowCount = reader.readVarLong();
    transfer.byteCount = reader.readVarLong();
    return transfer;
  }

  /** Reads format version 1, in which a catch-up had one pin, with the id {@code catchUpId}. */
  static Transfer decodeVersion1(ByteReader reader, long catchUpId) {
    var transfer = new Transfer();
    transfer.pinId = catchUpId;
    transfer.position = CatchUpMessagePositionCodec.decode(reader);
    transfer.byteCount = reader.readVarLong();
    transfer.sequences = VersionVector.decode(reader);
    if (transfer.position.isFullSync()) {
      transfer.startFullSync();
    }
    return transfer;
  }

  private void startFullSync() {
    isFullSync = true;
    coverage = coverage.startFullSync(sequences);
  }
}

package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.runtime.PartitionMessage;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The messages of a catch-up. */
public sealed interface CatchUpMessage extends PartitionMessage {
  static CatchUpMessage decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case RowRequest.TAG ->
          new RowRequest(
              reader.readVarInt(),
              reader.readLong(),
              reader.readLong(),
              reader.readVarLong(),
              VersionVector.decode(reader),
              Coverage.decode(reader),
              Position.decode(reader),
              reader.readVarLong());
      case RowChunk.TAG, RowChunk.FIRST_PIN_TAG -> RowChunk.decodeFields(reader, tag);
      case PinLost.TAG -> new PinLost(reader.readVarInt(), reader.readLong());
      default -> throw new MalformedDataException("catch-up message has unknown tag=" + tag);
    };
  }

  /**
   * How far the transfer from one pin has come.
   *
   * @param lastKey the last key transferred, or null if none is
   * @param isFullSync whether this pin starts to send all of the source's records, so that a key
   *     without a row is empty there
   */
  record Position(long rowCount, @Nullable RecordKey lastKey, boolean isFullSync, boolean isEnd) {
    public static final Position START = new Position(0, null, false, false);

    void encode(ByteWriter writer) {
      writer.writeVarLong(rowCount).writeNullable(lastKey, RecordKey::encode);
      writer.writeBoolean(isFullSync).writeBoolean(isEnd);
    }

    static Position decode(ByteReader reader) {
      return new Position(
          reader.readVarLong(),
          reader.readNullable(RecordKey::decode),
          reader.readBoolean(),
          reader.readBoolean());
    }
  }

  /**
   * Acknowledges {@code stagedRowCount} rows. With a new {@code generation}, it also restarts the
   * transfer at {@code position}.
   *
   * @param sequences what the receiver has applied
   * @param coverage what the receiver has staged from earlier pins
   */
  record RowRequest(
      int partition,
      long catchUpId,
      long pinId,
      long generation,
      VersionVector sequences,
      Coverage coverage,
      Position position,
      long stagedRowCount)
      implements CatchUpMessage {
    private static final int TAG = 0;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeVarInt(partition).writeLong(catchUpId).writeLong(pinId);
      sequences.encode(writer.writeVarLong(generation));
      coverage.encode(writer);
      position.encode(writer);
      writer.writeVarLong(stagedRowCount);
    }
  }

  /**
   * The rows after {@code afterKey} up to {@code end}. Only the last chunk can be empty.
   *
   * @param pinSequences the causal context of the source's records; only in the first chunk
   * @param remainingRowCount the number of rows after this chunk, or -1 if it is not counted yet
   */
  record RowChunk(
      int partition,
      long catchUpId,
      long pinId,
      long generation,
      @Nullable VersionVector pinSequences,
      @Nullable RecordKey afterKey,
      Position end,
      long remainingRowCount,
      byte[] rows)
      implements CatchUpMessage {
    private static final int TAG = 3;

    /** Omits {@code pinId}, which equals {@code catchUpId}. */
    private static final int FIRST_PIN_TAG = 1;

    /** Reads a chunk that is embedded in a request or a log entry. */
    public static RowChunk decode(ByteReader reader) {
      if (CatchUpMessage.decode(reader) instanceof RowChunk chunk) {
        return chunk;
      }
      throw new MalformedDataException("embedded catch-up message is not a chunk");
    }

    private static RowChunk decodeFields(ByteReader reader, int tag) {
      int partition = reader.readVarInt();
      long catchUpId = reader.readLong();
      return new RowChunk(
          partition,
          catchUpId,
          tag == FIRST_PIN_TAG ? catchUpId : reader.readLong(),
          reader.readVarLong(),
          reader.readNullable(VersionVector::decode),
          reader.readNullable(RecordKey::decode),
          Position.decode(reader),
          reader.readSignedVarLong(),
          reader.readBytes());
    }

    boolean startsFullSync() {
      return afterKey == null && end.isFullSync();
    }

    boolean follows(Position position) {
      return !position.isEnd()
          && Objects.equals(afterKey, position.lastKey())
          && (afterKey == null || end.isFullSync() == position.isFullSync());
    }

    @Override
    public boolean isBulk() {
      return true;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(pinId == catchUpId ? FIRST_PIN_TAG : TAG);
      writer.writeVarInt(partition).writeLong(catchUpId);
      if (pinId != catchUpId) {
        writer.writeLong(pinId);
      }
      writer
          .writeVarLong(generation)
          .writeNullable(pinSequences, VersionVector::encode)
          .writeNullable(afterKey, RecordKey::encode);
      end.encode(writer);
      writer.writeSignedVarLong(remainingRowCount).writeBytes(rows);
    }
  }

  /** Says that the source cannot continue from this pin, so that the catch-up needs another. */
  record PinLost(int partition, long pinId) implements CatchUpMessage {
    private static final int TAG = 2;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeVarInt(partition).writeLong(pinId);
    }
  }
}

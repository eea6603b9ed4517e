package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Tag;
import io.curie.protocol.MalformedDataException;
import io.curie.runtime.PartitionMessage;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The messages of a catch-up. */
@Encoded
public sealed interface CatchUpMessage extends PartitionMessage {

  /**
   * How far the transfer from one pin has come.
   *
   * @param lastKey the last key transferred, or null if none is
   * @param isFullSync whether this pin starts to send all of the source's records, so that a key
   *     without a row is empty there
   */
  @Encoded
  record Position(long rowCount, @Nullable RecordKey lastKey, boolean isFullSync, boolean isEnd) {
    public static final Position START = new Position(0, null, false, false);

    /** Returns a number that rises with each chunk, including an empty last one. */
    long getSequence() {
      return isEnd ? rowCount + 1 : rowCount;
    }
  }

  /**
   * Acknowledges the chunks up to {@code stagedSequence}, a {@link Position#getSequence}. With a
   * new {@code attempt}, it also restarts the transfer at {@code position}.
   *
   * @param sequences what the receiver has applied
   * @param coverage what the receiver has staged from earlier pins
   * @param holdMicros the time since the last staged chunk arrived, or 0 if that is unknown
   */
  @Tag(0)
  record RowRequest(
      int partition,
      @Fixed long catchUpId,
      @Fixed long pinId,
      long attempt,
      VersionVector sequences,
      Coverage coverage,
      Position position,
      long stagedSequence,
      long holdMicros)
      implements CatchUpMessage {}

  /**
   * The rows after {@code afterKey} up to {@code end}. Only the last chunk can be empty.
   *
   * @param pinSequences the causal context of the source's records; only in the first chunk
   * @param remainingRowCount the number of rows after this chunk, or -1 if it is not counted yet
   */
  @Tag({3, RowChunk.FIRST_PIN_TAG})
  record RowChunk(
      int partition,
      long catchUpId,
      long pinId,
      long attempt,
      @Nullable VersionVector pinSequences,
      @Nullable RecordKey afterKey,
      Position end,
      long remainingRowCount,
      byte[] rows)
      implements CatchUpMessage {

    /** Omits {@code pinId}, which equals {@code catchUpId}. */
    private static final int FIRST_PIN_TAG = 1;

    /** Reads a chunk that is embedded in a request or a log entry. */
    public static RowChunk decode(ByteReader reader) {
      if (CatchUpMessageCodec.decode(reader) instanceof RowChunk chunk) {
        return chunk;
      }
      throw new MalformedDataException("embedded catch-up message is not a chunk");
    }

    public void encode(ByteWriter writer) {
      CatchUpMessageCodec.encode(this, writer);
    }

    static RowChunk decodeFields(ByteReader reader, int tag) {
      int partition = reader.readVarInt();
      long catchUpId = reader.readLong();
      return new RowChunk(
          partition,
          catchUpId,
          tag == FIRST_PIN_TAG ? catchUpId : reader.readLong(),
          reader.readVarLong(),
          reader.readNullable(VersionVector::decode),
          reader.readNullable(RecordKey::decode),
          CatchUpMessagePositionCodec.decode(reader),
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

    int getTag() {
      return pinId == catchUpId ? FIRST_PIN_TAG : CatchUpMessageCodec.ROW_CHUNK_TAG;
    }

    void encodeFields(ByteWriter writer) {
      writer.writeVarInt(partition).writeLong(catchUpId);
      if (pinId != catchUpId) {
        writer.writeLong(pinId);
      }
      writer
          .writeVarLong(attempt)
          .writeNullable(pinSequences, VersionVector::encode)
          .writeNullable(afterKey, RecordKey::encode);
      CatchUpMessagePositionCodec.encode(end, writer);
      writer.writeSignedVarLong(remainingRowCount).writeBytes(rows);
    }
  }

  /**
   * Follows the chunks up to {@code sentPosition} on their connection, and asks for their
   * acknowledgment. A receiver that lacks one of them has lost it, however slow the link is.
   */
  @Tag(4)
  record RowProbe(int partition, @Fixed long pinId, long attempt, Position sentPosition)
      implements CatchUpMessage {
    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** Says that the source cannot continue from this pin, so that the catch-up needs another. */
  @Tag(2)
  record PinLost(int partition, @Fixed long pinId) implements CatchUpMessage {}
}

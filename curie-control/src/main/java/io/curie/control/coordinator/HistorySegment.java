package io.curie.control.coordinator;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.List;

/** Consecutive epochs of {@code actor}, each an encoded {@link EpochSummary}. */
public record HistorySegment(int actor, long firstEpoch, List<byte[]> summaries) {
  /** Bounds one message between sites, and one admission's entry in the control group's log. */
  static final int MAX_EPOCH_COUNT = 1024;

  void encode(ByteWriter writer) {
    writer.writeInt(actor).writeVarLong(firstEpoch);
    writer.writeList(summaries, (summary, output) -> output.writeBytes(summary));
  }

  static HistorySegment decode(ByteReader reader) {
    return new HistorySegment(
        reader.readInt(), reader.readVarLong(), reader.readList(ByteReader::readBytes));
  }
}

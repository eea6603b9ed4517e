package io.curie.partition.stream;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.util.List;

/** Encoded {@link StreamEntry} values of one actor with consecutive sequence numbers. */
@Encoded
public record DeltaRun(@Fixed int actor, long firstSequence, List<byte[]> entries) {
  /** A run without its deltas. */
  public record Keys(int actor, long firstSequence, List<RecordKey> keys) {}

  /** Reads an encoded run. */
  public static Keys readKeys(ByteReader reader) {
    return new Keys(reader.readInt(), reader.readVarLong(), reader.readList(DeltaRun::readKey));
  }

  private static RecordKey readKey(ByteReader reader) {
    int length = reader.readVarInt();
    return StreamEntry.readKey(new ByteReader(reader.array(), reader.skip(length), length));
  }

  /** Returns the last sequence number, which precedes the first if the run is empty. */
  long getLastSequence() {
    return firstSequence + entries.size() - 1;
  }

  public int getByteCount() {
    int byteCount = 0;
    for (byte[] entry : entries) {
      byteCount += entry.length;
    }
    return byteCount;
  }
}

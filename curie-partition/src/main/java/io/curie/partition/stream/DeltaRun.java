package io.curie.partition.stream;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.util.List;

/** Encoded {@link StreamEntry} values of one actor with consecutive sequence numbers. */
@Encoded
public record DeltaRun(@Fixed int actor, long firstSequence, List<byte[]> entries) {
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

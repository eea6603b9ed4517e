package io.curie.control.coordinator;

import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/**
 * What other sites know of one epoch.
 *
 * @param wallMillis the origin's wall time when it proposed the epoch
 * @param termId the positive random id of the coordinator term that made the epoch
 */
record EpochSummary(VersionVector vector, long wallMillis, int termId) {
  byte[] toBytes() {
    var writer = new ByteWriter().writeVarLong(wallMillis).writeInt(termId);
    vector.encode(writer);
    return writer.toByteArray();
  }

  static EpochSummary fromBytes(byte[] bytes) {
    var reader = new ByteReader(bytes);
    long wallMillis = reader.readVarLong();
    int termId = reader.readInt();
    return new EpochSummary(VersionVector.decode(reader), wallMillis, termId);
  }
}

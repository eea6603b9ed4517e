package io.curie.partition.state;

import io.curie.crdt.RepeatedEntries;
import io.curie.protocol.ByteReader;
import io.curie.protocol.Encoded;
import io.curie.protocol.FieldPath;

/**
 * The deltas of a batch whose intent has survived a restart of all replicas. Another partition had
 * committed the attempt. So if that restart was a rollback, the lost history has committed it too,
 * under other dots, and a rejoin must keep only one of the commits.
 *
 * @param actor the incarnation, whose dots a rejoin may have renamed since
 * @param commonSequence the last delta before the first such restart
 */
@Encoded
public record RestartedCommit(
    WriteId attempt,
    @Encoded.Fixed int actor,
    long commonSequence,
    long firstSequence,
    long lastSequence) {
  public static final InternalRecords<RestartedCommit> RECORDS =
      new InternalRecords<>(
          "_batches",
          FieldPath.parse("commits"),
          RestartedCommitCodec::encode,
          RestartedCommitCodec::decode);

  /** A second field of the same records; see {@link RepeatedEntries#listFingerprints}. */
  public static final InternalRecords<Long> FINGERPRINTS =
      new InternalRecords<>(
          RECORDS.table(),
          FieldPath.parse("fingerprints"),
          (fingerprint, writer) -> writer.writeLong(fingerprint),
          ByteReader::readLong);

  /** Returns the sequence of the delta that stores this object, directly after the batch's. */
  public long getRecordSequence() {
    return lastSequence + 1;
  }
}

package io.curie.records;

import java.util.Objects;
import java.util.Arrays;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/** The arguments of {@link CrdtRecord#join}, with {@code diff} still encoded. */
public record RecordJoin(VersionVector localSequences, byte[] diff, VersionVector remoteSequences) {
  /**
   * Returns a join that has only the local sequences that can affect it. It is equal to one that
   * was created before the partition applied the deltas of other actors.
   */
  public static RecordJoin of(
      VersionVector localSequences, byte[] diff, VersionVector remoteSequences) {
    return new RecordJoin(
        localSequences.retainActors(RecordDiff.readFrontier(diff)), diff, remoteSequences);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RecordJoin join
        && localSequences.equals(join.localSequences)
        && Arrays.equals(diff, join.diff)
        && remoteSequences.equals(join.remoteSequences);
  }

  @Override
  public int hashCode() {
    return Objects.hash(localSequences, Arrays.hashCode(diff), remoteSequences);
  }

  static RecordJoin decode(ByteReader reader) {
    return new RecordJoin(
        VersionVector.decode(reader), reader.readBytes(), VersionVector.decode(reader));
  }

  void encode(ByteWriter writer) {
    localSequences.encode(writer);
    remoteSequences.encode(writer.writeBytes(diff));
  }

  CrdtRecord applyTo(CrdtRecord record) {
    return record.join(localSequences, RecordDiff.fromBytes(diff), remoteSequences);
  }
}

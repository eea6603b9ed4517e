package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/** The arguments of {@link CrdtRecord#join}, with {@code diff} still encoded. */
public record RecordJoin(VersionVector localSequences, byte[] diff, VersionVector remoteSequences) {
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

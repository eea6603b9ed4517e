package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;

/** A {@link WriteCommand} on its way to the log, which the leader need not decode. */
@Encoded
public record EncodedWrite(byte[] bytes) {
  public static EncodedWrite of(WriteCommand command) {
    var writer = new ByteWriter(256);
    WriteCommandCodec.encode(command, writer);
    return new EncodedWrite(writer.toByteArray());
  }

  public RecordKey readKey() {
    return RecordKey.decode(new ByteReader(bytes));
  }

  /** Returns the encoding of a {@link Command.Write}. */
  public byte[] toLogEntry(long timestampMillis) {
    return new ByteWriter(bytes.length + 16)
        .writeByte(CommandCodec.WRITE_TAG)
        .writeRaw(bytes)
        .writeSignedVarLong(timestampMillis)
        .toByteArray();
  }
}

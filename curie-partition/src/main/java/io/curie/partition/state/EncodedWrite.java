package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import org.jspecify.annotations.Nullable;

/**
 * A {@link WriteCommand} on its way to the log, which the leader need not decode.
 *
 * @param namedId its id, if the application chose its idempotency key
 */
@Encoded
public record EncodedWrite(byte[] bytes, @Nullable WriteId namedId) implements LogPayload {
  public static EncodedWrite of(WriteCommand command) {
    return of(command, /* hasCallerKey= */ false);
  }

  public static EncodedWrite of(WriteCommand command, boolean hasCallerKey) {
    var writer = new ByteWriter(256);
    WriteCommandCodec.encode(command, writer);
    return new EncodedWrite(writer.toByteArray(), hasCallerKey ? command.id() : null);
  }

  public RecordKey readKey() {
    return RecordKey.decode(new ByteReader(bytes));
  }

  /** Returns the encoding of a {@link Command.Write}. */
  @Override
  public byte[] toLogEntry(long timestampMillis, long latestMillis) {
    byte[] write = bytes;
    long stampMillis = timestampMillis;
    if (WriteCommand.computeLagDays(timestampMillis, latestMillis) > 0) {
      WriteCommand command = WriteCommandCodec.decode(new ByteReader(bytes));
      if (command.confirmsLatestTime(latestMillis)) {
        stampMillis = latestMillis;
      } else {
        write = of(command.adaptToLag(timestampMillis, latestMillis)).bytes;
      }
    }
    return new ByteWriter(write.length + 16)
        .writeByte(CommandCodec.WRITE_TAG)
        .writeRaw(write)
        .writeSignedVarLong(stampMillis)
        .toByteArray();
  }
}

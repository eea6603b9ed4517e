package io.curie.partition.scrub;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.Message;

/** A replica's answer to the {@link Command.Scrub} named {@code stepId}. */
public record ScrubDigest(int partition, long stepId, long digest) implements Message {
  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(partition).writeLong(stepId).writeLong(digest);
  }

  public static ScrubDigest decode(ByteReader reader) {
    return new ScrubDigest(reader.readVarInt(), reader.readLong(), reader.readLong());
  }
}

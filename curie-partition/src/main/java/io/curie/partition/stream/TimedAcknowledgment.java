package io.curie.partition.stream;

import io.curie.protocol.Encoded;
import io.curie.runtime.PartitionMessage;

/**
 * An acknowledgment, with the part of its round trip that was spent in the receiver. A slow shard
 * would otherwise look like a congested link.
 *
 * @param holdMicros estimates the time from the arrival of the last acknowledged run to this reply
 */
@Encoded
public record TimedAcknowledgment(Acknowledgment content, long holdMicros)
    implements PartitionMessage {
  @Override
  public int partition() {
    return content.partition();
  }
}

package io.curie.shard.rpc;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Tag;
import io.curie.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message of the at-most-once call protocol between the request routers of one site. See {@link
 * CallClient} and {@link CallServer}.
 */
@Encoded
public sealed interface RequestMessage extends Message {

  /**
   * Asks for a channel for the client that is named {@code clientId} until it restarts.
   *
   * @param sentNanos the client's monotonic time
   */
  @Tag(0)
  record Open(@Fixed long clientId, @Fixed long sentNanos) implements RequestMessage {}

  /**
   * Names the only channel on which the server accepts calls from {@code clientId}.
   *
   * @param openSeconds the server's monotonic time
   * @param sentNanos that of the {@link Open}, or null if this answers a call on a closed channel
   */
  @Tag(1)
  record Opened(
      @Fixed long clientId,
      @Fixed long channelId,
      long openSeconds,
      @Nullable @Fixed Long sentNanos)
      implements RequestMessage {}

  /**
   * Starts a call. A client's call ids rise from its {@code clientId}.
   *
   * @param openSeconds from the last {@link Opened}, so the server can bound the call's age
   */
  @Tag(2)
  record Call(
      @Fixed long callId,
      @Fixed long clientId,
      @Fixed long channelId,
      long openSeconds,
      ReplicaRequest request)
      implements RequestMessage {}

  /** The heartbeat of a client's slow calls. In an overloaded site there are thousands. */
  @Tag(3)
  record Running(List<@Fixed Long> callIds) implements RequestMessage {}

  /**
   * Ends a call.
   *
   * @param catalogEpoch the server's {@link EpochWatermark}
   */
  @Tag(4)
  record Reply(@Fixed long callId, long catalogEpoch, ReplicaReply reply)
      implements RequestMessage {
    @Override
    public long getHeldBytes() {
      return reply.getSizeBytes();
    }
  }

  /** Answers a {@link Running} with its calls that have ended for their client. */
  @Tag(5)
  record Cancel(List<@Fixed Long> callIds) implements RequestMessage {}

  /** Answers a {@link Call} to a congested server, and shrinks the {@link CallWindow}. */
  @Tag(6)
  record Congested() implements RequestMessage {}
}

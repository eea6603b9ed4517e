package io.curie.server.http;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the memory of request heads and pipelined requests on one shard. Clients need no token to
 * occupy it, so it is separate from the budget of requests, and an excess closes the connection
 * that has held memory longest. Confined to the shard's loop.
 */
public final class InputQuota {
  /** Holds an ordinary request head. The limit on connections bounds the sum of these. */
  private static final int UNCOUNTED_BYTES = 4 << 10;

  private final SequencedMap<Channel, Long> bytesByChannel = new LinkedHashMap<>();
  private final long maxBytes;
  private long totalBytes;

  public InputQuota(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Records that {@code channel} holds {@code byteCount} bytes, which may close any channel. */
  void setHeldBytes(Channel channel, long byteCount) {
    boolean isCounted = byteCount > UNCOUNTED_BYTES && channel.isOpen();
    Long previousCount =
        isCounted ? bytesByChannel.put(channel, byteCount) : bytesByChannel.remove(channel);
    totalBytes += (isCounted ? byteCount : 0) - (previousCount == null ? 0 : previousCount);
    while (totalBytes > maxBytes) {
      var oldest = bytesByChannel.pollFirstEntry();
      totalBytes -= oldest.getValue();
      oldest.getKey().close();
    }
  }
}

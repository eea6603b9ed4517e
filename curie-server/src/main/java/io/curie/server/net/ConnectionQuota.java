package io.curie.server.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds the open connections of a listener, so that storage keeps its file descriptors. At the
 * limit a new connection replaces the one that has been evictable longest, so idle connections
 * cannot lock out working ones. Thread-safe.
 */
public final class ConnectionQuota {
  private static final UnixOperatingSystemMXBean SYSTEM =
      (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  private final long maxCount;
  private final double descriptorShare;
  private final Set<Channel> channels = new HashSet<>();
  private final SequencedSet<Channel> evictableChannels = new LinkedHashSet<>();

  /** Allows {@code maxCount} connections, or {@code descriptorShare} of RLIMIT_NOFILE if less. */
  public ConnectionQuota(long maxCount, double descriptorShare) {
    this.maxCount = maxCount;
    this.descriptorShare = descriptorShare;
  }

  /** Counts {@code channel} as evictable, or closes it and returns false if there is no room. */
  public boolean admit(Channel channel) {
    Channel evicted = null;
    long limit = Math.min(maxCount, (long) (SYSTEM.getMaxFileDescriptorCount() * descriptorShare));
    synchronized (this) {
      channels.add(channel);
      evictableChannels.add(channel);
      if (channels.size() > limit) {
        evicted = evictableChannels.getFirst();
        release(evicted);
      }
    }
    channel.closeFuture().addListener(_ -> release(channel));
    if (evicted != null) {
      evicted.close();
    }
    return !channel.equals(evicted);
  }

  public synchronized void setEvictable(Channel channel, boolean isEvictable) {
    if (isEvictable && channels.contains(channel)) {
      evictableChannels.add(channel);
    } else {
      evictableChannels.remove(channel);
    }
  }

  /** Stops counting {@code channel}. */
  public synchronized void release(Channel channel) {
    channels.remove(channel);
    evictableChannels.remove(channel);
  }

  public synchronized int getConnectionCount() {
    return channels.size();
  }
}

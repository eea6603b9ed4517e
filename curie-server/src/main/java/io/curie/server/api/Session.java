package io.curie.server.api;

import io.curie.shard.catalog.Credential;
import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import java.net.InetSocketAddress;

/** A token presented on one connection. */
public final class Session {
  private final String token;
  private final String clientAddress;
  private final String tokenHash;
  private final Channel channel;

  public Session(String token, Channel channel) {
    this.token = token;
    this.channel = channel;
    tokenHash = Credential.hashToken(token);
    clientAddress =
        channel.remoteAddress() instanceof InetSocketAddress address
            ? address.getHostString()
            : "unknown";
  }

  /** Compares in constant time, because a proxy may put several callers on one connection. */
  public boolean hasToken(String otherToken) {
    int difference = token.length() ^ otherToken.length();
    for (int i = 0; i < Math.min(token.length(), otherToken.length()); i++) {
      difference |= token.charAt(i) ^ otherToken.charAt(i);
    }
    return difference == 0;
  }

  public int getTokenLength() {
    return token.length();
  }

  Channel getChannel() {
    return channel;
  }

  /** A client that closes its connection cannot be told from one that only stops sending. */
  boolean isClosed() {
    return !channel.isOpen()
        || (channel instanceof DuplexChannel duplex && duplex.isInputShutdown());
  }

  String getClientAddress() {
    return clientAddress;
  }

  String getTokenHash() {
    return tokenHash;
  }
}

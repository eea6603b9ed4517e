package io.curie.server.api;

import io.curie.shard.catalog.Credential;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;

/** A token presented on one connection. */
public final class Session {
  private final String token;
  private final Channel channel;
  private final String clientAddress;
  private final String tokenHash;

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

  Channel getChannel() {
    return channel;
  }

  String getClientAddress() {
    return clientAddress;
  }

  String getTokenHash() {
    return tokenHash;
  }
}

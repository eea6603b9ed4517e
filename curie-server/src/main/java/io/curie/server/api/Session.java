package io.curie.server.api;

import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.Credential;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** A token presented on one connection. It is looked up again whenever the catalog changes. */
public final class Session {
  private final String token;
  private final String clientAddress;
  private @Nullable Catalog checkedCatalog;
  private @Nullable Credential credential;

  public Session(String token, Channel channel) {
    this.token = token;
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

  String getClientAddress() {
    return clientAddress;
  }

  @Nullable Credential findCredential(Catalog catalog, @Nullable Credential bootstrap) {
    if (catalog != checkedCatalog) {
      checkedCatalog = catalog;
      boolean isBootstrap =
          bootstrap != null && bootstrap.tokenHash().equals(Credential.hashToken(token));
      credential = isBootstrap ? bootstrap : catalog.findCredential(token);
    }
    return credential;
  }
}

package io.curie.server.api;

import io.curie.protocol.Response.Failure;
import io.curie.server.oidc.Identity;
import io.curie.server.oidc.IdentityProvider;
import io.curie.shard.catalog.Credential;
import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A token presented on one connection. */
public final class Session {
  private final String token;
  private final String clientAddress;
  private final String tokenHash;
  private final Channel channel;
  private @Nullable Identity identity;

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

  /** Returns the end user, if the token is a verified JWT. */
  @Nullable String getUser() {
    return identity == null ? null : identity.getUser();
  }

  /**
   * Returns null unless the token is a JWT that {@code provider} has verified, and is still valid.
   */
  @Nullable Identity findIdentity(IdentityProvider provider, long nowMillis) {
    if (identity == null) {
      identity = provider.findVerified(tokenHash);
    }
    return identity != null && provider.isValid(identity, nowMillis) ? identity : null;
  }

  boolean hasJwt() {
    return IdentityProvider.isJwt(token);
  }

  /** Verifies the token as a JWT, and runs one of the callbacks on {@code loop}. */
  void verifyJwt(
      IdentityProvider provider,
      long nowMillis,
      long earliestMillis,
      Executor loop,
      Runnable onSuccess,
      Consumer<Failure> onFailure) {
    provider.verifyToken(
        token,
        tokenHash,
        nowMillis,
        earliestMillis,
        verified ->
            loop.execute(
                () -> {
                  identity = verified;
                  onSuccess.run();
                }),
        failure -> loop.execute(() -> onFailure.accept(failure)));
  }
}

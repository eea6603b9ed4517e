package io.curie.server.api;

import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends client connections after an exception, without affecting the shard. */
public final class ClientErrors {
  private static final Logger LOG = LoggerFactory.getLogger(ClientErrors.class);

  private ClientErrors() {}

  /** Logs only unexpected exceptions, and never their message, which could quote a request. */
  public static void closeOnError(Channel channel, Throwable error) {
    Throwable cause =
        error instanceof DecoderException && error.getCause() != null ? error.getCause() : error;
    if (!(cause instanceof IOException)) {
      LOG.error(
          "closing the client connection with {} after {} at {}",
          channel.remoteAddress(),
          cause.getClass().getName(),
          Arrays.toString(cause.getStackTrace()));
    }
    channel.close();
  }
}

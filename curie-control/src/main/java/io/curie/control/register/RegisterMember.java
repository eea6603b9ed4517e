package io.curie.control.register;

import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout.RegisterConfig;
import io.curie.control.register.RegisterMessage.RegisterMismatch;
import io.curie.control.register.RegisterMessage.RegisterReply;
import io.curie.control.register.RegisterMessage.RegisterRequest;
import io.curie.control.register.RegisterMessage.RegisterResponse;
import org.jspecify.annotations.Nullable;

/**
 * One copy of the register. It is kept only in memory: every value is a committed epoch, so the
 * control group's log restores at least what a restart lost.
 */
public final class RegisterMember {
  private @Nullable Epoch epoch;
  private @Nullable RegisterConfig config;
  private boolean isServing;

  /** Raises the register to {@code committed}. */
  public void writeEpoch(Epoch committed) {
    if (epoch == null || committed.number() > epoch.number()) {
      epoch = committed;
    }
  }

  /** Adopts {@code committed}, after every epoch that was committed before it has been written. */
  public void setConfig(RegisterConfig committed) {
    if (config == null || committed.version() > config.version()) {
      config = committed;
    }
  }

  /** Must be true only once everything committed before this process started has been written. */
  public void setServing(boolean isServing) {
    this.isServing = isServing;
  }

  /** Returns the response to {@code request}, or null if this member cannot answer it. */
  public @Nullable RegisterResponse handleRequest(RegisterRequest request, long wallMillis) {
    if (!isServing
        || epoch == null
        || config == null
        || request.actor() != epoch.actor()
        || request.configVersion() > config.version()) {
      return null;
    }
    if (request.configVersion() < config.version()) {
      return new RegisterMismatch(request.round(), config);
    }
    if (request.epoch() != null) {
      writeEpoch(request.epoch());
    }
    boolean isKnown = epoch.number() <= request.knownNumber();
    return new RegisterReply(
        request.round(), epoch.number(), isKnown ? null : epoch, Math.max(0, wallMillis));
  }
}

package io.curie.control.register;

import io.curie.control.api.ControlMessage;
import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout.RegisterConfig;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Tag;
import org.jspecify.annotations.Nullable;

/** The messages between a {@link RegisterClient} and the {@link RegisterMember}s. */
public sealed interface RegisterMessage extends ControlMessage {
  /** The answer to a {@link RegisterRequest}. */
  sealed interface RegisterResponse extends RegisterMessage {}

  /**
   * Raises the member's epoch to {@code epoch}, if one is given, and reads it.
   *
   * @param actor the client's incarnation
   * @param knownNumber the client needs the body of an epoch only if its number is higher
   */
  @Tag(0)
  record RegisterRequest(
      @Fixed int round,
      @Fixed int actor,
      int configVersion,
      long knownNumber,
      @Nullable Epoch epoch)
      implements RegisterMessage {}

  /**
   * The number of the member's epoch, and its body unless the client knows it. {@code wallMillis}
   * is the time of its {@link io.curie.runtime.SiteClock}.
   */
  @Tag(1)
  record RegisterReply(@Fixed int round, long number, @Nullable Epoch epoch, long wallMillis)
      implements RegisterResponse {}

  /** The member has a newer configuration than the request named. */
  @Tag(2)
  record RegisterMismatch(@Fixed int round, RegisterConfig config) implements RegisterResponse {}
}

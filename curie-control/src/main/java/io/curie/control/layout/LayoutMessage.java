package io.curie.control.layout;

import io.curie.control.api.ControlMessage;
import io.curie.control.api.SiteLayout;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Tag;

/** The messages that create a site, distribute its layout and restore its preferred leaders. */
public sealed interface LayoutMessage extends ControlMessage {
  /**
   * Sent by a shard that has no layout.
   *
   * @param nonce changes when the shard restarts or accepts a {@link BootstrapProposal}
   * @param preparedActor the actor of the last proposal that it durably accepted, or -1
   */
  @Tag(3)
  record LayoutRequest(@Fixed long nonce, @Fixed int preparedActor) implements LayoutMessage {}

  /** Invites the shard that sent {@code nonce} to found the incarnation {@code actor}. */
  @Tag(4)
  record BootstrapProposal(@Fixed long nonce, @Fixed int actor) implements LayoutMessage {}

  /** Answers the request with {@code nonce}, or, with nonce 0, updates an outdated shard. */
  @Tag(5)
  record LayoutReply(@Fixed long nonce, SiteLayout layout) implements LayoutMessage {}

  /** Asks the leader of {@code partition} to transfer leadership to the sender. */
  @Tag(6)
  record LeadershipRequest(int partition) implements LayoutMessage {}
}

/**
 * The transport between shards. A connection carries messages in one direction: a {@link
 * io.curie.server.peer.Handshake}, then frames of {@link io.curie.server.peer.FrameEncoder}. The
 * other direction carries only single bytes that acknowledge progress.
 */
@NullMarked
package io.curie.server.peer;

import org.jspecify.annotations.NullMarked;

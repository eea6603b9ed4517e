/**
 * The transport between shards. A connection carries a {@link io.curie.server.peer.Handshake}, then
 * frames of {@link io.curie.server.peer.FrameEncoder}.
 */
@NullMarked
package io.curie.server.peer;

import org.jspecify.annotations.NullMarked;

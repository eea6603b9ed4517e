/**
 * The transport between shards. A connection carries messages in one direction: a {@link
 * io.curie.server.peer.Handshake}, then frames of {@link io.curie.server.peer.FrameEncoder}. The
 * other direction carries only single bytes that acknowledge progress.
 */
package io.curie.server.peer;

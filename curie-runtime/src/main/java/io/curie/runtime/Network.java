package io.curie.runtime;

import io.curie.protocol.FormatVersion;

/** Authenticated transport between shards. Messages may be lost, duplicated or reordered. */
public interface Network {
  /** Queues {@code message}. It is never delivered during this call, even to the sender itself. */
  void send(Address destination, Message message);

  /** Sets the {@code host:port} of a node that is not in the static configuration. */
  void setEndpoint(int site, int node, String endpoint);

  /**
   * Returns the {@link FormatVersion} of the last handshake with the node of {@code destination},
   * or the oldest if there was none or messages take a relay. Only the control plane needs it.
   */
  default int getHandshakeVersion(Address destination) {
    return FormatVersion.CURRENT;
  }

  /** Records that all nodes of {@code site} have {@code version}, and refuses older ones. */
  default void setSiteVersion(int site, int version) {}

  /** Returns the highest argument of {@link #setSiteVersion} for {@code site}. */
  default int getSiteVersion(int site) {
    return FormatVersion.CURRENT;
  }

  /** Returns the lowest version of the sites that a message to {@code destination} passes. */
  default int getRouteVersion(Address destination) {
    return FormatVersion.CURRENT;
  }
}

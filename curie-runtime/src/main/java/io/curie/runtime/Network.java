package io.curie.runtime;

/** Authenticated transport between shards. Messages may be lost, duplicated or reordered. */
public interface Network {
  /** Queues {@code message}. It is never delivered during this call, even to the sender itself. */
  void send(Address destination, Message message);

  /** Sets the {@code host:port} of a node that is not in the static configuration. */
  void setEndpoint(int site, int node, String endpoint);
}

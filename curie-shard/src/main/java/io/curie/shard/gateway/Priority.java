package io.curie.shard.gateway;

import io.curie.protocol.Request;
import io.curie.protocol.RevertJob;

/** Whether a person waits for a request. */
public enum Priority {
  INTERACTIVE,

  /** The request is one step of a job that passes over many records. */
  BACKGROUND;

  static Priority of(Request request) {
    return switch (request.unwrap()) {
      case Request.Bulk bulk -> bulk.isAtomic() ? INTERACTIVE : BACKGROUND;
      case Request.Scan _, Request.PreviewImports _, RevertJob _ -> BACKGROUND;
      default -> INTERACTIVE;
    };
  }
}

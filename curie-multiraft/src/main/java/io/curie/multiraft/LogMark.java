package io.curie.multiraft;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;

/** A position that a shard's write-ahead log reached durably during one of its generations. */
@Encoded
public record LogMark(@Fixed long generation, long position) {
  static final LogMark NONE = new LogMark(0, 0);

  boolean isAfter(LogMark other) {
    return generation == other.generation
        ? position > other.position
        : generation > other.generation;
  }
}

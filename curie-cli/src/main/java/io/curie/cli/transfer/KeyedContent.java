package io.curie.cli.transfer;

import io.curie.protocol.Limits;
import io.curie.protocol.RecordContent;

/** A record to write. */
public record KeyedContent(String key, RecordContent content) {
  public KeyedContent {
    Limits.checkKey(key);
  }
}

package io.curie.server.json;

import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import org.jspecify.annotations.Nullable;

/** What an update or a delete may replace, as its body, query or headers state it. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record WriteCondition(byte @Nullable [] context, Requirement require, boolean overwrite) {
  public Request.DeleteRecord toDelete(
      String table, String key, @Nullable IdempotencyKey idempotencyKey) {
    return new Request.DeleteRecord(table, key, context, require, overwrite, idempotencyKey);
  }
}

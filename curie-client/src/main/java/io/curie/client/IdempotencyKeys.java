package io.curie.client;

import io.curie.protocol.Request;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.concurrent.atomic.AtomicLong;

/** Gives writes unique idempotency keys: 96 random bits per client, then a counter. Thread-safe. */
final class IdempotencyKeys {
  private static final int PREFIX_BYTES = 12;

  private final String prefix;
  private final AtomicLong counter = new AtomicLong();

  IdempotencyKeys() {
    byte[] randomBytes = new byte[PREFIX_BYTES];
    new SecureRandom().nextBytes(randomBytes);
    prefix = Base64.getUrlEncoder().encodeToString(randomBytes);
  }

  /** Returns {@code request}, which must be a write, with a new key. */
  Request assignKey(Request request) {
    if (request instanceof Request.After after) {
      return new Request.After(after.versions(), assignKey(after.request()));
    }
    String key = prefix + Long.toString(counter.incrementAndGet(), Character.MAX_RADIX);
    if (request instanceof Request.UpdateRecord write) {
      return new Request.UpdateRecord(write.table(), write.key(), write.update(), key);
    } else if (request instanceof Request.DeleteRecord write) {
      return new Request.DeleteRecord(write.table(), write.key(), write.context(), key);
    } else if (request instanceof Request.EraseRecord write) {
      return new Request.EraseRecord(write.table(), write.key(), key);
    }
    var bulk = (Request.Bulk) request;
    return new Request.Bulk(bulk.table(), bulk.operations(), key);
  }
}

package io.curie.client;

import io.curie.protocol.AttributedWrite;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Request;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Gives writes unique idempotency keys. Thread-safe. */
final class IdempotencyKeys {
  private final UUID source = UUID.randomUUID();
  private final AtomicLong nextNumber = new AtomicLong();

  /** Returns {@code request}, a write or a change of a definition, with a new key. */
  Request assignKey(Request request) {
    if (request instanceof Request.After after) {
      return new Request.After(after.versions(), assignKey(after.request()));
    } else if (request instanceof AttributedWrite write) {
      return write.attribution().applyTo(assignKey(write.request()));
    } else if (request instanceof Request.UpdateRecord write) {
      return new Request.UpdateRecord(write.table(), write.key(), write.update(), createKey(1));
    } else if (request instanceof Request.DeleteRecord write) {
      return new Request.DeleteRecord(
          write.table(),
          write.key(),
          write.context(),
          write.require(),
          write.overwrite(),
          createKey(1));
    } else if (request instanceof Request.ImportRecord write) {
      return new Request.ImportRecord(
          write.table(), write.key(), write.row(), write.context(), createKey(1));
    } else if (request instanceof Request.EraseRecord write) {
      return new Request.EraseRecord(write.table(), write.key(), createKey(1));
    }
    if (Request.Keyed.acceptsRequest(request)) {
      return new Request.Keyed(source + "-" + nextNumber.getAndIncrement(), request);
    } else if (request instanceof Request.Keyed) {
      return request;
    }
    var bulk = (Request.Bulk) request;
    return new Request.Bulk(
        bulk.table(), bulk.operations(), createKey(bulk.operations().size()), bulk.isAtomic());
  }

  private IdempotencyKey createKey(int operationCount) {
    return new IdempotencyKey.Serial(source, nextNumber.getAndAdd(operationCount));
  }
}

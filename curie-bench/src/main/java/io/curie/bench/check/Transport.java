package io.curie.bench.check;

import org.jspecify.annotations.Nullable;

/** A way to reach the sites. Thread-safe. */
interface Transport {
  Reply send(int site, Call call, @Nullable String idempotencyKey) throws InterruptedException;
}

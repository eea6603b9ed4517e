package io.curie.records;

import io.curie.crdt.RecordKey;

/** A join into the record of {@code key}. */
public record KeyedJoin(RecordKey key, RecordJoin join) {}

package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;

/** A record with its key. */
public record KeyedRecord(RecordKey key, CrdtRecord record) {}

package io.curie.replication.partition;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of recent writes, by idempotency key. Part of the replicated state. Records expire
 * by generation, with one range deletion, so each lives for one to two rotation periods.
 *
 * <p>Row in {@link StoreTable#IDEMPOTENCY}: partition, generation, key; the value is the body's
 * digest, followed by the error if the write was rejected.
 */
final class IdempotencyTable {
  /** What happened to an earlier attempt. {@code error} is null if it was applied. */
  record Outcome(long bodyDigest, @Nullable CurieException error) {}

  private final Store store;
  private final int partition;
  private long generation;
  private boolean hasCurrentRecords;
  private boolean hasPreviousRecords;

  IdempotencyTable(Store store, int partition, @Nullable ByteReader saved) {
    this.store = store;
    this.partition = partition;
    if (saved != null) {
      generation = saved.readVarLong();
      hasCurrentRecords = saved.readBoolean();
      hasPreviousRecords = saved.readBoolean();
    }
  }

  void save(ByteWriter writer) {
    writer
        .writeVarLong(generation)
        .writeBoolean(hasCurrentRecords)
        .writeBoolean(hasPreviousRecords);
  }

  boolean isEmpty() {
    return !hasCurrentRecords && !hasPreviousRecords;
  }

  @Nullable Outcome find(byte[] key) {
    byte[] value = store.get(StoreTable.IDEMPOTENCY, getRowKey(generation, key));
    if (value == null && hasPreviousRecords) {
      value = store.get(StoreTable.IDEMPOTENCY, getRowKey(generation - 1, key));
    }
    if (value == null) {
      return null;
    }
    var reader = new ByteReader(value);
    return new Outcome(
        reader.readLong(), reader.hasRemaining() ? CurieException.decode(reader) : null);
  }

  void add(byte[] key, Outcome outcome) {
    var value = new ByteWriter(Long.BYTES).writeLong(outcome.bodyDigest());
    if (outcome.error() != null) {
      outcome.error().encode(value);
    }
    store.insert(StoreTable.IDEMPOTENCY, getRowKey(generation, key), value.toByteArray());
    hasCurrentRecords = true;
  }

  void rotate() {
    if (hasPreviousRecords) {
      store.deletePrefix(StoreTable.IDEMPOTENCY, getRowKey(generation - 1, new byte[0]));
    }
    generation++;
    hasPreviousRecords = hasCurrentRecords;
    hasCurrentRecords = false;
  }

  private byte[] getRowKey(long keyGeneration, byte[] key) {
    return new ByteWriter()
        .writeShort(partition)
        .writeVarLong(keyGeneration)
        .writeRaw(key)
        .toByteArray();
  }
}

package io.curie.partition.catchup;

import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.records.JoinBatch;
import java.util.NavigableMap;
import io.curie.crdt.VersionVector;
import org.jspecify.annotations.Nullable;
import java.util.TreeMap;
/**
 * The {@link JoinBatch} of each chunk that one replica has in its log and has not staged yet. They
 * are no part of the replicated state.
 */
final class ChunkPlans {
  /** Exceeds a leader's window of entries, so only a replica with a backlog reaches it. */
  private static final int MAX_BATCH_COUNT = 64;

  /** By the row count at the end of their chunk. */
  private final NavigableMap<Long, JoinBatch> batches = new TreeMap<>();

  private long pinId;

  /** Only a pin's first chunk has these, and the next ones may arrive before it is staged. */
  private VersionVector pinSequences = VersionVector.EMPTY;

  /** Records the arrival of {@code chunk}, and returns the causal context that it will have. */
  VersionVector recordChunk(RowChunk chunk, Transfer transfer) {
    if (chunk.pinId() != pinId) {
      pinId = chunk.pinId();
      pinSequences = transfer.getSequences();
      batches.clear();
    }
    if (chunk.pinSequences() != null) {
      pinSequences = chunk.pinSequences();
    }
    return pinSequences;
  }

  boolean isFull() {
    return batches.size() >= MAX_BATCH_COUNT;
  }

  void addBatch(RowChunk chunk, JoinBatch batch) {
    batches.put(chunk.end().rowCount(), batch);
  }

  /** Also drops the batches of earlier chunks, which another leader's entries have replaced. */
  @Nullable JoinBatch removeBatch(RowChunk chunk) {
    if (chunk.pinId() != pinId) {
      return null;
    }
    JoinBatch batch = batches.get(chunk.end().rowCount());
    batches.headMap(chunk.end().rowCount(), true).clear();
    return batch;
  }
}

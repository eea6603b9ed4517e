package io.curie.partition.state;

import static io.curie.partition.stream.BranchTip.UNKNOWN_BRANCH;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordKey;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Names the branch of an applied dot. Every call reads the current {@link BranchHistory} record and
 * only its decoding is cached, so all replicas give the same result at one log position.
 */
final class AppliedBranches {
  private record DecodedHistory(RecordKey key, long sequence, BranchHistory history) {}

  private final int partition;
  private final int partitionCount;
  private final Function<RecordKey, CrdtRecord> recordReader;
  private final Map<Integer, DecodedHistory> historiesByActor = new HashMap<>();

  AppliedBranches(int partition, int partitionCount, Function<RecordKey, CrdtRecord> recordReader) {
    this.partition = partition;
    this.partitionCount = partitionCount;
    this.recordReader = recordReader;
  }

  long findBranchId(Dot dot) {
    DecodedHistory decoded = historiesByActor.get(dot.actor());
    RecordKey key =
        decoded == null
            ? BranchHistory.getKey(dot.actor(), partition, partitionCount)
            : decoded.key();
    CrdtRecord record = recordReader.apply(key);
    long sequence = record.getFrontier().get(dot.actor());
    if (decoded == null || decoded.sequence() != sequence) {
      decoded = new DecodedHistory(key, sequence, BranchHistory.fromRecord(record));
      historiesByActor.put(dot.actor(), decoded);
    }
    return decoded.history().findBranchId(dot.sequence());
  }

  /** Returns whether a dot of {@code context}, all of which are applied, names another write. */
  boolean hasDivergedFrom(ReadContext context) {
    for (ReadContext.ObservedBranch observed : context.listBranches()) {
      long id = findBranchId(observed.dot());
      if (id != observed.id() && id != UNKNOWN_BRANCH && observed.id() != UNKNOWN_BRANCH) {
        return true;
      }
    }
    return false;
  }
}

package io.curie.partition.epoch;

import io.curie.control.api.PartitionProgress.OriginEpoch;
import io.curie.crdt.Dot;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.DeltaLogView;
import io.curie.protocol.Limits;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the staged epochs that change the system table. It reads each delta's header once, and
 * stores nothing, so a new leader derives the same result from the log.
 */
public final class CatalogChangeTracker {
  private final DeltaLogView deltas;
  private final Set<OriginEpoch> changes = new LinkedHashSet<>();
  private VersionVector scannedSequences = VersionVector.EMPTY;
  private long truncationCount;

  public CatalogChangeTracker(DeltaLogView deltas) {
    this.deltas = deltas;
  }

  /** Returns those that {@code admissibleEpochs} covers and {@code admittedEpochs} does not. */
  public List<OriginEpoch> listChanges(
      VersionVector admittedEpochs, VersionVector admissibleEpochs) {
    if (truncationCount != deltas.getTruncationCount()) {
      truncationCount = deltas.getTruncationCount();
      scannedSequences = VersionVector.EMPTY;
      changes.clear();
    }
    for (int index = 0; index < admissibleEpochs.size(); index++) {
      scanDeltas(admissibleEpochs.getActor(index), admissibleEpochs.getCounter(index));
    }
    changes.removeIf(change -> change.isCoveredBy(admittedEpochs));
    return changes.stream().filter(change -> change.isCoveredBy(admissibleEpochs)).toList();
  }

  private void scanDeltas(int actor, long lastEpoch) {
    long sequence = Math.max(scannedSequences.get(actor), deltas.getAppliedSequences().get(actor));
    for (long stagedSequence = deltas.getStagedSequence(actor);
        sequence < stagedSequence;
        sequence++) {
      long epoch = deltas.getEpoch(actor, sequence + 1);
      if (epoch > lastEpoch) {
        break;
      }
      String table = deltas.readHeader(new Dot(actor, sequence + 1)).key().getTable();
      if (table.equals(Limits.SYSTEM_TABLE)) {
        changes.add(new OriginEpoch(actor, epoch));
      }
    }
    scannedSequences = scannedSequences.with(actor, sequence);
  }
}

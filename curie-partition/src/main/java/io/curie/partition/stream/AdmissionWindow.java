package io.curie.partition.stream;

import io.curie.control.api.Epoch;
import io.curie.partition.stream.StagedEpochs.Size;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One leader's part of its shard's {@link StagedEpochs}. It offers an epoch only after it has added
 * its own deltas up to that epoch. An admission needs the offer of every leader, so the last of
 * them has seen the size of all.
 */
final class AdmissionWindow {
  /** The heap that an admitted delta takes besides its bytes. */
  static final int DELTA_OVERHEAD_BYTES = 256;

  /** The limit is checked after this much, so little of an oversized epoch is read. */
  private static final int MAX_SCAN_BYTES = 1 << 20;

  private final int actor;
  private final DeltaLogView deltas;
  private final StagedEpochs shardEpochs;
  private final NavigableMap<Long, Size> addedSizesByEpoch = new TreeMap<>();
  private long addedSequence;
  private long truncationCount;
  private boolean mayMergeFromDisk;

  AdmissionWindow(int actor, DeltaLogView deltas, AdmissionBudget budget) {
    this.actor = actor;
    this.deltas = deltas;
    shardEpochs = budget.getStagedEpochs(actor);
  }

  /**
   * Returns the last epoch that the coordinator may admit.
   *
   * @param sealedEpoch the last epoch that is wholly staged here
   * @param sourceEpoch the last epoch that the stream's source has sealed, or 0
   */
  long pollAdmissibleEpoch(Epoch latest, long sealedEpoch, long sourceEpoch) {
    long admittedEpoch = shardEpochs.learnEpoch(latest);
    while (!addedSizesByEpoch.isEmpty() && addedSizesByEpoch.firstKey() <= admittedEpoch) {
      addedSizesByEpoch.pollFirstEntry();
    }
    if (truncationCount != deltas.getTruncationCount()) {
      truncationCount = deltas.getTruncationCount();
      removeAddedDeltas();
    }
    long appliedSequence = deltas.getAppliedSequences().get(actor);
    long stagedSequence = deltas.getStagedSequence(actor);
    shardEpochs.recordSeal(Math.max(sourceEpoch, sealedEpoch));
    addedSequence = Math.max(addedSequence, appliedSequence);
    long limitEpoch = addStagedDeltas(admittedEpoch, stagedSequence);
    shardEpochs.updateVerdict();
    long oversizedEpoch = mayMergeFromDisk ? shardEpochs.findOversizedEpoch() : 0;
    if (oversizedEpoch == limitEpoch + 1 && oversizedEpoch <= sealedEpoch) {
      addDeltaCount(oversizedEpoch);
      return shardEpochs.canMergeFromDisk() ? oversizedEpoch : admittedEpoch;
    }
    return Math.min(sealedEpoch, isGap() ? admittedEpoch : limitEpoch);
  }

  /** Returns whether the next epoch exceeds the memory. */
  boolean isOversized() {
    return shardEpochs.findOversizedEpoch() != 0;
  }

  /** Sets whether an epoch that exceeds the memory is offered, because no catch-up can bring it. */
  void setMayMergeFromDisk(boolean mayMergeFromDisk) {
    this.mayMergeFromDisk = mayMergeFromDisk;
  }

  /** Adds the remaining deltas of {@code epoch} without their bytes, which would need a read. */
  private void addDeltaCount(long epoch) {
    long deltaCount = deltas.findEpochEnd(actor, epoch) - addedSequence;
    var size = new Size(deltaCount, deltaCount * DELTA_OVERHEAD_BYTES);
    if (deltaCount > 0) {
      addedSequence += deltaCount;
      addedSizesByEpoch.merge(epoch, size, Size::plus);
      shardEpochs.addDeltas(epoch, size);
    }
  }

  /** See {@link StagedEpochs#isGap}. */
  boolean isGap() {
    return shardEpochs.isGap();
  }

  /** Must be called when the leadership ends. */
  void removeAddedDeltas() {
    addedSizesByEpoch.forEach(shardEpochs::removeDeltas);
    addedSizesByEpoch.clear();
    addedSequence = 0;
  }

  /** Returns the last epoch that fits the next admission, and whose staged deltas are all added. */
  private long addStagedDeltas(long admittedEpoch, long stagedSequence) {
    long limitEpoch = shardEpochs.findLimitEpoch();
    while (addedSequence < stagedSequence) {
      long epoch = deltas.getEpoch(actor, addedSequence + 1);
      // The log may not have applied the last admission yet, which can be a catch-up of any size.
      if (epoch > limitEpoch || epoch <= admittedEpoch) {
        return Math.min(limitEpoch, epoch - 1);
      }
      Size size = readNextDeltas(epoch, stagedSequence);
      addedSizesByEpoch.merge(epoch, size, Size::plus);
      shardEpochs.addDeltas(epoch, size);
      limitEpoch = shardEpochs.findLimitEpoch();
    }
    return limitEpoch;
  }

  private Size readNextDeltas(long epoch, long stagedSequence) {
    long startSequence = addedSequence;
    long heapBytes = 0;
    do {
      heapBytes += DELTA_OVERHEAD_BYTES + deltas.getSizeBytes(actor, ++addedSequence);
    } while (addedSequence < stagedSequence
        && heapBytes < MAX_SCAN_BYTES
        && deltas.getEpoch(actor, addedSequence + 1) == epoch);
    return new Size(addedSequence - startSequence, heapBytes);
  }
}

package io.curie.partition.state;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.StagedRowsView;
import io.curie.protocol.Encoded;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * An advance to {@code next} that waits for the merge of the deltas within {@code vector}, for an
 * {@link AdmissionListing}, for deferred joins, or for the removal of an aborted restore's history
 * rows.
 *
 * @param stageIndex the first stage of {@link #listStages} that has not run
 */
@Encoded
record PendingAdvance(Epoch next, int stageIndex, VersionVector vector) {
  /** A part of an advance, which runs once all deltas within its {@link #vector} are merged. */
  sealed interface Stage {
    record TakePin(Pin pin) implements Stage {}

    record AdmitCatchUp(CatchUp catchUp) implements Stage {}

    record StartTransfer() implements Stage {}

    default boolean publishesRows() {
      return this instanceof AdmitCatchUp;
    }

    /** Returns whether the stage lists the changed keys, so that the backlog must be indexed. */
    default boolean needsChangeIndex() {
      return this instanceof TakePin(Pin pin) && !pin.isSnapshot();
    }

    /** Returns whether this stage admits, aborts or follows the current round of {@code rows}. */
    default boolean endsRound(Epoch next, StagedRowsView rows) {
      CatchUp listed = next.catchUp();
      return switch (this) {
        case TakePin _ -> false;
        case AdmitCatchUp _ -> true;
        case StartTransfer _ ->
            listed == null
                || listed.id() != rows.getCatchUpId()
                || listed.pinId() != rows.getTransfer().getPinId();
      };
    }

    default VersionVector vector() {
      return switch (this) {
        case TakePin(Pin pin) -> pin.vector();
        case AdmitCatchUp(CatchUp catchUp) -> catchUp.vectorBefore();
        case StartTransfer _ -> VersionVector.EMPTY;
      };
    }
  }

  /** Depends only on the two epochs, so a pending advance can resume after a restart. */
  static List<Stage> listStages(Epoch next, List<Pin> currentPins, long currentEpoch) {
    List<Pin> newPins = new ArrayList<>(next.pins());
    newPins.removeAll(currentPins);
    newPins.sort(Comparator.comparingLong(Pin::epoch));
    List<Stage> stages = new ArrayList<>();
    newPins.forEach(pin -> stages.add(new Stage.TakePin(pin)));

    CatchUp listed = next.catchUp();
    if (listed != null && listed.admittedEpoch() > currentEpoch) {
      long index = newPins.stream().filter(pin -> pin.epoch() < listed.admittedEpoch()).count();
      stages.add((int) index, new Stage.AdmitCatchUp(listed));
    } else if (listed == null || !listed.isAdmitted()) {
      stages.add(new Stage.StartTransfer());
    }
    return stages;
  }
}

package io.curie.control.coordinator;

import com.google.common.primitives.Ints;
import io.curie.protocol.ByteWriter;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.util.Set;

/**
 * The terms that the {@link CoordinatorTermHistory} has dropped, because a client's version may be
 * of any age. Row {@code ControlState.KEY_PREFIX + int(-1) + actor + first epoch} is a term's id.
 */
record CoordinatorTermArchive(Store store) {
  void addDroppedTerms(CoordinatorTermHistory before, CoordinatorTermHistory after) {
    for (int actor : before.termsByActor().keySet()) {
      Set<CoordinatorTermHistory.Term> keptTerms = Set.copyOf(after.getTerms(actor));
      for (CoordinatorTermHistory.Term term : before.getTerms(actor)) {
        if (!keptTerms.contains(term)) {
          store.put(
              StoreTable.STREAMS, getKey(actor, term.firstEpoch()), Ints.toByteArray(term.id()));
        }
      }
    }
  }

  /** Returns the id of the last dropped term that starts at or before {@code epoch}, if any. */
  int getTermId(int actor, long epoch) {
    try (StoreCursor cursor =
        store.openCursor(StoreTable.STREAMS, getKey(actor, 0), getKey(actor, epoch + 1), true)) {
      return cursor.next() ? Ints.fromByteArray(cursor.getValue()) : CoordinatorTermHistory.UNKNOWN;
    }
  }

  private static byte[] getKey(int actor, long firstEpoch) {
    return new ByteWriter()
        .writeRaw(ControlState.KEY_PREFIX)
        .writeInt(-1)
        .writeInt(actor)
        .writeLong(firstEpoch)
        .toByteArray();
  }
}

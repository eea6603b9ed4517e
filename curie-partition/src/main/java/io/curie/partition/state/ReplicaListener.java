package io.curie.partition.state;

import io.curie.control.api.Pin;
import io.curie.crdt.RecordKey;
import io.curie.partition.catchup.PinnedState;
import java.util.List;

/** Receives the effects of commands on what is local to one replica. */
public interface ReplicaListener {
  /** Takes ownership of {@code state}, whose pin the next {@link #onPinsChanged} lists. */
  void onPinReached(long pinId, PinnedState state);

  /** Reports the pins of the current epoch, also when the state is opened. */
  void onPinsChanged(List<Pin> pins);

  /** Reports that the replica's logs or files may hold data of an erased record. */
  void onErasedData();

  /** Like {@link #onErasedData}, if only the record {@code key} is concerned. */
  default void onErasedKeyChanged(RecordKey key) {
    onErasedData();
  }

  /** Reports that the log holds a change of the record {@code key}, which is not erased. */
  default void onKeyLogged(RecordKey key) {}

  /** Reports that the state is that of a snapshot's {@code pin}. */
  default void onSnapshotReached(Pin pin) {}

  /** Reports that the rows of a catch-up are about to become visible. */
  default void onCatchUpAdmitting() {}

  /** Reports a write that a bug has rejected, and that a later release might therefore apply. */
  default void onInternalError() {}
}

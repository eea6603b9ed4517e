package io.curie.partition;

import io.curie.control.api.Pin;
import io.curie.crdt.RecordKey;
import io.curie.multiraft.Group;
import io.curie.partition.catchup.CatchUpSource;
import io.curie.partition.catchup.PinnedState;
import io.curie.partition.state.ReplicaListener;
import java.util.List;

/** Passes the effects of a replica's commands to the parts of its shard that are not replicated. */
record LocalEffects(
    ShardServices services, int partition, CatchUpSource catchUpSource, Group<?> group)
    implements ReplicaListener {
  @Override
  public void onPinReached(long pinId, PinnedState pinnedState) {
    catchUpSource.addPinnedState(pinId, pinnedState, group.isLeader());
  }

  @Override
  public void onPinsChanged(List<Pin> pins) {
    catchUpSource.setPins(pins);
  }

  @Override
  public void onErasedData() {
    services.purges().add(partition);
  }

  @Override
  public void onErasedKeyChanged(RecordKey key) {
    services.purges().addKey(partition, key);
    services.snapshots().recordErasure(partition, key);
  }

  @Override
  public void onKeyLogged(RecordKey key) {
    services.purges().recordLoggedKey(key);
  }

  @Override
  public void onSnapshotReached(Pin pin) {
    services.snapshots().keepState(partition, pin);
  }

  @Override
  public void onCatchUpAdmitting() {
    services.snapshots().prepareAdmission(partition);
    services.purges().forgetFormerValues(partition);
  }

  @Override
  public void onInternalError() {
    group.requestCheckpoint();
  }
}

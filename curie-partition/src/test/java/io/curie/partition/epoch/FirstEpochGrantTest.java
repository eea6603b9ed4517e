package io.curie.partition.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.control.api.PartitionProgress;
import io.curie.crdt.VersionVector;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The new leader's shard has not released epoch 7, but its predecessor's may have. */
final class FirstEpochGrantTest implements EpochService {
  @Test
  void newLeaderHoldsOnlyTheGrantsOfLaterEpochs() {
    var grant = new EpochGrant(this, getLatestEpoch(), () -> {});
    grant.readFirstEpoch();
    assertThat(grant.isHeld()).isFalse();

    grant.learnEpoch(createEpoch(8));
    assertThat(grant.isHeld()).isTrue();
  }

  private static Epoch createEpoch(long number) {
    return new Epoch(
        number, 1, VersionVector.EMPTY.with(1, number), List.of(), null, List.of(), List.of(), 0);
  }

  @Override
  public Epoch getLatestEpoch() {
    return createEpoch(7);
  }

  @Override
  public long getReleasedEpoch() {
    return 6;
  }

  @Override
  public void readCurrentEpoch(Consumer<Epoch> callback) {
    callback.accept(getLatestEpoch());
  }

  @Override
  public boolean hasCoordinator() {
    return true;
  }

  @Override
  public void addListener(Consumer<Epoch> listener) {}

  @Override
  public void addReleaseListener(Runnable listener) {}

  @Override
  public void reportProgress(PartitionProgress progress) {}
}

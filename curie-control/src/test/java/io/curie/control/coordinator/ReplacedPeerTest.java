package io.curie.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.EndedActors;
import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout.SyncState;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Address;
import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A peer is rebuilt so fast that its link never times out, and its last epochs are gone. */
final class ReplacedPeerTest implements Clock {
  private static final int LOCAL = Actor.create(0, new SplittableRandom(1));
  private static final int OLD_PEER = Actor.create(1, new SplittableRandom(1));
  private static final int NEW_PEER = Actor.create(1, new SplittableRandom(2));

  private long nowNanos;
  private final Environment environment =
      new Environment(new Address(0, 0, 0), null, null, this, null, new SplittableRandom(1), null);
  private final SiteLink link = new SiteLink(environment, 1);
  private final List<SiteLink> links = List.of(link);

  @Test
  void catchUpDoesNotWaitForASourceOfTheLostEpochs() {
    var state = new ControlState(null);
    state.apply(
        new ControlCommand.StartEpoch(
            createEpoch(VersionVector.EMPTY.with(LOCAL, 1)), List.of(), VersionVector.EMPTY, null));
    var exchange =
        new HistoryExchange(
            environment,
            state,
            new ProgressTable(environment.clock(), 1),
            new ReceivedHistory(),
            links);
    var selector = new SourceSelector(environment, state, exchange, links);

    for (int actor : List.of(OLD_PEER, NEW_PEER, NEW_PEER)) {
      receiveUpdate(actor);
      assertThat(selector.updateNeeds(List.of())).isTrue();
    }

    assertThat(selector.chooseFirstSource()).isSameAs(link);
  }

  @Test
  void firstSyncDoesNotWaitForTheLostEpochs() {
    var firstSync = new FirstSync(links);
    receiveUpdate(OLD_PEER);
    assertThat(firstSync.checkCompletion(createEpoch(VersionVector.EMPTY.with(LOCAL, 1))))
        .isFalse();

    receiveUpdate(NEW_PEER);

    assertThat(firstSync.checkCompletion(createEpoch(createVector(NEW_PEER)))).isTrue();
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  /** The peer holds no summaries, so only a catch-up can supply its epochs. */
  private void receiveUpdate(int actor) {
    nowNanos += 1_000_000_000;
    VersionVector vector = createVector(actor);
    var history =
        new PeerUpdate.History(
            vector, CoordinatorTermHistory.EMPTY, true, VersionVector.EMPTY, List.of());
    link.recordUpdate(
        new PeerUpdate(
            actor,
            0,
            nowNanos,
            true,
            false,
            false,
            true,
            SyncState.SYNCED,
            vector,
            history,
            null,
            EndedActors.EMPTY,
            List.of(),
            List.of(),
            0,
            List.of(),
            null,
            0,
            null),
        false);
  }

  private static VersionVector createVector(int peerActor) {
    return VersionVector.EMPTY.with(LOCAL, 1).with(peerActor, 100);
  }

  private static Epoch createEpoch(VersionVector vector) {
    return new Epoch(1, LOCAL, vector, List.of(), null, List.of(), List.of(), 0);
  }
}

package io.curie.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.EndedActors;
import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout.SyncState;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The local site replays {@link #REPLAYED}, of which its peer has admitted 100 epochs. */
final class InSyncSitesTest implements Clock {
  private static final int LOCAL = Actor.create(0, new SplittableRandom(1));
  private static final int REPLAYED = Actor.create(2, new SplittableRandom(1));
  private static final int CURRENT = Actor.create(1, new SplittableRandom(1));
  private static final VersionVector ADMITTED = createVector(0, 200, 500);
  private static final VersionVector STAGED = createVector(0, 204, 504);

  private long nowNanos;
  private long epochNumber;
  private boolean isTransferring;
  private VersionVector stagedByPeer = VersionVector.EMPTY;
  private final Environment environment =
      new Environment(null, null, null, this, null, new SplittableRandom(1), null);
  private final SiteLink peer = new SiteLink(environment, 1);
  private final SiteLink origin = new SiteLink(environment, 2);
  private final InSyncSites inSyncSites = new InSyncSites(this, List.of(peer, origin));

  @Test
  void inSyncSiteLimitsTheReplayToWhatItHasStaged() {
    stagedByPeer = createVector(0, 202, 500);
    runSeconds(10, true);

    assertThat(inSyncSites.limitReplay(createEpoch(), STAGED)).isEqualTo(createVector(0, 202, 504));
  }

  @Test
  void promptInSyncSiteDoesNotLimitTheReplay() {
    stagedByPeer = STAGED;
    runSeconds(10, true);

    assertThat(inSyncSites.limitReplay(createEpoch(), STAGED)).isEqualTo(STAGED);
  }

  @Test
  void transferringInSyncSiteLimitsTheReplay() {
    isTransferring = true;
    runSeconds(10, true);

    assertThat(inSyncSites.limitReplay(createEpoch(), STAGED)).isEqualTo(createVector(0, 100, 504));
    assertThat(inSyncSites.isAnyTransferring()).isTrue();
  }

  @Test
  void replayWaitsAfterALinkHasReturned() {
    runSeconds(10, true);
    loseOrigin();
    runSeconds(2, true);

    assertThat(inSyncSites.limitReplay(createEpoch(), STAGED)).isEqualTo(createVector(0, 100, 504));
  }

  @Test
  void outageOfTheOriginDoesNotEndTheReplay() {
    isTransferring = true;
    runSeconds(10, true);
    loseOrigin();

    assertThat(inSyncSites.limitReplay(createEpoch(), STAGED)).isEqualTo(createVector(0, 100, 504));
  }

  @Test
  void outdatedUpdateOfAReturningLinkDoesNotReleaseTheReplay() {
    runSeconds(10, true);
    loseOrigin();
    origin.recordUpdate(createUpdate(createVector(0, 204, 504)), false);

    assertThat(inSyncSites.limitReplay(createEpoch(), STAGED)).isEqualTo(createVector(0, 100, 504));
  }

  @Test
  void laggingInSyncSiteLimitsOnlyTheReplayedActor() {
    runSeconds(3, true);
    runSeconds(4, false);

    assertThat(inSyncSites.limitReplay(createEpoch(), STAGED)).isEqualTo(createVector(0, 100, 504));
  }

  @Test
  void stalledSiteCeasesToBeInSync() {
    isTransferring = true;
    runSeconds(3, true);
    runSeconds(16, false);

    assertThat(inSyncSites.limitReplay(createEpoch(), STAGED)).isEqualTo(STAGED);
    assertThat(inSyncSites.isAnyTransferring()).isFalse();
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  private void runSeconds(int seconds, boolean peerAdmits) {
    for (int second = 0; second < seconds; second++) {
      nowNanos += 1_000_000_000;
      peer.recordUpdate(createUpdate(createVector(peerAdmits ? epochNumber : 0, 100, 500)), false);
      origin.recordUpdate(createUpdate(createVector(0, 5000, 504)), false);
      epochNumber++;
      inSyncSites.updateLags(createEpoch());
    }
  }

  private void loseOrigin() {
    for (int second = 0; second < 3; second++) {
      nowNanos += 1_000_000_000;
      peer.recordUpdate(createUpdate(createVector(epochNumber, 100, 500)), false);
    }
  }

  private Epoch createEpoch() {
    return new Epoch(epochNumber, LOCAL, ADMITTED, List.of(), null, List.of(), List.of(), 0);
  }

  private PeerUpdate createUpdate(VersionVector vector) {
    RoundStatus rounds = isTransferring ? new RoundStatus(0, 1, 0) : RoundStatus.IDLE;
    var catchUp =
        new PeerUpdate.CatchUpState(
            0, 0, rounds, List.of(), stagedByPeer, null, CoordinatorTermHistory.EMPTY, List.of());
    return new PeerUpdate(
        CURRENT,
        0,
        nowNanos,
        true,
        false,
        false,
        false,
        SyncState.SYNCED,
        vector,
        null,
        catchUp,
        EndedActors.EMPTY,
        List.of(),
        List.of(),
        0,
        List.of(),
        null,
        0,
        null);
  }

  private static VersionVector createVector(long local, long replayed, long current) {
    return VersionVector.EMPTY.with(LOCAL, local).with(REPLAYED, replayed).with(CURRENT, current);
  }
}

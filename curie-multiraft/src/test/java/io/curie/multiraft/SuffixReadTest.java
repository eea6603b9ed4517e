package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.TestCluster.Outcome;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Reads at a follower that cannot reach its leader. {@link TestCluster#startRead} checks that each
 * suffix has all committed commands that the reader has not applied.
 */
final class SuffixReadTest {
  private static final int GROUP = 0;

  /** It is shorter than an election timeout. */
  private static final long WAIT_MILLIS = 40;

  private final TestCluster cluster = new TestCluster(1, 4);
  private final TestNode leader = cluster.nodes.get(0);
  private final TestNode reader = cluster.nodes.get(1);
  private final TestNode peer = cluster.nodes.get(2);

  @BeforeEach
  void createGroup() {
    cluster.acceptsSuffixes = true;
    cluster.createGroup(GROUP, List.of(0, 1, 2));
    cluster.runUntil(1_000, cluster::isConverged);
    commitCommand();
    assertThat(cluster.awaitSuccess(startRead())).isTrue();
  }

  @Test
  void punctualLeaderNeedsNoSuffix() {
    for (int count = 0; count < 100; count++) {
      assertThat(cluster.awaitSuccess(startRead())).isTrue();
    }

    assertThat(cluster.suffixReadCount).isZero();
  }

  @Test
  void readEndsWithinMillisecondsWithoutItsLeader() {
    cluster.setIsolated(leader.id, true);

    for (int count = 0; count < 6; count++) {
      Outcome read = startRead();
      assertThat(cluster.runUntil(WAIT_MILLIS, () -> read.isSuccess)).isLessThan(5_000);
    }
  }

  @Test
  void suffixHasWhatOnlyThePeerHolds() {
    cutLink(leader, reader);
    commitCommand();
    commitCommand(); // The peer applies the first, and does not know that this one has committed.
    cluster.setIsolated(leader.id, true);

    assertThat(readWithoutLeader()).isTrue();
  }

  @Test
  void suffixHasWhatOnlyTheReaderHolds() {
    cutLink(leader, peer);
    commitCommand();
    cluster.setIsolated(leader.id, true);

    assertThat(readWithoutLeader()).isTrue();
  }

  @Test
  void replyConfirmsNoReadThatBeganAfterItsRequest() {
    cutLink(leader, reader);
    assertThat(readWithoutLeader()).isTrue();
    Outcome earlier = startRead();
    setDelay(15_000);
    cluster.runFor(1); // The peer sends its reply.
    setDelay(100);
    commitCommand();
    assertThat(earlier.isDone).isFalse();
    cutLink(reader, peer);

    assertThat(readWithoutLeader()).isFalse();
    assertThat(earlier.isSuccess).isTrue();
  }

  @Test
  void changeOfMembersInASuffixRefusesTheRead() {
    cutLink(leader, reader);
    leader.runNow(() -> assertThat(leader.getGroup(GROUP).removeMember(reader.id)).isTrue());
    cluster.runFor(10);

    assertThat(readWithoutLeader()).isFalse();
  }

  /** The peer has heard the leader, and so knows of its loss, but has not been refilled. */
  @Test
  void peerThatHasLostItsDiskListsNothing() {
    cutLink(leader, reader);
    commitCommand();
    peer.crash();
    peer.wipeDisk();
    cutLink(reader, peer);
    peer.start();
    cluster.reconcileReplicas();
    cluster.runUntil(200, () -> peer.getGroup(GROUP) != null);
    cluster.runUntil(200, () -> peer.getGroup(GROUP).getLeaderNode() == leader.id);
    cluster.setIsolated(peer.id, false);
    cluster.setIsolated(leader.id, true);
    readWithoutLeader(); // The two exchange their generations.

    assertThat(readWithoutLeader()).isFalse();
  }

  /** Only the leader has seen the peer acknowledge the command that its older disk lacks. */
  @Test
  void restartedPeerListsNothingBeforeItHasHeardTheLeader() {
    cluster.setIsolated(reader.id, true);
    var image = peer.copyDisk();
    commitCommand();
    peer.crash();
    peer.restoreDisk(image);
    cluster.setIsolated(reader.id, false);
    cluster.setIsolated(leader.id, true);
    peer.start();
    cluster.runFor(10);

    assertThat(readWithoutLeader()).isFalse();
  }

  private Outcome startRead() {
    Outcome read = cluster.startRead(reader, GROUP, /* isShared= */ false);
    reader.runNow(() -> {});
    return read;
  }

  private boolean readWithoutLeader() {
    Outcome read = startRead();
    cluster.runFor(WAIT_MILLIS);
    return read.isSuccess;
  }

  private void commitCommand() {
    assertThat(cluster.awaitSuccess(cluster.propose(leader, GROUP))).isTrue();
  }

  private void cutLink(TestNode first, TestNode second) {
    cluster.isLinkCut[first.id][second.id] = true;
    cluster.isLinkCut[second.id][first.id] = true;
  }

  private void setDelay(int delayMicros) {
    cluster.minDelayMicros = delayMicros;
    cluster.maxDelayMicros = delayMicros + 1;
  }
}

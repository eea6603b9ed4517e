package io.curie.control.coordinator;

import io.curie.control.api.SiteHealth;
import io.curie.control.api.SiteLayout;
import io.curie.control.coordinator.CoordinatorMessage.NodeProbe;
import io.curie.control.layout.LocalDirectory;
import io.curie.multiraft.GroupHost;
import io.curie.protocol.SiteAvailability;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig.Node;
import io.curie.runtime.Environment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells one shard's directory which majorities are lost. The coordinator announces that. Without
 * announcements, the shard probes the site's nodes itself. Time is counted in ticks of 250 ms, so
 * that a pause of this shard makes no node silent.
 */
public final class HealthMonitor {
  /** An idle coordinator announces an epoch every four ticks. */
  private static final int PROBE_START_TICK_COUNT = 5;

  private static final int MAX_UNANSWERED_PROBE_COUNT = 3;

  /** Overload delays epochs too, and probes between all nodes would then add to it. */
  private static final int CONGESTED_PROBE_TICK_COUNT = 4;

  /** A coordinator repeats a stalled epoch more often, and its verdict then takes precedence. */
  private static final int MIN_SILENT_TICK_COUNT = 2;

  /** Spans several elections of a coordinator. */
  private static final int NO_COORDINATOR_TICK_COUNT = 20;

  private final Environment environment;
  private final LocalDirectory directory;
  private final Map<Integer, Integer> unansweredProbeCounts = new HashMap<>();
  private long ticksSinceAnnouncement;

  /** A coordinator that has lost its majority repeats its last epoch until it steps down. */
  private long ticksSinceNews;

  private long announcedEpoch;

  public HealthMonitor(Environment environment, LocalDirectory directory) {
    this.environment = environment;
    this.directory = directory;
  }

  public void recordAnnouncement(long epochNumber, SiteHealth health) {
    ticksSinceAnnouncement = 0;
    if (epochNumber != announcedEpoch || !health.unavailablePartitions().isEmpty()) {
      announcedEpoch = epochNumber;
      ticksSinceNews = 0;
      unansweredProbeCounts.clear();
    } else {
      // The epoch is late, so the probes need not allow for an idle coordinator.
      ticksSinceNews += ticksSinceNews == PROBE_START_TICK_COUNT - 2 ? 1 : 0;
    }
    var unavailable = new BitSet(0);
    health.unavailablePartitions().forEach(unavailable::set);
    directory.setHealth(health.availability(), unavailable, /* lacksControlMajority= */ false);
  }

  public void receive(Address source, NodeProbe probe) {
    if (!probe.isReply()) {
      environment.network().send(source, new NodeProbe(/* isReply= */ true));
      return;
    }
    boolean wasSilent = isSilent(source.node());
    unansweredProbeCounts.remove(source.node());
    if (wasSilent) {
      assessProbes();
    }
  }

  /** Requires a layout. */
  public void tick() {
    ticksSinceAnnouncement++;
    if (++ticksSinceNews < PROBE_START_TICK_COUNT) {
      return;
    }
    if (environment.scheduler().isCongested() && ticksSinceNews % CONGESTED_PROBE_TICK_COUNT != 0) {
      return;
    }
    for (Node node : directory.getLayout().nodes()) {
      if (node.id() != environment.address().node()) {
        unansweredProbeCounts.merge(node.id(), isSilent(node.id()) ? 0 : 1, Integer::sum);
        environment
            .network()
            .send(environment.address().withNode(node.id()), new NodeProbe(/* isReply= */ false));
      }
    }
    if (ticksSinceNews >= PROBE_START_TICK_COUNT + MAX_UNANSWERED_PROBE_COUNT) {
      assessProbes();
    }
  }

  private void assessProbes() {
    if (ticksSinceAnnouncement < MIN_SILENT_TICK_COUNT) {
      return;
    }
    SiteLayout layout = directory.getLayout();
    var unavailable = new BitSet();
    for (int partition = 0; partition < layout.replicas().size(); partition++) {
      unavailable.set(partition, lacksMajority(layout, partition));
    }
    boolean lacksControlMajority = lacksMajority(layout, GroupHost.CONTROL_GROUP);
    boolean isElectionLikely =
        !lacksControlMajority && ticksSinceAnnouncement < NO_COORDINATOR_TICK_COUNT;
    directory.setHealth(
        isElectionLikely ? directory.getAvailability() : SiteAvailability.NO_COORDINATOR,
        unavailable,
        lacksControlMajority);
  }

  private boolean lacksMajority(SiteLayout layout, int group) {
    return layout.listHolders(group).stream().filter(nodeId -> !isSilent(nodeId)).count()
        < layout.getMajoritySize(group);
  }

  /** The last probe has had no time to return, so it does not count. */
  private boolean isSilent(int nodeId) {
    return unansweredProbeCounts.getOrDefault(nodeId, 0) > MAX_UNANSWERED_PROBE_COUNT;
  }
}

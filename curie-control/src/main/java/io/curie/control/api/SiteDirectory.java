package io.curie.control.api;

import io.curie.protocol.SiteAvailability;
import io.curie.runtime.Address;
import java.util.BitSet;
import java.util.List;

/** Where partitions and nodes are. */
public interface SiteDirectory {
  /** Returns whether this shard has learned the layout. It does not change back to false. */
  boolean hasLayout();

  /**
   * Returns the newest known layout of the local site.
   *
   * @throws IllegalStateException if {@link #hasLayout} is false
   */
  SiteLayout getLayout();

  /** Returns the likeliest leader of {@code partition}, which is always one of its replicas. */
  int getLeaderNode(int partition);

  SiteAvailability getAvailability();

  /** Returns the partitions that are known to lack a majority, which must not be modified. */
  BitSet getUnavailablePartitions();

  /** Returns whether the control group is known to lack a majority, without which writes fail. */
  boolean lacksControlMajority();

  /** Returns the announced weights that are not full. */
  List<ShardWeight> listReducedWeights();

  /** Returns the {@link ShardWeight#percent} of the local site's {@code shard}. */
  default int getWeightPercent(Address shard) {
    for (ShardWeight weight : listReducedWeights()) {
      if (weight.node() == shard.node() && weight.shard() == shard.shard()) {
        return weight.percent();
      }
    }
    return ShardWeight.FULL;
  }

  /**
   * Returns whether streams may flow to and from {@code actor}. They start only while the two
   * coordinators are in contact, and so have found that neither site holds a lost branch.
   *
   * @param isStreamActive whether they have flowed without a long pause so far
   */
  boolean mayStreamWith(int actor, boolean isStreamActive);

  /** Returns the known node ids of any {@code site}. The list is never empty. */
  List<Integer> getNodeIds(int site);
}

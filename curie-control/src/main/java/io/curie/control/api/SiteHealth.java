package io.curie.control.api;

import io.curie.protocol.Encoded;
import io.curie.protocol.SiteAvailability;
import java.util.List;

/**
 * A coordinator's assessment of its site. It steers requests and never decides safety.
 *
 * @param unavailablePartitions the partitions without a majority, in ascending order
 * @param nodeIdsToStart the silent nodes that hold replicas of those partitions
 */
@Encoded
public record SiteHealth(
    SiteAvailability availability,
    List<Integer> unavailablePartitions,
    List<Integer> nodeIdsToStart) {
  public static SiteHealth of(SiteAvailability availability) {
    return new SiteHealth(availability, List.of(), List.of());
  }
}

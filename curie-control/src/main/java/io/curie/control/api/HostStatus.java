package io.curie.control.api;

import io.curie.protocol.Encoded;
import java.util.List;

/**
 * What a shard's host knows about its process and disk.
 *
 * @param release empty until the host has reported
 * @param storeBytes the size of this shard's store
 * @param freeBytes the usable space of the disk that the node's shards share
 * @param incompatibleSites the sites with a node that shares no wire version with this one
 */
@Encoded
public record HostStatus(
    String release, long storeBytes, long freeBytes, List<Integer> incompatibleSites) {
  public static final HostStatus UNKNOWN = new HostStatus("", 0, 0, List.of());

  public boolean isKnown() {
    return !release.isEmpty();
  }
}

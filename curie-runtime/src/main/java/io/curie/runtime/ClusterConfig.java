package io.curie.runtime;

import com.google.common.hash.Hashing;
import io.curie.protocol.Encoded;
import java.util.List;

/**
 * Static configuration that is the same on every node of every site.
 *
 * @param sites the sites; a site's position is its index
 * @param partitionCount fixed at cluster creation
 * @param shardCount shards on each node, fixed at cluster creation
 */
public record ClusterConfig(
    List<Site> sites, int partitionCount, int shardCount, ClusterSecrets secrets) {
  /** A site and the nodes that it was created with. */
  public record Site(String name, List<Node> nodes) {}

  /** A node, with the {@code host:port} of its peer listener and of its client listener. */
  @Encoded
  public record Node(int id, String zone, String peerEndpoint, String clientEndpoint) {}

  /** Creates the configuration of a cluster whose secret has never been replaced. */
  public ClusterConfig(List<Site> sites, int partitionCount, int shardCount, byte[] secret) {
    this(sites, partitionCount, shardCount, new ClusterSecrets(secret, null, null, secret));
  }

  public ClusterConfig withSites(List<Site> newSites) {
    return new ClusterConfig(List.copyOf(newSites), partitionCount, shardCount, secrets);
  }

  public ClusterConfig withSecrets(ClusterSecrets newSecrets) {
    return new ClusterConfig(sites, partitionCount, shardCount, newSecrets);
  }

  /** Returns the index of the shard that holds {@code partition} on each of its replica nodes. */
  public int getShardIndex(int partition) {
    return partition % shardCount;
  }

  /** Identifies the cluster and its partition count, on which the rows of a backup depend. */
  public String getFingerprint() {
    return Long.toHexString(
        Hashing.hmacSha256(secrets.founding()).hashInt(partitionCount).asLong());
  }
}

package io.curie.replication.control;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.replication.runtime.ClusterConfig.Node;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of one site and the intended placement of its Raft groups. Each group's leader changes
 * the group's membership until it matches.
 *
 * @param actor the site's incarnation
 * @param version rises with each change within the incarnation
 * @param drainedNodeIds the nodes that are to hold no replica
 * @param controlMembers the node ids of the control group
 * @param replicas per partition, its node ids, with the preferred leader first
 */
public record SiteLayout(
    int actor,
    long version,
    List<Node> nodes,
    List<Integer> drainedNodeIds,
    List<Integer> controlMembers,
    List<List<Integer>> replicas) {
  /** Returns the node ids of {@code partition}, with the preferred leader first. */
  public List<Integer> getReplicas(int partition) {
    return replicas.get(partition);
  }

  public @Nullable Node findNode(int nodeId) {
    return nodes.stream().filter(node -> node.id() == nodeId).findFirst().orElse(null);
  }

  public void encode(ByteWriter writer) {
    writer.writeInt(actor).writeVarLong(version).writeList(nodes, Codecs::writeNode);
    Codecs.writeIds(drainedNodeIds, writer);
    Codecs.writeIds(controlMembers, writer);
    writer.writeList(replicas, Codecs::writeIds);
  }

  public static SiteLayout decode(ByteReader reader) {
    return new SiteLayout(
        reader.readInt(),
        reader.readVarLong(),
        reader.readList(Codecs::readNode),
        Codecs.readIds(reader),
        Codecs.readIds(reader),
        reader.readList(Codecs::readIds));
  }
}

package io.curie.protocol;

import io.curie.protocol.Encoded.Tag;
import java.util.Arrays;
import java.util.List;

/**
 * One node's view of its site. It only saves clients a hop: any shard serves any request.
 *
 * @param shardCount partition {@code p} is on shard {@code p % shardCount} of its replica nodes
 * @param leaderNodeIds for each partition, the id of the presumed leader, or -1
 */
@Tag(16)
public record Topology(String site, int shardCount, List<Node> nodes, int[] leaderNodeIds)
    implements Response {
  /** A node and the {@code host:port} of its client listener. */
  public record Node(int id, String clientEndpoint) {}

  public int getPartitionCount() {
    return leaderNodeIds.length;
  }

  void encodeFields(ByteWriter writer) {
    writer.writeString(site).writeVarInt(shardCount);
    writer.writeList(
        nodes, (node, output) -> output.writeVarInt(node.id()).writeString(node.clientEndpoint()));
    writer.writeVarInt(leaderNodeIds.length);
    for (int nodeId : leaderNodeIds) {
      writer.writeSignedVarLong(nodeId);
    }
  }

  static Topology decodeFields(ByteReader reader) {
    String site = reader.readString();
    int shardCount = reader.readVarInt();
    List<Node> nodes = reader.readList(input -> new Node(input.readVarInt(), input.readString()));
    int[] leaderNodeIds = new int[reader.readCount()];
    Arrays.setAll(leaderNodeIds, unused -> (int) reader.readSignedVarLong());
    if (shardCount == 0 || leaderNodeIds.length == 0) {
      throw new MalformedDataException("topology has no shards or no partitions");
    }
    return new Topology(site, shardCount, nodes, leaderNodeIds);
  }
}

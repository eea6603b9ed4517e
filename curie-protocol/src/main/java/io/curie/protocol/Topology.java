package io.curie.protocol;

import io.curie.protocol.Encoded.Tag;
import java.util.Arrays;
import java.util.List;

/**
 * One node's view of its site. The leaders only save clients a hop: any shard serves any request.
 *
 * @param shardCount partition {@code p} is on shard {@code p % shardCount} of its replica nodes
 * @param leaderNodeIds for each partition, the id of the presumed leader, or -1
 */
@Tag(16)
public record Topology(
    String site,
    int shardCount,
    List<Node> nodes,
    int[] leaderNodeIds,
    SiteAvailability availability)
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
    writer.writeEnum(availability);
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
    return new Topology(site, shardCount, nodes, leaderNodeIds, decodeAvailability(reader));
  }

  /** A later release may know more reasons to avoid its site. */
  private static SiteAvailability decodeAvailability(ByteReader reader) {
    int ordinal = reader.readByte();
    SiteAvailability[] values = SiteAvailability.values();
    return ordinal < values.length ? values[ordinal] : SiteAvailability.UNAVAILABLE;
  }
}

package io.curie.protocol;

import io.curie.protocol.Encoded.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * One node's view of its site. The leaders only save clients a hop: any shard serves any request.
 *
 * @param shardCount partition {@code p} is on shard {@code p % shardCount} of its replica nodes
 * @param leaderNodeIds for each partition, the id of the presumed leader, or -1
 * @param readNodeIds empty unless the request asked for it, which release 0.3 refuses: for each
 *     partition, the ids of the nodes that should share the gets of its hot keys, which may be none
 */
@Tag({Topology.TAG, Topology.READ_NODES_TAG})
public record Topology(
    String site,
    int shardCount,
    List<Node> nodes,
    int[] leaderNodeIds,
    SiteAvailability availability,
    int[][] readNodeIds)
    implements Response {
  static final int TAG = 16;
  static final int READ_NODES_TAG = 150;

  /** A node and the {@code host:port} of its client listener. */
  public record Node(int id, String clientEndpoint) {}

  public Topology(
      String site,
      int shardCount,
      List<Node> nodes,
      int[] leaderNodeIds,
      SiteAvailability availability) {
    this(site, shardCount, nodes, leaderNodeIds, availability, new int[0][]);
  }

  public Topology withReadNodeIds(int[][] nodeIds) {
    return new Topology(site, shardCount, nodes, leaderNodeIds, availability, nodeIds);
  }

  public int getPartitionCount() {
    return leaderNodeIds.length;
  }

  int getTag() {
    return readNodeIds.length == 0 ? TAG : READ_NODES_TAG;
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
    for (int[] nodeIds : readNodeIds) {
      writer.writeVarInt(nodeIds.length);
      Arrays.stream(nodeIds).forEach(writer::writeVarInt);
    }
  }

  static Topology decodeFields(ByteReader reader, int tag) {
    String site = reader.readString();
    int shardCount = reader.readVarInt();
    List<Node> nodes = reader.readList(input -> new Node(input.readVarInt(), input.readString()));
    int[] leaderNodeIds = readIds(reader, () -> (int) reader.readSignedVarLong());
    if (shardCount == 0 || leaderNodeIds.length == 0) {
      throw new MalformedDataException("topology has no shards or no partitions");
    }
    SiteAvailability availability = decodeAvailability(reader);
    int[][] readNodeIds = new int[tag == READ_NODES_TAG ? leaderNodeIds.length : 0][];
    for (int partition = 0; partition < readNodeIds.length; partition++) {
      readNodeIds[partition] = readIds(reader, reader::readVarInt);
    }
    return new Topology(site, shardCount, nodes, leaderNodeIds, availability, readNodeIds);
  }

  private static int[] readIds(ByteReader reader, IntSupplier idReader) {
    int[] ids = new int[reader.readCount()];
    for (int index = 0; index < ids.length; index++) {
      ids[index] = idReader.getAsInt();
    }
    return ids;
  }

  /** A later release may know more reasons to avoid its site. */
  private static SiteAvailability decodeAvailability(ByteReader reader) {
    int ordinal = reader.readByte();
    SiteAvailability[] values = SiteAvailability.values();
    return ordinal < values.length ? values[ordinal] : SiteAvailability.UNAVAILABLE;
  }
}

package io.curie.replication.control;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.replication.runtime.ClusterConfig.Node;
import java.util.List;

/** Encodings that several control messages and records share. */
public final class Codecs {
  private Codecs() {}

  public static void writeIds(List<Integer> ids, ByteWriter writer) {
    writer.writeList(ids, (id, output) -> output.writeVarInt(id));
  }

  public static List<Integer> readIds(ByteReader reader) {
    return reader.readList(ByteReader::readVarInt);
  }

  public static void writeNode(Node node, ByteWriter writer) {
    writer.writeVarInt(node.id()).writeString(node.zone());
    writer.writeString(node.peerEndpoint()).writeString(node.clientEndpoint());
  }

  public static Node readNode(ByteReader reader) {
    return new Node(
        reader.readVarInt(), reader.readString(), reader.readString(), reader.readString());
  }
}

package io.curie.control.api;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.ClusterConfig.Node;
import io.curie.runtime.ClusterConfigNodeCodec;
import java.util.List;

/** Encodings that several control messages and records share. */
public final class ControlCodecs {
  private ControlCodecs() {}

  public static void writeIds(List<Integer> ids, ByteWriter writer) {
    writer.writeList(ids, (id, output) -> output.writeSignedVarLong(id));
  }

  public static List<Integer> readIds(ByteReader reader) {
    return reader.readList(input -> (int) input.readSignedVarLong());
  }

  public static void writeNodes(List<Node> nodes, ByteWriter writer) {
    writer.writeList(nodes, ClusterConfigNodeCodec::encode);
  }

  public static List<Node> readNodes(ByteReader reader) {
    return reader.readList(ClusterConfigNodeCodec::decode);
  }
}

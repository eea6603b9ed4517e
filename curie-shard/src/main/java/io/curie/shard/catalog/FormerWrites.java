package io.curie.shard.catalog;

import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * The writes that a site had applied when it created a dropped table again during a split. Their
 * history is that of the dropped table. A generation cannot tell them from the writes of a site
 * that has not learned of the drop, whose records and history stay.
 *
 * @param sequencesByPartition empty if the table has no such writes
 */
public record FormerWrites(List<VersionVector> sequencesByPartition) {
  static final FormerWrites NONE = new FormerWrites(List.of());

  static FormerWrites parse(List<Value> items) {
    var reader = new ByteReader(Base64.getDecoder().decode(items.getFirst().asString()));
    return new FormerWrites(reader.readList(VersionVector::decode));
  }

  public Value toDefinition() {
    byte[] bytes =
        new ByteWriter().writeList(sequencesByPartition, VersionVector::encode).toByteArray();
    return Value.from(List.of(Base64.getEncoder().encodeToString(bytes)));
  }

  public VersionVector getSequences(int partition) {
    return partition < sequencesByPartition.size()
        ? sequencesByPartition.get(partition)
        : VersionVector.EMPTY;
  }

  FormerWrites union(FormerWrites other) {
    List<VersionVector> merged = new ArrayList<>();
    for (int partition = 0;
        partition < Math.max(sequencesByPartition.size(), other.sequencesByPartition.size());
        partition++) {
      merged.add(getSequences(partition).max(other.getSequences(partition)));
    }
    return new FormerWrites(merged);
  }
}

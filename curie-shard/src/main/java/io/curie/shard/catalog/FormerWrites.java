package io.curie.shard.catalog;

import io.curie.crdt.Fork;
import io.curie.crdt.VersionVector;
import io.curie.partition.recovery.SalvageMerge;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Limits;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The writes that a site had applied when it dropped a table, or created it again. Their history is
 * that of the dropped table, and is hidden until it has been removed. Any other write keeps its
 * history, also one of a site that had not learned of the drop or of the creation.
 *
 * @param sequencesByPartition empty if the table has no such writes
 * @param recreationMillis the time of a creation that did not record its sequences, like those of
 *     format version 4, or else 0. The table was then empty, so each former write precedes a
 *     deletion of its record from before that time.
 */
public record FormerWrites(List<VersionVector> sequencesByPartition, long recreationMillis) {
  static final FormerWrites NONE = new FormerWrites(List.of());

  public FormerWrites(List<VersionVector> sequencesByPartition) {
    this(sequencesByPartition, 0);
  }

  static FormerWrites parse(List<Value> items) {
    var reader = new ByteReader(Base64.getDecoder().decode(items.getFirst().asString()));
    List<Integer> actors = reader.readList(ByteReader::readInt);
    List<VersionVector> vectors = new ArrayList<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      VersionVector sequences = VersionVector.EMPTY;
      for (int actor : actors) {
        long sequence = reader.readVarLong();
        sequences = sequence == 0 ? sequences : sequences.with(actor, sequence);
      }
      vectors.add(sequences);
    }
    return new FormerWrites(vectors, items.size() > 1 ? items.get(1).asLong() : 0);
  }

  /** Returns the definition that has only {@code recreationMillis}. */
  static Value estimateDefinition(long recreationMillis) {
    return Value.from(List.of(NONE.toDefinition().asList().getFirst(), recreationMillis));
  }

  /**
   * Returns {@code records} with the salvaged former writes renamed like the dots that they cover.
   * Otherwise those of a rolled-back site would cover another branch's writes.
   *
   * @param forksByPartition the forks of the rejoin
   */
  public static <E extends Exception> SalvageMerge.RecordSource<E> renameSalvagedDots(
      SalvageMerge.RecordSource<E> records, IntFunction<List<Fork>> forksByPartition) {
    UnaryOperator<Value> renamer =
        value -> parse(value.asList()).renameDots(forksByPartition).toDefinition();
    return visitor ->
        records.forEachKey(
            (key, salvaged, existing) -> {
              boolean isFormerWrites =
                  key.getTable().equals(Limits.SYSTEM_TABLE)
                      && key.getKey().startsWith(Catalog.getFormerWritesKey(""))
                      && salvaged.isPresent();
              visitor.visit(
                  key,
                  isFormerWrites ? Fork.renameValues(salvaged, existing, renamer) : salvaged,
                  existing);
            });
  }

  private FormerWrites renameDots(IntFunction<List<Fork>> forksByPartition) {
    List<VersionVector> renamed = new ArrayList<>();
    for (int partition = 0; partition < sequencesByPartition.size(); partition++) {
      VersionVector sequences = sequencesByPartition.get(partition);
      for (Fork fork : forksByPartition.apply(partition)) {
        sequences = fork.rename(sequences);
      }
      renamed.add(sequences);
    }
    return new FormerWrites(renamed);
  }

  /** Lists the actors once, because every node holds the result. */
  public Value toDefinition() {
    VersionVector all =
        sequencesByPartition.stream().reduce(VersionVector.EMPTY, VersionVector::max);
    List<Integer> actors = IntStream.range(0, all.size()).mapToObj(all::getActor).toList();
    var writer =
        new ByteWriter()
            .writeList(actors, (actor, output) -> output.writeInt(actor))
            .writeVarInt(sequencesByPartition.size());
    for (VersionVector sequences : sequencesByPartition) {
      actors.forEach(actor -> writer.writeVarLong(sequences.get(actor)));
    }
    return Value.from(List.of(Base64.getEncoder().encodeToString(writer.toByteArray())));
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

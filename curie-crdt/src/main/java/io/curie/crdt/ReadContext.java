package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a read of one record observed. Immutable.
 *
 * <p>The record's frontier names the changes since the record was last empty. An earlier delete
 * left no trace, but it removed a prefix of each actor's dots. So the context also bounds the
 * record's dots from below, and has the partition's sequences to tell a deleted dot from an unseen
 * one.
 *
 * <p>It carries the counter totals, because a later increment replaces the total that a remove with
 * this context must subtract.
 *
 * <pre>
 * context = version vector(frontier) vector(partition's sequences) vector(oldest sequences)
 *           long(id digest) list(bytes(segment of totals))
 * </pre>
 */
public final class ReadContext {
  private final VersionVector frontier;
  private final VersionVector sequences;
  private final VersionVector oldestSequences;
  private final long idDigest;
  private final List<Entry> totals;

  ReadContext(
      VersionVector frontier,
      VersionVector sequences,
      VersionVector oldestSequences,
      long idDigest,
      List<Entry> totals) {
    this.frontier = frontier;
    this.sequences = sequences;
    this.oldestSequences = oldestSequences;
    this.idDigest = idDigest;
    this.totals = totals;
  }

  public void encode(ByteWriter writer) {
    frontier.encode(writer.writeByte(Formats.VERSION));
    sequences.encode(writer);
    oldestSequences.encode(writer);
    Segments.encodeList(totals, frontier, writer.writeLong(idDigest));
  }

  public static ReadContext decode(ByteReader reader) {
    Formats.checkVersion("context", reader);
    VersionVector frontier = VersionVector.decode(reader);
    return new ReadContext(
        frontier,
        VersionVector.decode(reader),
        VersionVector.decode(reader),
        reader.readLong(),
        Segments.decodeList(reader, frontier));
  }

  VersionVector getFrontier() {
    return frontier;
  }

  VersionVector getSequences() {
    return sequences;
  }

  /**
   * Returns true only if the entries of {@code dot} were gone, and always if the record was empty
   * after them.
   */
  boolean hasObservedDeletion(Dot dot) {
    long oldest = oldestSequences.get(dot.actor());
    return dot.isCoveredBy(sequences) && (oldest == 0 || dot.sequence() < oldest);
  }

  long getIdDigest() {
    return idDigest;
  }

  /** Returns the observed total of the run that {@code currentTotal} belongs to. */
  @Nullable Entry findTotal(Entry currentTotal) {
    int index = Collections.binarySearch(totals, currentTotal, Entry::compareKey);
    return index < 0 ? null : totals.get(index);
  }
}

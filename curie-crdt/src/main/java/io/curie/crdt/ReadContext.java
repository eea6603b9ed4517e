package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a read of one record observed. Immutable. It carries the counter totals, because a later
 * increment replaces the total that a remove with this context must subtract.
 *
 * <pre>
 * context = version vector(frontier) long(id digest) list(bytes(segment of totals))
 * </pre>
 */
public final class ReadContext {
  private final VersionVector frontier;
  private final long idDigest;
  private final List<Entry> totals;

  ReadContext(VersionVector frontier, long idDigest, List<Entry> totals) {
    this.frontier = frontier;
    this.idDigest = idDigest;
    this.totals = totals;
  }

  /** Returns the sequences that a partition must cover before it evaluates with this context. */
  public VersionVector getFrontier() {
    return frontier;
  }

  public void encode(ByteWriter writer) {
    frontier.encode(writer.writeByte(Formats.VERSION));
    Segments.encodeList(totals, frontier, writer.writeLong(idDigest));
  }

  public static ReadContext decode(ByteReader reader) {
    Formats.checkVersion("context", reader);
    VersionVector frontier = VersionVector.decode(reader);
    return new ReadContext(frontier, reader.readLong(), Segments.decodeList(reader, frontier));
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

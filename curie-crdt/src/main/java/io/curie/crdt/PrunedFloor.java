package io.curie.crdt;

import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * What a {@link Fork} needs of a floor after its pruning. It names neither a key nor a field.
 *
 * @param runId identifies a counter's run within its partition
 * @param lastSequence the last increment that {@code amount} includes
 */
public record PrunedFloor(long runId, long lastSequence, BigInteger amount) {
  /** Returns the floors of {@code record} that have no total, and whose run is {@code owner}'s. */
  public static List<PrunedFloor> listOrphans(CrdtRecord record, int owner) {
    List<PrunedFloor> floors = new ArrayList<>();
    Entry previous = null;
    for (Entry entry : record.openReader().listAll()) {
      if (entry.isFloor()
          && !entry.isTombstone()
          && !Counters.isFloorWithDetails(entry)
          && Counters.getRunOwner(entry) == owner
          && (previous == null || !Counters.isSameRun(previous, entry))) {
        floors.add(fromEntry(entry));
      }
      previous = entry;
    }
    return floors;
  }

  static PrunedFloor fromEntry(Entry entry) {
    return new PrunedFloor(
        getRunId(entry), Counters.getLastSequence(entry), Counters.getAmount(entry));
  }

  static long getRunId(Entry entry) {
    return Hashing.sha256().hashBytes(entry.copyPrefix(entry.keyLength() - 1)).asLong();
  }

  /** Returns the id that the run of {@code entry} has under {@code owner}. */
  static long getRunId(Entry entry, int owner) {
    var run = new Dot(owner, Counters.getRun(entry).sequence());
    return getRunId(Counters.moveToRun(entry, run, BigInteger.ZERO, entry.stamp()));
  }

  public void encode(ByteWriter writer) {
    writer.writeLong(runId).writeVarLong(lastSequence).writeBytes(amount.toByteArray());
  }

  public static PrunedFloor decode(ByteReader reader) {
    return new PrunedFloor(
        reader.readLong(), reader.readVarLong(), new BigInteger(reader.readBytes()));
  }
}

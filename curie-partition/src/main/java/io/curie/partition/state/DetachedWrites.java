package io.curie.partition.state;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupPage;
import io.curie.protocol.CurieException;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the records that a stopped replica's writes after a gap in its log have produced. Their
 * true dots and outcomes depend on the lost entries, so these records must never be merged.
 */
public final class DetachedWrites {
  private final NavigableMap<RecordKey, CrdtRecord> records = new TreeMap<>();
  private final Set<WriteId> appliedIds = new HashSet<>();
  private VersionVector sequences = VersionVector.EMPTY;

  /** Evaluates {@code command} as if the lost entries had changed nothing in {@code state}. */
  public void addWrite(PartitionState state, Command.Write command) {
    WriteCommand write = command.write();
    if (state.hasOutcome(write.id()) || !appliedIds.add(write.id())) {
      return;
    }
    CrdtRecord before = records.computeIfAbsent(write.key(), state::getRecord);
    sequences = sequences.max(state.getDeltas().getAppliedSequences());
    var dot = new Dot(state.getLocalActor(), sequences.get(state.getLocalActor()) + 1);
    try {
      CrdtRecord after =
          before.apply(
              before.evaluate(write.mutation(), write.context(), dot, command.timestampMillis()));
      records.put(write.key(), after);
      sequences = sequences.with(dot.actor(), dot.sequence()).max(after.getFrontier());
    } catch (CurieException _) {
      // The key stays listed, because the write may have succeeded after the lost entries.
    }
  }

  /** Returns the records that follow {@code after}. A deleted one has an empty row. */
  public BackupPage readPage(@Nullable RecordKey after) {
    return BackupPage.readAll(after == null ? records : records.tailMap(after, false), sequences);
  }
}

package io.curie.partition;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.StoppedReplica;
import io.curie.partition.catchup.BackupChanges;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.catchup.BackupSelection;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.purge.FormerValues;
import io.curie.partition.recovery.SalvagedState;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What backups, restores and erasure reports need from a shard's replicas. */
public interface Maintenance {
  /** Reads from a pinned state. {@code callback} gets null if this shard does not hold it. */
  void readBackupPage(
      int partition,
      long pinId,
      BackupSelection selection,
      Consumer<@Nullable BackupPage> callback);

  /**
   * Lists the changes after {@code start}. {@code callback} gets null without that pinned state.
   */
  void listBackupChanges(
      int partition,
      long pinId,
      BackupChanges.Position start,
      Consumer<@Nullable BackupChanges> callback);

  /** Stages a validated chunk of a restore. After false, it may be sent again to any replica. */
  void stageRestoredChunk(RowChunk chunk, Consumer<Boolean> callback);

  /**
   * Returns whether this shard leads {@code partition}, and has removed the history of {@code
   * table} up to {@code formerSequences}. A leader that has not starts to do so.
   */
  boolean pollHistoryRemoval(int partition, String table, VersionVector formerSequences);

  /** See {@link GroupHost#stop}. */
  List<StoppedReplica> stopReplicas();

  /** Returns null if this shard has no stopped replica of {@code partition} with a state. */
  @Nullable SalvagedState findSalvagedState(int partition);

  /** Returns epochs that cover the states of all of this shard's replicas. */
  VersionVector getVersion();

  /**
   * Reads from a stopped replica; returns null if this shard has none with a state.
   *
   * @param isDetached whether to read the estimates of its writes after a gap instead of its state.
   *     If a read has failed, they include all its readable records.
   */
  @Nullable BackupPage readSalvagePage(
      int partition, boolean isDetached, @Nullable RecordKey after);

  boolean hasReplica(int partition);

  /** Returns whether this shard's files are certain to hold no field of the record {@code key}. */
  boolean isPurged(int partition, RecordKey key);

  /** See {@link FormerValues#pollPurge}. */
  FormerValues.State pollPurge(FormerValues values);
}

package io.curie.partition.state;

import io.curie.control.api.Epoch;
import io.curie.crdt.RecordKey;
import io.curie.partition.catchup.BackupPage;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Leaves the large admissions of a stopped replica unmerged, because no checkpoint would free their
 * records. The salvage merges each record when it reads it, and stores none.
 */
public final class DeferredMerges {
  private @Nullable NavigableSet<RecordKey> unmergedKeys;

  /** Does the rest of the last command, except for the merges that can be deferred. */
  public static void finishCommand(PartitionState state) {
    while (state.hasRemainingWork() && !(state.hasUnloadedDeltas() && state.allowsOvertaking())) {
      state.continueCommand(() -> false);
    }
  }

  /** Does the deferred merges that must precede {@code command}. */
  public static void prepareCommand(PartitionState state, Command command) {
    if (!state.hasUnloadedDeltas()) {
      return;
    }
    switch (command) {
      case Command.Write _,
          Command.StartBranch _,
          Command.StartFeedBranch _,
          Command.StageDeltas _,
          Command.PruneBacklog _,
          Command.RotateIdempotency _,
          Command.Scrub _ -> {}
      case Command.PruneFloors prune -> prune.keys().forEach(state::getRecord);
      case Command.Advance(Epoch next, boolean isVersion1)
          when !isVersion1 && Objects.equals(next.catchUp(), state.getEpoch().catchUp()) -> {}
      default -> state.continueCommand(() -> true);
    }
  }

  /** Reads the records that follow {@code after}, once the whole log is applied. */
  public BackupPage readPage(PartitionState state, @Nullable RecordKey after) {
    AdmittedDeltas admitted = state.getAdmittedDeltas();
    if (unmergedKeys == null) {
      unmergedKeys = admitted.listKeys().collect(Collectors.toCollection(TreeSet::new));
    }
    NavigableSet<RecordKey> laterKeys =
        after == null ? unmergedKeys : unmergedKeys.tailSet(after, false);
    List<RecordKey> keys =
        Stream.concat(
                state.getRows().listKeys(after, BackupPage.MAX_ROW_COUNT).stream(),
                laterKeys.stream().limit(BackupPage.MAX_ROW_COUNT))
            .sorted()
            .distinct()
            .toList();
    return BackupPage.readVisible(
        keys,
        key -> admitted.readMerged(key, state.getRows().read(key)),
        state.getDeltas().getAppliedSequences());
  }
}

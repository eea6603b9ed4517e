package io.curie.partition.state;

import io.curie.control.api.Epoch;
import io.curie.crdt.RecordKey;
import io.curie.partition.catchup.BackupPage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Leaves the large admissions of a stopped shard unmerged, because no checkpoint would free their
 * records. The salvage merges each record when it reads it, and stores none.
 */
public final class DeferredMerges {
  /** A salvage reads this many partitions at once. */
  private static final int MAX_SCANNER_COUNT = 16;

  private static final RecordKey MIN_KEY = RecordKey.of("", "");

  /** The admissions that may hold a {@link DeltaScanner}, from the least recently used. */
  private final SequencedSet<AdmittedDeltas> scannedAdmissions = new LinkedHashSet<>();

  /** Does the rest of the last command, except for the merges that can be deferred. */
  public void finishCommand(PartitionState state) {
    prepareRead(state);
    while (state.hasRemainingWork() && !(state.hasUnloadedDeltas() && state.allowsOvertaking())) {
      state.continueCommand(() -> false);
    }
  }

  /** Does the deferred merges that must precede {@code command}. */
  public void prepareCommand(PartitionState state, Command command) {
    prepareRead(state);
    if (!state.hasUnloadedDeltas()) {
      return;
    }
    switch (command) {
      case Command.Write _,
          Command.StartBranch _,
          Command.StartFeedBranch _,
          Command.MarkFeed _,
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

  /** Must precede each use of the stopped {@code state} that reads its records. */
  public void prepareRead(PartitionState state) {
    state.getAdmittedDeltas().stopIndexing();
    scannedAdmissions.addLast(state.getAdmittedDeltas());
    if (scannedAdmissions.size() > MAX_SCANNER_COUNT) {
      scannedAdmissions.removeFirst().releaseScanner();
    }
  }

  /** Reads the records that follow {@code after}, once the whole log is applied. */
  public BackupPage readPage(PartitionState state, @Nullable RecordKey after) {
    AdmittedDeltas admitted = state.getAdmittedDeltas();
    prepareRead(state);
    List<RecordKey> keys =
        Stream.concat(
                state.getRows().listKeys(after, BackupPage.MAX_ROW_COUNT).stream(),
                admitted.scanKeys(after == null ? MIN_KEY : after, BackupPage.MAX_ROW_COUNT))
            .sorted()
            .distinct()
            .toList();
    return BackupPage.readVisible(
        keys,
        key -> admitted.readMerged(key, state.getRows().read(key)),
        state.getDeltas().getAppliedSequences());
  }
}

package io.curie.partition.leader;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.Group;
import io.curie.multiraft.ProposalListener;
import io.curie.partition.history.DroppedHistory;
import io.curie.partition.history.DroppedHistory.Progress;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.Command;
import io.curie.partition.state.PartitionView;
import io.curie.runtime.work.WorkClass;
import io.curie.storage.Store;
import io.curie.storage.StoreSnapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs a leader's removals of {@link DroppedHistory} in the background. */
public final class DroppedHistoryRemover {
  private final LeaderServices services;
  private final Group<Optional<ApplyResult>> group;
  private final PartitionView state;
  private final Store store;
  private final Set<String> runningTables = new HashSet<>();
  private boolean isClosed;

  DroppedHistoryRemover(
      LeaderServices services, Group<Optional<ApplyResult>> group, PartitionView state) {
    this.services = services;
    this.group = group;
    this.state = state;
    store = services.records().getStore();
  }

  void close() {
    isClosed = true;
  }

  /**
   * Returns whether the history of {@code table} has no row up to {@code formerSequences}, and
   * otherwise starts to remove those. The site must have format version 6.
   */
  public boolean pollRemoval(String table, VersionVector formerSequences) {
    if (runningTables.contains(table)) {
      return false;
    }
    var history = new DroppedHistory(group.getId(), table);
    // A stream may still add the rows of later writes.
    VersionVector sequences = formerSequences.min(state.getDeltas().getAppliedSequences());
    Progress progress = history.findProgress(store);
    if ((progress != null && progress.isFinished() && progress.sequences().covers(sequences))
        || !history.hasRows(store)) {
      return true;
    }
    runningTables.add(table);
    // The first step keeps a pull from adding rows behind the search.
    proposeStep(
        new DroppedHistory.Step(table, List.of(), new Progress(sequences, false)),
        () -> searchRows(history, sequences, null, false));
    return false;
  }

  private void searchRows(
      DroppedHistory history,
      VersionVector sequences,
      @Nullable RecordKey afterKey,
      boolean hadOtherRows) {
    if (isClosed) {
      return;
    }
    StoreSnapshot snapshot = store.openSnapshot();
    services
        .work()
        .<DroppedHistory.SearchResult>submitOffThread(
            WorkClass.CLEANUP,
            store::readInBackground,
            () -> history.findRows(snapshot, sequences, afterKey),
            found -> {
              snapshot.close();
              boolean hasOtherRows = hadOtherRows || found.hasOtherRows();
              boolean isLast = found.lastKey() == null;
              Runnable next =
                  isLast
                      ? () -> runningTables.remove(history.table())
                      : () -> searchRows(history, sequences, found.lastKey(), hasOtherRows);
              if (isLast || !found.rows().isEmpty()) {
                Progress progress =
                    isLast && !hasOtherRows ? null : new Progress(sequences, isLast);
                proposeStep(new DroppedHistory.Step(history.table(), found.rows(), progress), next);
              } else {
                next.run();
              }
            });
  }

  private void proposeStep(DroppedHistory.Step step, Runnable onApplied) {
    if (isClosed || !group.hasDiskSpace()) {
      runningTables.remove(step.table());
      return;
    }
    group.propose(
        new Command.RemoveDroppedHistory(step).toBytes(),
        new ProposalListener<>() {
          @Override
          public void onApplied(Optional<ApplyResult> result) {
            services.work().submit(WorkClass.CLEANUP, onApplied);
          }

          @Override
          public void onUnknown() {
            runningTables.remove(step.table());
          }
        });
  }
}

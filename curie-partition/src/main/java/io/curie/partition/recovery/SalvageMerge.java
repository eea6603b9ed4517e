package io.curie.partition.recovery;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Fork;
import io.curie.crdt.ForkRange;
import io.curie.crdt.ForkedRuns;
import io.curie.crdt.Mutation;
import io.curie.crdt.PrunedFloor;
import io.curie.crdt.PrunedRemovals;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RepeatedEntries;
import io.curie.crdt.ReplacedSuffix;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.Row;
import io.curie.partition.state.BranchHistory;
import io.curie.partition.state.FloorArchive;
import io.curie.protocol.CurieException;
import io.curie.records.HistoryRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a salvaged partition into the rows of a catch-up. The writes of dead incarnations that the
 * cluster lacks get the dots of their salvage actors, so they join as concurrent edits.
 *
 * <p>A salvage actor holds one branch, and takes no more writes once it is fenced. A later salvage
 * forks from it as from the incarnation, and the rest goes to the next salvage actor.
 *
 * @param forkRanges the forks that only the records bound
 * @param undoneRejoins the salvage's own rejoins, whose dots differ from the cluster's; {@code
 *     forks} has their inverses
 * @param retryForks after each of these dots, the cluster has writes that replaced the salvage's
 *     uncommitted ones, or the reverse. A client may have retried one as the other.
 * @param salvageActors by incarnation, the salvage actor that gets its last writes
 * @param salvagedSequences the causal context of the salvaged records, already renamed
 * @param salvagedFloors by run id, the floors that the salvaged site has pruned
 * @param salvagedEpochs the epochs that the salvaged site had admitted
 * @param salvagedClosedActors the actors that the salvaged site had retired
 * @param replacedSuffix the salvaged replica's writes that a later leader replaced, if any
 * @param droppedFromSalvage the salvage's commits that are dropped, if there are any; see {@link
 *     RepeatedCommits}
 * @param droppedFromCluster the same for the cluster's commits
 */
public record SalvageMerge(
    List<Fork> forks,
    List<ForkRange> forkRanges,
    List<Fork> undoneRejoins,
    List<Dot> retryForks,
    Map<Integer, SalvageActor> salvageActors,
    VersionVector salvagedSequences,
    Map<Long, PrunedFloor> salvagedFloors,
    VersionVector salvagedEpochs,
    List<Integer> salvagedClosedActors,
    @Nullable ReplacedSuffix replacedSuffix,
    @Nullable DroppedCommits droppedFromSalvage,
    @Nullable DroppedCommits droppedFromCluster,
    PartitionMetadata current) {
  /**
   * The deltas of {@code actor} after {@code committedSequence} may have been replaced. The salvage
   * has their history under {@code dotActor}.
   */
  public record SalvageActor(int actor, long committedSequence, int dotActor) {}

  /**
   * The result for one key.
   *
   * @param row null if the salvage changes nothing in the cluster's record
   * @param isExact see {@link RepeatedEntries.Result}
   */
  private record MergedRow(@Nullable Row row, boolean isExact) {}

  /** Receives the records of one key in the salvage and in the cluster. One may be empty. */
  public interface RecordVisitor<E extends Exception> {
    void visit(RecordKey key, CrdtRecord salvaged, CrdtRecord existing) throws E;
  }

  /** Visits the keys of the salvage and of the cluster in ascending order, any number of times. */
  public interface RecordSource<E extends Exception> {
    void forEachKey(RecordVisitor<E> visitor) throws E;
  }

  /** Receives rows in ascending key order. */
  public interface RowSink<E extends Exception> {
    void addRow(Row row) throws E;
  }

  /**
   * Finds the forks. They depend only on what the cluster holds of each actor, so several salvages
   * with the same dots give them the same names.
   *
   * @param finalActors those of which {@code current} holds every delta that any site will admit
   * @param siteActor the salvaged incarnation
   * @param committedSequence the last delta of {@code siteActor} that the replica knew to be
   *     committed
   * @throws CurieException if the copies cannot be merged
   */
  public static <E extends Exception> SalvageMerge create(
      List<Integer> finalActors,
      int siteActor,
      long committedSequence,
      PartitionMetadata salvaged,
      PartitionMetadata current,
      RecordSource<E> records)
      throws E {
    return new ForkPlanner(finalActors, salvaged, current)
        .planMerge(siteActor, committedSequence, records);
  }

  /** Returns whether the salvage has deltas that the cluster lacks. */
  public boolean hasChanges() {
    return !current.getSequences().covers(salvagedSequences);
  }

  /** Returns the causal context of the rows. Only one that covers an entry can remove it. */
  public VersionVector getRowSequences() {
    return !mayRemoveExistingEntries() || !hasChanges()
        ? salvagedSequences
        : salvagedSequences.max(current.getSequences());
  }

  boolean mayRemoveExistingEntries() {
    return droppedFromSalvage != null || droppedFromCluster != null;
  }

  /** Writes only the history rows that the cluster lacks. */
  <E extends Exception> void writeHistoryRows(RecordSource<E> records, RowSink<E> sink) throws E {
    records.forEachKey(
        (key, salvaged, existing) -> {
          Row row =
              HistoryRows.isRowKey(key)
                  ? createRow(key, salvaged, existing, /* translation= */ null).row()
                  : null;
          if (row != null) {
            sink.addRow(row);
          }
        });
  }

  /** Returns the keys whose result depends on where in {@link #forkRanges} the copies fork. */
  public <E extends Exception> List<RecordKey> listForkDependentKeys(RecordSource<E> records)
      throws E {
    List<RecordKey> keys = new ArrayList<>();
    if (hasChanges() && !forkRanges.isEmpty()) {
      records.forEachKey(
          (key, salvaged, existing) -> {
            if (dependsOnUnknownFork(key, salvaged, existing)) {
              keys.add(key);
            }
          });
    }
    return keys;
  }

  /**
   * Writes the row of each key that the salvage changes, and returns the keys whose result may be
   * inexact.
   */
  public <E extends Exception> List<RecordKey> writeRows(RecordSource<E> source, RowSink<E> sink)
      throws E {
    if (!hasChanges()) {
      return List.of();
    }
    Set<RecordKey> inexactKeys = new TreeSet<>();
    Map<RecordKey, ForkedRuns.Translation> inexactTranslations = new HashMap<>();
    RecordSource<E> records = splitDroppedRuns(undoRejoins(source, inexactTranslations));
    List<PrunedFloor> bases = new ArrayList<>();
    records.forEachKey(
        (key, salvaged, existing) -> {
          bases.addAll(Fork.listRemovedBases(forks, salvaged, existing, current.getPrunedFloors()));
          // These replace the salvage's archive, which has other names and amounts.
          Row row =
              undoneRejoins.isEmpty()
                  ? null
                  : createRow(key, salvaged, existing, inexactTranslations.get(key)).row();
          if (row != null) {
            CrdtRecord joined =
                existing.join(current.getSequences(), row.diff(), salvagedSequences);
            bases.addAll(
                joined.isErased() ? List.of() : ForkedRuns.listRemovedRuns(existing, joined));
          }
        });
    Deque<Row> archiveRows = new ArrayDeque<>(createArchiveRows(bases));
    records.forEachKey(
        (key, salvaged, existing) -> {
          while (!archiveRows.isEmpty() && archiveRows.getFirst().key().compareTo(key) < 0) {
            sink.addRow(archiveRows.removeFirst());
          }
          MergedRow merged = createRow(key, salvaged, existing, inexactTranslations.get(key));
          if (dropsIncrements(salvaged, existing)
              || dependsOnUnknownFork(key, salvaged, existing)
              || !merged.isExact()) {
            inexactKeys.add(key);
          }
          if (merged.row() != null) {
            sink.addRow(merged.row());
          }
        });
    for (Row row : archiveRows) {
      sink.addRow(row);
    }
    return List.copyOf(inexactKeys);
  }

  /**
   * Translates each record, and adds those with an inexact counter to {@code inexactTranslations}.
   */
  private <E extends Exception> RecordSource<E> undoRejoins(
      RecordSource<E> records, Map<RecordKey, ForkedRuns.Translation> inexactTranslations) {
    if (undoneRejoins.isEmpty()) {
      return records;
    }
    return visitor ->
        records.forEachKey(
            (key, salvaged, existing) -> {
              ForkedRuns.Translation translation =
                  ForkedRuns.undoRejoins(undoneRejoins, salvaged, salvagedFloors);
              if (!salvaged.isErased()
                  && !existing.isErased()
                  && (!translation.isExact() || needsArchivedAmount(existing))) {
                inexactTranslations.put(key, translation);
              }
              if (!FloorArchive.RECORDS.contains(key)) {
                visitor.visit(key, translation.getRecord(), existing);
              }
            });
  }

  /** Returns whether the salvage has pruned a run that {@code existing} has continued. */
  private boolean needsArchivedAmount(CrdtRecord existing) {
    return ForkedRuns.listRunIds(undoneRejoins, existing, salvagedSequences).stream()
        .anyMatch(salvagedFloors::containsKey);
  }

  /** Splits the runs whose sums at the forks only the salvage's history rows can tell. */
  private <E extends Exception> RecordSource<E> splitDroppedRuns(RecordSource<E> records) throws E {
    Map<RecordKey, List<ForkedRuns.Split>> splitsByKey = new HashMap<>();
    records.forEachKey(
        (key, salvaged, existing) -> {
          if (dropsIncrements(salvaged, existing)) {
            splitsByKey.put(key, new ArrayList<>());
          }
        });
    if (splitsByKey.isEmpty() || !forkRanges.isEmpty()) {
      return records;
    }
    records.forEachKey(
        (key, salvaged, _) -> {
          List<ForkedRuns.Split> splits = splitsByKey.get(HistoryRows.getRecordKey(key));
          if (splits != null && HistoryRows.isRowKey(key) && !salvaged.isEmpty()) {
            splits.addAll(ForkedRuns.listSplits(forks, salvaged));
          }
        });
    return visitor ->
        records.forEachKey(
            (key, salvaged, existing) -> {
              List<ForkedRuns.Split> splits = splitsByKey.getOrDefault(key, List.of());
              visitor.visit(
                  key,
                  splits.isEmpty()
                      ? salvaged
                      : ForkedRuns.splitRuns(
                          forks, salvaged, existing, current.getPrunedFloors(), splits),
                  existing);
            });
  }

  private boolean dropsIncrements(CrdtRecord salvaged, CrdtRecord existing) {
    return ForkedRuns.dropsIncrements(
        forks, salvaged, existing, current.getSequences(), current.getPrunedFloors());
  }

  /**
   * Returns the sorted rows that add {@code floors} to the {@link FloorArchive}, under a new dot.
   */
  private List<Row> createArchiveRows(List<PrunedFloor> floors) {
    Dot dot = findAnyNewDot();
    if (dot == null) {
      return List.of();
    }
    List<Row> rows = new ArrayList<>();
    for (List<PrunedFloor> batch : Lists.partition(floors, FloorArchive.FLOORS_PER_RECORD)) {
      RecordKey key =
          current.findKey(
              FloorArchive.RECORDS, dot.actor() + "-" + dot.sequence() + "-" + rows.size());
      rows.add(
          createInternalRow(
              key, CrdtRecord.EMPTY, FloorArchive.RECORDS.createMutation(batch), dot));
    }
    rows.sort(Comparator.comparing(Row::key));
    return rows;
  }

  /** {@code translation} is null unless that of {@code salvaged} is inexact. */
  private MergedRow createRow(
      RecordKey key,
      CrdtRecord salvaged,
      CrdtRecord existing,
      ForkedRuns.@Nullable Translation translation) {
    SalvageActor target =
        BranchHistory.RECORDS.contains(key) ? salvageActors.get(BranchHistory.getActor(key)) : null;
    if (target != null) {
      return new MergedRow(createHistoryRow(target, key, salvaged, existing), true);
    }
    // An earlier rejoin has written its archive under a dot that this salvage may cover.
    if (SalvagedRemovals.RECORDS.contains(key)
        || (FloorArchive.RECORDS.contains(key) && salvaged.isEmpty())
        || isObsolete(salvaged)) {
      return new MergedRow(null, translation == null);
    }
    CrdtRecord kept = salvaged;
    if (droppedFromSalvage != null) {
      kept = Fork.removeEntries(kept, droppedFromSalvage::containsDot);
    }
    RecordDiff diff = Fork.rename(forks, kept, existing, current.getPrunedFloors());
    if (HistoryRows.isRowKey(key)) {
      // Such a row never changes, and a salvage that lacks it has not removed it.
      return new MergedRow(existing.isEmpty() && !kept.isEmpty() ? new Row(key, diff) : null, true);
    }
    boolean isExact = translation == null;
    for (Dot fork : retryForks) {
      if (existing.getFrontier().get(fork.actor()) > fork.sequence()
          && hasNewWrite(kept, Actor.getSite(fork.actor()))) {
        diff = ForkedRuns.removeRetries(diff, existing, fork, current.getSequences());
        isExact = false;
      }
    }
    Dot newDot = findAnyNewDot();
    // A record that only lacks its counters must not be taken for a deleted one.
    if (newDot != null && (translation == null || !translation.omitsAllFields())) {
      Set<Long> renamedRunIds =
          undoneRejoins.isEmpty()
              ? Set.of()
              : ForkedRuns.listRunIds(undoneRejoins, existing, VersionVector.EMPTY);
      diff =
          new PrunedRemovals(diff, existing, newDot)
              .restoreEntries(
                  renamedRunIds.stream().anyMatch(salvagedFloors::containsKey)
                      ? Maps.filterKeys(salvagedFloors, id -> !renamedRunIds.contains(id))
                      : salvagedFloors,
                  salvagedSequences,
                  this::isNewDotOfClosedActor,
                  this::isClosedInSalvage,
                  !salvagedClosedActors.isEmpty());
    }
    if (replacedSuffix != null) {
      diff = replacedSuffix.revert(diff, existing);
    }
    if (translation != null) {
      diff = translation.retainOmittedCounters(diff, existing);
    }
    CrdtRecord joined = existing.join(current.getSequences(), diff, salvagedSequences);
    if (droppedFromCluster != null) {
      joined = Fork.removeEntries(joined, droppedFromCluster::containsDot);
    }
    Predicate<Dot> isNew = dot -> !dot.isCoveredBy(current.getSequences());
    if (droppedFromCluster != null && newDot != null) {
      for (RepeatedEntries commit : droppedFromCluster.commits()) {
        RepeatedEntries.Result result =
            commit
                .renameOriginal(forks)
                .transferChanges(
                    key, joined, diff, existing, current.getPrunedFloors(), newDot, isNew);
        joined = result.record();
        isExact &= result.isExact();
      }
    }
    if (droppedFromSalvage != null && newDot != null) {
      RecordDiff original = existing.diff(VersionVector.EMPTY);
      for (RepeatedEntries commit : droppedFromSalvage.commits()) {
        RepeatedEntries.Result result =
            commit.transferChanges(key, joined, original, salvaged, salvagedFloors, newDot, isNew);
        // A write of a replaced suffix may have removed the repetition's entries.
        joined = replacedSuffix == null ? result.record() : joined;
        isExact &= result.isExact() && joined.equals(result.record());
      }
    }
    if (mayRemoveExistingEntries()) {
      diff = joined.diff(current.getSequences());
    }
    return new MergedRow(joined.equals(existing) ? null : new Row(key, diff), isExact);
  }

  private boolean hasNewWrite(CrdtRecord salvaged, int site) {
    VersionVector renamed = salvaged.getFrontier();
    for (Fork fork : forks) {
      renamed = fork.rename(renamed);
    }
    VersionVector frontier = renamed;
    return IntStream.range(0, frontier.size())
        .map(frontier::getActor)
        .filter(actor -> Actor.getSite(actor) == site)
        .anyMatch(actor -> frontier.get(actor) > current.getSequences().get(actor));
  }

  /** Stores the salvaged history beside the one of the dots that its actor keeps. */
  private @Nullable Row createHistoryRow(
      SalvageActor target, RecordKey key, CrdtRecord salvaged, CrdtRecord existing) {
    Dot dot = findNewDot(target.actor());
    return dot == null
        ? null
        : createInternalRow(
            key,
            existing,
            PartitionMetadata.createSalvagedPage(
                BranchHistory.getActor(key),
                target,
                PartitionMetadata.readPage(
                    salvaged, BranchHistory.getActor(key), target.dotActor())),
            dot);
  }

  private boolean isNewDotOfClosedActor(Dot dot) {
    return !dot.isCoveredBy(current.getSequences())
        && current.getClosedActors().stream()
            .map(salvageActors::get)
            .anyMatch(target -> target != null && target.actor() == dot.actor());
  }

  /**
   * Returns whether the salvaged site had retired {@code actor}, or a predecessor of an unknown
   * one.
   */
  private boolean isClosedInSalvage(int actor) {
    return salvagedClosedActors.contains(actor)
        || (salvagedSequences.get(actor) == 0
            && salvagedEpochs.get(actor) == 0
            && salvagedClosedActors.stream()
                .anyMatch(closed -> Actor.getSite(closed) == Actor.getSite(actor)));
  }

  private @Nullable Dot findAnyNewDot() {
    return forks.stream()
        .filter(fork -> Actor.isSalvageActor(fork.newActor()))
        .map(fork -> findNewDot(fork.newActor()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns the last dot of {@code salvageActor}, or null if the cluster has it. */
  private @Nullable Dot findNewDot(int salvageActor) {
    long lastSequence = salvagedSequences.get(salvageActor);
    return lastSequence > current.getSequences().get(salvageActor)
        ? new Dot(salvageActor, lastSequence)
        : null;
  }

  private static Row createInternalRow(
      RecordKey key, CrdtRecord existing, Mutation mutation, Dot dot) {
    return new Row(
        key, existing.apply(existing.evaluate(mutation, null, dot, 0)).diff(VersionVector.EMPTY));
  }

  private boolean dependsOnUnknownFork(RecordKey key, CrdtRecord salvaged, CrdtRecord existing) {
    return !BranchHistory.RECORDS.contains(key)
        && !SalvagedRemovals.RECORDS.contains(key)
        && !HistoryRows.isRowKey(key)
        && !salvaged.isErased()
        && !existing.isErased()
        && forkRanges.stream()
            .anyMatch(range -> range.affectsRecord(salvaged) || range.affectsRecord(existing));
  }

  private boolean isObsolete(CrdtRecord salvaged) {
    if (replacedSuffix == null) {
      return false;
    }
    // The cluster lacks only the changes of another actor. An empty record has no frontier.
    VersionVector changes = salvaged.isEmpty() ? salvagedSequences : salvaged.getFrontier();
    for (Fork fork : forks) {
      changes = fork.rename(changes);
    }
    return current.getSequences().covers(replacedSuffix.removeFrom(changes));
  }
}

package io.curie.control.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import io.curie.control.api.CoordinatorTermMark;
import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout;
import io.curie.control.coordinator.ControlCommand.MarkRolledBack;
import io.curie.control.coordinator.ControlCommand.SetIdleTimes;
import io.curie.control.coordinator.ControlCommand.SetLayout;
import io.curie.control.coordinator.ControlCommand.StartEpoch;
import io.curie.control.migration.ControlMigration;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.GroupHost;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Signed;
import io.curie.storage.SequenceLog;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import io.curie.storage.StoredFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The control group's replicated state: the layout, the last epoch, and per actor the summaries of
 * the last admitted epochs, without gaps. All its rows are in {@link StoreTable#STREAMS} under
 * {@link #KEY_PREFIX}.
 */
final class ControlState {
  static final byte[] KEY_PREFIX = StoreKeys.getPartitionPrefix(GroupHost.CONTROL_GROUP);

  private static final int HISTORY_CHUNK_BYTES = 16 << 10;

  /** Exceeds the node operations of the minute for which a paused node can hold an attempt. */
  private static final int MAX_REQUEST_ID_COUNT = 256;

  private static final StoredFormat<Saved> FORMAT =
      new StoredFormat<>(
          "control_state",
          4,
          ControlStateSavedCodec::encode,
          ControlStateSavedCodec::decode,
          Map.of(1, ControlMigration::convertState));

  /** The row {@link #KEY_PREFIX}. */
  @Encoded
  record Saved(
      @Nullable SiteLayout layout,
      @Nullable Epoch epoch,
      boolean isRolledBack,
      CoordinatorTermHistory terms,
      List<@Signed Integer> completeActors,
      List<@Fixed Long> requestIds,
      SetIdleTimes idleTimes,
      long lastBackupMillis) {}

  private final Queue<Long> requestIds = EvictingQueue.create(MAX_REQUEST_ID_COUNT);
  private final Store store;
  private final Map<Integer, SequenceLog> histories = new TreeMap<>();
  private final Set<Integer> completeActors = new TreeSet<>();
  private @Nullable SiteLayout layout;
  private @Nullable Epoch epoch;
  private boolean isRolledBack;
  private long lastBackupMillis;
  private CoordinatorTermHistory terms = CoordinatorTermHistory.EMPTY;
  private SetIdleTimes idleTimes = SetIdleTimes.createEmpty();

  /** Creates an empty state; {@link #load} reads the stored one. */
  ControlState(Store store) {
    this.store = store;
  }

  void load() {
    byte[] row = store.get(StoreTable.STREAMS, KEY_PREFIX);
    if (row != null) {
      Saved saved = FORMAT.fromBytes(row);
      layout = saved.layout();
      epoch = saved.epoch();
      isRolledBack = saved.isRolledBack();
      terms = saved.terms();
      completeActors.addAll(saved.completeActors());
      requestIds.clear();
      requestIds.addAll(saved.requestIds());
      idleTimes = saved.idleTimes();
      lastBackupMillis = saved.lastBackupMillis();
    }
  }

  void save() {
    var saved =
        new Saved(
            layout,
            epoch,
            isRolledBack,
            terms,
            List.copyOf(completeActors),
            List.copyOf(requestIds),
            idleTimes,
            lastBackupMillis);
    store.put(StoreTable.STREAMS, KEY_PREFIX, FORMAT.toBytes(saved));
    histories.values().forEach(SequenceLog::save);
  }

  void apply(ControlCommand command) {
    switch (command) {
      case StartEpoch start -> startEpoch(start);
      case SetLayout set -> layout = set.layout();
      case ControlCommand.ApplyRequest request -> {
        layout = request.layout();
        requestIds.add(request.requestId());
      }
      case MarkRolledBack _ -> isRolledBack = true;
      case ControlCommand.RecordBackup(long millis) -> lastBackupMillis = millis;
      case SetIdleTimes times -> idleTimes = times;
      case ControlCommand.MarkComplete(int actor) -> completeActors.add(actor);
    }
  }

  @Nullable SiteLayout findLayout() {
    return layout;
  }

  @Nullable Epoch findEpoch() {
    return epoch;
  }

  SiteLayout getLayout() {
    return requireNonNull(layout, "no layout is committed");
  }

  Epoch getEpoch() {
    return requireNonNull(epoch, "no epoch is committed");
  }

  boolean hasApplied(long requestId) {
    return requestIds.contains(requestId);
  }

  boolean isRolledBack() {
    return isRolledBack;
  }

  /** Returns whether a {@link ControlCommand.MarkComplete} has named {@code actor}. */
  boolean isComplete(int actor) {
    return completeActors.contains(actor);
  }

  /** Returns 0 if the site has had no backup. */
  long getLastBackupMillis() {
    return lastBackupMillis;
  }

  SetIdleTimes getIdleTimes() {
    return idleTimes;
  }

  /**
   * Like {@link CoordinatorTermHistory#getTermId}, but also finds the terms that the history has
   * dropped.
   */
  int getTermId(int actor, long epochNumber) {
    return terms.getTerms(actor).stream().allMatch(term -> term.firstEpoch() > epochNumber)
        ? new CoordinatorTermArchive(store).getTermId(actor, epochNumber)
        : terms.getTermId(actor, epochNumber);
  }

  boolean isOtherBranch(CoordinatorTermMark mark) {
    int termId = getTermId(mark.actor(), mark.epoch());
    // A catch-up does not bring its source's archive.
    return termId != mark.termId()
        && (termId != CoordinatorTermHistory.UNKNOWN
            || terms.mayHaveTrimmed(mark.actor(), mark.epoch()));
  }

  CoordinatorTermHistory getTerms() {
    return terms;
  }

  /** Returns, per actor, the last admitted epoch whose summary is not held. */
  VersionVector getFloors() {
    VersionVector floors = getEpoch().vector();
    VersionVector vector = floors;
    for (int index = 0; index < vector.size(); index++) {
      SequenceLog history = getHistory(vector.getActor(index));
      if (!history.isEmpty()) {
        floors = floors.with(vector.getActor(index), history.getFirstSequence() - 1);
      }
    }
    return floors;
  }

  /**
   * Returns up to {@code limit} summaries from {@code firstEpoch} on; none if that one is not held.
   */
  HistorySpan readSpan(int actor, long firstEpoch, int limit) {
    List<byte[]> summaries = new ArrayList<>();
    if (getEpoch().vector().get(actor) >= firstEpoch) {
      SequenceLog history = getHistory(actor);
      long lastEpoch = Math.min(history.getContiguousEnd(firstEpoch - 1), firstEpoch + limit - 1);
      for (long number = firstEpoch; number <= lastEpoch; number++) {
        summaries.add(history.get(number));
      }
    }
    return new HistorySpan(actor, firstEpoch, summaries);
  }

  private void startEpoch(StartEpoch command) {
    long expectedNumber = epoch == null ? 1 : epoch.number() + 1;
    if (command.epoch().number() != expectedNumber) {
      throw new IllegalStateException(
          "epoch=%d was committed, expected %d"
              .formatted(command.epoch().number(), expectedNumber));
    }
    epoch = command.epoch();
    if (command.terms() != null) {
      new CoordinatorTermArchive(store).addDroppedTerms(terms, command.terms());
      terms = command.terms();
    }
    for (HistorySpan span : command.spans()) {
      long number = span.firstEpoch();
      for (byte[] summary : span.summaries()) {
        getHistory(span.actor()).append(number++, summary);
      }
    }
    VersionVector floors = command.floors();
    for (int index = 0; index < floors.size(); index++) {
      getHistory(floors.getActor(index)).truncatePrefix(floors.getCounter(index));
    }
  }

  private SequenceLog getHistory(int actor) {
    return histories.computeIfAbsent(
        actor,
        _ -> {
          byte[] keyPrefix = new ByteWriter().writeRaw(KEY_PREFIX).writeInt(actor).toByteArray();
          return new SequenceLog(store, keyPrefix, HISTORY_CHUNK_BYTES);
        });
  }
}

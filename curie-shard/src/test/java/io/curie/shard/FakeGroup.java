package io.curie.shard;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.Partition;
import io.curie.partition.history.HistoryView;
import io.curie.partition.propose.WriteHolds;
import io.curie.partition.read.Freshness;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.Command;
import io.curie.partition.state.EncodedWrite;
import io.curie.partition.state.FeedEpochs;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.records.RecordBatch;
import io.curie.records.RecordStore;
import io.curie.records.TermHistory;
import io.curie.storage.StoreReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** A partition without consensus: a write changes every replica's real store in one step. */
final class FakeGroup {
  private record Outcome(long bodyDigest, ApplyResult result) {}

  private final FakeSite site;
  private final int id;
  final List<Integer> nodes;
  final List<RecordKey> changes = new ArrayList<>();
  private final Map<List<?>, Outcome> outcomes = new HashMap<>();

  private final Set<Integer> nodesWithHistory = new HashSet<>();
  private final WriteHolds writeHolds;
  long oldestChangePosition;

  FakeGroup(FakeSite site, int id, List<Integer> nodes) {
    this.site = site;
    this.id = id;
    this.nodes = nodes;
    writeHolds = new WriteHolds(site.scheduler);
  }

  int getLeaderNode() {
    List<Integer> liveNodes = nodes.stream().filter(site::isLive).toList();
    return liveNodes.size() >= 2 ? liveNodes.getFirst() : -1;
  }

  ApplyResult apply(WriteCommand command) {
    Outcome outcome =
        outcomes.computeIfAbsent(
            List.of(command.id().group(), command.id().slot()),
            _ -> new Outcome(command.id().bodyDigest(), evaluate(command)));
    return outcome.bodyDigest() == command.id().bodyDigest()
        ? outcome.result()
        : new ApplyResult.Rejected(new CurieException(ErrorCode.IDEMPOTENCY_KEY_REUSED, "reused"));
  }

  private ApplyResult evaluate(WriteCommand command) {
    CrdtRecord before = getRecords(nodes.getFirst()).get(id, command.key());
    CrdtRecord after;
    try {
      var dot = new Dot(FakeSite.ACTOR, changes.size() + 1);
      after = before.apply(before.evaluate(command.mutation(), command.context(), dot, 1));
    } catch (CurieException e) {
      return new ApplyResult.Rejected(e);
    }
    for (int node : nodes) {
      RecordStore records = getRecords(node);
      records.put(id, command.key(), records.get(id, command.key()), after);
    }
    changes.add(command.key());
    return new ApplyResult.Applied(null);
  }

  RecordStore getRecords(int node) {
    return site.getRecords(node, id);
  }

  /** The view of the group from {@code node}. */
  final class Replica implements Partition {
    private final int node;

    Replica(int node) {
      this.node = node;
      if (nodesWithHistory.add(node)) {
        // The small cache makes queries read both it and the segments.
        getRecords(node)
            .getIndexes()
            .openHistory(id, new TermHistory.Bounds(1 << 20, 4 << 10), changes::size, () -> false);
      }
    }

    @Override
    public HistoryView getHistory() {
      throw new UnsupportedOperationException("no test of this group reads a history");
    }

    @Override
    public boolean isLeader() {
      return getLeaderNode() == node;
    }

    @Override
    public int getLeaderNode() {
      return FakeGroup.this.getLeaderNode();
    }

    @Override
    public boolean isIntact() {
      return !site.damagedReplicas.contains(List.of(node, id));
    }

    @Override
    public void write(
        EncodedWrite encoded,
        long maxQueueNanos,
        long catalogEpoch,
        Consumer<ApplyResult> callback) {
      WriteCommand command = ((Command.Write) Command.fromBytes(encoded.toLogEntry(0, 0))).write();
      site.proposalCount++;
      if (!isLeader() || site.proposalCount > site.maxProposalCount) {
        callback.accept(new ApplyResult.NotLeader());
        return;
      }
      if (site.areLogsFull) {
        callback.accept(ApplyResult.reject(ErrorCode.OVERLOADED, "the log is full"));
        return;
      }
      if (site.getLatestEpoch().catalogEpoch() > catalogEpoch) {
        callback.accept(new ApplyResult.Rejected(ApplyResult.EPOCH_REFUSED.toException()));
        return;
      }
      Runnable commit =
          () -> {
            ApplyResult result = apply(command);
            callback.accept(site.losesLeadership() ? new ApplyResult.Unknown() : result);
          };
      writeHolds.runAfterHolds(command.key(), () -> site.runAfterLatency(commit));
    }

    @Override
    public void awaitReadable(RecordKey key, Consumer<Boolean> callback) {
      if (getLeaderNode() < 0 || !isIntact()) {
        site.scheduler.schedule(Duration.ofSeconds(1), () -> callback.accept(false));
      } else {
        site.runAfterLatency(() -> callback.accept(isIntact()));
      }
    }

    @Override
    public void awaitRecentState(long round, long minEpoch, Runnable callback) {}

    @Override
    public Freshness pollEpoch(long round, long minEpoch) {
      return null;
    }

    @Override
    public void awaitEpoch(long round, long minEpoch, Consumer<Freshness> callback) {
      if (id == 0 && site.isSystemPartitionStalled) {
        site.runAfterLatency(() -> awaitEpoch(round, minEpoch, callback));
        return;
      }
      boolean isRecent = site.areAllKeysStaged && minEpoch != CURRENT_EPOCH;
      Freshness freshness = isRecent ? Freshness.RECENT : Freshness.CURRENT;
      awaitReadable(
          null, isReadable -> callback.accept(isReadable ? freshness : Freshness.UNREADABLE));
    }

    @Override
    public boolean mayHavePendingChange(RecordKey key, long fieldMask) {
      return site.areAllKeysStaged;
    }

    @Override
    public WriteHolds findWriteHolds() {
      site.holdAccessCount++;
      return isLeader() ? writeHolds : null;
    }

    @Override
    public CrdtRecord getRecord(RecordKey key) {
      site.recordReadCount++;
      return getRecords(node).get(id, key);
    }

    @Override
    public VersionVector getVersion() {
      return site.getLatestEpoch().vector();
    }

    @Override
    public VersionVector getSequences() {
      return VersionVector.EMPTY.with(FakeSite.ACTOR, changes.size());
    }

    @Override
    public RecordBatch scanRecords(StoreReader reader, String table, RecordKey after, int limit) {
      return RecordStore.scan(reader, id, table, after, limit);
    }

    @Override
    public RecordBatch scanRecords(String table, RecordKey after, int limit) {
      return RecordStore.scan(getRecords(node).getStore(), id, table, after, limit);
    }

    @Override
    public int getId() {
      return id;
    }

    @Override
    public BranchTip findLocalTip() {
      return new BranchTip(FakeSite.ACTOR, changes.size(), BranchTip.UNKNOWN_BRANCH);
    }

    @Override
    public boolean containsTip(BranchTip tip) {
      return tip.sequence() <= changes.size();
    }

    @Override
    public long findBranchId(Dot dot) {
      return 0;
    }

    @Override
    public long getFeedBranchId(long position) {
      return 0;
    }

    @Override
    public FeedEpochs getFeedEpochs() {
      return new FeedEpochs() {
        @Override
        public VersionVector getCompleteEpochs(long position) {
          return VersionVector.EMPTY;
        }

        @Override
        public long findPosition(VersionVector epochs) {
          return -1;
        }

        @Override
        public boolean listsAllChangesAfter(VersionVector epochs) {
          return false;
        }
      };
    }

    @Override
    public long getChangePosition() {
      return changes.size();
    }

    @Override
    public List<RecordKey> readChanges(long position, int limit) {
      int end = (int) Math.min(changes.size(), position + limit);
      return position < oldestChangePosition
          ? null
          : List.copyOf(changes.subList((int) position, end));
    }
  }
}

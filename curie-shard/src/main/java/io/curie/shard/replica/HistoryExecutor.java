package io.curie.shard.replica;

import static java.util.Objects.requireNonNull;

import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.HistoryAccess;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RecordedWrite;
import io.curie.crdt.Restriction;
import io.curie.crdt.RevertPlanner;
import io.curie.crdt.RevertPlanner.StoredWrite;
import io.curie.crdt.RevertPlannerResultCodec;
import io.curie.crdt.VersionVector;
import io.curie.partition.Partition;
import io.curie.partition.history.HistoryGap;
import io.curie.partition.history.HistoryIndex;
import io.curie.partition.history.HistoryView;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.HistoryEntry;
import io.curie.records.HistoryRows;
import io.curie.records.RecordStore;
import io.curie.runtime.Environment;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.HistoryPosition;
import io.curie.storage.NonBlockingReader;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreSnapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the histories in this shard's replicas, and plans reverts from them. */
public record HistoryExecutor(
    Environment environment,
    ReplicaMonitor monitor,
    ReadBatcher readBatcher,
    Store store,
    List<String> siteNames) {
  /** A reply ends with the row or record that reaches this size. */
  private static final int PAGE_BYTES = 1 << 20;

  /** The part of one record's history, from the newest write on, that a revert examines. */
  private static final int MAX_REVERT_WRITE_COUNT = 10_000;

  private static final int MAX_REVERT_BYTES = 32 << 20;

  /** The stored rows of a page, and what the replica held when it read them. */
  private record Rows(
      CrdtRecord record,
      VersionVector sequences,
      List<String> pendingSites,
      List<byte[]> values,
      long sizeBytes,
      boolean hasMore) {}

  /** The lost history of a partition. {@code ofJob} may have writes of the reverted job. */
  private record LostRanges(List<HistoryGap> all, List<HistoryGap> ofJob) {}

  public void readRows(
      ReplicaRequest.ReadHistoryRows request, Restriction restriction, ReplicaCall call) {
    int partition = request.key().partition();
    monitor.awaitReplica(
        partition,
        request.key().key(),
        replica -> {
          if (replica == null) {
            call.accept(createUnreadable(partition));
          } else {
            call.awaitMemory(new PageRead(request, restriction, replica, call));
          }
        });
  }

  private final class PageRead implements Runnable {
    private final ReplicaRequest.ReadHistoryRows request;
    private final Restriction restriction;
    private final Partition replica;
    private final VersionVector barrierSequences;
    private final ReplicaCall call;
    private final NonBlockingReader reader = new NonBlockingReader(store);

    /** It is random, so that no token can bisect it, and so measure hidden values. */
    private final long maxBytes = PAGE_BYTES + environment.random().nextLong(PAGE_BYTES);

    PageRead(
        ReplicaRequest.ReadHistoryRows request,
        Restriction restriction,
        Partition replica,
        ReplicaCall call) {
      this.request = request;
      this.restriction = restriction;
      this.replica = replica;
      this.call = call;
      barrierSequences = replica.getSequences();
    }

    @Override
    public void run() {
      // A snapshot may have replaced the state while the rows were loaded.
      if (!replica.isIntact() || !replica.getSequences().covers(barrierSequences)) {
        call.accept(createUnreadable(replica.getId()));
        return;
      }
      Rows rows = call.tryRead(reader, this::collectRows, this);
      if (rows != null) {
        long nowMillis = environment.siteClock().getEarliestMillis();
        call.computeReply(rows.sizeBytes(), () -> renderRows(rows, nowMillis));
      }
    }

    private Rows collectRows() {
      RecordKey key = request.key().key();
      CrdtRecord record = replica.getRecord(key);
      String afterId = request.after() == null ? null : request.after().lastId();
      List<byte[]> values = new ArrayList<>();
      long sizeBytes = 0;
      boolean hasMore;
      try (StoreCursor cursor = HistoryRows.openCursor(reader, replica.getId(), key, afterId)) {
        while ((hasMore = cursor.next())
            && values.size() < request.limit()
            && sizeBytes < maxBytes) {
          values.add(cursor.getValue());
          sizeBytes += values.getLast().length;
        }
      }
      return new Rows(
          record,
          replica.getSequences(),
          listIncompleteSites(replica, request.scope()),
          values,
          sizeBytes,
          hasMore);
    }

    private ReplicaReply renderRows(Rows rows, long nowMillis) {
      var access =
          new HistoryAccess(
              restriction,
              rows.record(),
              request.after() == null ? null : request.after().anchors());
      List<HistoryEntry> entries = new ArrayList<>();
      String lastId = "";
      for (int index = 0; index < rows.values().size() && !access.isExhausted(); index++) {
        CrdtRecord row = HistoryRows.decodeRow(rows.values().get(index));
        RecordedWrite write = RecordedWrite.fromRow(row);
        lastId = write.getId();
        HistoryEntry entry =
            isApplied(row, rows.sequences()) && isInScope(row, request.scope())
                ? access.render(write, siteNames)
                : null;
        if (entry != null && write.getExpiryMillis() > nowMillis) {
          entries.add(entry);
        }
      }
      HistoryPosition next =
          rows.hasMore() && !access.isExhausted()
              ? new HistoryPosition(lastId, access.getAnchors(rows.sequences()))
              : null;
      return new ReplicaReply.History(entries, next, rows.pendingSites(), rows.sizeBytes());
    }
  }

  public void readSequences(ReplicaRequest.ReadSequences request, ReplicaCall call) {
    readBatcher.await(
        request.partitions(),
        Partition.CURRENT_RECORDS,
        call,
        replicas -> {
          Map<Integer, VersionVector> sequences = new TreeMap<>();
          request.partitions().stream()
              .forEach(
                  partition -> sequences.put(partition, replicas.get(partition).getSequences()));
          call.accept(new ReplicaReply.Sequences(sequences));
        });
  }

  /** Returns false for a write to a dropped table of the same name. */
  private static boolean isInScope(CrdtRecord row, ReplicaRequest.HistoryScope scope) {
    return !isApplied(row, scope.formerSequences());
  }

  /** A restore adds its rows before its records become visible. */
  private static boolean isApplied(CrdtRecord row, VersionVector sequences) {
    return RecordedWrite.getDot(row).isCoveredBy(sequences);
  }

  /** Returns the sites whose history may still arrive, or is lost and would not have expired. */
  private List<String> listIncompleteSites(Partition replica, ReplicaRequest.HistoryScope scope) {
    return listSites(
        Stream.concat(
            replica.getHistory().listGaps().stream(),
            listLostRanges(replica, scope, /* job= */ null).stream()));
  }

  /**
   * Returns the ranges whose history is lost and would not have expired. A range counts only if it
   * may have writes of {@code job}, unless that is null.
   */
  private List<HistoryGap> listLostRanges(
      Partition replica, ReplicaRequest.HistoryScope scope, @Nullable String job) {
    HistoryView history = replica.getHistory();
    int today = HistoryIndex.getDay(environment.siteClock().getEarliestMillis());
    // A table whose history is turned off keeps its entries for a time that is no longer known.
    int firstDay = scope.retentionDays() == 0 ? 0 : today - scope.retentionDays();
    return history.listMissingActorsSince(firstDay, job).stream()
        .filter(actor -> !scope.formerActors().contains(actor))
        .map(actor -> requireNonNull(history.findMissingRange(actor)))
        .filter(range -> range.lastSequence() > scope.formerSequences().get(range.actor()))
        .toList();
  }

  private List<String> listPendingSites(Partition replica) {
    return listSites(replica.getHistory().listGaps().stream());
  }

  private List<String> listSites(Stream<HistoryGap> ranges) {
    return ranges.map(range -> Actor.getSiteName(siteNames, range.actor())).distinct().toList();
  }

  public void planReverts(ReplicaRequest.PlanReverts request, ReplicaCall call) {
    var partitions = new BitSet();
    partitions.set(request.partition());
    readBatcher.await(
        partitions,
        call,
        replicas ->
            call.awaitMemory(
                () -> {
                  if (replicas.findUnreadable(partitions).isEmpty()) {
                    startPlan(request, replicas.get(request.partition()), call);
                  } else {
                    call.accept(createUnreadable(request.partition()));
                  }
                }));
  }

  private void startPlan(ReplicaRequest.PlanReverts request, Partition replica, ReplicaCall call) {
    List<String> pendingSites = listPendingSites(replica);
    if (!pendingSites.isEmpty()) {
      call.accept(
          new ReplicaReply.Failed(
              ErrorCode.SITE_BEHIND,
              "this site has not yet received all history of "
                  + String.join(", ", pendingSites)
                  + "; if an incarnation of it is lost, retire that"));
      return;
    }
    VersionVector sequences = replica.getSequences();
    long nowMillis = environment.siteClock().getEarliestMillis();
    var losses =
        new LostRanges(
            listLostRanges(replica, request.scope(), /* job= */ null),
            listLostRanges(replica, request.scope(), request.job()));
    StoreSnapshot snapshot = store.openSnapshot();
    call.addCleanup(snapshot::close);
    int maxEntryCount =
        (int)
            (environment.tuning().getMemory().getRevertPlanBytes() / RevertPlanner.BYTES_PER_ENTRY);
    call.readOffThread(
        () -> planRecords(snapshot, request, sequences, losses, nowMillis, maxEntryCount), call);
  }

  private ReplicaReply planRecords(
      StoreReader reader,
      ReplicaRequest.PlanReverts request,
      VersionVector sequences,
      LostRanges losses,
      long nowMillis,
      int maxEntryCount) {
    int partition = request.partition();
    var index = new HistoryIndex(partition);
    List<RevertPlanner.Result> results = new ArrayList<>();
    boolean hasExpiredWrite =
        index.hasExpiredWrite(
            reader, request.table(), request.scope().formerSequences(), request.job());
    Set<HistoryGap> unobservedRanges = new LinkedHashSet<>();
    long totalBytes = 0;
    RecordKey key = request.key();
    for (int count = 0; count < request.limit() && totalBytes < PAGE_BYTES; count++) {
      if (!request.isOnlyKey()) {
        key = index.findNextRecord(reader, request.table(), request.job(), key);
      }
      if (key == null) {
        break;
      }
      List<StoredWrite> history = new ArrayList<>();
      long sizeBytes = 0;
      int writeCount = 0;
      String lastId = "";
      try (StoreCursor cursor = HistoryRows.openCursor(reader, partition, key, null)) {
        while (writeCount < MAX_REVERT_WRITE_COUNT
            && sizeBytes < MAX_REVERT_BYTES
            && cursor.next()) {
          CrdtRecord row = HistoryRows.decodeRow(cursor.getValue());
          var stored = StoredWrite.fromRow(row);
          sizeBytes += row.getSizeBytes();
          lastId = stored.write().getId();
          if (!isInScope(row, request.scope())) {
            // A write to the dropped table is not the job's, but can be concurrent with it.
            history.add(new StoredWrite(stored.write().withoutJob(), stored.dot()));
          } else if (isApplied(row, sequences)) {
            history.add(stored);
            writeCount++;
          }
        }
      }
      totalBytes += sizeBytes;
      boolean isTruncated = writeCount == MAX_REVERT_WRITE_COUNT || sizeBytes >= MAX_REVERT_BYTES;
      // An expired entry stays stored for up to a day.
      hasExpiredWrite |=
          history.removeIf(
              stored ->
                  stored.write().belongsTo(request.job())
                      && stored.write().getExpiryMillis() <= nowMillis);
      if (isTruncated && index.hasOlderWrite(reader, key, request.job(), lastId)) {
        results.add(
            RevertPlanner.refuse(
                key.getKey(),
                "the record has over %d writes or %d bytes of history since the job's first write"
                    .formatted(MAX_REVERT_WRITE_COUNT, MAX_REVERT_BYTES)));
      } else if (history.stream().anyMatch(stored -> stored.write().belongsTo(request.job()))) {
        losses.all().stream()
            .filter(range -> mayHaveLaterEdit(range, history, request.job()))
            .forEach(unobservedRanges::add);
        CrdtRecord record = RecordStore.read(reader, partition, key);
        results.add(
            RevertPlanner.planRevert(
                key.getKey(), record, history, request.job(), sequences, maxEntryCount));
      }
    }
    var encoded = new ByteWriter().writeList(results, RevertPlannerResultCodec::encode);
    String omission = null;
    if (hasExpiredWrite) {
      omission = "the history of some of the job's writes has expired";
    } else if (!losses.ofJob().isEmpty()) {
      omission =
          "some history of %s is lost, and may have been the job's"
              .formatted(String.join(", ", listSites(losses.ofJob().stream())));
    } else if (!unobservedRanges.isEmpty()) {
      omission =
          "some history of %s is lost, and may have had later edits of the job's records"
              .formatted(String.join(", ", listSites(unobservedRanges.stream())));
    }
    return new ReplicaReply.Reverts(results, key, omission, encoded.size());
  }

  /** Returns whether a write of {@code job} in {@code history} has not observed {@code range}. */
  private static boolean mayHaveLaterEdit(HistoryGap range, List<StoredWrite> history, String job) {
    var lastDot = new Dot(range.actor(), range.lastSequence());
    return history.stream()
        .map(StoredWrite::write)
        .anyMatch(write -> write.belongsTo(job) && !write.hasObserved(lastDot));
  }

  private static ReplicaReply createUnreadable(int partition) {
    var partitions = new BitSet();
    partitions.set(partition);
    return new ReplicaReply.Unreadable(partitions);
  }
}

package io.curie.shard.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.curie.crdt.Actor;
import io.curie.crdt.CopiedWrite;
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
import io.curie.partition.recovery.ForkPoints;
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

  /** The rows after a page that can prove a restricted token's access to those of version 4. */
  private static final int LOOKAHEAD_ROW_COUNT = 256;

  /**
   * The stored rows of a page, and what the replica held when it read them.
   *
   * @param values those of the page, and then the lookahead
   */
  private record Rows(
      CrdtRecord record,
      VersionVector sequences,
      Map<Integer, Long> commonSequences,
      List<String> pendingSites,
      List<byte[]> values,
      int pageRowCount,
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
      int pageRowCount;
      try (StoreCursor cursor = HistoryRows.openCursor(reader, replica.getId(), key, afterId)) {
        while ((hasMore = cursor.next())
            && values.size() < request.limit()
            && sizeBytes < maxBytes) {
          values.add(cursor.getValue());
          sizeBytes += values.getLast().length;
        }
        pageRowCount = values.size();
        boolean isReading = hasMore && limitsRecords();
        while (isReading && sizeBytes < 2 * maxBytes) {
          values.add(cursor.getValue());
          sizeBytes += values.getLast().length;
          isReading = values.size() < pageRowCount + LOOKAHEAD_ROW_COUNT && cursor.next();
        }
      }
      return new Rows(
          record,
          replica.getSequences(),
          limitsRecords()
              ? ForkPoints.readCommonSequences(
                  replica.getId(),
                  environment.cluster().partitionCount(),
                  replica.getSequences(),
                  replica::getRecord)
              : Map.of(),
          listIncompleteSites(replica, request.scope()),
          values,
          pageRowCount,
          sizeBytes,
          hasMore);
    }

    private boolean limitsRecords() {
      return restriction.listMembers().stream().anyMatch(Restriction::limitsRecords);
    }

    private ReplicaReply renderRows(Rows rows, long nowMillis) {
      List<StoredWrite> writes =
          Lists.transform(
              rows.values(), value -> StoredWrite.fromRow(HistoryRows.decodeRow(value)));
      // A history with gaps does not prove that a value was never discarded.
      var access =
          new HistoryAccess(
              restriction,
              rows.record(),
              request.after() == null ? null : request.after().anchors(),
              rows.pendingSites().isEmpty()
                  ? Lists.transform(writes, StoredWrite::write)
                  : List.of(),
              rows.commonSequences());
      var filter = new FormerWriteFilter(request.scope());
      List<HistoryEntry> entries = new ArrayList<>();
      String lastId = request.after() == null ? "" : request.after().lastId();
      String shownId = lastId;
      access.continueAfter(lastId);
      for (int index = 0; index < rows.pageRowCount() && !access.isExhausted(); index++) {
        StoredWrite stored = writes.get(index);
        RecordedWrite write = stored.write();
        String id = write.getId();
        boolean isShown = isApplied(stored, rows.sequences()) && !filter.isFormer(stored);
        HistoryEntry entry =
            isShown && !CopiedWrite.isSameEntry(id, shownId)
                ? access.render(stored, siteNames)
                : null;
        shownId = isShown ? id : shownId;
        lastId = id;
        if (entry != null && write.getExpiryMillis() > nowMillis) {
          entries.add(entry);
        }
      }
      HistoryPosition next =
          rows.hasMore() && !access.isExhausted()
              ? new HistoryPosition(lastId, access.getAnchors(rows.sequences()))
              : null;
      Set<String> pendingSites = new LinkedHashSet<>(rows.pendingSites());
      access.getUncertainWrites().stream()
          .filter(write -> write.getExpiryMillis() > nowMillis)
          .forEach(write -> pendingSites.add(Actor.getSiteName(siteNames, write.actor())));
      return new ReplicaReply.History(
          entries, next, filter.getFoundSequences(), List.copyOf(pendingSites), rows.sizeBytes());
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

  /** A restore adds its rows before its records become visible. */
  private static boolean isApplied(StoredWrite stored, VersionVector sequences) {
    return stored.dot().isCoveredBy(sequences);
  }

  /** Returns the sites whose history may still arrive, or is lost and would not have expired. */
  private List<String> listIncompleteSites(Partition replica, ReplicaRequest.HistoryScope scope) {
    return listSites(
        Stream.concat(
            replica.getHistory().listGaps().stream(),
            omitFormerRanges(listLostRanges(replica, scope, /* job= */ null), scope).stream()));
  }

  /** The history of a dropped table is removed, and may have had edits concurrent with a job. */
  private static List<HistoryGap> addFormerRanges(
      List<HistoryGap> ranges, ReplicaRequest.HistoryScope scope) {
    List<HistoryGap> all = new ArrayList<>(ranges);
    VersionVector former = scope.formerSequences();
    for (int index = 0; index < former.size(); index++) {
      all.add(new HistoryGap(former.getActor(index), 0, former.getCounter(index)));
    }
    return all;
  }

  private static List<HistoryGap> omitFormerRanges(
      List<HistoryGap> ranges, ReplicaRequest.HistoryScope scope) {
    return ranges.stream()
        .filter(range -> range.lastSequence() > scope.formerSequences().get(range.actor()))
        .toList();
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
            addFormerRanges(
                listLostRanges(replica, request.scope(), /* job= */ null), request.scope()),
            omitFormerRanges(
                listLostRanges(replica, request.scope(), request.job()), request.scope()));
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
    Map<Integer, Long> divergedBranches =
        ForkPoints.readDivergedBranches(
            partition,
            environment.cluster().partitionCount(),
            sequences,
            metadataKey -> RecordStore.read(reader, partition, metadataKey));
    Set<HistoryGap> unobservedRanges = new LinkedHashSet<>();
    boolean hasCopiedWrite = false;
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
      var filter = new FormerWriteFilter(request.scope());
      String lastId = "";
      try (StoreCursor cursor = HistoryRows.openCursor(reader, partition, key, null)) {
        while (writeCount < MAX_REVERT_WRITE_COUNT
            && sizeBytes < MAX_REVERT_BYTES
            && cursor.next()) {
          CrdtRecord row = HistoryRows.decodeRow(cursor.getValue());
          var stored = StoredWrite.fromRow(row);
          if (stored.write().isCopy()) {
            break;
          }
          sizeBytes += row.getSizeBytes();
          lastId = stored.write().getId();
          if (filter.isFormer(stored)) {
            // A write to the dropped table is not the job's, but can be concurrent with it.
            history.add(new StoredWrite(stored.write().withoutJob(), stored.dot()));
          } else if (isApplied(stored, sequences)) {
            history.add(stored);
            writeCount++;
          }
        }
      }
      totalBytes += sizeBytes;
      hasCopiedWrite |= index.hasOlderWrite(reader, key, request.job(), CopiedWrite.ID_PREFIX);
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
        CrdtRecord record = RecordStore.read(reader, partition, key);
        RevertPlanner.Result plan =
            RevertPlanner.planRevert(
                key.getKey(),
                record,
                history,
                request.job(),
                sequences,
                divergedBranches,
                maxEntryCount);
        List<HistoryGap> lostEdits =
            losses.all().stream()
                .filter(range -> mayHaveBlockingEdit(range, record, history, request.job(), plan))
                .toList();
        unobservedRanges.addAll(lostEdits);
        results.add(lostEdits.isEmpty() ? plan : failForLostEdits(key, lostEdits));
      }
    }
    var encoded = new ByteWriter().writeList(results, RevertPlannerResultCodec::encode);
    String omission = describeOmission(hasCopiedWrite, hasExpiredWrite, losses, unobservedRanges);
    return new ReplicaReply.Reverts(results, key, omission, encoded.size());
  }

  private RevertPlanner.Result failForLostEdits(RecordKey key, List<HistoryGap> lostEdits) {
    return RevertPlanner.fail(
        key.getKey(),
        ErrorCode.NOT_FOUND,
        "the record is not reverted: some history of %s is lost or dropped, and may have had a later edit of it"
            .formatted(String.join(", ", listSites(lostEdits.stream()))));
  }

  /** Returns why a revert may be incomplete, or null. */
  private @Nullable String describeOmission(
      boolean hasCopiedWrite,
      boolean hasExpiredWrite,
      LostRanges losses,
      Set<HistoryGap> unobservedRanges) {
    if (hasCopiedWrite) {
      return "some of the job's writes were made in the table that this one was copied from";
    }
    if (hasExpiredWrite) {
      return "the history of some of the job's writes has expired";
    }
    if (!losses.ofJob().isEmpty()) {
      return "some history of %s is lost, and may have been the job's"
          .formatted(String.join(", ", listSites(losses.ofJob().stream())));
    }
    return unobservedRanges.isEmpty()
        ? null
        : "some history of %s is lost or dropped, and may have had later edits of the job's records"
            .formatted(String.join(", ", listSites(unobservedRanges.stream())));
  }

  /**
   * Returns whether {@code range} may have an edit that would change {@code plan}, and that a write
   * of {@code job} in {@code history} has not observed.
   */
  private static boolean mayHaveBlockingEdit(
      HistoryGap range,
      CrdtRecord record,
      List<StoredWrite> history,
      String job,
      RevertPlanner.Result plan) {
    // An edit that has removed only what the job had removed leaves no trace in the frontier.
    long lastSequence =
        plan.restoresValues()
            ? range.lastSequence()
            : Math.min(range.lastSequence(), record.getFrontier().get(range.actor()));
    return plan.mutation() != null
        && lastSequence > range.afterSequence()
        && history.stream()
            .map(StoredWrite::write)
            .filter(write -> write.belongsTo(job))
            .anyMatch(write -> !write.hasObserved(new Dot(range.actor(), lastSequence)));
  }

  private static ReplicaReply createUnreadable(int partition) {
    var partitions = new BitSet();
    partitions.set(partition);
    return new ReplicaReply.Unreadable(partitions);
  }
}

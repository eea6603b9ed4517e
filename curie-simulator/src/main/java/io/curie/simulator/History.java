package io.curie.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Partitioner;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordData;
import io.curie.protocol.Requirement;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks each response against what clients have seen before. It knows nothing of epochs, dots or
 * logs: causality comes from the real-time order of requests within each site.
 */
final class History {
  /** The start of a read: what it must reflect. */
  record Read(int site, Facts visible, long startNanos) {}

  private static final class KeyHistory {
    final List<Write> updates = new ArrayList<>();
    final List<Write> deletes = new ArrayList<>();

    /** The first record that was read with each trace. */
    final Map<Set<Write>, RecordBody> bodies = new HashMap<>();

    /** Per site, a read that reflects all writes of the key, until the next one starts. */
    final Map<Integer, SettledRead> settledReads = new HashMap<>();
  }

  /** A key that has not changed since {@code endNanos}; {@code body} is null if it is absent. */
  record SettledRead(long endNanos, @Nullable RecordBody body) {
    @Nullable Value findField(FieldPath field) {
      return body == null ? null : body.fields().get(field);
    }
  }

  private final SimulatedCluster cluster;
  private final List<Write> writes = new ArrayList<>();
  private final List<List<Write>> batches = new ArrayList<>();
  private final Map<String, KeyHistory> keys = new HashMap<>();
  private final List<Facts> siteFacts = new ArrayList<>();

  /** What former incarnations had shown before they were salvaged. */
  private final Facts salvagedFacts = new Facts();

  History(SimulatedCluster cluster) {
    this.cluster = cluster;
    for (int site = 0; site < cluster.getSettings().getMaxSiteCount(); site++) {
      siteFacts.add(new Facts());
    }
  }

  int getWriteCount() {
    return writes.size();
  }

  Write getWrite(int id) {
    return writes.get(id);
  }

  List<Write> listUpdates(String key) {
    return getKey(key).updates;
  }

  List<Write> listDeletes(String key) {
    return getKey(key).deletes;
  }

  /** Forgets what {@code site} has shown. What no other site has shown may be lost. */
  void recordWipe(int site) {
    siteFacts.set(site, new Facts());
    keys.values().forEach(key -> key.settledReads.clear());
  }

  /** Requires all that {@code site} has shown to be in every site once they converge. */
  void recordSalvage(int site) {
    salvagedFacts.addAll(siteFacts.get(site));
  }

  /**
   * Accepts either outcome of the writes that match {@code filter}, unless another site has them. A
   * rejection stays final unless the write {@code mayBeRetried}.
   */
  void recordLoss(Predicate<Write> filter, Predicate<Write> mayBeRetried) {
    for (Write write : writes) {
      boolean isReplicated =
          IntStream.range(0, siteFacts.size())
              .anyMatch(site -> site != write.site && siteFacts.get(site).isApplied(write));
      if (!isReplicated && filter.test(write)) {
        cluster.log(() -> write + " may be lost");
        write.mayBeLost = true;
        write.isRejected &= !mayBeRetried.test(write);
        // A salvage may hold another attempt, which observed other writes.
        write.commonTrace = null;
        getKey(write.key).bodies.keySet().removeIf(trace -> trace.contains(write));
      }
    }
  }

  /** Requires {@code site} to show all that {@code backupStart} had to reflect. */
  void recordRestore(int site, Read backupStart) {
    siteFacts.get(site).addAll(backupStart.visible());
  }

  /** Starts a read that also carries the version of {@code after}, unless that is null. */
  Read startRead(int site, @Nullable Write after) {
    Facts visible = siteFacts.get(site).copy();
    if (after != null) {
      visible.addApplied(after);
    }
    return new Read(site, visible, cluster.getEvents().getNowNanos());
  }

  /** Starts a read that must reflect everything that any site has shown. */
  Read startConvergedRead(int site) {
    Read read = startRead(site, null);
    siteFacts.forEach(read.visible()::addAll);
    read.visible().addAll(salvagedFacts);
    return read;
  }

  Write startWrite(int site, Write.Content content, Write.Safety safety, @Nullable Write after) {
    var write =
        new Write(writes.size(), site, content, safety, startRead(site, after).visible(), cluster);
    KeyHistory key = getKey(write.key);
    if (write.context != null) {
      write.context.trace().forEach(write.causes::addApplied);
    }
    if (write.kind == Write.Kind.UPDATE) {
      key.updates.add(write);
    } else {
      key.deletes.add(write);
    }
    key.settledReads.clear();
    writes.add(write);
    return write;
  }

  void recordSuccess(Write write) {
    KeyHistory key = getKey(write.key);
    write.heardNanos = cluster.getNetwork().getHeardNanos(write.site);
    if (write.kind != Write.Kind.ERASE && isErased(key, write.causes)) {
      throw new Violation("erasure", write + " succeeded on erased key=" + write.key);
    }
    // A precondition that held is a read of the state just before the write.
    var read = new Read(write.site, write.causes.copy(), write.startNanos);
    if (write.requirement == Requirement.ABSENT) {
      checkTrace(read, write.key, Set.of());
    } else if (write.requirement == Requirement.UNCHANGED) {
      checkTrace(read, write.key, requireNonNull(write.context).trace());
      checkExclusion(write);
    }
    Facts facts = siteFacts.get(write.site);
    facts.addApplied(write);
    if (write.kind != Write.Kind.UPDATE) {
      key.updates.stream().filter(write::mustObserve).forEach(facts::addDeleted);
    }
  }

  /** Records that no attempt of {@code write} was applied. */
  void recordRejection(Write write, ErrorCode code) {
    write.isRejected = true;
    if (write.commonTrace != null) {
      throw new Violation("rejected write", write + " was read, then failed with " + code);
    }
    // A restored site also refuses the keep of an existing record.
    if (code == ErrorCode.PRECONDITION_FAILED
        && write.requirement == Requirement.EXISTS
        && !(write.keepsRecord && cluster.getWipeCount(write.site) > 0)) {
      checkTrace(new Read(write.site, write.causes.copy(), write.startNanos), write.key, Set.of());
    }
    if (code == ErrorCode.CONTEXT_REQUIRED) {
      new RefusalChecker(write, getKey(write.key).updates, getKey(write.key).deletes)
          .checkContextWasRequired(cluster.getNetwork().getHeardNanos(write.site));
    }
    // An erased record is inaccessible to a regional token.
    if ((code == ErrorCode.ERASED || code == ErrorCode.FORBIDDEN)
        && getKey(write.key).deletes.stream().noneMatch(other -> other.kind == Write.Kind.ERASE)) {
      throw new Violation("erasure", write + " failed, but key=" + write.key + " was never erased");
    }
  }

  /** Checks one record, which is null if absent. */
  void checkRecord(Read read, String key, @Nullable RecordData record) {
    checkRecords(read, List.of(key), Collections.singletonList(record));
  }

  /** Checks one record for each key. They must be causally consistent with each other. */
  void checkRecords(Read start, List<String> keyNames, List<@Nullable RecordData> records) {
    var read = new Read(start.site(), start.visible().copy(), start.startNanos());
    List<Set<Write>> traces = records.stream().map(this::getTrace).toList();
    traces.forEach(trace -> trace.forEach(read.visible()::addApplied));
    for (int index = 0; index < keyNames.size(); index++) {
      String key = keyNames.get(index);
      Set<Write> trace = traces.get(index);
      RecordData record = records.get(index);
      cluster.log(
          () ->
              "site"
                  + read.site()
                  + " read "
                  + key
                  + " "
                  + trace
                  + " since "
                  + read.startNanos() / 1e9);
      checkTrace(read, key, trace);
      RecordBody body = record == null ? null : record.decodeBody();
      if (body != null) {
        checkBody(getKey(key), trace, body);
        checkDeletionMark(getKey(key), trace, body);
      }
      recordSettledRead(read, getKey(key), body);
    }
    siteFacts.get(read.site()).addAll(read.visible());
  }

  /** Returns whether any site has received an erasure of {@code key}. */
  boolean mayBeErased(String key) {
    return getKey(key).deletes.stream().anyMatch(write -> write.kind == Write.Kind.ERASE);
  }

  /** Returns whether the site of {@code read} can have applied any erasure after its start. */
  boolean mayPrecedeErasure(Read read) {
    return listPossibleLaterWrites(read).anyMatch(write -> write.kind == Write.Kind.ERASE);
  }

  /**
   * Returns a bound on the changes of the status that one partition can have applied in the site of
   * {@code read} after its start.
   */
  int countPossibleStatusChanges(Read read) {
    int partitionCount = cluster.getSettings().partitionCount();
    Multiset<Integer> partitions = HashMultiset.create();
    listPossibleLaterWrites(read)
        .filter(write -> write.kind != Write.Kind.UPDATE || editsStatus(write, FieldEdit.class))
        .forEach(
            write ->
                partitions.add(Partitioner.getPartition(Schema.TABLE, write.key, partitionCount)));
    return partitions.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElse(0);
  }

  private Stream<Write> listPossibleLaterWrites(Read read) {
    long[] heardNanos = cluster.getNetwork().getHeardNanos(read.site());
    return writes.stream()
        .filter(write -> !write.isRejected && !read.visible().isDurable(write))
        .filter(write -> write.isKnownTo(heardNanos));
  }

  /** Returns whether the site of {@code read} had shown an erasure of {@code key} at its start. */
  boolean isErased(Read read, String key) {
    return isErased(getKey(key), read.visible());
  }

  void recordBatch(List<Write> parts) {
    batches.add(parts);
  }

  /**
   * Checks that a get or multi-get reflects all of each atomic batch of which its site has shown a
   * part. It records nothing, because a later scan or query may still lack the other parts.
   */
  void checkBatches(Read start, List<String> keyNames, List<@Nullable RecordData> records) {
    Facts visible = start.visible().copy();
    List<Set<Write>> traces = records.stream().map(this::getTrace).toList();
    traces.forEach(trace -> trace.forEach(visible::addApplied));
    Facts completed = visible.copy();
    for (List<Write> parts : batches.reversed()) {
      if (parts.stream().anyMatch(completed::isDurable)) {
        parts.forEach(completed::addApplied);
      }
    }
    for (int index = 0; index < keyNames.size(); index++) {
      String key = keyNames.get(index);
      checkTrace(new Read(start.site(), visible, start.startNanos()), key, traces.get(index));
      try {
        checkTrace(new Read(start.site(), completed, start.startNanos()), key, traces.get(index));
      } catch (Violation e) {
        throw new Violation("atomic batch", "a read shows a part: " + e.getMessage());
      }
    }
  }

  /** Settles {@code key} in every site, also if the outcome of some of its writes is unknown. */
  void recordConvergence(String key, @Nullable RecordBody body) {
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      getKey(key).settledReads.put(site, new SettledRead(cluster.getEvents().getNowNanos(), body));
    }
  }

  @Nullable SettledRead findSettledRead(int site, String key) {
    return getKey(key).settledReads.get(site);
  }

  /** Returns whether {@code key} has had a status in the site of {@code read} since its start. */
  boolean keepsStatus(Read read, String key) {
    KeyHistory history = getKey(key);
    List<Write> removals =
        Stream.concat(
                history.deletes.stream(),
                history.updates.stream().filter(write -> editsStatus(write, FieldEdit.Unset.class)))
            .filter(write -> !write.isRejected)
            .toList();
    return history.updates.stream()
        .filter(write -> editsStatus(write, FieldEdit.SetValue.class))
        .filter(read.visible()::isDurable)
        .anyMatch(write -> removals.stream().allMatch(write.causes::isDurable));
  }

  private static boolean editsStatus(Write write, Class<? extends FieldEdit> type) {
    return write.edits.stream()
        .anyMatch(edit -> type.isInstance(edit) && edit.path().equals(Schema.STATUS));
  }

  Write.Context createContext(RecordData record) {
    return new Write.Context(record.context(), getTrace(record), record.decodeBody());
  }

  private boolean mayBeDeleted(int site, KeyHistory key, Write write) {
    long[] heardNanos = cluster.getNetwork().getHeardNanos(site);
    return key.deletes.stream()
        .anyMatch(
            delete ->
                !delete.isRejected
                    && delete.mayReplace()
                    && delete.isKnownTo(heardNanos)
                    && delete.mayObserve(write));
  }

  private Set<Write> getTrace(@Nullable RecordData record) {
    Set<Write> trace = new HashSet<>();
    if (record != null) {
      Value ids = record.decodeBody().fields().get(Schema.TRACE);
      if (ids == null) {
        throw new Violation(
            "atomicity", "key=" + record.key() + " has no trace: " + record.decodeBody());
      }
      ids.asList().forEach(id -> trace.add(writes.get((int) id.asLong())));
    }
    return trace;
  }

  /** Checks that {@code trace} holds exactly the updates that it may; adds what it proves. */
  private void checkTrace(Read read, String keyName, Set<Write> trace) {
    KeyHistory key = getKey(keyName);
    Facts visible = read.visible();
    Supplier<String> location =
        () -> " in site=" + read.site() + " key=" + keyName + " trace=" + trace;
    for (Write write : trace) {
      if (write.isRejected || !write.key.equals(keyName)) {
        throw new Violation("rejected write", write + " appears" + location.get());
      }
      if ((visible.isDeleted(write) && key.deletes.stream().noneMatch(delete -> delete.mayBeLost))
          || isErased(key, visible)
          || key.deletes.stream()
              .anyMatch(delete -> visible.isDurable(delete) && delete.mustObserve(write))) {
        throw new Violation("resurrection", write + " was deleted but appears" + location.get());
      }
    }

    for (Write write : key.updates) {
      if (visible.isDurable(write) && !visible.isDeleted(write) && !trace.contains(write)) {
        if (!mayBeDeleted(read.site(), key, write)) {
          throw new Violation("causality", write + " is missing" + location.get());
        }
        visible.addDeleted(write);
      }
    }
  }

  private void checkBody(KeyHistory key, Set<Write> trace, RecordBody body) {
    RecordBody first = key.bodies.putIfAbsent(trace, body);
    if (first == null) {
      var ids = new BitSet();
      trace.forEach(write -> ids.set(write.id));
      for (Write write : trace) {
        if (write.commonTrace == null) {
          write.commonTrace = (BitSet) ids.clone();
        }
        write.commonTrace.and(ids);
      }
      FieldChecker.checkFields(body, trace, !key.deletes.isEmpty());
    } else if (!first.fields().equals(body.fields())
        || !listConflicts(first, trace).equals(listConflicts(body, trace))) {
      throw new Violation("divergence", "trace=" + trace + " gave " + first + " and " + body);
    }
  }

  /** The id of a value depends on its dot, which differs between two commits of one batch. */
  private static Map<FieldPath, List<RecordBody.Candidate>> listConflicts(
      RecordBody body, Set<Write> trace) {
    return trace.stream().noneMatch(write -> write.isInImage)
        ? body.conflicts()
        : Maps.transformValues(
            body.conflicts(),
            values ->
                Lists.transform(
                    values,
                    each ->
                        new RecordBody.Candidate(each.value(), each.site(), each.timeMillis())));
  }

  /** A record is {@code deleted_concurrently} only for a delete that no keep has observed. */
  private static void checkDeletionMark(KeyHistory key, Set<Write> trace, RecordBody body) {
    if (!body.deletedConcurrently()) {
      return;
    }
    List<Write> deletes = key.deletes.stream().filter(delete -> !delete.isRejected).toList();
    if (deletes.isEmpty()
        || trace.stream()
            .filter(write -> write.keepsRecord && !write.mayBeLost)
            .anyMatch(keep -> deletes.stream().allMatch(keep.causes::isDurable))) {
      throw new Violation(
          "keep", "no delete explains the mark of trace=" + trace + " record=" + body);
    }
  }

  /** Of a site's updates that require the same unchanged record, at most one succeeds. */
  private void checkExclusion(Write write) {
    for (Write other : getKey(write.key).updates) {
      if (!other.equals(write)
          && other.heardNanos != null
          && other.requirement == Requirement.UNCHANGED
          && other.site == write.site
          && other.wipeCount == write.wipeCount
          && requireNonNull(other.context).trace().equals(requireNonNull(write.context).trace())) {
        throw new Violation("precondition", write + " and " + other + " found the same record");
      }
    }
  }

  private void recordSettledRead(Read read, KeyHistory key, @Nullable RecordBody body) {
    if (Stream.concat(key.updates.stream(), key.deletes.stream())
        .allMatch(write -> write.isRejected || read.visible().isDurable(write))) {

      key.settledReads.putIfAbsent(
          read.site(), new SettledRead(cluster.getEvents().getNowNanos(), body));
    }
  }

  private static boolean isErased(KeyHistory key, Facts facts) {
    return key.deletes.stream()
        .anyMatch(write -> write.kind == Write.Kind.ERASE && facts.isDurable(write));
  }

  private KeyHistory getKey(String key) {
    return keys.computeIfAbsent(key, _ -> new KeyHistory());
  }
}

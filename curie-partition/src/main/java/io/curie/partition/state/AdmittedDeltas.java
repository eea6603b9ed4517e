package io.curie.partition.state;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.migration.Version3Admission;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry.Header;
import io.curie.protocol.Encoded;
import io.curie.records.RecordStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deltas of the admission in progress that are not merged yet. All deltas of one key are merged
 * together, so that between two slices its postings are those from before or after the admission.
 * Those beyond the replica's share of the memory are {@link UnloadedDeltas}, which follow the
 * loaded ones of the same key.
 */
final class AdmittedDeltas {

  interface Listener {
    /** Reports each admitted delta, in the same order on all replicas. */
    void onAdmitted(Header header);

    /** Follows the last {@link #onAdmitted}, and precedes the admission's first merge. */
    void onLoaded();

    void mergeDeltas(RecordKey key, List<Delta> deltas);

    /** Format version 1 fills the change feed during the merges, in their order. */
    boolean isVersion1();
  }

  @Encoded
  record Saved(Map<RecordKey, List<byte[]>> deltasByKey, List<UnloadedDeltas.Saved> unloaded) {}

  private final SequencedMap<RecordKey, List<Delta>> deltasByKey = new LinkedHashMap<>();
  private final DeltaLog log;
  private final AdmissionListing listing;
  private final Listener listener;

  /** The deltas that requests have merged since the last {@link #merge}, as those of a hot key. */
  private int demandedCount;

  private final UnloadedDeltas unloaded;
  private final long maxShardBytes;
  private final IntSupplier replicaCount;

  /**
   * {@code maxShardBytes} bounds the loaded deltas of all replicas in {@code records}, and those of
   * one key.
   */
  AdmittedDeltas(
      DeltaLog log,
      AdmissionListing listing,
      long maxShardBytes,
      RecordStore records,
      Listener listener) {
    unloaded = new UnloadedDeltas(log);
    this.maxShardBytes = maxShardBytes;
    replicaCount = records.getIndexes()::countOpenPartitions;
    log.setTruncationLimit(unloaded::limitTruncation);
    this.log = log;
    this.listing = listing;
    this.listener = listener;
  }

  /**
   * Admits and loads the staged deltas that {@code epochs} covers. Returns false if it has only
   * listed a part of them, and must be called again before any other command is applied.
   */
  boolean admitDeltas(VersionVector epochs) {
    VersionVector after = log.getAppliedSequences();
    if (isEmpty() && !listener.isVersion1() && !listing.listNextPart(log.findSequences(epochs))) {
      return false;
    }
    log.admit(epochs);
    if (!after.covers(log.getAppliedSequences())) {
      if (!unloaded.isEmpty()) {
        mergeAll();
      }
      long maxLoadedBytes = maxShardBytes / Math.max(1, replicaCount.getAsInt());
      loadDeltas(after, log.getAppliedSequences(), 0, listing.finishParts(), maxLoadedBytes);
    }
    return true;
  }

  private void loadDeltas(
      VersionVector after,
      VersionVector through,
      long reportedCount,
      long listedCount,
      long maxLoadedBytes) {
    Iterator<Header> headers = log.readHeaders(after, through);
    long byteCount = 0;
    for (long index = 0; headers.hasNext(); index++) {
      Header header = headers.next();
      Delta delta = log.readDelta(header.dot());
      byteCount += header.sizeBytes();
      boolean isFirstOfKey = false;
      if (!delta.isHistory() && byteCount <= maxLoadedBytes) {
        isFirstOfKey = addDelta(header.key(), delta).size() == 1;
      } else if (!delta.isHistory()) {
        isFirstOfKey = index >= listedCount && !contains(header.key());
        unloaded.addDelta(header, through);
      }
      if (index >= reportedCount) {
        listener.onAdmitted(header);
      }
      if (index >= listedCount) {
        listing.listDelta(header, delta, isFirstOfKey && !listener.isVersion1());
      }
    }
    listener.onLoaded();
  }

  /** Returns the loaded deltas of its key. */
  private List<Delta> addDelta(RecordKey key, Delta delta) {
    List<Delta> deltas = deltasByKey.computeIfAbsent(key, _ -> new ArrayList<>(1));
    deltas.add(delta);
    return deltas;
  }

  /** Loads the rest of {@code key}. If that exceeds the memory, merges it and returns its count. */
  private int loadKey(RecordKey key) {
    if (unloaded.isEmpty()) {
      return 0;
    }
    int mergedCount = 0;
    long byteCount = 0;
    for (Iterator<Header> headers = unloaded.removeKey(key); headers.hasNext(); ) {
      Header header = headers.next();
      addDelta(key, log.readDelta(header.dot()));
      byteCount += header.sizeBytes();
      if (byteCount > maxShardBytes || (mergedCount > 0 && !headers.hasNext())) {
        mergedCount += mergeLoaded(key);
        byteCount = 0;
      }
    }
    return mergedCount;
  }

  private int mergeLoaded(RecordKey key) {
    List<Delta> deltas = deltasByKey.remove(key);
    if (deltas != null) {
      listener.mergeDeltas(key, deltas);
    }
    return deltas == null ? 0 : deltas.size();
  }

  void save(SavedParts parts) {
    listing.save(parts);
    Map<RecordKey, List<byte[]>> encoded = new LinkedHashMap<>();
    deltasByKey.forEach((key, deltas) -> encoded.put(key, Lists.transform(deltas, Delta::toBytes)));
    parts.put(SavedParts.ADMITTED_DELTAS, new Saved(encoded, unloaded.save()));
  }

  void load(SavedParts parts) {
    listing.load(parts);
    Saved saved = parts.find(SavedParts.ADMITTED_DELTAS);
    Version3Admission old = parts.find(Version3Admission.FORMAT);
    if (saved != null) {
      saved.deltasByKey().forEach(this::putEncoded);
      saved.unloaded().forEach(unloaded::load);
    } else if (old != null && old.listing() != null) {
      long reportedCount = old.listing().reportedCount();
      // The shard is still opening its replicas, so their shares of the memory are unknown.
      loadDeltas(old.listing().after(), old.listing().through(), reportedCount, reportedCount, 0);
    } else if (old != null) {
      old.deltasByKey().forEach(this::putEncoded);
      for (Version3Admission.Unloaded each : old.unloaded()) {
        unloaded.load(
            new UnloadedDeltas.Saved(each.actor(), each.firstSequence(), each.remaining()));
      }
    }
  }

  private void putEncoded(RecordKey key, List<byte[]> deltas) {
    deltasByKey.put(key, new ArrayList<>(Lists.transform(deltas, Delta::fromBytes)));
  }

  boolean isEmpty() {
    return deltasByKey.isEmpty() && unloaded.isEmpty();
  }

  boolean contains(RecordKey key) {
    return !isEmpty() && (deltasByKey.containsKey(key) || unloaded.containsKey(key));
  }

  /**
   * Merges one key, and further ones while {@code hasTime}. Returns the number of deltas that have
   * been merged since the last call, those for requests included.
   */
  int merge(BooleanSupplier hasTime) {
    return merge(hasTime, (_, _) -> true);
  }

  /** Like {@link #merge(BooleanSupplier)}, but stops before deltas that fail {@code isReady}. */
  int merge(BooleanSupplier hasTime, BiPredicate<RecordKey, List<Delta>> isReady) {
    int deltaCount = 0;
    while (!isEmpty() && (deltaCount == 0 || hasTime.getAsBoolean())) {
      RecordKey key =
          deltasByKey.isEmpty() ? unloaded.readFirstKey() : deltasByKey.firstEntry().getKey();
      deltaCount += loadKey(key);
      List<Delta> deltas = deltasByKey.get(key);
      if (deltas != null && !isReady.test(key, deltas)) {
        break;
      }
      deltaCount += mergeLoaded(key);
    }
    deltaCount += demandedCount;
    demandedCount = 0;
    return deltaCount;
  }

  /** Makes {@code key} the next of {@link #merge} if its deltas satisfy {@code condition}. */
  boolean tryPrioritizeKey(RecordKey key, Predicate<List<Delta>> condition) {
    if (!contains(key)) {
      return false;
    }
    loadKey(key);
    List<Delta> deltas = deltasByKey.get(key);
    boolean isSatisfied = deltas != null && condition.test(deltas);
    if (isSatisfied) {
      deltasByKey.putFirst(key, deltas);
    }
    return isSatisfied;
  }

  void mergeKey(RecordKey key) {
    if (!isEmpty()) {
      demandedCount += loadKey(key) + mergeLoaded(key);
    }
  }

  /**
   * Merges the first {@code limit} keys that follow {@code after} in its table and do not follow
   * {@code last}, and returns whether there were any.
   */
  boolean mergeKeys(RecordKey after, @Nullable RecordKey last, int limit) {
    String table = after.getTable();
    List<RecordKey> keys =
        Stream.concat(deltasByKey.keySet().stream(), unloaded.readKeys(table))
            .filter(key -> key.getTable().equals(table))
            .filter(key -> key.compareTo(after) > 0 && (last == null || key.compareTo(last) <= 0))
            .collect(Comparators.least(limit, Comparator.<RecordKey>naturalOrder()));
    keys.forEach(this::mergeKey);
    return !keys.isEmpty();
  }

  void mergeAll() {
    merge(() -> true);
  }

  /** Returns the keys that {@link #merge} takes next, without those of unloaded deltas. */
  List<RecordKey> listNextKeys(int limit) {
    return deltasByKey.keySet().stream().limit(limit).toList();
  }

  /**
   * Returns false only if no unmerged delta changes a field of {@code key} in {@code fieldMask}.
   */
  boolean mayChangeFields(RecordKey key, long fieldMask) {
    return contains(key)
        && (getDeltas(key).stream().anyMatch(delta -> (delta.getFieldMask() & fieldMask) != 0)
            || unloaded.containsKey(key));
  }

  List<Delta> getDeltas(RecordKey key) {
    return deltasByKey.getOrDefault(key, List.of());
  }
}

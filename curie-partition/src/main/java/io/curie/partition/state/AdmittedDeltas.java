package io.curie.partition.state;

import com.google.common.collect.Lists;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.migration.Version3Admission;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry.Header;
import io.curie.protocol.Encoded;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The deltas of the admission in progress that are not merged yet. All deltas of one key are merged
 * together, so that between two slices its postings are those from before or after the admission.
 * The leaders offer only admissions that fit in memory.
 */
final class AdmittedDeltas {

  interface Listener {
    /** Reports each admitted delta, in the same order on all replicas. */
    void onAdmitted(Header header, boolean isFirstOfKey);

    /** Follows the last {@link #onAdmitted}, and precedes the admission's first merge. */
    void onLoaded();

    void mergeDeltas(RecordKey key, List<Delta> deltas);
  }

  @Encoded
  record Saved(Map<RecordKey, List<byte[]>> deltasByKey) {}

  private final SequencedMap<RecordKey, List<Delta>> deltasByKey = new LinkedHashMap<>();
  private final DeltaLog log;
  private final Listener listener;

  AdmittedDeltas(DeltaLog log, Listener listener) {
    this.log = log;
    this.listener = listener;
  }

  /** Admits and loads the staged deltas that {@code epochs} covers. */
  void admitDeltas(VersionVector epochs) {
    VersionVector after = log.getAppliedSequences();
    log.admit(epochs);
    if (!after.covers(log.getAppliedSequences())) {
      loadDeltas(after, log.getAppliedSequences(), 0);
    }
  }

  private void loadDeltas(VersionVector after, VersionVector through, long reportedCount) {
    Iterator<Header> headers = log.readHeaders(after, through);
    for (long index = 0; headers.hasNext(); index++) {
      Header header = headers.next();
      boolean isFirstOfKey = addDelta(header);
      if (index >= reportedCount) {
        listener.onAdmitted(header, isFirstOfKey);
      }
    }
    listener.onLoaded();
  }

  /** Returns whether it is the first delta of its key. */
  private boolean addDelta(Header header) {
    List<Delta> deltas = deltasByKey.computeIfAbsent(header.key(), _ -> new ArrayList<>(1));
    deltas.add(log.readDelta(header.dot()));
    return deltas.size() == 1;
  }

  Saved save() {
    Map<RecordKey, List<byte[]>> encoded = new LinkedHashMap<>();
    deltasByKey.forEach((key, deltas) -> encoded.put(key, Lists.transform(deltas, Delta::toBytes)));
    return new Saved(encoded);
  }

  void load(SavedParts parts) {
    Saved saved = parts.find(SavedParts.ADMITTED_DELTAS);
    Version3Admission old = parts.find(Version3Admission.FORMAT);
    if (saved != null) {
      saved.deltasByKey().forEach(this::putEncoded);
    } else if (old != null && old.listing() != null) {
      loadDeltas(old.listing().after(), old.listing().through(), old.listing().reportedCount());
    } else if (old != null) {
      old.deltasByKey().forEach(this::putEncoded);
      old.readUnloadedHeaders(log).forEachRemaining(this::addDelta);
    }
  }

  private void putEncoded(RecordKey key, List<byte[]> deltas) {
    deltasByKey.put(key, new ArrayList<>(Lists.transform(deltas, Delta::fromBytes)));
  }

  boolean isEmpty() {
    return deltasByKey.isEmpty();
  }

  boolean contains(RecordKey key) {
    return !isEmpty() && deltasByKey.containsKey(key);
  }

  /** Merges one key, and further ones while {@code hasTime}; returns the number of deltas. */
  int merge(BooleanSupplier hasTime) {
    return merge(hasTime, (_, _) -> true);
  }

  /** Like {@link #merge(BooleanSupplier)}, but stops before deltas that fail {@code isReady}. */
  int merge(BooleanSupplier hasTime, BiPredicate<RecordKey, List<Delta>> isReady) {
    int deltaCount = 0;
    while (!isEmpty() && (deltaCount == 0 || hasTime.getAsBoolean())) {
      Map.Entry<RecordKey, List<Delta>> next = deltasByKey.firstEntry();
      if (!isReady.test(next.getKey(), next.getValue())) {
        break;
      }
      mergeKey(next.getKey());
      deltaCount += next.getValue().size();
    }
    return deltaCount;
  }

  void mergeKey(RecordKey key) {
    List<Delta> deltas = isEmpty() ? null : deltasByKey.remove(key);
    if (deltas != null) {
      listener.mergeDeltas(key, deltas);
    }
  }

  /**
   * Merges the first {@code limit} keys that follow {@code after} in its table and do not follow
   * {@code last}, and returns whether there were any.
   */
  boolean mergeKeys(RecordKey after, @Nullable RecordKey last, int limit) {
    String table = after.getTable();
    List<RecordKey> keys =
        deltasByKey.keySet().stream()
            .filter(key -> key.getTable().equals(table))
            .filter(key -> key.compareTo(after) > 0 && (last == null || key.compareTo(last) <= 0))
            .sorted()
            .limit(limit)
            .toList();
    keys.forEach(this::mergeKey);
    return !keys.isEmpty();
  }

  void mergeAll() {
    merge(() -> true);
  }

  List<Delta> getDeltas(RecordKey key) {
    return deltasByKey.getOrDefault(key, List.of());
  }
}

package io.curie.partition.state;

import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry.Header;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deltas of the admission in progress that are not merged yet. All deltas of one key are merged
 * together, so that between two slices its postings are those from before or after the admission.
 *
 * <p>An epoch can have any size, so a large admission is loaded and merged in batches instead, in
 * causal order.
 */
final class AdmittedDeltas {
  private static final int MIN_BATCH_BYTES = 16 << 10;
  private static final int KEY_BATCH_BYTES = 1 << 20;

  private final BiConsumer<RecordKey, List<Delta>> merger;
  private final SequencedMap<RecordKey, List<Delta>> deltasByKey = new LinkedHashMap<>();

  private final Map<Integer, UnloadedDeltas> unloadedByActor = new TreeMap<>();
  private final DeltaLog log;

  /** A record is rewritten once per batch, so batches are as large as the memory allows. */
  private long batchBytes = MIN_BATCH_BYTES;

  private @Nullable Runnable deferredPruning;

  AdmittedDeltas(DeltaLog log, BiConsumer<RecordKey, List<Delta>> merger) {
    this.log = log;
    this.merger = merger;
  }

  /**
   * Adds {@code entries}, which are in causal order, and loads them if they have at most {@code
   * maxLoadedBytes}.
   */
  void addAll(List<Header> entries, long maxLoadedBytes) {
    if (entries.stream().mapToLong(Header::sizeBytes).sum() <= maxLoadedBytes) {
      entries.forEach(this::loadDelta);
      return;
    }
    batchBytes = Math.max(MIN_BATCH_BYTES, maxLoadedBytes);
    entries.stream()
        .map(Header::dot)
        .collect(Collectors.groupingBy(Dot::actor, Collectors.summarizingLong(Dot::sequence)))
        .forEach(
            (actor, sequences) ->
                unloadedByActor.put(
                    actor,
                    new UnloadedDeltas(
                        log, new Dot(actor, sequences.getMin()), (int) sequences.getCount())));
  }

  /** Returns whether the admission still needs entries of the {@link DeltaLog}. */
  boolean hasUnloadedDeltas() {
    return !unloadedByActor.isEmpty();
  }

  /** Runs {@code pruning} once no delta is unloaded. A later call or a restart cancels it. */
  void runWhenLoaded(Runnable pruning) {
    deferredPruning = hasUnloadedDeltas() ? pruning : null;
    if (deferredPruning == null) {
      pruning.run();
    }
  }

  void save(ByteWriter writer) {
    writer.writeVarInt(deltasByKey.size());
    deltasByKey.forEach(
        (key, deltas) -> {
          key.encode(writer);
          writer.writeList(deltas, (delta, output) -> output.writeBytes(delta.toBytes()));
        });
    writer.writeList(unloadedByActor.values(), UnloadedDeltas::encode);
  }

  void load(ByteReader saved) {
    for (int count = saved.readCount(); count > 0; count--) {
      deltasByKey.put(
          RecordKey.decode(saved),
          new ArrayList<>(saved.readList(input -> Delta.fromBytes(input.readBytes()))));
    }
    saved
        .readList(input -> UnloadedDeltas.decode(log, input))
        .forEach(unloaded -> unloadedByActor.put(unloaded.getActor(), unloaded));
  }

  boolean isEmpty() {
    return deltasByKey.isEmpty() && !hasUnloadedDeltas();
  }

  boolean contains(RecordKey key) {
    return !isEmpty() && (deltasByKey.containsKey(key) || !findUnloaded(key).isEmpty());
  }

  /** Merges one key, and further ones while {@code hasTime}; returns the number of deltas. */
  int merge(BooleanSupplier hasTime) {
    int deltaCount = 0;
    for (boolean isFirst = true;
        !isEmpty() && (isFirst || hasTime.getAsBoolean());
        isFirst = false) {
      if (deltasByKey.isEmpty()) {
        loadBatch();
      }
      Map.Entry<RecordKey, List<Delta>> first = deltasByKey.pollFirstEntry();
      merger.accept(first.getKey(), first.getValue());
      deltaCount += first.getValue().size();
    }
    return deltaCount;
  }

  void mergeKey(RecordKey key) {
    long loadedBytes = 0;
    for (Header header : findUnloaded(key)) {
      loadDelta(header);
      loadedBytes += header.sizeBytes();
      if (loadedBytes >= KEY_BATCH_BYTES) {
        mergeLoaded(key);
        loadedBytes = 0;
      }
    }
    mergeLoaded(key);
  }

  /**
   * Merges the first {@code limit} keys that match {@code filter}, and returns whether there were
   * any.
   */
  boolean mergeKeys(Predicate<RecordKey> filter, int limit) {
    List<RecordKey> keys =
        Stream.concat(
                deltasByKey.keySet().stream(),
                unloadedByActor.values().stream().flatMap(UnloadedDeltas::readAll).map(Header::key))
            .filter(filter)
            .sorted()
            .distinct()
            .limit(limit)
            .toList();
    keys.forEach(this::mergeKey);
    return !keys.isEmpty();
  }

  void mergeAll() {
    merge(() -> true);
  }

  private void mergeLoaded(RecordKey key) {
    List<Delta> deltas = deltasByKey.isEmpty() ? null : deltasByKey.remove(key);
    if (deltas != null) {
      merger.accept(key, deltas);
    }
  }

  private List<Header> findUnloaded(RecordKey key) {
    return hasUnloadedDeltas()
        ? unloadedByActor.values().stream()
            .flatMap(unloaded -> unloaded.findDeltas(key))
            .sorted(Comparator.comparingLong(Header::rank))
            .toList()
        : List.of();
  }

  private void loadBatch() {
    for (long loadedBytes = 0; loadedBytes < batchBytes && hasUnloadedDeltas(); ) {
      Header next =
          unloadedByActor.values().stream()
              .map(UnloadedDeltas::readFirst)
              .min(Comparator.comparingLong(Header::rank))
              .orElseThrow();
      // A batch stays in memory while the other partitions take their turns.
      if (loadedBytes > 0 && loadedBytes + next.sizeBytes() > batchBytes) {
        return;
      }
      loadDelta(next);
      loadedBytes += next.sizeBytes();
    }
  }

  private void loadDelta(Header header) {
    deltasByKey
        .computeIfAbsent(header.key(), _ -> new ArrayList<>(1))
        .add(log.readDelta(header.dot()));
    UnloadedDeltas unloaded = unloadedByActor.get(header.dot().actor());
    if (unloaded != null) {
      unloaded.remove(header.dot());
      unloadedByActor.values().removeIf(UnloadedDeltas::isEmpty);
      if (deferredPruning != null) {
        runWhenLoaded(deferredPruning);
      }
    }
  }
}

package io.curie.partition.state;

import io.curie.crdt.Delta;
import io.curie.crdt.RecordKey;
import io.curie.partition.stream.StreamEntry;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The deltas of the admission in progress that are not merged yet. All deltas of one key are merged
 * together, so that between two slices its postings are those from before or after the admission.
 */
final class AdmittedDeltas {
  private final BiConsumer<RecordKey, List<Delta>> merger;
  private final SequencedMap<RecordKey, List<Delta>> deltasByKey = new LinkedHashMap<>();

  AdmittedDeltas(BiConsumer<RecordKey, List<Delta>> merger) {
    this.merger = merger;
  }

  /** Adds {@code entries}, which are in causal order. */
  void addAll(List<StreamEntry> entries) {
    for (StreamEntry entry : entries) {
      deltasByKey.computeIfAbsent(entry.key(), _ -> new ArrayList<>(1)).add(entry.delta());
    }
  }

  void save(ByteWriter writer) {
    writer.writeVarInt(deltasByKey.size());
    deltasByKey.forEach(
        (key, deltas) -> {
          key.encode(writer);
          writer.writeList(deltas, (delta, output) -> output.writeBytes(delta.toBytes()));
        });
  }

  void load(ByteReader saved) {
    for (int count = saved.readCount(); count > 0; count--) {
      deltasByKey.put(
          RecordKey.decode(saved),
          new ArrayList<>(saved.readList(input -> Delta.fromBytes(input.readBytes()))));
    }
  }

  boolean isEmpty() {
    return deltasByKey.isEmpty();
  }

  boolean contains(RecordKey key) {
    return !isEmpty() && deltasByKey.containsKey(key);
  }

  /** Merges one key, and further ones while {@code hasTime}; returns the number of deltas. */
  int merge(BooleanSupplier hasTime) {
    int deltaCount = 0;
    for (boolean isFirst = true;
        !isEmpty() && (isFirst || hasTime.getAsBoolean());
        isFirst = false) {
      Map.Entry<RecordKey, List<Delta>> first = deltasByKey.pollFirstEntry();
      merger.accept(first.getKey(), first.getValue());
      deltaCount += first.getValue().size();
    }
    return deltaCount;
  }

  void mergeKey(RecordKey key) {
    List<Delta> deltas = isEmpty() ? null : deltasByKey.remove(key);
    if (deltas != null) {
      merger.accept(key, deltas);
    }
  }

  /**
   * Merges the first {@code limit} keys that match {@code filter}, and returns whether there were
   * any.
   */
  boolean mergeKeys(Predicate<RecordKey> filter, int limit) {
    List<RecordKey> keys =
        deltasByKey.keySet().stream().filter(filter).sorted().limit(limit).toList();
    keys.forEach(this::mergeKey);
    return !keys.isEmpty();
  }

  void mergeAll() {
    merge(() -> true);
  }
}

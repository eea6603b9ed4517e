package io.curie.partition.state;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry.Header;
import io.curie.protocol.Encoded;
import io.curie.protocol.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deltas of the admission in progress that are not merged yet. All deltas of one key are merged
 * together, so that between two slices its postings are those from before or after the admission.
 *
 * <p>An epoch can have any size, so a large admission is loaded one key at a time. Only a key with
 * megabytes of deltas takes several slices; see {@link #hasPartlyMergedKey}.
 */
final class AdmittedDeltas {

  private static final int KEY_BATCH_BYTES = 1 << 20;

  @Encoded
  record Saved(
      List<LoadedKey> loadedKeys,
      List<UnloadedDeltas.Saved> unloaded,
      KeyListing.@Nullable Saved listing) {}

  record LoadedKey(RecordKey key, List<byte[]> deltas) {}

  private record Batch(RecordKey key, List<Delta> deltas, List<Dot> unloadedDots, boolean isLast) {}

  private final BiConsumer<RecordKey, List<Delta>> merger;
  private final SequencedMap<RecordKey, List<Delta>> deltasByKey = new LinkedHashMap<>();

  private final Map<Integer, UnloadedDeltas> unloadedByActor = new TreeMap<>();
  private final DeltaLog log;

  private final long partBytes;
  private final Supplier<KeyListing.Listener> listener;
  private @Nullable KeyListing listing;
  private @Nullable Runnable deferredPruning;

  AdmittedDeltas(
      DeltaLog log,
      long partBytes,
      Supplier<KeyListing.Listener> listener,
      BiConsumer<RecordKey, List<Delta>> merger) {
    this.log = log;
    this.partBytes = partBytes;
    this.listener = listener;
    this.merger = merger;
  }

  /**
   * Admits the staged deltas that {@code epochs} covers. If they have at most {@code
   * maxLoadedBytes}, it lists and loads them all. Otherwise it lists their first part.
   */
  void admitDeltas(VersionVector epochs, long maxLoadedBytes) {
    VersionVector after = log.getAppliedSequences();
    log.admit(epochs);
    VersionVector through = log.getAppliedSequences();
    if (after.covers(through)) {
      return;
    }
    Iterator<Header> headers = log.readHeaders(after, through);
    List<Header> entries = new ArrayList<>();
    long sizeBytes = 0;
    while (sizeBytes <= maxLoadedBytes && headers.hasNext()) {
      entries.add(headers.next());
      sizeBytes += entries.getLast().sizeBytes();
    }
    listing = new KeyListing(after, through, Iterators.concat(entries.iterator(), headers));
    if (sizeBytes <= maxLoadedBytes && !hasUnloadedDeltas()) {
      for (Header entry : entries) {
        deltasByKey
            .computeIfAbsent(entry.key(), _ -> new ArrayList<>(1))
            .add(log.readDelta(entry.dot()));
      }
      listPart(Long.MAX_VALUE);
    } else {
      log.getActors().forEach(actor -> addUnloaded(actor, after.get(actor), through.get(actor)));
      listPart(partBytes);
    }
  }

  private void addUnloaded(int actor, long previousSequence, long lastSequence) {
    int deltaCount = Math.toIntExact(lastSequence - previousSequence);
    if (deltaCount > 0) {
      unloadedByActor.compute(
          actor,
          (_, earlier) ->
              earlier == null
                  ? new UnloadedDeltas(log, new Dot(actor, previousSequence + 1), deltaCount)
                  : earlier.withDeltas(previousSequence + 1, deltaCount));
    }
  }

  /** Returns whether some keys are unknown yet, so that any merge would first read them all. */
  boolean isListingKeys() {
    return listing != null
        || (hasUnloadedDeltas()
            && !unloadedByActor.values().stream().allMatch(UnloadedDeltas::isIndexed));
  }

  private void listPart(long maxBytes) {
    if (listing != null && listing.listPart(maxBytes, listener.get())) {
      listing = null;
      listener.get().onListingEnded();
    }
    unloadedByActor.values().forEach(unloaded -> unloaded.indexPart(maxBytes));
  }

  void finishListing() {
    if (isListingKeys()) {
      listPart(Long.MAX_VALUE);
    }
  }

  Stream<RecordKey> listKeys() {
    return Stream.concat(
        deltasByKey.keySet().stream(),
        unloadedByActor.values().stream().flatMap(UnloadedDeltas::readAll).map(Header::key));
  }

  /** Returns what merging {@code key} would make of its {@code stored} record. */
  CrdtRecord readMerged(RecordKey key, CrdtRecord stored) {
    CrdtRecord record = stored.applyAll(deltasByKey.getOrDefault(key, List.of()));
    for (Iterator<Header> headers = findUnloaded(key); headers.hasNext(); ) {
      record = record.apply(log.readDelta(headers.next().dot()));
    }
    return record;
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

  /** Returns whether a key's postings are those between two of its admitted deltas. */
  boolean hasPartlyMergedKey() {
    return hasUnloadedDeltas() && !deltasByKey.isEmpty();
  }

  Saved save() {
    List<LoadedKey> loadedKeys = new ArrayList<>();
    deltasByKey.forEach(
        (key, deltas) ->
            loadedKeys.add(new LoadedKey(key, Lists.transform(deltas, Delta::toBytes))));
    return new Saved(
        loadedKeys,
        unloadedByActor.values().stream().map(UnloadedDeltas::save).toList(),
        listing == null ? null : listing.save());
  }

  void load(@Nullable Saved saved) {
    if (saved == null) {
      return;
    }
    for (LoadedKey loaded : saved.loadedKeys()) {
      deltasByKey.put(
          loaded.key(), new ArrayList<>(Lists.transform(loaded.deltas(), Delta::fromBytes)));
    }
    for (UnloadedDeltas.Saved unloaded : saved.unloaded()) {
      unloadedByActor.put(unloaded.first().actor(), new UnloadedDeltas(log, unloaded));
    }
    listing = saved.listing() == null ? null : new KeyListing(log, saved.listing());
  }

  boolean isEmpty() {
    return deltasByKey.isEmpty() && !hasUnloadedDeltas();
  }

  /** Returns true for any key while {@link #isListingKeys}. */
  boolean contains(RecordKey key) {
    return !isEmpty()
        && (isListingKeys() || deltasByKey.containsKey(key) || findUnloaded(key).hasNext());
  }

  /** Merges one key, and further ones while {@code hasTime}; returns the number of deltas. */
  int merge(BooleanSupplier hasTime) {
    return merge(hasTime, (_, _) -> true);
  }

  /** Like {@link #merge(BooleanSupplier)}, but stops before deltas that fail {@code isReady}. */
  int merge(BooleanSupplier hasTime, BiPredicate<RecordKey, List<Delta>> isReady) {
    if (isListingKeys()) {
      listPart(partBytes);
    }
    int deltaCount = 0;
    for (boolean isFirst = true;
        !isEmpty() && !isListingKeys() && (isFirst || hasTime.getAsBoolean());
        isFirst = false) {
      Batch batch =
          readBatch(
              deltasByKey.isEmpty() ? readFirstUnloadedKey() : deltasByKey.firstEntry().getKey());
      if (!isReady.test(batch.key(), batch.deltas())) {
        break;
      }
      mergeBatch(batch);
      deltaCount += batch.deltas().size();
    }
    return deltaCount;
  }

  void mergeKey(RecordKey key) {
    finishListing();
    while (contains(key)) {
      mergeBatch(readBatch(key));
    }
  }

  /**
   * Merges the first {@code limit} keys of {@code table} that match {@code filter}, and returns
   * whether there were any.
   */
  boolean mergeKeys(String table, Predicate<RecordKey> filter, int limit) {
    Stream<RecordKey> candidates =
        table.equals(Limits.SYSTEM_TABLE)
            ? Stream.concat(
                deltasByKey.keySet().stream(),
                unloadedByActor.values().stream().flatMap(UnloadedDeltas::listSystemKeys))
            : listKeys();
    List<RecordKey> keys =
        candidates
            .filter(key -> key.getTable().equals(table))
            .filter(filter)
            .sorted()
            .distinct()
            .limit(limit)
            .toList();
    keys.forEach(this::mergeKey);
    return !keys.isEmpty();
  }

  void mergeAll() {
    finishListing();
    merge(() -> true);
  }

  List<Delta> readNextDeltas(RecordKey key) {
    return readBatch(key).deltas();
  }

  /** Reads the next deltas of {@code key}, which must have some. */
  private Batch readBatch(RecordKey key) {
    List<Delta> deltas = new ArrayList<>(deltasByKey.getOrDefault(key, List.of()));
    List<Dot> unloadedDots = new ArrayList<>();
    Iterator<Header> headers = findUnloaded(key);
    for (long loadedBytes = 0; loadedBytes < KEY_BATCH_BYTES && headers.hasNext(); ) {
      Header header = headers.next();
      deltas.add(log.readDelta(header.dot()));
      unloadedDots.add(header.dot());
      loadedBytes += header.sizeBytes();
    }
    return new Batch(key, deltas, unloadedDots, !headers.hasNext());
  }

  private void mergeBatch(Batch batch) {
    deltasByKey.remove(batch.key());
    for (Dot dot : batch.unloadedDots()) {
      Objects.requireNonNull(unloadedByActor.get(dot.actor())).remove(dot);
    }
    if (!batch.isLast()) {
      deltasByKey.put(batch.key(), new ArrayList<>());
    }
    unloadedByActor.values().removeIf(UnloadedDeltas::isEmpty);
    merger.accept(batch.key(), batch.deltas());
    if (deferredPruning != null) {
      runWhenLoaded(deferredPruning);
    }
  }

  /** Returns the headers in causal order. */
  private Iterator<Header> findUnloaded(RecordKey key) {
    return hasUnloadedDeltas()
        ? Iterators.mergeSorted(
            unloadedByActor.values().stream()
                .map(unloaded -> unloaded.findDeltas(key).iterator())
                .toList(),
            Comparator.comparingLong(Header::rank))
        : Collections.emptyIterator();
  }

  private RecordKey readFirstUnloadedKey() {
    return unloadedByActor.values().stream()
        .map(UnloadedDeltas::readFirst)
        .min(Comparator.comparingLong(Header::rank))
        .orElseThrow()
        .key();
  }
}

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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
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
 * megabytes of deltas takes several slices; see {@link #hasPartlyMergedKey}. No field may hold the
 * keys of such an admission; they are in a {@link DeltaIndex}.
 */
final class AdmittedDeltas {

  private static final int KEY_BATCH_BYTES = 1 << 20;

  @Encoded
  record Saved(
      List<LoadedKey> loadedKeys,
      List<UnloadedDeltas.Saved> unloaded,
      KeyListing.@Nullable Saved listing) {}

  record LoadedKey(RecordKey key, List<byte[]> deltas) {}

  private record Batch(
      RecordKey key, List<Delta> deltas, List<Dot> unloadedDots, @Nullable Dot nextDot) {}

  private final BiConsumer<RecordKey, List<Delta>> merger;
  private final SequencedMap<RecordKey, List<Delta>> deltasByKey = new LinkedHashMap<>();

  private final Map<Integer, UnloadedDeltas> unloadedByActor = new TreeMap<>();
  private final DeltaLog log;
  private final DeltaIndex index;

  private final long partBytes;
  private final Supplier<KeyListing.Listener> listener;
  private @Nullable KeyListing listing;
  private @Nullable Runnable deferredPruning;

  /** The listed deltas that {@link #index} may lack, because format version 3 had no index. */
  private @Nullable Iterator<Header> unindexedHeaders;

  /** See {@link #stopIndexing}. */
  private boolean isStopped;

  private @Nullable DeltaScanner scanner;

  AdmittedDeltas(
      DeltaLog log,
      DeltaIndex index,
      long partBytes,
      Supplier<KeyListing.Listener> listener,
      BiConsumer<RecordKey, List<Delta>> merger) {
    this.log = log;
    this.index = index;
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
      Set<RecordKey> keys = new HashSet<>();
      listPart(Long.MAX_VALUE, header -> keys.add(header.key()));
      return;
    }
    log.getActors().forEach(actor -> addUnloaded(actor, after.get(actor), through.get(actor)));
    if (isStopped) {
      listing = null;
      releaseScanner();
    } else {
      indexPart(partBytes);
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
    return listing != null || unindexedHeaders != null;
  }

  private void listPart(long maxBytes, Predicate<Header> indexer) {
    if (listing != null && listing.listPart(maxBytes, indexer, listener.get())) {
      listing = null;
      listener.get().onListingEnded();
    }
  }

  private void indexPart(long maxBytes) {
    listPart(maxBytes, index::add);
    for (long readBytes = 0; readBytes < maxBytes && unindexedHeaders != null; ) {
      Header header = unindexedHeaders.next();
      readBytes += KeyListing.getReadBytes(header);
      index.add(header);
      unindexedHeaders = unindexedHeaders.hasNext() ? unindexedHeaders : null;
    }
  }

  private void finishListing() {
    if (isListingKeys()) {
      indexPart(Long.MAX_VALUE);
    }
  }

  /**
   * Lists and indexes no more large admissions, and finds their deltas with a {@link DeltaScanner}.
   * A replica that has stopped for a salvage needs no change feed, and has no checkpoint that would
   * empty the write buffer. This state must not be saved afterward.
   */
  void stopIndexing() {
    isStopped = true;
    listing = null;
    unindexedHeaders = null;
  }

  boolean isStopped() {
    return isStopped;
  }

  void releaseScanner() {
    scanner = null;
  }

  /**
   * Returns unmerged keys that follow {@code after}, in no order. They include the first {@code
   * limit}. It must follow {@link #stopIndexing}.
   */
  Stream<RecordKey> scanKeys(RecordKey after, int limit) {
    return Stream.concat(
        deltasByKey.keySet().stream().filter(key -> key.compareTo(after) > 0),
        getScanner().listKeys(after, limit).stream());
  }

  /** Returns what merging {@code key} would make of its {@code stored} record. */
  CrdtRecord readMerged(RecordKey key, CrdtRecord stored) {
    CrdtRecord record = stored.applyAll(deltasByKey.getOrDefault(key, List.of()));
    for (Iterator<Dot> dots = findUnloaded(key); dots.hasNext(); ) {
      record = record.apply(log.readDelta(dots.next()));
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
    // Deltas are indexed in order, so the last ones stand for all.
    if (listing == null
        && !unloadedByActor.values().stream()
            .map(UnloadedDeltas::readLast)
            .allMatch(index::contains)) {
      unindexedHeaders = UnloadedDeltas.readAll(unloadedByActor.values());
    }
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
      indexPart(partBytes);
    }
    int deltaCount = 0;
    for (boolean isFirst = true;
        !isEmpty() && !isListingKeys() && (isFirst || hasTime.getAsBoolean());
        isFirst = false) {
      Batch batch = readNextBatch();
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
   * Merges the first {@code limit} keys that follow {@code after} in its table and do not follow
   * {@code last}, and returns whether there were any.
   */
  boolean mergeKeys(RecordKey after, @Nullable RecordKey last, int limit) {
    finishListing();
    String table = after.getTable();
    List<RecordKey> unloadedKeys = hasUnloadedDeltas() ? index.listKeys(after, limit) : List.of();
    List<RecordKey> keys =
        Stream.concat(deltasByKey.keySet().stream(), unloadedKeys.stream())
            .filter(key -> key.getTable().equals(table))
            .filter(key -> key.compareTo(after) > 0 && (last == null || key.compareTo(last) <= 0))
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

  private Batch readNextBatch() {
    if (!deltasByKey.isEmpty()) {
      return readBatch(deltasByKey.firstEntry().getKey());
    }
    Header first =
        unloadedByActor.values().stream()
            .map(UnloadedDeltas::readFirst)
            .min(Comparator.comparingLong(Header::rank))
            .orElseThrow();
    // No query sees the postings of a stopped replica, and a search for each key would be slow.
    return isStopped
        ? readBatch(first.key(), List.of(first.dot()).iterator())
        : readBatch(first.key());
  }

  /** Reads the next deltas of {@code key}, which must have some. */
  private Batch readBatch(RecordKey key) {
    return hasUnloadedDeltas()
        ? readBatch(key, findUnloaded(key))
        : new Batch(key, List.copyOf(deltasByKey.getOrDefault(key, List.of())), List.of(), null);
  }

  private Batch readBatch(RecordKey key, Iterator<Dot> dots) {
    List<Delta> deltas = new ArrayList<>(deltasByKey.getOrDefault(key, List.of()));
    List<Dot> unloadedDots = new ArrayList<>();
    for (long loadedBytes = 0; loadedBytes < KEY_BATCH_BYTES && dots.hasNext(); ) {
      Dot dot = dots.next();
      deltas.add(log.readDelta(dot));
      unloadedDots.add(dot);
      loadedBytes += log.readHeader(dot).sizeBytes();
    }
    return new Batch(key, deltas, unloadedDots, dots.hasNext() ? dots.next() : null);
  }

  private void mergeBatch(Batch batch) {
    deltasByKey.remove(batch.key());
    for (Dot dot : batch.unloadedDots()) {
      Objects.requireNonNull(unloadedByActor.get(dot.actor())).remove(dot);
    }
    if (!isStopped && !batch.unloadedDots().isEmpty()) {
      index.remove(batch.key(), batch.unloadedDots(), batch.nextDot());
    }
    if (batch.nextDot() != null) {
      deltasByKey.put(batch.key(), new ArrayList<>());
    }
    if (!batch.unloadedDots().isEmpty()) {
      unloadedByActor.values().removeIf(UnloadedDeltas::isEmpty);
    }
    merger.accept(batch.key(), batch.deltas());
    if (deferredPruning != null) {
      runWhenLoaded(deferredPruning);
    }
  }

  /** Returns the dots in causal order. */
  private Iterator<Dot> findUnloaded(RecordKey key) {
    if (!hasUnloadedDeltas()) {
      return Collections.emptyIterator();
    }
    return isStopped || isListingKeys() ? getScanner().findDots(key) : index.findDots(key);
  }

  /** Keeps it only in a stopped replica, whose {@link DeferredMerges} releases it. */
  private DeltaScanner getScanner() {
    DeltaScanner current =
        scanner == null ? new DeltaScanner(unloadedByActor, partBytes / 2) : scanner;
    scanner = isStopped ? current : null;
    return current;
  }
}

package io.curie.records;

import com.google.common.collect.Lists;
import io.curie.crdt.ShortKeys;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.storage.KeySnapshot;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import io.curie.storage.StoredFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the tagged changes of a large catch-up out of a {@link PostingTree} until its round ends,
 * and then passes them on in key order. Each leaf is thus rewritten once, instead of once per cycle
 * of the tree's log. No reader sees a tag before its publication, which must follow the drain. See
 * journal/tag-spool.md.
 *
 * <p>It is a distribution sort. The first changes go to the tree, and a sample of them divides the
 * keys into buckets. The changes of one posting keep their order.
 *
 * <p>Live writes add tagged changes during the drain too. It ends nevertheless, because they start
 * no new spool, and because they help to drain the chunks that they add to the first bucket.
 *
 * <pre>
 * POSTING_BLOCKS  0x00, index id, bucket, int32(number)  ->  unsorted changes
 * POSTING_BLOCKS  0x00, index id, 0xFF                   ->  {@link Saved}
 * </pre>
 */
final class TagSpool {
  private static final StoredFormat<Saved> FORMAT =
      new StoredFormat<>("tag_spool", 4, TagSpoolSavedCodec::encode, TagSpoolSavedCodec::decode);
  private static final int STATE_TAG = 0xFF;
  private static final int BUCKET_COUNT = 64;
  private static final int SAMPLES_PER_BUCKET = 16;
  private static final int MAX_BOUND_BYTES = 64;

  /** The changes that start the spool, as a part of the tree's log. */
  private static final int LOG_TO_THRESHOLD_RATIO = 16;

  /** The open chunks of all buckets, as a part of the tree's log. */
  private static final int LOG_TO_BUFFER_RATIO = 32;

  /** A small log would otherwise make each change a row of its own. */
  private static final int MIN_CHUNK_BYTES = 512;

  /** Bounds the heap of a batch. */
  private static final int MAX_CHUNK_BYTES = 16 << 10;

  private static final int MAX_BATCH_CHUNK_COUNT = 256;

  /** The batches of a {@linkplain Bucket#isClosing closing} bucket may delay a write. */
  private static final int MAX_CLOSING_BATCH_CHUNK_COUNT = 8;

  private static final int STEP_CHANGE_COUNT = 512;

  /**
   * The state of a spool that has started.
   *
   * @param buckets those that are not drained yet
   * @param appliedCount the changes of the first bucket's batch that the tree has
   */
  @Encoded
  record Saved(
      List<SavedBucket> buckets,
      BitSet partitions,
      BitSet droppedPartitions,
      int batchChunkCount,
      int appliedCount) {}

  record SavedBucket(int number, byte[] lowerBound, int firstChunk, int endChunk) {}

  private final class Bucket {
    private final int number;
    private final byte[] lowerBound;
    private final ByteWriter openChunk = new ByteWriter();
    private int firstChunk;
    private int endChunk;

    /** The {@link #endChunk} at the start of this bucket's drain. It is not saved. */
    private int initialEndChunk = Integer.MAX_VALUE;

    Bucket(SavedBucket saved) {
      number = saved.number;
      lowerBound = saved.lowerBound;
      firstChunk = saved.firstChunk;
      endChunk = saved.endChunk;
    }

    void storeOpenChunk() {
      if (openChunk.size() > 0) {
        store.insert(StoreTable.POSTING_BLOCKS, encodeKey(endChunk++), openChunk.toByteArray());
        openChunk.truncate(0);
      }
    }

    /** Returns whether only chunks remain that were added during this bucket's drain. */
    boolean isClosing() {
      return firstChunk >= initialEndChunk;
    }

    int countChunks() {
      return endChunk - firstChunk;
    }

    List<byte[]> listKeys(int chunkCount) {
      return IntStream.range(firstChunk, firstChunk + chunkCount)
          .mapToObj(this::encodeKey)
          .toList();
    }

    private byte[] encodeKey(int chunk) {
      return new ByteWriter().writeRaw(keyPrefix).writeByte(number).writeInt(chunk).toByteArray();
    }
  }

  private final Store store;
  private final byte[] keyPrefix;
  private final PostingTree tree;
  private final Consumer<Posting> onApplied;
  private final List<byte[]> samples = new ArrayList<>();

  /** The changes below the first bucket go to the tree, because theirs are drained. */
  private final List<Bucket> buckets = new ArrayList<>();

  private final BitSet partitions = new BitSet();

  /** Their spooled changes are of a discarded revision, and their later ones are not spooled. */
  private final BitSet droppedPartitions = new BitSet();

  private long sampledBytes;
  private boolean mayStart = true;

  /** The first {@link #batchChunkCount} chunks of the first bucket, sorted. */
  private @Nullable BlockReader batch;

  private int batchChunkCount;
  private int appliedCount;

  /** The number of batches that have ended, which outdates a running read. */
  private long batchNumber;

  private boolean isDrainRunning;

  /** {@code onApplied} gets each change that has reached {@code tree}. */
  TagSpool(Store store, byte[] idPrefix, PostingTree tree, Consumer<Posting> onApplied) {
    this.store = store;
    this.tree = tree;
    this.onApplied = onApplied;
    keyPrefix = StoreKeys.concatenate(new byte[1], idPrefix);
    byte[] row = store.get(StoreTable.POSTING_BLOCKS, encodeStateKey());
    if (row != null) {
      Saved saved = FORMAT.fromBytes(row);
      saved.buckets.forEach(bucket -> buckets.add(new Bucket(bucket)));
      partitions.or(saved.partitions);
      droppedPartitions.or(saved.droppedPartitions);
      batchChunkCount = saved.batchChunkCount;
      appliedCount = saved.appliedCount;
    }
  }

  boolean isEmpty() {
    return buckets.isEmpty();
  }

  /** Spools a change with a tag of a revision that is being prepared, or passes it on. */
  void addChange(Posting change) {
    int partition = change.getPartition();
    Bucket bucket = droppedPartitions.get(partition) ? null : findBucket(change.key());
    if (bucket == null) {
      applyChange(change);
      if (isEmpty() && mayStart) {
        sampleKey(change.key());
      }
      return;
    }
    partitions.set(partition);
    change.encode(bucket.openChunk);
    long chunkBytes = tree.getMaxLogBytes() / LOG_TO_BUFFER_RATIO / BUCKET_COUNT;
    if (bucket.openChunk.size() >= Math.clamp(chunkBytes, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES)) {
      bucket.storeOpenChunk();
      if (bucket.isClosing()) {
        shrinkBucket(bucket);
      }
    }
  }

  /** Undoes the effect of {@link #startDrain} on later changes, which may start a spool again. */
  void allowStart() {
    mayStart = true;
  }

  /** Drains two chunks of the first bucket for the one that it has gained, or else all of it. */
  private void shrinkBucket(Bucket bucket) {
    int targetChunkCount = bucket.countChunks() - 2;
    while (buckets.contains(bucket) && bucket.countChunks() > targetChunkCount) {
      drainStep();
    }
  }

  /** Must accompany the discard of the revision of {@code partition}. */
  void dropPartition(int partition) {
    if (partitions.get(partition)) {
      partitions.clear(partition);
      droppedPartitions.set(partition);
      if (partitions.isEmpty()) {
        clear();
      }
    }
  }

  /** Does a part of the drain; returns true instead if {@code partition} has no change here. */
  boolean drainPartition(int partition) {
    if (partitions.get(partition)) {
      drainStep();
    }
    return !partitions.get(partition);
  }

  /** Drains the spool in the background, and then runs {@code onDrained}, unless that has begun. */
  void startDrain(TagSweep.Pacer pacer, Runnable onDrained) {
    mayStart = false;
    clearSamples();
    if (!isEmpty() && !isDrainRunning) {
      isDrainRunning = true;
      continueDrain(pacer, onDrained);
    }
  }

  /** Returns false while the spool has changes. Otherwise it stores no earlier term again. */
  boolean releaseTerms() {
    clearSamples();
    return isEmpty();
  }

  /** Makes the store's content complete; must precede each checkpoint. */
  void save() {
    if (isEmpty()) {
      return;
    }
    buckets.forEach(Bucket::storeOpenChunk);
    List<SavedBucket> savedBuckets =
        Lists.transform(
            buckets,
            each -> new SavedBucket(each.number, each.lowerBound, each.firstChunk, each.endChunk));
    var saved =
        new Saved(savedBuckets, partitions, droppedPartitions, batchChunkCount, appliedCount);
    store.put(StoreTable.POSTING_BLOCKS, encodeStateKey(), FORMAT.toBytes(saved));
  }

  /** Deletes all changes. */
  void clear() {
    store.deletePrefix(StoreTable.POSTING_BLOCKS, keyPrefix);
    buckets.clear();
    partitions.clear();
    droppedPartitions.clear();
    endBatch();
  }

  private void sampleKey(byte[] key) {
    int sampleCount = BUCKET_COUNT * SAMPLES_PER_BUCKET;
    long thresholdBytes = Math.max(1, tree.getMaxLogBytes() / LOG_TO_THRESHOLD_RATIO);
    sampledBytes += key.length;
    if (samples.size() < sampledBytes * sampleCount / thresholdBytes) {
      samples.add(Arrays.copyOf(key, Math.min(key.length, MAX_BOUND_BYTES)));
    }
    if (sampledBytes >= thresholdBytes) {
      samples.sort(Arrays::compareUnsigned);
      int bucketCount = Math.min(BUCKET_COUNT, samples.size());
      for (int number = 0; number < bucketCount; number++) {
        byte[] bound =
            number == 0 ? new byte[0] : samples.get(number * samples.size() / bucketCount);
        buckets.add(new Bucket(new SavedBucket(number, bound, 0, 0)));
      }
      clearSamples();
    }
  }

  private void clearSamples() {
    samples.clear();
    sampledBytes = 0;
  }

  private @Nullable Bucket findBucket(byte[] key) {
    int low = 0;
    for (int high = buckets.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      byte[] bound = buckets.get(middle).lowerBound;
      if (ShortKeys.compare(bound, 0, bound.length, key, 0, key.length) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? null : buckets.get(low - 1);
  }

  private void continueDrain(TagSweep.Pacer pacer, Runnable onDrained) {
    Runnable next = () -> continueDrain(pacer, onDrained);
    pacer.submitStep(
        () -> {
          if (needsBatch()) {
            readBatchOffThread(pacer, next);
            return;
          }
          if (isEmpty()) {
            isDrainRunning = false;
            onDrained.run();
          } else if (batch == null) {
            closeBucket();
            next.run();
          } else if (applyRuns(batch)) {
            next.run();
          } else {
            tree.awaitBatch(next);
          }
        });
  }

  /** Gives some leaves all their changes at once; returns false if the tree must merge first. */
  private boolean applyRuns(BlockReader changes) {
    int endCount = appliedCount + STEP_CHANGE_COUNT;
    while (changes.isValid() && appliedCount < endCount) {
      byte[] firstKey = changes.toPosting().key();
      if (!tree.prepareRun(firstKey)) {
        return false;
      }
      byte[] leafEnd = tree.findLeafEnd(firstKey);
      List<Posting> run = new ArrayList<>();
      for (int count = 0;
          count < STEP_CHANGE_COUNT
              && changes.isValid()
              && (leafEnd == null || changes.isBelow(leafEnd));
          count++, appliedCount++, changes.advance()) {
        if (!droppedPartitions.get(changes.getPartition())) {
          run.add(changes.toPosting());
        }
      }
      if (!run.isEmpty()) {
        tree.applyRun(run);
        run.forEach(onApplied);
      }
    }
    deleteBatchIfApplied(changes);
    return true;
  }

  private boolean needsBatch() {
    return batch == null && !isEmpty() && buckets.getFirst().countChunks() > 0;
  }

  private KeySnapshot openBatch() {
    Bucket bucket = buckets.getFirst();
    bucket.initialEndChunk = Math.min(bucket.initialEndChunk, bucket.endChunk);
    if (batchChunkCount == 0) {
      int maxChunkCount =
          bucket.isClosing() ? MAX_CLOSING_BATCH_CHUNK_COUNT : MAX_BATCH_CHUNK_COUNT;
      batchChunkCount = Math.min(maxChunkCount, bucket.countChunks());
    }
    return store.openSnapshot(StoreTable.POSTING_BLOCKS, bucket.listKeys(batchChunkCount));
  }

  private void readBatchOffThread(TagSweep.Pacer pacer, Runnable onRead) {
    KeySnapshot chunks = openBatch();
    int chunkCount = batchChunkCount;
    int skippedCount = appliedCount;
    long expectedNumber = batchNumber;
    pacer.runOffThread(
        () -> sortChunks(chunks, chunkCount, skippedCount),
        sorted -> {
          chunks.close();
          if (batch == null && batchNumber == expectedNumber) {
            batch = sorted;
          }
          onRead.run();
        });
  }

  /** Returns their net effect, after its first {@code skippedCount} changes. Thread-safe. */
  private static BlockReader sortChunks(KeySnapshot chunks, int chunkCount, int skippedCount) {
    IntFunction<byte @Nullable []> rows = chunks.readValues();
    var changes = new ByteWriter();
    for (int index = 0; index < chunkCount; index++) {
      changes.writeRaw(PostingView.requireBlock(rows.apply(index)));
    }
    var sorted =
        new BlockReader(new UnsortedChanges(changes.array(), changes.size()).sortNetEffect());
    for (int count = 0; count < skippedCount; count++) {
      sorted.advance();
    }
    return sorted;
  }

  /** Does a part of the drain without waiting for another thread. The spool must not be empty. */
  void drainStep() {
    if (needsBatch()) {
      try (KeySnapshot chunks = openBatch()) {
        batch = sortChunks(chunks, batchChunkCount, appliedCount);
      }
    }
    if (batch == null) {
      closeBucket();
    } else {
      appliedCount += applyChanges(batch, STEP_CHANGE_COUNT);
      deleteBatchIfApplied(batch);
    }
  }

  /** Storing the bucket's last changes would let further ones keep it open. */
  private void closeBucket() {
    applyChanges(new BlockReader(buckets.removeFirst().openChunk.toByteArray()), Integer.MAX_VALUE);
    if (isEmpty()) {
      clear();
    }
  }

  private void deleteBatchIfApplied(BlockReader changes) {
    if (!changes.isValid()) {
      Bucket bucket = buckets.getFirst();
      bucket.listKeys(batchChunkCount).forEach(key -> store.delete(StoreTable.POSTING_BLOCKS, key));
      bucket.firstChunk += batchChunkCount;
      endBatch();
    }
  }

  private void applyChange(Posting change) {
    tree.applyChange(change);
    onApplied.accept(change);
  }

  /** Returns the number of changes that it has consumed. */
  private int applyChanges(BlockReader changes, int maxCount) {
    int count = 0;
    for (; changes.isValid() && count < maxCount; changes.advance(), count++) {
      if (!droppedPartitions.get(changes.getPartition())) {
        applyChange(changes.toPosting());
      }
    }
    return count;
  }

  private void endBatch() {
    batch = null;
    batchChunkCount = 0;
    appliedCount = 0;
    batchNumber++;
  }

  private byte[] encodeStateKey() {
    return new ByteWriter().writeRaw(keyPrefix).writeByte(STATE_TAG).toByteArray();
  }
}

package io.curie.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.curie.storage.ValueFile.IndexEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The garbage collector of a store's {@link ValueFiles}. It copies the live entries of some files
 * into a new one, and redirects their rows. That changes no value, so any state that RocksDB makes
 * durable is still that of a checkpoint. See journal/value-layout.md. Thread-safe.
 */
final class ValueCollector {
  /** A file is collected at this share of garbage, which copies at most 1.5 bytes per freed one. */
  private static final double MAX_GARBAGE_FRACTION = 0.4;

  private static final int SAMPLES_PER_FILE = 128;

  /** The files are sampled again once checkpoints may have replaced this fraction of them. */
  private static final int SAMPLING_DIVISOR = 16;

  /** After fewer writes, they are sampled after this multiple of the last sampling's duration. */
  private static final int SAMPLING_PAUSE_FACTOR = 200;

  private static final long MIN_SAMPLING_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A shard with few writes adds one small file per checkpoint. */
  private static final int SMALL_FILE_BYTES = 8 << 20;

  private static final int MAX_SMALL_FILE_COUNT = 32;
  private static final int GROUP_BYTES = 64 << 20;

  /** Bounds the time for which a checkpoint waits for {@link #writeLock}. */
  private static final int ROWS_PER_BATCH = 256;

  private record Move(IndexEntry source, ValuePointer target) {}

  private final RocksDB database;
  private final List<ColumnFamilyHandle> families;
  private final ColumnFamilyHandle records;
  private final ValueFiles files;
  private final WritePacer pacer;

  /** Keeps a checkpoint from writing a row between its read and its redirection. */
  private final Lock writeLock = new ReentrantLock(/* fair= */ true);

  private final AtomicLong replacedBytes = new AtomicLong();
  private final SplittableRandom random = new SplittableRandom(0);
  private final Set<Long> damagedFileNumbers = new HashSet<>();
  private long nextSamplingNanos = System.nanoTime();
  private long lastReadFileNumber;
  private volatile boolean isSkippingDamage;

  ValueCollector(
      RocksDB database,
      List<ColumnFamilyHandle> families,
      ColumnFamilyHandle records,
      ValueFiles files,
      WritePacer pacer) {
    this.database = database;
    this.families = families;
    this.records = records;
    this.files = files;
    this.pacer = pacer;
  }

  /** Writes {@code batch} between two redirections, and flushes all column families. */
  void writeDurably(WriteBatch batch) throws RocksDBException {
    writeBatch(batch, List.of());
    try (var options = new FlushOptions()) {
      database.flush(options.setWaitForFlush(true).setAllowWriteStall(true), families);
    }
  }

  /** Records that a checkpoint may have turned about {@code byteCount} into garbage. */
  void addReplacedBytes(long byteCount) {
    replacedBytes.addAndGet(byteCount);
  }

  void skipDamagedFiles() {
    isSkippingDamage = true;
  }

  synchronized void collectIfDue() throws RocksDBException, IOException, InterruptedException {
    try {
      collectDueFiles();
    } catch (StoreCorruptedException | UnreadableFileException e) {
      if (!isSkippingDamage) {
        throw e;
      }
      // The next call continues without the file, or without the rows that point into it.
      damagedFileNumbers.add(lastReadFileNumber);
    }
  }

  private Stream<ValueFile> streamUndamagedFiles() {
    return files.listCollectable().stream()
        .filter(file -> !damagedFileNumbers.contains(file.number()));
  }

  private Iterable<IndexEntry> readIndex(ValueFile file) {
    lastReadFileNumber = file.number();
    return file.readIndex();
  }

  private void collectDueFiles() throws RocksDBException, IOException, InterruptedException {
    files.deleteUnusedFiles();
    List<ValueFile> smallFiles =
        streamUndamagedFiles()
            .filter(file -> file.sizeBytes() < SMALL_FILE_BYTES)
            .sorted(Comparator.comparingLong(ValueFile::sizeBytes))
            .toList();
    if (smallFiles.size() > MAX_SMALL_FILE_COUNT) {
      collectFiles(smallFiles.subList(0, smallFiles.size() - MAX_SMALL_FILE_COUNT / 4), _ -> true);
    }
    long byteCount = replacedBytes.get();
    // The count is only an estimate, and does not survive a restart.
    boolean isOverdue = System.nanoTime() - nextSamplingNanos >= 0;
    if (byteCount > (isOverdue ? 0 : files.getTotalBytes() / SAMPLING_DIVISOR)) {
      long startNanos = System.nanoTime();
      List<ValueFile> selected = streamUndamagedFiles().filter(this::hasExcessGarbage).toList();
      long samplingNanos = System.nanoTime() - startNanos;
      collectFiles(selected, _ -> true);
      replacedBytes.addAndGet(-byteCount);
      nextSamplingNanos =
          System.nanoTime()
              + Math.max(MIN_SAMPLING_PAUSE_NANOS, SAMPLING_PAUSE_FACTOR * samplingNanos);
    }
  }

  /**
   * Retires each file with a former value of an erased record of {@code partitions}, whose row is
   * too short for a pointer, and each file with any value of one of them that has no rows.
   *
   * @param otherKeys further records whose former values count as erased
   * @param ownerKey maps the key of a row to that of the record whose erasure deletes the row
   */
  synchronized void purge(
      List<Integer> partitions, List<byte[]> otherKeys, UnaryOperator<byte[]> ownerKey)
      throws RocksDBException, IOException, InterruptedException {
    var emptyPartitions = new BitSet();
    LongStream.Builder hashes = LongStream.builder();
    otherKeys.forEach(key -> hashes.add(KeyHash.compute(key)));
    try (var options = new ReadOptions()) {
      options.setFillCache(false);
      for (int partition : partitions) {
        KeyRange range = KeyRange.ofPrefix(StoreKeys.getPartitionPrefix(partition));
        emptyPartitions.set(partition);
        try (var rows =
            new RocksCursor(
                database,
                StoreTable.RECORDS,
                records,
                options,
                range,
                false,
                (_, row) -> row,
                _ -> {})) {
          while (rows.next()) {
            checkInterrupt();
            emptyPartitions.clear(partition);
            byte[] key = rows.getKey();
            if (ValuePointer.Row.decode(rows.getValue()).pointer() == null
                && Arrays.equals(ownerKey.apply(key), key)) {
              hashes.add(KeyHash.compute(key));
            }
          }
        }
      }
    }
    long[] inlineHashes = hashes.build().sorted().toArray();
    Predicate<IndexEntry> mayBeErased =
        entry ->
            emptyPartitions.get(StoreKeys.readPartition(entry.key(), 0))
                || (Arrays.binarySearch(inlineHashes, KeyHash.compute(ownerKey.apply(entry.key())))
                        >= 0
                    && findLiveRow(entry) == null);
    collectFiles(
        files.listCollectable(), file -> Iterables.any(file.readIndex(), mayBeErased::test));
  }

  private void collectFiles(List<ValueFile> candidates, Predicate<ValueFile> isSelected)
      throws RocksDBException, IOException, InterruptedException {
    List<ValueFile> group = new ArrayList<>();
    for (ValueFile file : candidates) {
      if (isSelected.test(file)) {
        group.add(file);
        if (group.stream().mapToLong(ValueFile::sizeBytes).sum() >= GROUP_BYTES) {
          collectGroup(group);
          group.clear();
        }
      }
    }
    if (!group.isEmpty()) {
      collectGroup(group);
    }
  }

  /** Samples equally spaced bytes, so that an entry counts by its size. */
  private boolean hasExcessGarbage(ValueFile file) {
    Iterable<IndexEntry> entries = readIndex(file);
    ValuePointer last = requireNonNull(Iterables.getLast(entries)).pointer();
    double spacing = (double) (last.offset() + last.length()) / SAMPLES_PER_FILE;
    double phase = random.nextDouble();
    int garbageCount = 0;
    for (IndexEntry entry : entries) {
      ValuePointer pointer = entry.pointer();
      int sampleCount =
          (int) ((pointer.offset() + pointer.length()) / spacing + phase)
              - (int) (pointer.offset() / spacing + phase);
      if (sampleCount > 0 && findLiveRow(entry) == null) {
        garbageCount += sampleCount;
      }
    }
    return garbageCount >= MAX_GARBAGE_FRACTION * SAMPLES_PER_FILE;
  }

  private void collectGroup(List<ValueFile> group)
      throws RocksDBException, IOException, InterruptedException {
    try (var emptyBatch = new WriteBatch()) {
      // RocksDB needs the free space to resume after a full disk, so no copy may take it first.
      writeBatch(emptyBatch, List.of());
    }
    // A second pass over the indexes finds the moves, which would not fit in the heap.
    var copiedEntries = new BitSet();
    List<ValueFile> outputs;
    try (var writer = new ValueFileWriter(files, pacer::getCollectionBytesPerSecond)) {
      int entryIndex = 0;
      for (ValueFile file : group) {
        for (IndexEntry entry : readIndex(file)) {
          checkInterrupt();
          if (findLiveRow(entry) != null) {
            writer.append(entry.key(), file.readEntry(entry.pointer()));
            copiedEntries.set(entryIndex);
          }
          entryIndex++;
        }
      }
      outputs = writer.finish();
    }
    boolean isListed = false;
    boolean isComplete = false;
    try (var batch = new WriteBatch()) {
      files.addFiles(outputs, batch);
      Iterator<List<Move>> moves =
          Iterators.partition(readMoves(group, copiedEntries, outputs), ROWS_PER_BATCH);
      while (moves.hasNext()) {
        checkInterrupt();
        writeBatch(batch, moves.next());
        isListed = true;
        batch.clear();
      }
      for (ValueFile file : group) {
        batch.delete(ValueFiles.encodeKey(file));
      }
      writeDurably(batch);
      isComplete = true;
    } finally {
      if (isListed) {
        // After a full disk, both the sources and the outputs may have live entries.
        files.markCollectable(outputs);
      } else {
        outputs.forEach(files::retireFile);
        files.deleteUnusedFiles();
      }
      if (!isComplete) {
        // The next sampling finds the surplus copies.
        addReplacedBytes(files.getTotalBytes());
      }
    }
    group.forEach(files::retireFile);
    files.deleteUnusedFiles();
  }

  /** Returns the entries of {@code group}. An iteration holds one file's index at a time. */
  private Iterable<IndexEntry> readIndexes(List<ValueFile> group) {
    return Iterables.concat(Iterables.transform(group, this::readIndex));
  }

  /** The entries of {@code outputs} are the {@code copiedEntries} of {@code sources}, in order. */
  private Iterator<Move> readMoves(
      List<ValueFile> sources, BitSet copiedEntries, List<ValueFile> outputs) {
    Iterator<IndexEntry> sourceEntries = readIndexes(sources).iterator();
    Iterator<IndexEntry> targets = readIndexes(outputs).iterator();
    return new AbstractIterator<>() {
      private int entryIndex;

      @Override
      protected @Nullable Move computeNext() {
        while (sourceEntries.hasNext()) {
          IndexEntry source = sourceEntries.next();
          if (copiedEntries.get(entryIndex++)) {
            return new Move(source, targets.next().pointer());
          }
        }
        return endOfData();
      }
    };
  }

  private static void checkInterrupt() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException("the store is closing");
    }
  }

  private void writeBatch(WriteBatch batch, List<Move> moves) throws RocksDBException {
    writeLock.lock();
    try (var options = new WriteOptions()) {
      for (Move move : moves) {
        ValuePointer.Row row = findLiveRow(move.source());
        if (row != null) {
          batch.put(records, move.source().key(), move.target().encodeRow(row.inlineBytes()));
        }
      }
      database.write(options.setDisableWAL(true), batch);
    } finally {
      writeLock.unlock();
    }
  }

  /** Returns the current row of {@code entry}'s key, if it points to the entry. */
  private ValuePointer.@Nullable Row findLiveRow(IndexEntry entry) {
    try {
      byte[] row = database.get(records, entry.key());
      ValuePointer.Row decoded = row == null ? null : ValuePointer.Row.decode(row);
      return decoded != null && entry.pointer().equals(decoded.pointer()) ? decoded : null;
    } catch (RocksDBException e) {
      throw RocksErrors.translate("read table=" + StoreTable.RECORDS, e);
    }
  }
}

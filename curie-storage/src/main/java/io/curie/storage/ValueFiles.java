package io.curie.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Longs;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/**
 * The {@link ValueFile}s of one store. RocksDB's default column family lists their numbers and
 * sizes, atomically with the pointers. A retired file stays until no reader can hold a pointer into
 * it. Thread-safe.
 */
final class ValueFiles implements Closeable {
  private static final byte[] KEY_PREFIX = "value_file/".getBytes(US_ASCII);
  private static final long MIN_RETIRED_BYTES_LIMIT = 256 << 20;
  private static final int RETIRED_BYTES_DIVISOR = 8;

  /** RocksDB's current rows may have pointed into the file between these two versions. */
  private static final class FileState {
    final ValueFile file;
    final FilePrefetcher prefetcher;
    final long addedVersion;
    volatile long retiredVersion = Long.MAX_VALUE;
    volatile boolean isCollectable;

    FileState(ValueFile file, long addedVersion) {
      this.file = file;
      this.addedVersion = addedVersion;
      prefetcher = new FilePrefetcher(file.path());
    }
  }

  /** Retains the files of the rows that are read from RocksDB after its creation. */
  final class Reader implements AutoCloseable {
    private final long firstVersion = version.get();
    private volatile long lastVersion = Long.MAX_VALUE;

    /** States that no row that is written after this call will be read. */
    void excludeLaterFiles() {
      lastVersion = version.get();
    }

    @Override
    public void close() {
      readers.remove(this);
    }
  }

  private final Path directory;
  private final Map<Long, FileState> statesByNumber = new ConcurrentHashMap<>();
  private final Set<Reader> readers = ConcurrentHashMap.newKeySet();
  private final AtomicLong version = new AtomicLong();
  private final AtomicLong lastNumber = new AtomicLong();

  ValueFiles(Path directory) {
    this.directory = directory;
  }

  /** Opens the listed files, and deletes those that a crash has left behind. */
  void openListedFiles(RocksDB database) throws IOException, RocksDBException {
    Set<Path> listedPaths = new HashSet<>();
    try (RocksIterator rows = database.newIterator()) {
      for (rows.seek(KEY_PREFIX);
          rows.isValid() && StoreKeys.isBelow(rows.key(), StoreKeys.getPrefixEnd(KEY_PREFIX));
          rows.next()) {
        long number = ByteBuffer.wrap(rows.key()).getLong(KEY_PREFIX.length);
        listedPaths.add(openFile(number, Longs.fromByteArray(rows.value())));
        lastNumber.set(number);
      }
      rows.status();
    }
    try (var paths = Files.newDirectoryStream(directory, "*" + ValueFile.SUFFIX)) {
      for (Path path : paths) {
        if (!listedPaths.contains(path)) {
          Files.delete(path);
        }
      }
    }
  }

  Path getDirectory() {
    return directory;
  }

  long allocateNumber() {
    return lastNumber.incrementAndGet();
  }

  Reader openReader() {
    var reader = new Reader();
    readers.add(reader);
    return reader;
  }

  /** Returns the value of a {@code row} that an open {@link Reader} covers. */
  byte[] readValue(byte[] key, byte[] row) {
    var decoded = ValuePointer.Row.decode(row);
    ValuePointer pointer = decoded.pointer();
    if (pointer == null) {
      return decoded.inlineBytes();
    }
    try {
      return getState(pointer.fileNumber()).file.readValue(key, pointer, decoded.inlineBytes());
    } catch (StoreException e) {
      throw e.attributeToRow(StoreTable.RECORDS, key);
    }
  }

  /** Starts to read the value of a {@code row} that an open {@link Reader} covers. */
  void prefetchValue(byte[] row) {
    ValuePointer pointer = ValuePointer.decodePointer(row);
    FileState state = pointer == null ? null : statesByNumber.get(pointer.fileNumber());
    if (pointer != null && state != null) {
      state.prefetcher.prefetchRange(pointer.offset(), pointer.length());
    }
  }

  /** Makes {@code files} readable, and lists them in the first batch that points into them. */
  void addFiles(List<ValueFile> files, WriteBatch batch) throws RocksDBException {
    for (ValueFile file : files) {
      statesByNumber.put(file.number(), new FileState(file, version.incrementAndGet()));
      batch.put(encodeKey(file), Longs.toByteArray(file.sizeBytes()));
    }
  }

  /** States that no further pointer into {@code files} will be written. */
  void markCollectable(List<ValueFile> files) {
    files.forEach(file -> getState(file.number()).isCollectable = true);
  }

  List<ValueFile> listCollectable() {
    return statesByNumber.values().stream()
        .filter(state -> state.isCollectable)
        .map(state -> state.file)
        .toList();
  }

  /**
   * States that the deletion of the file's {@link #encodeKey} and of all its pointers is durable.
   */
  void retireFile(ValueFile file) {
    FileState state = getState(file.number());
    state.isCollectable = false;
    state.retiredVersion = version.getAndIncrement();
  }

  long getVersion() {
    return version.get();
  }

  /** Blocks until the files that were retired before {@code maxVersion} are durably deleted. */
  void awaitDeletion(long maxVersion, Duration pollInterval)
      throws IOException, InterruptedException {
    while (statesByNumber.values().stream().anyMatch(state -> state.retiredVersion < maxVersion)) {
      Thread.sleep(pollInterval);
      deleteUnusedFiles();
    }
    FileSync.syncPath(directory);
  }

  boolean retainsManyRetiredFiles() {
    long retiredBytes =
        statesByNumber.values().stream()
            .filter(state -> state.retiredVersion != Long.MAX_VALUE)
            .mapToLong(state -> state.file.sizeBytes())
            .sum();
    return retiredBytes
        > Math.max(MIN_RETIRED_BYTES_LIMIT, getTotalBytes() / RETIRED_BYTES_DIVISOR);
  }

  void deleteUnusedFiles() throws IOException {
    for (FileState state : List.copyOf(statesByNumber.values())) {
      long retiredVersion = state.retiredVersion;
      if (retiredVersion != Long.MAX_VALUE
          && readers.stream()
              .noneMatch(
                  reader ->
                      reader.firstVersion <= retiredVersion
                          && reader.lastVersion >= state.addedVersion)) {
        state.prefetcher.close();
        state.file.delete();
        statesByNumber.remove(state.file.number());
      }
    }
  }

  long getTotalBytes() {
    return statesByNumber.values().stream().mapToLong(state -> state.file.sizeBytes()).sum();
  }

  static byte[] encodeKey(ValueFile file) {
    return StoreKeys.concatenate(KEY_PREFIX, Longs.toByteArray(file.number()));
  }

  @Override
  public void close() throws IOException {
    for (FileState state : statesByNumber.values()) {
      state.prefetcher.close();
      state.file.channel().close();
    }
  }

  private Path openFile(long number, long sizeBytes) throws IOException {
    Path path = ValueFile.getPath(directory, number);
    if (Files.notExists(path) || Files.size(path) != sizeBytes) {
      throw new StoreCorruptedException(
          path + " is missing, or its size is not " + sizeBytes, null);
    }
    var state = new FileState(new ValueFile(number, path, FileChannel.open(path), sizeBytes), 0);
    state.isCollectable = true;
    statesByNumber.put(number, state);
    return path;
  }

  private FileState getState(long number) {
    FileState state = statesByNumber.get(number);
    if (state == null) {
      throw new StoreCorruptedException(
          "a row points into the unlisted " + ValueFile.getPath(directory, number), null);
    }
    return state;
  }
}

package io.curie.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** Guards and replaces RocksDB's list of its data files. */
final class RocksManifest {
  /** A key whose file adds twice this many bytes to the manifest. */
  private static final int PADDING_KEY_BYTES = 256 << 10;

  private RocksManifest() {}

  /** Creates {@code directory} if it is missing, and rejects it if it has lost its manifest. */
  static void prepareDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    // RocksDB syncs its own directory, but not that directory's entry in the parent.
    FileSync.syncPath(directory.resolve(".."));
    Path currentFile = directory.resolve("CURRENT");
    // Without CURRENT, RocksDB would create an empty database and delete the data files.
    try (var dataFiles = Files.newDirectoryStream(directory, "*.sst")) {
      if (dataFiles.iterator().hasNext() && Files.notExists(currentFile)) {
        throw new StoreCorruptedException("directory=" + directory + " has no CURRENT file", null);
      }
    }
    // RocksDB reports a missing manifest as an I/O error.
    if (Files.exists(currentFile)
        && !hasFile(directory, UnreadableFileException.readText(currentFile).strip())) {
      throw new StoreCorruptedException(
          "directory=" + directory + " lacks the manifest that CURRENT names", null);
    }
  }

  private static boolean hasFile(Path directory, String name) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.anyMatch(file -> file.getFileName().toString().equals(name));
    }
  }

  /**
   * The manifest lists the first and last key of every file since it was started, and such a key
   * can be an index term. RocksDB starts a new manifest only at a size limit, so this pads it with
   * files that hold one large deleted key.
   */
  static void replace(RocksDB database, ColumnFamilyHandle defaultFamily) throws RocksDBException {
    String oldManifest = findManifest(database);
    try (var writeOptions = new WriteOptions();
        var compactOptions = new CompactRangeOptions()) {
      writeOptions.setDisableWAL(true);
      compactOptions.setBottommostLevelCompaction(BottommostLevelCompaction.kForce);
      do {
        database.delete(writeOptions, new byte[PADDING_KEY_BYTES]);
        database.compactRange(defaultFamily, null, null, compactOptions);
      } while (findManifest(database).equals(oldManifest));
    }
  }

  private static String findManifest(RocksDB database) throws RocksDBException {
    return database.getLiveFiles(false).files.stream()
        .filter(name -> name.contains("MANIFEST"))
        .findFirst()
        .orElseThrow();
  }
}

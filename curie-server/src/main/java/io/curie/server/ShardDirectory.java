package io.curie.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import io.curie.storage.FileSync;
import io.curie.storage.InconsistentIndexException;
import io.curie.storage.StoreCorruptedException;
import io.curie.storage.StoreException;
import io.curie.storage.StoreTable;
import io.curie.storage.UnreadableBlocks;
import io.curie.storage.UnreadableFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The store and log directories of one shard. Each has an {@code owner} file that names the shard
 * and a random id of the pair, because peers would take another shard's state for proof that their
 * own disks were rolled back.
 */
final class ShardDirectory {
  static final String OWNER_FILE = "owner";
  private static final Path MACHINE_ID_FILE = Path.of("/etc/machine-id");
  private static final String CORRUPTION_MARKER = "corrupt";

  /** Exists if the shard has halted while it ran on damaged files. */
  private static final String REPEATED_HALT_MARKER = "halted-again";

  private static final String FAILED_PARTITION_PREFIX = REPEATED_HALT_MARKER + "-in-partition-";

  /**
   * Accompanies the {@link #CORRUPTION_MARKER} of an {@link InconsistentIndexException}, or of a
   * bad block in {@link StoreTable#POSTING_BLOCKS} that has halted a damaged shard.
   */
  private static final String INDEX_MARKER = "inconsistent-index";

  private static final String NEXT_STORE = "store.next";

  /** Precedes the name of a store file in that of an empty file, which needs no read. */
  private static final String UNREADABLE_PREFIX = "unreadable-";

  private final Path path;
  private final List<String> ownerLines;
  private final String identitySuffix;

  /** See {@link StartUnconfirmed#readIdentitySuffix} for {@code identitySuffix}. */
  ShardDirectory(Path dataDirectory, List<String> nodeIdentity, int shard, String identitySuffix) {
    this(
        dataDirectory.resolve("shard" + shard),
        appendLine(nodeIdentity, "shard=" + shard),
        identitySuffix);
  }

  private ShardDirectory(Path path, List<String> ownerLines, String identitySuffix) {
    this.identitySuffix = identitySuffix;
    this.path = path;
    this.ownerLines = ownerLines;
  }

  Path getStorePath() {
    return path.resolve("store");
  }

  Path getLogPath() {
    return path.resolve("log");
  }

  /** Throws {@link ConfigurationException} if the store or the log belongs to another shard. */
  void checkOwner() throws IOException {
    readOwner(getStorePath()).checkOwner(ownerLines);
    readOwner(getLogPath()).checkOwner(ownerLines);
  }

  /**
   * Returns text that differs for a file-level copy of the shard, and on another machine. It omits
   * the device number, which a reboot may change, and the change time, which {@code chown} does.
   */
  String readFileIdentity() throws IOException {
    Path owner = getLogPath().resolve(OWNER_FILE);
    String machineId =
        Files.isReadable(MACHINE_ID_FILE) ? Files.readString(MACHINE_ID_FILE).strip() : "";
    return "machine_id=%s inode=%s created=%s%s"
        .formatted(
            machineId,
            Files.getAttribute(owner, "unix:ino"),
            RestoreMarker.readCreationTime(owner),
            identitySuffix);
  }

  /** Changes the file identity if a copy has been restored over the shard's files. */
  void markIfRestored() throws IOException {
    if (!getRestoreMarker().isCurrent()) {
      readOwner(getLogPath()).write();
    }
  }

  RestoreMarker getRestoreMarker() {
    return new RestoreMarker(getLogPath());
  }

  /**
   * Returns a test of whether the store's files were copied after a wall time in milliseconds.
   * RocksDB creates {@code IDENTITY} once, and {@code CURRENT} at each start, so call it before
   * that.
   */
  LongPredicate readCopyTimes() throws IOException {
    Path identity = getStorePath().resolve("IDENTITY");
    Path current = getStorePath().resolve("CURRENT");
    if (Files.notExists(identity) || Files.notExists(current)) {
      return _ -> false;
    }
    long identityMillis = RestoreMarker.readCreationTime(identity).toMillis();
    long currentMillis = RestoreMarker.readCreationTime(current).toMillis();
    long writeMillis = Files.getLastModifiedTime(current).toMillis();
    return millis -> identityMillis > millis || (writeMillis <= millis && currentMillis > millis);
  }

  boolean isEmpty() {
    return Files.notExists(getStorePath()) && Files.notExists(getLogPath());
  }

  /**
   * Returns false if the files can hold no write or vote, as after a crash during their creation.
   */
  boolean hasDataFiles() {
    try {
      return !listFiles(getLogPath(), "*.wal").isEmpty()
          || !listFiles(getStorePath(), "*.sst").isEmpty();
    } catch (IOException _) {
      // A damaged directory may hold any file.
      return true;
    }
  }

  /** See {@link UnreadableFileException#checkOpenable}. */
  void checkOpenable() {
    UnreadableFileException.checkOpenable(path);
  }

  /**
   * Throws if the damage that halted an earlier run remains. A file that can be read again loses
   * its marker.
   *
   * @throws StoreCorruptedException if a checksum has failed
   * @throws UnreadableFileException if a read still fails
   */
  void checkDamageMarkers() throws IOException {
    if (Files.exists(path.resolve(CORRUPTION_MARKER))) {
      throw new StoreCorruptedException("a checksum failed during an earlier run", null);
    }
    for (Path marker : listFiles(path, UNREADABLE_PREFIX + "*")) {
      String name = marker.getFileName().toString().substring(UNREADABLE_PREFIX.length());
      if (!Files.notExists(getStorePath().resolve(name))) {
        UnreadableBlocks.scanFile(getStorePath().resolve(name)).checkReadable();
      }
      Files.delete(marker);
    }
    deleteRepeatedHaltMarkers();
  }

  boolean hasInconsistentIndex() {
    return Files.exists(path.resolve(INDEX_MARKER));
  }

  boolean hasHaltedAgain() {
    return Files.exists(path.resolve(REPEATED_HALT_MARKER));
  }

  /** Returns the partitions whose rows have halted a run on the damaged store. */
  Set<Integer> listFailedPartitions() throws IOException {
    return listFiles(path, FAILED_PARTITION_PREFIX + "*").stream()
        .map(file -> file.getFileName().toString().substring(FAILED_PARTITION_PREFIX.length()))
        .map(Ints::tryParse)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  private void deleteRepeatedHaltMarkers() throws IOException {
    for (Path marker : listFiles(path, REPEATED_HALT_MARKER + "*")) {
      Files.delete(marker);
    }
  }

  /** Returns whether {@link #checkDamageMarkers} has left a marker. */
  boolean hasDamageMarker() throws IOException {
    return !listDamageMarkers().isEmpty();
  }

  private List<Path> listDamageMarkers() throws IOException {
    return listFiles(path, "{" + CORRUPTION_MARKER + "," + UNREADABLE_PREFIX + "*}");
  }

  /**
   * Reads the owner files.
   *
   * @throws StoreCorruptedException if the store and the log are no pair
   * @throws UnreadableFileException if a read fails
   */
  void checkFiles() throws IOException {
    checkOwner();
    IdentityFile storeOwner = readOwner(getStorePath());
    boolean isPair =
        storeOwner.isIntact() && storeOwner.lines().equals(readOwner(getLogPath()).lines());
    if (!isPair && !isEmpty()) {
      throw new StoreCorruptedException(
          "store/owner and log/owner are missing, damaged or differ", null);
    }
  }

  /** Reads the log's log files and end marks, and returns those with a failed read. */
  List<UnreadableBlocks> scanLogFiles() throws IOException {
    List<UnreadableBlocks> results = new ArrayList<>();
    for (Path file : listFiles(getLogPath(), "{*.wal,end0,end1}")) {
      results.add(UnreadableBlocks.scanFile(file));
    }
    return results.stream().filter(blocks -> !blocks.offsets().isEmpty()).toList();
  }

  /** Durably creates both directories if they are missing, and marks them as this shard's. */
  void writeOwner() throws IOException {
    List<String> lines = appendLine(ownerLines, "pair_id=" + UUID.randomUUID());
    new IdentityFile(getStorePath().resolve(OWNER_FILE), lines).write();
    new IdentityFile(getLogPath().resolve(OWNER_FILE), lines).write();
  }

  /** Tells the next start about the {@code error} that halts this run, if it concerns the files. */
  void recordFailure(Throwable error) throws IOException {
    boolean isIndexDamaged = error instanceof InconsistentIndexException;
    if (error instanceof StoreException e && e.isBadBlock() && hasDamageMarker()) {
      isIndexDamaged |= e.getTable() == StoreTable.POSTING_BLOCKS;
      Files.writeString(path.resolve(REPEATED_HALT_MARKER), "");
      if (e.getPartition() != null) {
        Files.writeString(path.resolve(FAILED_PARTITION_PREFIX + e.getPartition()), "");
      }
    }
    if (isIndexDamaged) {
      Files.writeString(path.resolve(INDEX_MARKER), "");
    }
    // The next start deletes the index's files, so a readable store proves nothing afterward.
    if (isIndexDamaged || error instanceof StoreCorruptedException) {
      Files.writeString(path.resolve(CORRUPTION_MARKER), "");
    } else if (error instanceof UnreadableFileException e && !e.getFileName().isEmpty()) {
      Files.writeString(path.resolve(UNREADABLE_PREFIX + e.getFileName()), "");
    }
  }

  /** Renames the store and the log together, and returns their new parent directory. */
  Path quarantine() throws IOException {
    return Files.move(path, createQuarantinePath(""), ATOMIC_MOVE);
  }

  /** Returns a new directory, with this shard's owner file, for {@link #replaceStore}. */
  Path createNextStorePath() throws IOException {
    finishStoreReplacement();
    Path next = path.resolve(NEXT_STORE);
    new IdentityFile(next.resolve(OWNER_FILE), readOwner(getStorePath()).lines()).write();
    return next;
  }

  /**
   * Quarantines the store with a copy of the log, and returns their new parent directory. The store
   * in {@link #createNextStorePath} continues the log, whose files keep their identity.
   */
  Path replaceStore() throws IOException {
    Path quarantine = createQuarantinePath("");
    try {
      Path logCopy = Files.createDirectories(quarantine.resolve("log"));
      for (Path file : listFiles(getLogPath(), "{*.wal,end0,end1," + OWNER_FILE + "}")) {
        FileSync.syncPath(Files.copy(file, logCopy.resolve(file.getFileName())));
      }
      FileSync.syncPath(logCopy);
      FileSync.syncPath(PrivateFiles.getDirectory(quarantine));
      Files.move(getStorePath(), quarantine.resolve("store"), ATOMIC_MOVE);
    } catch (IOException e) {
      deleteTree(quarantine);
      finishStoreReplacement();
      throw e;
    }
    FileSync.syncPath(quarantine);
    finishStoreReplacement();
    return quarantine;
  }

  /** Completes a {@link #replaceStore} that has moved the old store, and undoes any other. */
  void finishStoreReplacement() throws IOException {
    Path next = path.resolve(NEXT_STORE);
    if (Files.exists(next) && Files.notExists(getStorePath())) {
      for (Path marker : listDamageMarkers()) {
        Files.delete(marker);
      }
      Files.deleteIfExists(path.resolve(INDEX_MARKER));
      deleteRepeatedHaltMarkers();
      Files.move(next, getStorePath(), ATOMIC_MOVE);
      FileSync.syncPath(path);
    }
    deleteTree(next);
  }

  private static void deleteTree(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /**
   * Replaces a file by a copy with zeros for {@code blocks}, and returns the original's new path.
   */
  Path replaceFile(UnreadableBlocks blocks) throws IOException {
    Path file = blocks.file();
    // A crash must leave no record in the shard's directory that a purge would miss.
    Path copy = createQuarantinePath("-copy");
    try {
      blocks.copyWithZeros(copy);
      Path original = Files.createLink(createQuarantinePath("-" + file.getFileName()), file);
      Files.move(copy, file, ATOMIC_MOVE);
      FileSync.syncPath(PrivateFiles.getDirectory(file));
      return original;
    } finally {
      Files.deleteIfExists(copy);
    }
  }

  /** Returns the result of a {@link #quarantine} of this shard, or null if {@code name} is none. */
  @Nullable ShardDirectory findQuarantined(String name) {
    var other = new ShardDirectory(path.resolveSibling(name), ownerLines, identitySuffix);
    return name.startsWith(getQuarantinePrefix()) && Files.isDirectory(other.getStorePath())
        ? other
        : null;
  }

  private String getQuarantinePrefix() {
    return "corrupt-" + path.getFileName() + "-";
  }

  private Path createQuarantinePath(String suffix) {
    return path.resolveSibling(getQuarantinePrefix() + System.currentTimeMillis() + suffix);
  }

  private static List<Path> listFiles(Path directory, String glob) throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    try (var files = Files.newDirectoryStream(directory, glob)) {
      return ImmutableList.sortedCopyOf(files);
    }
  }

  private static IdentityFile readOwner(Path directory) throws IOException {
    return IdentityFile.read(directory.resolve(OWNER_FILE));
  }

  private static List<String> appendLine(List<String> lines, String line) {
    return Stream.concat(lines.stream(), Stream.of(line)).toList();
  }
}

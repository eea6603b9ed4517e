package io.curie.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.curie.storage.wal.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.LongPredicate;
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

  private final Path path;
  private final List<String> ownerLines;

  ShardDirectory(Path dataDirectory, List<String> nodeIdentity, int shard) {
    path = dataDirectory.resolve("shard" + shard);
    ownerLines = appendLine(nodeIdentity, "shard=" + shard);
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
    return "machine_id=%s inode=%s created=%s"
        .formatted(
            machineId,
            Files.getAttribute(owner, "unix:ino"),
            RestoreMarker.readCreationTime(owner));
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

  /** Returns why the files must not be used, or null if no damage is known. */
  @Nullable String findDamage() throws IOException {
    if (Files.exists(path.resolve(CORRUPTION_MARKER))) {
      return "a checksum failed during the previous run";
    }
    IdentityFile storeOwner = readOwner(getStorePath());
    boolean isPair =
        storeOwner.isIntact() && storeOwner.lines().equals(readOwner(getLogPath()).lines());
    return isEmpty() || isPair ? null : "store/owner and log/owner are missing, damaged or differ";
  }

  /** Durably creates both directories if they are missing, and marks them as this shard's. */
  void writeOwner() throws IOException {
    List<String> lines = appendLine(ownerLines, "pair_id=" + UUID.randomUUID());
    new IdentityFile(getStorePath().resolve(OWNER_FILE), lines).write();
    new IdentityFile(getLogPath().resolve(OWNER_FILE), lines).write();
  }

  /** Adds the files that format version 1 lacks. It is safe to repeat after a crash. */
  void upgradeFromVersion1() throws IOException {
    if (Files.exists(getStorePath().resolve("CURRENT")) && Files.exists(getLogPath())) {
      FileDisk.addEndMark(getLogPath());
      writeOwner();
    }
  }

  void markCorrupt() throws IOException {
    Files.writeString(path.resolve(CORRUPTION_MARKER), "");
  }

  /** Renames the store and the log together, and returns their new parent directory. */
  Path quarantine() throws IOException {
    String name = "corrupt-" + path.getFileName() + "-" + System.currentTimeMillis();
    return Files.move(path, path.resolveSibling(name), ATOMIC_MOVE);
  }

  private static IdentityFile readOwner(Path directory) throws IOException {
    return IdentityFile.read(directory.resolve(OWNER_FILE));
  }

  private static List<String> appendLine(List<String> lines, String line) {
    return Stream.concat(lines.stream(), Stream.of(line)).toList();
  }
}

package io.curie.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.curie.shard.catalog.Credential;
import io.curie.storage.FileSync;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/**
 * A node's locked directory:
 *
 * <pre>
 * lock
 * identity              the format version, and whose data this is
 * reserve               see {@link DiskReserve}
 * shardN/{store,log}/
 * shardN/corrupt        marks a shard whose store failed a checksum while it ran
 * corrupt-shardN-TIME/  kept for the operator, since it may hold the last copy of a write
 * audit/
 * </pre>
 */
final class DataDirectory implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;
  private static final String CORRUPTION_MARKER = "corrupt";

  private final Path root;
  private final FileChannel lockFile;

  private DataDirectory(Path root, FileChannel lockFile) {
    this.root = root;
    this.lockFile = lockFile;
  }

  /** Creates or opens the directory, and checks that it belongs to the configured node. */
  static DataDirectory open(NodeConfig config) {
    Path root = config.dataDirectory();
    try {
      PrivateFiles.createDirectories(root);
      var directory =
          new DataDirectory(root, FileChannel.open(root.resolve("lock"), CREATE, WRITE));
      try {
        directory.acquireLock();
        directory.checkIdentity(describeIdentity(config));
      } catch (IOException | RuntimeException e) {
        directory.close();
        throw e;
      }
      return directory;
    } catch (IOException e) {
      throw new ConfigurationException("data_directory: " + root + " is not usable: " + e, e);
    }
  }

  private void acquireLock() throws IOException {
    try {
      if (lockFile.tryLock() == null) {
        throw new ConfigurationException("data_directory: another process is using " + root);
      }
    } catch (OverlappingFileLockException e) {
      throw new ConfigurationException("data_directory: this process is already using " + root, e);
    }
  }

  private static List<String> describeIdentity(NodeConfig config) {
    String secretHash = Credential.hashToken(HexFormat.of().formatHex(config.cluster().secret()));
    return List.of(
        "format_version=" + FORMAT_VERSION,
        "cluster.secret.fingerprint=" + secretHash.substring(0, 16),
        "cluster.partition_count=" + config.cluster().partitionCount(),
        "cluster.shard_count=" + config.cluster().shardCount(),
        "site.index=" + config.site(),
        "node.id=" + config.node().id());
  }

  private void checkIdentity(List<String> expectedLines) throws IOException {
    Path file = root.resolve("identity");
    if (!Files.exists(file)) {
      PrivateFiles.write(file, String.join("\n", expectedLines) + "\n");
      FileSync.syncPath(PrivateFiles.getDirectory(root));
    }
    List<String> actualLines = Files.readAllLines(file);
    for (int i = 0; i < expectedLines.size(); i++) {
      String actual = i < actualLines.size() ? actualLines.get(i) : "nothing";
      if (!actual.equals(expectedLines.get(i))) {
        throw new ConfigurationException(
            "data_directory: %s has %s, but this node has %s"
                .formatted(file, actual, expectedLines.get(i)));
      }
    }
  }

  Path createAuditDirectory() throws IOException {
    return PrivateFiles.createDirectories(root.resolve("audit"));
  }

  Path createShardDirectory(int shard) throws IOException {
    Path directory = PrivateFiles.createDirectories(getShardDirectory(shard));
    FileSync.syncPath(root);
    return directory;
  }

  void markCorrupt(int shard) throws IOException {
    Files.writeString(getShardDirectory(shard).resolve(CORRUPTION_MARKER), "");
  }

  boolean isMarkedCorrupt(int shard) {
    return Files.exists(getShardDirectory(shard).resolve(CORRUPTION_MARKER));
  }

  /** Renames a shard's store and log together, and returns their new directory. */
  Path quarantineShard(int shard) throws IOException {
    Path target = root.resolve("corrupt-shard" + shard + "-" + System.currentTimeMillis());
    return Files.move(getShardDirectory(shard), target, ATOMIC_MOVE);
  }

  private Path getShardDirectory(int shard) {
    return root.resolve("shard" + shard);
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }
}

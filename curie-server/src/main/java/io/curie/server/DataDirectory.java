package io.curie.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import io.curie.protocol.FormatVersion;
import io.curie.server.migration.Version1Directory;
import io.curie.shard.catalog.BootstrapSetting;
import io.curie.shard.catalog.Credential;
import io.curie.storage.FileSync;
import io.curie.storage.UnreadableFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's locked directory:
 *
 * <pre>
 * lock
 * identity              the format version, and whose data this is
 * bootstrap-token-disabled  exists once the node has started without the bootstrap token
 * bootstrap-token-was-disabled  likewise, but stays when the operator deletes the former
 * disk-not-restored     see {@link DiskConfirmation}
 * reserve               see {@link DiskReserve}
 * shardN/               see {@link ShardDirectory}
 * corrupt-shardN-TIME/  kept for the operator, since it may hold the last copy of a write
 * audit/
 * audit-journal-*       the newest audit events
 * </pre>
 */
final class DataDirectory implements AutoCloseable {
  private static final int FORMAT_VERSION = FormatVersion.CURRENT;
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  private final Path root;
  private final FileChannel lockFile;
  private final List<String> nodeIdentity;
  private final List<ShardDirectory> shards;
  private @Nullable DiskReserve reserve;
  private BootstrapSetting bootstrapSetting = BootstrapSetting.DISABLED;

  private DataDirectory(NodeConfig config, FileChannel lockFile) {
    this.lockFile = lockFile;
    root = config.dataDirectory();
    nodeIdentity = describeIdentity(config);
    String identitySuffix =
        config.startUnconfirmed().readIdentitySuffix(StartUnconfirmed.BOOT_ID_FILE);
    shards =
        IntStream.range(0, config.cluster().shardCount())
            .mapToObj(shard -> new ShardDirectory(root, nodeIdentity, shard, identitySuffix))
            .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Creates or opens the directory, and checks that it belongs to the configured node. */
  static DataDirectory open(NodeConfig config) {
    Path root = config.dataDirectory();
    try {
      PrivateFiles.createDirectories(root);
      var directory =
          new DataDirectory(config, FileChannel.open(root.resolve("lock"), CREATE, WRITE));
      try {
        directory.acquireLock();
        // An upgrade writes files, so it needs the space for a start too.
        directory.reserve = new DiskReserve(root);
        directory.checkIdentity();
        directory.checkBootstrapToken(config.adminTokenSha256() != null);
      } catch (IOException | RuntimeException e) {
        directory.close();
        throw e;
      }
      return directory;
    } catch (IOException e) {
      String message = "data_directory: " + root + " is not usable: " + e;
      // A supervisor repeats no start that failed for its configuration, but a disk may recover.
      throw e instanceof AccessDeniedException || !Files.isDirectory(root)
          ? new ConfigurationException(message, e)
          : new UncheckedIOException(message, e);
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
    String secretHash =
        Credential.hashToken(HexFormat.of().formatHex(config.cluster().secrets().founding()));
    return List.of(
        "cluster.secret.fingerprint=" + secretHash.substring(0, 16),
        "cluster.partition_count=" + config.cluster().partitionCount(),
        "cluster.shard_count=" + config.cluster().shardCount(),
        "site.index=" + config.site(),
        "node.id=" + config.node().id());
  }

  private void checkIdentity() throws IOException {
    IdentityFile identity = readIdentity();
    int storedVersion =
        IntStream.range(1, FORMAT_VERSION)
            .filter(version -> identity.lines().contains("format_version=" + version))
            .findAny()
            .orElse(FORMAT_VERSION);
    identity.checkOwner(listIdentityLines(storedVersion));
    for (ShardDirectory shard : shards) {
      try {
        shard.checkOwner();
      } catch (UnreadableFileException _) {
        // ShardOpener repeats the check.
      }
      if (storedVersion == 1
          && Version1Directory.upgradeShard(shard.getStorePath(), shard.getLogPath())) {
        shard.writeOwner();
      }
    }
    if (!identity.isIntact() && !shards.stream().allMatch(ShardDirectory::isEmpty)) {
      LOG.warn("{} is missing or damaged, and is written again", identity.path());
    }
    if (storedVersion < FORMAT_VERSION || !identity.isIntact()) {
      new IdentityFile(identity.path(), listIdentityLines(FORMAT_VERSION)).write();
      FileSync.syncPath(PrivateFiles.getDirectory(root));
    }
  }

  /** A file that stays unreadable counts as damaged. The owner files hold the same identity. */
  private IdentityFile readIdentity() throws IOException {
    Path file = root.resolve("identity");
    long deadlineNanos = System.nanoTime() + ShardOpener.RETRY_TIMEOUT.toNanos();
    do {
      try {
        return IdentityFile.read(file);
      } catch (UnreadableFileException _) {
        Uninterruptibles.sleepUninterruptibly(ShardOpener.RETRY_INTERVAL);
      }
    } while (System.nanoTime() - deadlineNanos < 0);
    return new IdentityFile(file, List.of());
  }

  /** Keeps a configuration that is copied to the node from enabling a disabled token again. */
  private void checkBootstrapToken(boolean isEnabled) throws IOException {
    Path marker = root.resolve("bootstrap-token-disabled");
    boolean wasDisabled = Files.exists(marker);
    if (isEnabled && wasDisabled) {
      throw new ConfigurationException(
          "admin_token_sha256: the bootstrap token was disabled on this node; remove the setting, also in the cluster's directory, or enable the token again by deleting "
              + marker);
    }
    // An empty or restored directory lacks the marker too, but also this file.
    Path pastMarker = root.resolve("bootstrap-token-was-disabled");
    if (isEnabled) {
      bootstrapSetting =
          Files.exists(pastMarker) ? BootstrapSetting.REENABLED : BootstrapSetting.CONFIGURED;
      return;
    }
    for (Path file : List.of(marker, pastMarker)) {
      if (!Files.exists(file)) {
        Files.createFile(file);
        FileSync.syncPath(root);
      }
    }
  }

  BootstrapSetting getBootstrapSetting() {
    return bootstrapSetting;
  }

  private List<String> listIdentityLines(int version) {
    return Stream.concat(Stream.of("format_version=" + version), nodeIdentity.stream()).toList();
  }

  Path createAuditDirectory() throws IOException {
    return PrivateFiles.createDirectories(root.resolve("audit"));
  }

  Path getAuditJournalPrefix() {
    return root.resolve("audit-journal");
  }

  ShardDirectory getShard(int shard) {
    return shards.get(shard);
  }

  /** Makes {@link #getShard} return the quarantined directory {@code name} for its shard. */
  void selectQuarantined(String name) throws IOException {
    for (int index = 0; index < shards.size(); index++) {
      ShardDirectory quarantined = shards.get(index).findQuarantined(name);
      if (quarantined != null) {
        try {
          quarantined.checkOwner();
        } catch (UnreadableFileException _) {
          // That may be the reason for the quarantine.
        }
        quarantined.writeOwner();
        shards.set(index, quarantined);
        return;
      }
    }
    throw new ConfigurationException(
        "--salvage: %s must name a directory corrupt-shardN-TIME in %s, at most one per shard"
            .formatted(name, root));
  }

  @Override
  public void close() throws IOException {
    if (reserve != null) {
      reserve.close();
    }
    lockFile.close();
  }
}

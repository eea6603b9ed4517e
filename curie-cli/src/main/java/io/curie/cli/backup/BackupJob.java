package io.curie.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Stopwatch;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.Json;
import io.curie.cli.backup.Manifest.PartitionFile;
import io.curie.cli.transfer.Progress;
import io.curie.server.PrivateFiles;
import io.curie.support.FileTrees;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that an unfinished backup needs, which several processes can write together. Each
 * locks a partition's claim file while it writes the partition, and then stores its {@link
 * PartitionFile} there. So an unlocked claim without one is free, also after a crash.
 *
 * <p>The holder of a claim writes into the job's directory, and only the creator into the backup's.
 * So the creator can replace a suspended process, which changes nothing when it resumes.
 *
 * @param parent the id of the parent backup, or null
 */
record BackupJob(
    String id, long pinId, int partitionCount, @Nullable String parent, boolean allowsSparse) {
  private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(200);

  /** Returns the job of the latest backup that is being written to {@code directory}, or null. */
  static @Nullable BackupJob findLatest(BackupDirectory directory) throws IOException {
    for (String id : directory.listIncompleteIds().reversed()) {
      Path file = getJobFile(directory, id);
      if (Files.exists(file) && UnfinishedBackup.hasWriter(directory, id)) {
        return Json.readFile(file, BackupJob.class);
      }
    }
    return null;
  }

  /**
   * Offers the partitions to other processes, writes those that none takes, and returns all.
   *
   * @param assistantTimeout how long it then waits for the others, before it writes theirs too
   */
  List<PartitionFile> runToCompletion(
      ApiClient site, BackupDirectory directory, Progress progress, Duration assistantTimeout)
      throws IOException {
    Path jobFile = getJobFile(directory, id);
    PrivateFiles.createDirectories(PrivateFiles.getDirectory(jobFile));
    for (int partition = 0; partition < partitionCount; partition++) {
      Files.createFile(getClaimFile(directory, partition));
    }
    PrivateFiles.write(jobFile, Json.toTree(this).toString());
    SortedMap<Integer, PartitionFile> files = new ConcurrentSkipListMap<>();
    writeFreePartitions(site, directory, progress, files);
    Stopwatch waitTime = Stopwatch.createStarted();
    while (files.size() < partitionCount && waitTime.elapsed().compareTo(assistantTimeout) < 0) {
      Polling.sleep(LOCK_POLL_INTERVAL);
      writeFreePartitions(site, directory, progress, files);
    }
    for (int partition : files.keySet()) {
      Files.move(getRowFile(directory, partition), directory.getPartitionFile(id, partition));
    }
    List<Manifest> ancestors = readAncestors(directory);
    var writer =
        new PartitionWriter(site, partition -> directory.getPartitionFile(id, partition), _ -> {});
    Parallel.runForRange(
        partitionCount,
        BackupDirectory.THREAD_COUNT,
        partition -> {
          if (!files.containsKey(partition)) {
            files.put(partition, writer.writeBackup(partition, pinId, ancestors, allowsSparse));
          }
        });
    deleteFiles(directory, id);
    return List.copyOf(files.values());
  }

  /** Deletes the job of the backup {@code id}, if any, even while assistants create files. */
  static void deleteFiles(BackupDirectory directory, String id) throws IOException {
    Path jobDirectory = PrivateFiles.getDirectory(getJobFile(directory, id));
    if (Files.exists(jobDirectory)) {
      FileTrees.deleteTree(Files.move(jobDirectory, jobDirectory.resolveSibling("ended-job")));
    }
  }

  /** Adds to {@code files} each partition that no other process is writing. */
  void writeFreePartitions(
      ApiClient site,
      BackupDirectory directory,
      Progress progress,
      Map<Integer, PartitionFile> files)
      throws IOException {
    List<Manifest> ancestors = readAncestors(directory);
    var passedCount = new AtomicInteger();
    var writer =
        new PartitionWriter(
            site,
            partition -> getRowFile(directory, partition),
            rowCount -> progress.addRows(rowCount, (double) passedCount.get() / partitionCount));
    Parallel.runForRange(
        partitionCount,
        BackupDirectory.THREAD_COUNT,
        partition -> {
          if (!files.containsKey(partition)) {
            try (FileChannel claim =
                FileChannel.open(getClaimFile(directory, partition), READ, WRITE)) {
              if (tryLock(claim)) {
                PartitionFile file = readResult(claim);
                if (file == null) {
                  file = writer.writeBackup(partition, pinId, ancestors, allowsSparse);
                  Channels.newOutputStream(claim.truncate(0))
                      .write(Json.toTree(file).toString().getBytes(UTF_8));
                }
                files.put(partition, file);
              }
            }
          }
          passedCount.incrementAndGet();
        });
  }

  /** Returns whether the creator has all partitions, and has ended this job. */
  boolean hasEnded(BackupDirectory directory) {
    return Files.exists(directory.getPartitionFile(id, 0))
        && !Files.exists(getJobFile(directory, id));
  }

  private List<Manifest> readAncestors(BackupDirectory directory) throws IOException {
    return parent == null ? List.of() : directory.readChain(directory.readManifest(parent));
  }

  private Path getRowFile(BackupDirectory directory, int partition) {
    return getJobFile(directory, id).resolveSibling("rows-" + partition + ".zst");
  }

  private static boolean tryLock(FileChannel claim) throws IOException {
    try {
      return claim.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /** Returns null if the claim is empty, or a crash has cut it short. */
  private static @Nullable PartitionFile readResult(FileChannel claim) throws IOException {
    byte[] content = Channels.newInputStream(claim).readAllBytes();
    return content.length > 0 && content[content.length - 1] == '}'
        ? Json.read(new ByteArrayInputStream(content), PartitionFile.class)
        : null;
  }

  private static Path getJobFile(BackupDirectory directory, String id) {
    return directory.root().resolve(id, "job", "job.json");
  }

  private Path getClaimFile(BackupDirectory directory, int partition) {
    return getJobFile(directory, id).resolveSibling("partition-" + partition + ".json");
  }
}

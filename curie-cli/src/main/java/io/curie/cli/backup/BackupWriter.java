package io.curie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.backup.Manifest.PartitionFile;
import io.curie.cli.transfer.Progress;
import io.curie.control.api.AdminArguments;
import io.curie.crdt.VersionVector;
import io.curie.protocol.AdminOperation;
import io.curie.server.PrivateFiles;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies a site's state at the end of one epoch into a directory, while the site serves. */
public record BackupWriter(
    ApiClient site, BackupDirectory directory, Consumer<String> warnings, Progress progress) {
  /** Bounds the files that a restore reads at once, and the backups that one damaged file ruins. */
  private static final int MAX_CHAIN_LENGTH = 32;

  /** What a backup holds. */
  public enum Mode {
    /** The changes since the latest backup in the directory, if that is a usable parent. */
    INCREMENTAL,
    /** Like {@link #INCREMENTAL}, but it reads every record, and so also omits pruned floors. */
    INCREMENTAL_BY_SCAN,
    FULL
  }

  public BackupWriter(ApiClient site, BackupDirectory directory, Consumer<String> warnings) {
    this(site, directory, warnings, Progress.createSilent());
  }

  /** Writes partitions of the backup that another process is creating, until none is free. */
  public void assistBackup(Duration startTimeout) throws IOException {
    Polling.waitUntil(
        "a backup is being created in " + directory.root(),
        startTimeout,
        () -> Files.isDirectory(directory.root()) && BackupJob.findLatest(directory) != null);
    BackupJob job = BackupJob.findLatest(directory);
    if (job == null) {
      return;
    }
    try {
      job.writeFreePartitions(site, directory, progress, new ConcurrentSkipListMap<>());
    } catch (NoSuchFileException e) {
      // The creator deletes the claims once all partitions are written.
      Polling.waitUntil(
          "the backup completes without " + e.getFile(),
          startTimeout,
          () -> directory.hasManifest(job.id()));
    }
  }

  /** Creates a backup. A failure leaves no files. */
  public Manifest createBackup(Mode mode) throws IOException {
    PrivateFiles.createDirectories(directory.root());
    Map<String, Long> arguments =
        Map.of("request_id", ThreadLocalRandom.current().nextLong(1, 1L << 62));
    try (Closeable _ = () -> releasePin(arguments);
        var lease = new Lease(site, ApiRequest.administer(AdminOperation.BACKUP_PIN, arguments))) {
      JsonNode pin = lease.awaitStateOtherThan("waiting");
      if (pin.path("is_rolled_back").asBoolean()) {
        throw new IOException("the site was rolled back; see `curie site salvage`");
      }
      return writeDirectory(pin, id -> writeBackup(id, pin, mode));
    }
  }

  /**
   * Stops the site, and saves each partition that some node still holds; see {@link
   * Manifest#salvage}. Emptied nodes may have founded another incarnation beside the surviving
   * ones, so each of {@code nodes} is asked, and each incarnation gets a salvage.
   */
  public static List<Manifest> createSalvages(
      List<ApiClient> nodes, BackupDirectory directory, Consumer<String> warnings)
      throws IOException {
    record Gateway(ApiClient client, long layoutVersion) {}
    Map<Integer, Gateway> gatewaysByActor = new ConcurrentSkipListMap<>();
    Queue<ApiException> failures = new ConcurrentLinkedQueue<>();
    Parallel.runForEachIndex(
        nodes,
        index -> {
          try {
            JsonNode node =
                nodes
                    .get(index)
                    .send(ApiRequest.administer(AdminOperation.SALVAGE_IDENTIFY, Map.of()));
            // A node that was down may not know the nodes that were added since.
            gatewaysByActor.merge(
                node.path("actor").asInt(),
                new Gateway(nodes.get(index), node.path("layout_version").asLong()),
                BinaryOperator.maxBy(Comparator.comparingLong(Gateway::layoutVersion)));
          } catch (ApiException e) {
            if (e.getStatus() != ApiException.UNREACHABLE && !e.isTransient()) {
              throw e;
            }
            failures.add(e);
          }
        });
    if (gatewaysByActor.isEmpty()) {
      throw failures.element();
    }
    failures.forEach(failure -> warnings.accept("Skipping a node: " + failure.getMessage()));
    List<Manifest> salvages = new ArrayList<>();
    for (Gateway gateway : gatewaysByActor.values()) {
      salvages.addAll(new BackupWriter(gateway.client(), directory, warnings).createSalvage());
    }
    return salvages;
  }

  /**
   * Stops the incarnation that answers {@link #site}, and saves each branch that its nodes hold.
   */
  public List<Manifest> createSalvage() throws IOException {
    PrivateFiles.createDirectories(directory.root());
    JsonNode stop = site.send(ApiRequest.administer(AdminOperation.SALVAGE_STOP, Map.of()));
    if (!stop.path("silent_nodes").isEmpty()) {
      warnings.accept(
          "The nodes %s did not answer. If their disks are intact, start them and repeat this."
              .formatted(stop.path("silent_nodes")));
    }
    List<Manifest> salvages = new ArrayList<>();
    for (JsonNode detachedNodes : stop.path("detached_nodes")) {
      // It precedes the salvages, so that no command selects it as the latest.
      var estimate = new Manifest.Salvage(stop.path("actor").asInt(), null, /* isEstimate= */ true);
      salvages.add(writeDirectory(stop, id -> writeSalvage(id, stop, detachedNodes, estimate)));
    }
    for (JsonNode branch : Iterables.concat(List.of(stop), stop.path("other_branches"))) {
      if (!branch.path("damaged_nodes").isEmpty()) {
        warnings.accept(
            "The nodes %s have lost data, and no other has more of their partitions. The salvage may lack their last writes."
                .formatted(branch.path("damaged_nodes")));
      }
      var salvage =
          new Manifest.Salvage(
              stop.path("actor").asInt(),
              branch.path("committed_sequences").valueStream().map(JsonNode::asLong).toList(),
              /* isEstimate= */ false);
      salvages.add(
          writeDirectory(stop, id -> writeSalvage(id, stop, branch.path("source_nodes"), salvage)));
    }
    return salvages;
  }

  @FunctionalInterface
  private interface ContentWriter {
    Manifest write(String id) throws IOException;
  }

  private Manifest writeDirectory(JsonNode source, ContentWriter writer) throws IOException {
    UnfinishedBackup.deleteAbandoned(directory);
    String id = directory.createId(Instant.now(), source.path("site").asText());
    try (var backup = new UnfinishedBackup(directory, id)) {
      Manifest manifest = writer.write(id);
      backup.complete(manifest);
      return manifest;
    }
  }

  private Manifest writeBackup(String id, JsonNode pin, Mode mode) throws IOException {
    Manifest parent = mode == Mode.FULL ? null : findParent(id, pin);
    int partitionCount = pin.path("partition_count").asInt();
    String parentId = parent == null ? null : parent.id();
    List<PartitionFile> files =
        new BackupJob(
                id, pin.path("id").asLong(), partitionCount, parentId, mode == Mode.INCREMENTAL)
            .runToCompletion(site, directory, progress);
    return createManifest(id, parentId, pin, null, partitionCount, files);
  }

  private Manifest writeSalvage(
      String id, JsonNode stop, JsonNode sourceNodes, Manifest.Salvage salvage) throws IOException {
    var writer = new PartitionWriter(site, directory, id, _ -> {});
    Map<Integer, PartitionFile> files = new ConcurrentSkipListMap<>();
    Parallel.runForRange(
        sourceNodes.size(),
        BackupDirectory.THREAD_COUNT,
        partition -> {
          int node = sourceNodes.path(partition).asInt();
          if (node >= 0) {
            ApiRequest request =
                ApiRequest.administer(
                        AdminOperation.SALVAGE_READ, Map.of("node", node, "partition", partition))
                    .withParameter("detached", salvage.isEstimate() ? true : null);
            files.put(partition, writer.writeSalvage(partition, request));
          }
        });
    Manifest manifest =
        createManifest(id, null, stop, salvage, sourceNodes.size(), List.copyOf(files.values()));
    // The operator wipes the site next.
    directory.verifyBackup(manifest);
    return manifest;
  }

  private static Manifest createManifest(
      String id,
      @Nullable String parent,
      JsonNode source,
      Manifest.@Nullable Salvage salvage,
      int partitionCount,
      List<PartitionFile> files) {
    return new Manifest(
        Manifest.FORMAT_VERSION,
        id,
        parent,
        source.path("site").asText(),
        source.path("cluster").asText(),
        source.path("vector").asText(),
        salvage,
        partitionCount,
        files,
        salvage == null ? source.path("actor").asInt() : null,
        salvage == null
            ? source.path("closed_actors").valueStream().map(JsonNode::asInt).toList()
            : null,
        salvage == null ? source.path("terms").textValue() : null);
  }

  /** Returns the latest backup, or null if it cannot be a parent. */
  private @Nullable Manifest findParent(String id, JsonNode pin) throws IOException {
    // The unfinished backup may be full, and an expiry deletes all that precedes a full one.
    if (UnfinishedBackup.hasEarlierWriter(directory, id) || directory.listIds().isEmpty()) {
      return null;
    }
    try {
      Manifest latest = directory.readManifest(null);
      List<Manifest> chain = directory.readChain(latest);
      // Another backup may get the name of a renamed one.
      if (!canBeParent(latest, pin)
          || directory.isRenamed(latest.id())
          || chain.size() >= MAX_CHAIN_LENGTH) {
        return null;
      }
      return BackupComparison.read(site, directory, latest).compareBranches()
              == BackupComparison.Relation.CONTAINED
          ? latest
          : null;
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      warnings.accept("The latest backup cannot be restored, so this one is full: " + e);
      return null;
    }
  }

  /** A parent may come from any site, but must hold nothing that the pinned state has not seen. */
  private static boolean canBeParent(Manifest manifest, JsonNode pin) {
    VersionVector vector =
        VersionVector.decode(AdminArguments.openEncoded(pin.path("vector").asText()));
    return manifest.salvage() == null
        && manifest.cluster().equals(pin.path("cluster").asText())
        && vector.covers(manifest.decodeVector());
  }

  private void releasePin(Map<String, Long> arguments) {
    boolean wasInterrupted = Thread.interrupted();
    try {
      site.send(ApiRequest.administer(AdminOperation.BACKUP_UNPIN, arguments));
    } catch (IOException e) {
      warnings.accept("The site keeps the backup's pin for up to 60 s: " + e.getMessage());
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}

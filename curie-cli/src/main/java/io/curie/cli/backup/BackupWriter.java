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
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies a site's state at the end of one epoch into a directory, while the site serves. */
public record BackupWriter(
    ApiClient site,
    BackupDirectory directory,
    Consumer<String> warnings,
    Progress progress,
    Duration assistantTimeout) {
  /** Bounds the time for which a suspended assistant keeps the site's pin. */
  private static final Duration ASSISTANT_TIMEOUT = Duration.ofSeconds(30);

  /** Bounds the files that a restore reads at once, and the backups that one damaged file ruins. */
  private static final int MAX_CHAIN_LENGTH = 32;

  /** A replica loses its pinned state in a restart, and a follower also if its memory is short. */
  private static final int MAX_ATTEMPT_COUNT = 3;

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

  public BackupWriter(
      ApiClient site, BackupDirectory directory, Consumer<String> warnings, Progress progress) {
    this(site, directory, warnings, progress, ASSISTANT_TIMEOUT);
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
          () -> job.hasEnded(directory));
    }
  }

  /** Reports an incremental backup that is refused, possibly because of an ancestor. */
  private static final class InvalidChainException extends IOException {
    private static final long serialVersionUID = 1;

    InvalidChainException(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** Reports that no replica has served a partition at the pin. A new pin needs no old state. */
  private static final class UnreadablePinException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadablePinException(ApiException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** Creates a backup that passes {@link BackupValidator}. A failure leaves no files. */
  public Manifest createBackup(Mode mode) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return createAtOnePin(mode);
      } catch (UnreadablePinException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        warnings.accept("The backup starts again: " + e.getMessage());
      }
    }
  }

  private Manifest createAtOnePin(Mode mode) throws IOException {
    PrivateFiles.createDirectories(directory.root());
    try (var pin = new Pin()) {
      JsonNode state = pin.lease.awaitStateOtherThan("waiting");
      if (state.path("is_rolled_back").asBoolean()) {
        throw new IOException("the site was rolled back; see `curie site salvage`");
      }
      return writeDirectory(
          state,
          id -> {
            Manifest manifest = writeBackup(id, state, mode);
            // The site does not keep overwritten data during the validation.
            pin.release();
            return manifest;
          });
    } catch (InvalidChainException e) {
      warnings.accept(
          "An incremental backup cannot be restored, so this one is full: " + e.getMessage());
      return createAtOnePin(Mode.FULL);
    }
  }

  /** Keeps the site's state for one backup, until it is released or closed. */
  private final class Pin implements AutoCloseable {
    private final Map<String, Long> arguments =
        Map.of("request_id", ThreadLocalRandom.current().nextLong(1, 1L << 62));
    private final Lease lease =
        new Lease(site, ApiRequest.administer(AdminOperation.BACKUP_PIN, arguments));
    private boolean isReleased;

    void release() {
      if (!isReleased) {
        isReleased = true;
        lease.close();
        releasePin(arguments);
      }
    }

    @Override
    public void close() {
      release();
    }
  }

  /**
   * The salvages of a site.
   *
   * @param losses names what they may lack: {@code node-ID}, {@code unreachable-nodes}, {@code
   *     partitions} or {@code log-entries}
   */
  public record Salvages(List<Manifest> manifests, SortedSet<String> losses) {}

  /**
   * Stops the site, and saves each partition that some node still holds; see {@link
   * Manifest#salvage}. Emptied nodes may have founded another incarnation beside the surviving
   * ones, so each of {@code nodes} is asked, and each incarnation gets a salvage.
   */
  public static Salvages createSalvages(
      List<ApiClient> nodes, BackupDirectory directory, Consumer<String> warnings)
      throws IOException {
    record Gateway(ApiClient client, long layoutVersion) {}
    Map<Integer, Gateway> gatewaysByActor = new ConcurrentSkipListMap<>();
    Map<Integer, Integer> actorsByNode = new ConcurrentSkipListMap<>();
    Queue<ApiException> failures = new ConcurrentLinkedQueue<>();
    Set<String> unlistedEndpoints = ConcurrentHashMap.newKeySet();
    Parallel.runForEachIndex(
        nodes,
        index -> {
          try {
            JsonNode node =
                nodes
                    .get(index)
                    .send(ApiRequest.administer(AdminOperation.SALVAGE_IDENTIFY, Map.of()));
            // The pages of such a node cannot be read, so the salvage must not stop its site.
            if (!node.has("node")) {
              throw new IOException(
                  "a node runs a release before 0.3.1; salvage its site with the curie command of that release");
            }
            actorsByNode.put(node.path("node").asInt(), node.path("actor").asInt());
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
            unlistedEndpoints.add(nodes.get(index).getFirstEndpoint());
          }
        });
    if (gatewaysByActor.isEmpty()) {
      throw failures.element();
    }
    failures.forEach(failure -> warnings.accept("Skipping a node: " + failure.getMessage()));
    var salvages = new Salvages(new ArrayList<>(), new TreeSet<>());
    Set<Integer> silentNodes = new TreeSet<>();
    for (Gateway gateway : gatewaysByActor.values()) {
      JsonNode stop =
          gateway.client().send(ApiRequest.administer(AdminOperation.SALVAGE_STOP, Map.of()));
      int actor = stop.path("actor").asInt();
      stop.path("silent_nodes")
          .valueStream()
          .map(JsonNode::asInt)
          // A node of another incarnation is saved with that one.
          .filter(node -> actorsByNode.getOrDefault(node, actor) == actor)
          .forEach(silentNodes::add);
      stop.path("silent_endpoints").forEach(each -> unlistedEndpoints.remove(each.asText()));
      new BackupWriter(gateway.client(), directory, warnings).addSalvages(stop, salvages);
    }
    if (!silentNodes.isEmpty()) {
      warnings.accept(
          "The nodes %s did not answer, and may hold the only copy of acknowledged writes. If their disks are intact, start them and repeat this."
              .formatted(silentNodes));
      silentNodes.forEach(node -> salvages.losses().add("node-" + node));
    }
    // A layout does not list the nodes that were added while its node was down.
    if (!unlistedEndpoints.isEmpty()) {
      salvages.losses().add("unreachable-nodes");
    }
    return salvages;
  }

  /** Saves each branch that the nodes of the incarnation that answered {@code stop} hold. */
  private void addSalvages(JsonNode stop, Salvages result) throws IOException {
    PrivateFiles.createDirectories(directory.root());
    List<Manifest> salvages = result.manifests();
    for (JsonNode detachedNodes : stop.path("detached_nodes")) {
      // It precedes the salvages, so that no command selects it as the latest.
      var estimate = new Manifest.Salvage(stop.path("actor").asInt(), null, /* isEstimate= */ true);
      salvages.add(writeDirectory(stop, id -> writeSalvage(id, stop, detachedNodes, estimate)));
      result.losses().add("log-entries");
    }
    for (JsonNode branch : Iterables.concat(List.of(stop), stop.path("other_branches"))) {
      if (!branch.path("damaged_nodes").isEmpty()) {
        warnings.accept(
            "The nodes %s have lost data, and no other has more of their partitions. The salvage may lack their last writes."
                .formatted(branch.path("damaged_nodes")));
        branch.path("damaged_nodes").forEach(node -> result.losses().add("node-" + node.asInt()));
      }
      var salvage =
          new Manifest.Salvage(
              stop.path("actor").asInt(),
              branch.path("committed_sequences").valueStream().map(JsonNode::asLong).toList(),
              /* isEstimate= */ false);
      salvages.add(
          writeDirectory(stop, id -> writeSalvage(id, stop, branch.path("source_nodes"), salvage)));
      if (salvages.getLast().files().size() < salvages.getLast().partitionCount()) {
        result.losses().add("partitions");
      }
    }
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
      try {
        directory.verifyBackup(manifest);
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        throw manifest.parent() == null ? e : new InvalidChainException(e);
      }
      backup.complete(manifest);
      return manifest;
    }
  }

  private Manifest writeBackup(String id, JsonNode pin, Mode mode) throws IOException {
    Manifest parent = mode == Mode.FULL ? null : findParent(id, pin);
    int partitionCount = pin.path("partition_count").asInt();
    String parentId = parent == null ? null : parent.id();
    var job =
        new BackupJob(
            id, pin.path("id").asLong(), partitionCount, parentId, mode == Mode.INCREMENTAL);
    try {
      List<PartitionFile> files = job.runToCompletion(site, directory, progress, assistantTimeout);
      return createManifest(id, parentId, pin, null, partitionCount, files);
    } catch (ApiException e) {
      throw e.getCode().equals("no_quorum") ? new UnreadablePinException(e) : e;
    }
  }

  private Manifest writeSalvage(
      String id, JsonNode stop, JsonNode sourceNodes, Manifest.Salvage salvage) throws IOException {
    var writer =
        new PartitionWriter(site, partition -> directory.getPartitionFile(id, partition), _ -> {});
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
    return createManifest(id, null, stop, salvage, sourceNodes.size(), List.copyOf(files.values()));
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
        salvage == null ? source.path("terms").textValue() : null,
        source.has("site_names")
            ? source.path("site_names").valueStream().map(JsonNode::asText).toList()
            : null);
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

package io.curie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.control.api.AdminArguments;
import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.RestoreChunks;
import io.curie.partition.catchup.Row;
import io.curie.partition.state.SalvageMerge;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.CurieException;
import io.curie.records.KeyedRecord;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Merges the salvage of a dead incarnation into the cluster, through its rebuilt site. */
public final class SiteRejoin {
  private static final Duration SYNC_TIMEOUT = Duration.ofDays(1);

  private final ApiClient site;
  private final BackupDirectory directory;
  private final SiteRestore restore;
  private final Manifest salvage;
  private final int actor;
  private final AtomicLong changedCount = new AtomicLong();
  private final List<Integer> finalActors = new ArrayList<>();
  private String lastPendingStep = "";

  /** Prepares the merge of the latest salvage in {@code directory}. */
  public SiteRejoin(ApiClient site, BackupDirectory directory) throws IOException {
    this.site = site;
    this.directory = directory;
    restore = new SiteRestore(site, directory);
    salvage = findSalvage(directory);
    actor = Objects.requireNonNull(salvage.salvage()).actor();
  }

  /**
   * Merges the salvage unless that was done before, and retires its incarnation.
   *
   * @return the number of keys that changed
   */
  public long run(Consumer<String> progress) throws IOException {
    Polling.waitUntil(
        "the sites agree on the last epoch of the salvaged incarnation",
        SYNC_TIMEOUT,
        () -> tryFence(progress));
    Manifest current =
        new BackupWriter(site, directory, progress).createBackup(BackupWriter.Mode.INCREMENTAL);
    int salvageActor = Actor.getSalvageActor(actor);
    restore.restore(
        Map.of(
            "cluster",
            salvage.cluster(),
            "vector",
            AdminArguments.encode(VersionVector.EMPTY.with(salvageActor, 1)::encode),
            "base",
            current.vector()),
        restoreId ->
            Parallel.runForRange(
                salvage.partitionCount(),
                BackupDirectory.THREAD_COUNT,
                partition -> pushPartition(restoreId, partition, current)));
    site.send(
        ApiRequest.administer(
            AdminOperation.SITE_RETIRE, Map.of("actors", List.of(actor, salvageActor))));
    return changedCount.get();
  }

  private static Manifest findSalvage(BackupDirectory directory) throws IOException {
    for (String id : directory.listIds().reversed()) {
      Manifest manifest = directory.readManifest(id);
      if (manifest.salvage() != null) {
        return manifest;
      }
    }
    throw new IllegalArgumentException(
        directory.root() + " holds no salvage; see `curie site salvage`");
  }

  private boolean tryFence(Consumer<String> progress) throws IOException {
    JsonNode status = site.send(ApiRequest.getStatus());
    if (status.path("incarnation").asText().equals(Integer.toHexString(actor))) {
      throw new IOException("the site is still the damaged incarnation; wipe it first");
    }
    String pendingStep = "its first sync";
    if (!status.path("awaiting_first_sync").asBoolean(true)) {
      JsonNode fence =
          site.send(
              ApiRequest.administer(
                  AdminOperation.SITE_FENCE,
                  Map.of(
                      "cluster", salvage.cluster(), "actor", actor, "vector", salvage.vector())));
      if (fence.path("pending_sites").isEmpty()) {
        fence.path("fenced_actors").forEach(fenced -> finalActors.add(fenced.asInt()));
        return true;
      }
      pendingStep =
          "the agreement of "
              + fence.path("pending_sites")
              + "; a site that is lost for good must be retired";
    }
    if (!pendingStep.equals(lastPendingStep)) {
      lastPendingStep = pendingStep;
      progress.accept("The site waits for " + pendingStep + ".");
    }
    return false;
  }

  private void pushPartition(long restoreId, int partition, Manifest current) throws IOException {
    if (salvage.files().stream().noneMatch(file -> file.partition() == partition)) {
      restore.sendChunk(
          new RestoreChunks(partition, restoreId, VersionVector.EMPTY, /* isFullSync= */ false)
              .finish());
      return;
    }
    SalvageMerge merge;
    try {
      merge =
          SalvageMerge.create(
              finalActors,
              actor,
              Objects.requireNonNull(salvage.salvage()).getCommittedSequence(partition),
              readCopy(salvage, partition),
              readCopy(current, partition));
    } catch (CurieException e) {
      throw new IOException(
          e.getMessage() + "; `curie backup restore-table` can still copy the salvage", e);
    }
    var chunks =
        new RestoreChunks(partition, restoreId, merge.salvagedSequences(), /* isFullSync= */ false);
    try (PartitionReader salvaged = openPartition(salvage, partition);
        PartitionReader existing = openPartition(current, partition)) {
      KeyedRecord nextSalvaged = salvaged.readRecord();
      KeyedRecord nextExisting = existing.readRecord();
      while (nextSalvaged != null || nextExisting != null) {
        RecordKey key =
            Stream.of(nextSalvaged, nextExisting)
                .filter(Objects::nonNull)
                .map(KeyedRecord::key)
                .min(Comparator.naturalOrder())
                .orElseThrow();
        CrdtRecord salvagedRecord = CrdtRecord.EMPTY;
        CrdtRecord existingRecord = CrdtRecord.EMPTY;
        if (nextSalvaged != null && nextSalvaged.key().equals(key)) {
          salvagedRecord = nextSalvaged.record();
          nextSalvaged = salvaged.readRecord();
        }
        if (nextExisting != null && nextExisting.key().equals(key)) {
          existingRecord = nextExisting.record();
          nextExisting = existing.readRecord();
        }
        Row row = merge.createRow(key, salvagedRecord, existingRecord);
        if (row != null) {
          changedCount.addAndGet(key.getTable().startsWith("_") ? 0 : 1);
          restore.sendChunk(chunks.add(row));
        }
      }
    }
    restore.sendChunk(chunks.finish());
  }

  private SalvageMerge.Copy readCopy(Manifest manifest, int partition) throws IOException {
    try (PartitionReader reader = openPartition(manifest, partition)) {
      var copy = new SalvageMerge.Copy(reader.getSequences());
      KeyedRecord next = reader.readRecord();
      while (next != null && copy.addRecord(next.key(), next.record())) {
        next = reader.readRecord();
      }
      return copy;
    }
  }

  private PartitionReader openPartition(Manifest manifest, int partition) throws IOException {
    return PartitionReader.open(directory, directory.readChain(manifest), partition);
  }
}

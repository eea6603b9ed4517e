package io.curie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.control.api.AdminArguments;
import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.RestoreChunks;
import io.curie.partition.history.HistoryCoverage;
import io.curie.partition.recovery.PartitionMetadata;
import io.curie.partition.recovery.RejoinPlan;
import io.curie.partition.recovery.SalvageMerge;
import io.curie.partition.recovery.SalvagedHistory;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.CurieException;
import io.curie.protocol.Limits;
import io.curie.records.HistoryRows;
import io.curie.records.KeyedRecord;
import io.curie.shard.catalog.Credentials;
import io.curie.shard.catalog.FormerWrites;
import io.curie.support.FileTrees;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the salvages of dead incarnations into the cluster, through a rebuilt site. */
public final class SiteRejoin {
  private static final Duration SYNC_TIMEOUT = Duration.ofDays(1);

  /** Outlasts the reports about an incarnation that has just been wiped. */
  private static final Duration DIVERGENCE_TIMEOUT = Duration.ofSeconds(15);

  /** Holds the backups of the rebuilt site, apart from the salvages that other commands select. */
  private static final String WORK_DIRECTORY = "rejoin";

  private final ApiClient site;
  private final BackupDirectory directory;
  private final BackupDirectory workDirectory;
  private final SiteRestore restore;
  private final boolean isForced;
  private final AtomicLong changedCount = new AtomicLong();
  private final Set<RecordKey> incompleteKeys = new ConcurrentSkipListSet<>();

  /** The erasures and revocations in estimates. No lost entry can have changed their results. */
  private final Set<RecordKey> erasedKeys = new ConcurrentSkipListSet<>();

  private final Set<String> revokedLineages = new ConcurrentSkipListSet<>();

  private List<Integer> finalActors = List.of();
  private String lastPendingStep = "";
  private final Stopwatch divergenceTime = Stopwatch.createUnstarted();
  private String siteIncarnation = "";
  private boolean lacksPartitions;

  /** With {@code isForced}, it also merges records whose result depends on an unknown fork. */
  public SiteRejoin(ApiClient site, BackupDirectory directory, boolean isForced) {
    this.isForced = isForced;
    this.site = site;
    this.directory = directory;
    workDirectory = new BackupDirectory(directory.root().resolve(WORK_DIRECTORY));
    restore = new SiteRestore(site, directory);
  }

  /**
   * Merges what the cluster lacks of each salvage in the directory, and retires their incarnations.
   * Returns once every site that is not retired has the result.
   *
   * @return the number of keys that changed
   */
  public long run(Consumer<String> progress) throws IOException {
    List<Manifest> manifests = directory.listSalvages();
    if (manifests.stream().allMatch(Manifest::holdsEstimates)) {
      throw new IllegalArgumentException(
          directory.root() + " holds no salvage; see `curie site salvage`");
    }
    return mergeSalvages(fenceIncarnations(manifests, progress), progress);
  }

  /** Like {@link #run}, but merges only the backup {@code id} of a lost incarnation. */
  public long mergeBackup(String id, Consumer<String> progress) throws IOException {
    Manifest backup = directory.readManifest(id);
    Integer actor = backup.actor();
    if (actor == null) {
      throw new IllegalArgumentException(
          backup.salvage() == null
              ? id + " is from before release 0.2.0; copy it with `curie backup restore-table`"
              : id + " is a salvage; omit --id");
    }
    directory.verifyBackup(backup);
    Manifest salvage = backup.toSalvage(actor);
    waitForTokenCheck(progress);
    waitForAgreement(salvage, progress);
    return mergeSalvages(new ArrayList<>(List.of(salvage)), progress);
  }

  private long mergeSalvages(List<Manifest> fenced, Consumer<String> progress) throws IOException {
    for (Manifest salvage : fenced) {
      incompleteKeys.addAll(directory.readInexactKeys(salvage.id()));
    }
    // A merge may fail, and must not make an erased record readable.
    List<RecordKey> undeclaredKeys = eraseInKnownTables(erasedKeys);
    // A salvage that holds the rejoin of another has already given that one's writes their dots.
    fenced.sort(
        Comparator.comparingInt(
            salvage -> -Actor.selectSalvageActors(salvage.decodeVector()).size()));
    for (Manifest salvage : fenced) {
      restore.suspendTokens(salvage);
      RejoinPlan plan = mergeSalvage(salvage, progress);
      waitForAgreement(salvage, progress);
      site.send(
          ApiRequest.administer(
              AdminOperation.SITE_RETIRE, Map.of("actors", plan.retiredActors())));
      // The next rejoin, in any site, must find the salvage actors fenced.
      waitForAgreement(salvage, progress);
    }
    FileTrees.deleteTree(workDirectory.root());
    eraseInLostTables(eraseInKnownTables(undeclaredKeys), progress);
    repeatRevocations();
    return changedCount.get();
  }

  /** Returns the keys that {@link #run} could not merge exactly. */
  public Set<RecordKey> getIncompleteKeys() {
    return incompleteKeys;
  }

  /** Returns whether the salvages of some incarnation in {@link #run} lacked a partition. */
  public boolean lacksPartitions() {
    return lacksPartitions;
  }

  /** Erases {@code keys}, and returns those whose table this site has never had. */
  private List<RecordKey> eraseInKnownTables(Collection<RecordKey> keys) throws IOException {
    List<RecordKey> undeclaredKeys = new ArrayList<>();
    for (RecordKey key : keys) {
      try {
        site.send(ApiRequest.eraseRecord(key.getTable(), key.getKey()));
      } catch (ApiException e) {
        if (!e.getCode().equals("unknown_table")) {
          throw e;
        }
        undeclaredKeys.add(key);
      }
    }
    return undeclaredKeys;
  }

  /** A salvage may bring a table's records without its definition. */
  private void eraseInLostTables(List<RecordKey> keys, Consumer<String> progress)
      throws IOException {
    Set<String> createdTables = new HashSet<>();
    for (RecordKey key : keys) {
      if (createdTables.add(key.getTable())) {
        progress.accept(
            "Creating the table %s with default options, because its definition is lost and it has erasures."
                .formatted(key.getTable()));
        site.send(ApiRequest.createTable(key.getTable(), /* requireContext= */ null));
      }
      site.send(ApiRequest.eraseRecord(key.getTable(), key.getKey()));
    }
  }

  /** The revocations come last, because they may end this command's token. */
  private void repeatRevocations() throws IOException {
    if (!revokedLineages.isEmpty()) {
      site.send(
          ApiRequest.administer(
              AdminOperation.CREDENTIAL_REVOKE, Map.of("lineages", revokedLineages)));
    }
  }

  private void addEstimate(KeyedRecord estimate) {
    RecordKey key = estimate.key();
    incompleteKeys.add(key);
    String prefix = Credentials.getRevocationKey("");
    if (estimate.record().isErased()) {
      erasedKeys.add(key);
    } else if (key.getTable().equals(Limits.SYSTEM_TABLE) && key.getKey().startsWith(prefix)) {
      revokedLineages.add(key.getKey().substring(prefix.length()));
    }
  }

  private void addEstimatedKeys(Manifest estimate, Consumer<String> progress) throws IOException {
    progress.accept(
        "A log of %s has lost entries, or a store has a bad block. %s estimates %d records, which cannot be merged."
            .formatted(estimate.site(), estimate.id(), estimate.countRows()));
    directory.forEachPartition(
        estimate,
        reader -> {
          for (KeyedRecord next = reader.readRecord(); next != null; next = reader.readRecord()) {
            addEstimate(next);
          }
        });
  }

  /**
   * Returns the salvages in {@code manifests}, without those that a restart has undone. This site's
   * come first, because their fence waits until every other site is heard or retired.
   */
  private List<Manifest> fenceIncarnations(List<Manifest> manifests, Consumer<String> progress)
      throws IOException {
    waitForTokenCheck(progress);
    String siteName = site.send(ApiRequest.getStatus()).path("site").asText();
    Map<Integer, List<Manifest>> manifestsByActor =
        manifests.stream()
            .sorted(Comparator.comparing(manifest -> !manifest.site().equals(siteName)))
            .collect(
                Collectors.groupingBy(
                    SiteRejoin::getActor, LinkedHashMap::new, Collectors.toList()));
    List<Manifest> fenced = new ArrayList<>();
    for (List<Manifest> ofActor : manifestsByActor.values()) {
      if (!fenced.isEmpty() && isRunning(ofActor.getFirst())) {
        for (Manifest skipped : ofActor) {
          progress.accept(
              "Skipping %s, because %s is running with that data."
                  .formatted(skipped.id(), skipped.site()));
        }
      } else {
        for (Manifest salvage : verifySalvages(ofActor, progress)) {
          waitForAgreement(salvage, progress);
          fenced.add(salvage);
        }
      }
    }
    return fenced;
  }

  /**
   * Notes what one incarnation's {@code manifests} lack, and returns them without the estimates.
   */
  private List<Manifest> verifySalvages(List<Manifest> manifests, Consumer<String> progress)
      throws IOException {
    List<Manifest> salvages = new ArrayList<>();
    for (Manifest manifest : manifests) {
      directory.verifyBackup(manifest);
      if (manifest.holdsEstimates()) {
        addEstimatedKeys(manifest, progress);
      } else {
        salvages.add(manifest);
      }
    }
    if (!salvages.isEmpty()) {
      reportMissingPartitions(salvages, progress);
    }
    return salvages;
  }

  private void waitForTokenCheck(Consumer<String> progress) throws IOException {
    Polling.waitUntil("the site checks tokens", SYNC_TIMEOUT, () -> checksTokens(progress));
  }

  /** Before its first sync, a site knows only the bootstrap token. */
  private boolean checksTokens(Consumer<String> progress) throws IOException {
    try {
      site.send(ApiRequest.getStatus());
      return true;
    } catch (ApiException e) {
      if (!e.getCode().equals("no_quorum")) {
        throw e;
      }
      reportPendingStep("its first sync, or a majority, to check the token", progress);
      return false;
    }
  }

  private void reportMissingPartitions(List<Manifest> salvages, Consumer<String> progress) {
    Manifest newest = salvages.getFirst();
    long savedCount =
        salvages.stream()
            .flatMap(salvage -> salvage.files().stream())
            .map(Manifest.PartitionFile::partition)
            .distinct()
            .count();
    if (savedCount < newest.partitionCount()) {
      lacksPartitions = true;
      progress.accept(
          "%s lacks %d of %d partitions. Their unreplicated writes are not merged; `curie backup restore-table` can copy them from a backup."
              .formatted(
                  newest.id(), newest.partitionCount() - savedCount, newest.partitionCount()));
    }
  }

  private boolean isRunning(Manifest salvage) throws IOException {
    return site.send(
            ApiRequest.administer(AdminOperation.SITE_DESCRIBE, Map.of("name", salvage.site())))
        .path("running_actors")
        .valueStream()
        .anyMatch(actor -> actor.asInt() == getActor(salvage));
  }

  private RejoinPlan mergeSalvage(Manifest salvage, Consumer<String> progress) throws IOException {
    Manifest current =
        new BackupWriter(site, workDirectory, progress)
            .createBackup(BackupWriter.Mode.INCREMENTAL_BY_SCAN);
    Map<Integer, SalvageMerge> merges = planMerges(salvage, current);
    if (!isForced) {
      checkForksKnown(salvage, current, merges);
    }
    Map<Integer, SalvagedHistory> histories = new HashMap<>();
    merges.forEach(
        (partition, merge) ->
            histories.put(
                partition,
                new SalvagedHistory(
                    merge,
                    salvage.getFile(partition).decodeMissingHistory(),
                    salvage.getFile(partition).decodeMissingJobs(),
                    current.getFile(partition).decodeMissingHistory())));
    var plan =
        RejoinPlan.create(
            getActor(salvage),
            finalActors,
            current.decodeVector(),
            merges.values(),
            histories.values().stream().anyMatch(SalvagedHistory::isRepair));
    if (plan.hasChanges()) {
      boolean isMerged =
          restore.restore(
              Map.of(
                  "cluster",
                  salvage.cluster(),
                  "vector",
                  AdminArguments.encode(plan.vector()::encode),
                  "base",
                  current.vector()),
              restoreId ->
                  Parallel.runForRange(
                      salvage.partitionCount(),
                      BackupDirectory.THREAD_COUNT,
                      partition ->
                          pushPartition(
                              salvage.id(),
                              restoreId,
                              partition,
                              histories.get(partition),
                              FormerWrites.renameSalvagedDots(
                                  visitor -> forEachKey(salvage, current, partition, visitor),
                                  index ->
                                      merges.containsKey(index)
                                          ? merges.get(index).forks()
                                          : List.of()))));
      if (!isMerged) {
        throw new IOException("another rejoin of this incarnation has just ended; repeat this one");
      }
    }
    return plan;
  }

  private void checkForksKnown(
      Manifest salvage, Manifest current, Map<Integer, SalvageMerge> merges) throws IOException {
    List<RecordKey> keys = new ArrayList<>();
    for (var merge : merges.entrySet()) {
      SalvageMerge.RecordSource<IOException> records =
          visitor -> forEachKey(salvage, current, merge.getKey(), visitor);
      keys.addAll(merge.getValue().listForkDependentKeys(records));
    }
    if (!keys.isEmpty()) {
      incompleteKeys.addAll(keys);
      throw new IOException(
          "%s was not merged: release 0.1.0 dropped the history that tells which of its writes were replicated, so %d listed records could count increments twice or regain replaced values; note their present values, repeat this with --force, and correct them from `curie backup restore-table --id %s`"
              .formatted(salvage.id(), keys.size(), salvage.id()));
    }
  }

  private Map<Integer, SalvageMerge> planMerges(Manifest salvage, Manifest current)
      throws IOException {
    Map<Integer, PartitionMetadata> existing = workDirectory.readMetadata(current);
    Map<Integer, SalvageMerge> merges = new HashMap<>();
    try {
      for (var salvaged : directory.readMetadata(salvage).entrySet()) {
        int partition = salvaged.getKey();
        merges.put(
            partition,
            SalvageMerge.create(
                finalActors,
                getActor(salvage),
                Objects.requireNonNull(salvage.salvage()).getCommittedSequence(partition),
                salvaged.getValue(),
                Objects.requireNonNull(existing.get(partition)),
                (SalvageMerge.RecordVisitor<IOException> visitor) ->
                    forEachKey(salvage, current, partition, visitor)));
      }
    } catch (CurieException e) {
      throw new IOException(
          "%s; `curie backup restore-table --id %s` can still copy the salvage"
              .formatted(e.getMessage(), salvage.id()),
          e);
    }
    return merges;
  }

  private static int getActor(Manifest salvage) {
    return Objects.requireNonNull(salvage.salvage()).actor();
  }

  private void waitForAgreement(Manifest salvage, Consumer<String> progress) throws IOException {
    Polling.waitUntil(
        "the sites agree on the writes of the salvaged incarnation",
        SYNC_TIMEOUT,
        () -> tryFence(salvage, progress));
  }

  private boolean tryFence(Manifest salvage, Consumer<String> progress) throws IOException {
    int actor = getActor(salvage);
    JsonNode status = site.send(ApiRequest.getStatus());
    if (status.path("incarnation").asText().equals(Integer.toHexString(actor))) {
      throw new IOException("the site is still the damaged incarnation; wipe it first");
    }
    if (!siteIncarnation.isEmpty()
        && !siteIncarnation.equals(status.path("incarnation").asText(siteIncarnation))) {
      throw new IOException("the site was rebuilt during the rejoin; repeat it");
    }
    siteIncarnation = status.path("incarnation").asText(siteIncarnation);
    String pendingStep = "its first sync";
    if (!status.path("awaiting_first_sync").asBoolean(true)) {
      JsonNode fence =
          site.send(
              ApiRequest.administer(
                  AdminOperation.SITE_FENCE,
                  Map.of(
                      "cluster",
                      salvage.cluster(),
                      "actor",
                      actor,
                      "vector",
                      salvage.vector(),
                      "format_version",
                      Manifest.FORMAT_VERSION)));
      checkDivergence(fence.path("diverged_sites"));
      if (fence.path("pending_sites").isEmpty()) {
        finalActors = fence.path("fenced_actors").valueStream().map(JsonNode::asInt).toList();
        return true;
      }
      pendingStep =
          "the agreement of "
              + fence.path("pending_sites")
              + "; a site that is lost for good must be retired";
    }
    reportPendingStep(pendingStep, progress);
    return false;
  }

  private void reportPendingStep(String pendingStep, Consumer<String> progress) {
    if (!pendingStep.equals(lastPendingStep)) {
      lastPendingStep = pendingStep;
      progress.accept("The site waits for " + pendingStep + ".");
    }
  }

  /** A site with another branch never agrees, so the wait for it must end. */
  private void checkDivergence(JsonNode siteNames) throws IOException {
    if (siteNames.isEmpty()) {
      divergenceTime.reset();
    } else if (!divergenceTime.isRunning()) {
      divergenceTime.start();
    } else if (divergenceTime.elapsed().compareTo(DIVERGENCE_TIMEOUT) > 0) {
      throw new IOException(
          "the sites %s hold another branch; salvage and rebuild them too, repeat this rejoin, and then rejoin them"
              .formatted(siteNames));
    }
  }

  /** {@code history} is null if the salvage lacks {@code partition}. */
  private void pushPartition(
      String salvageId,
      long restoreId,
      int partition,
      @Nullable SalvagedHistory history,
      SalvageMerge.RecordSource<IOException> records)
      throws IOException {
    var chunks =
        new RestoreChunks(
            partition,
            restoreId,
            history == null ? VersionVector.EMPTY : history.merge().getRowSequences(),
            /* isFullSync= */ false,
            history == null ? HistoryCoverage.NONE : history.getCoverage());
    if (history != null) {
      List<RecordKey> inexactKeys =
          history.writeRows(
              records,
              row -> {
                // A table that only the salvage defines accepts erasures only after the merge.
                if (!erasedKeys.contains(HistoryRows.getRecordKey(row.key()))) {
                  changedCount.addAndGet(row.key().getTable().startsWith("_") ? 0 : 1);
                  restore.sendChunk(chunks.add(row));
                }
              });
      // The last chunk can commit the merge, after which a repetition cannot compute these keys.
      if (!inexactKeys.isEmpty()) {
        saveInexactKeys(salvageId, inexactKeys);
      }
    }
    restore.sendChunk(chunks.finish());
  }

  private synchronized void saveInexactKeys(String salvageId, List<RecordKey> keys)
      throws IOException {
    Set<RecordKey> savedKeys = new TreeSet<>(directory.readInexactKeys(salvageId));
    savedKeys.addAll(keys);
    directory.writeInexactKeys(salvageId, savedKeys);
    incompleteKeys.addAll(keys);
  }

  private void forEachKey(
      Manifest salvage,
      Manifest current,
      int partition,
      SalvageMerge.RecordVisitor<IOException> visitor)
      throws IOException {
    try (var salvaged = PartitionReader.open(directory, directory.readChain(salvage), partition);
        var existing =
            PartitionReader.open(workDirectory, workDirectory.readChain(current), partition)) {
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
        visitor.visit(key, salvagedRecord, existingRecord);
      }
    }
  }
}

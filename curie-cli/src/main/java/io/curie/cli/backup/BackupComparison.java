package io.curie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.control.api.AdminArguments;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.partition.recovery.PartitionMetadata;
import io.curie.partition.stream.BranchTip;
import io.curie.partition.stream.BranchTipCodec;
import io.curie.protocol.AdminOperation;
import io.curie.support.Parallel;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Compares a backup with a site by their branches. Epoch numbers and dots cannot, because a
 * rolled-back site reuses them.
 */
record BackupComparison(ApiClient site, Map<Integer, PartitionMetadata> partitions) {
  /** How the writes of a backup relate to those of a site, in ascending order of difference. */
  enum Relation {
    CONTAINED,
    AHEAD,
    FORKED
  }

  /** Reads the branches of {@code manifest}, and throws if a file of its chain is damaged. */
  static BackupComparison read(ApiClient site, BackupDirectory directory, Manifest manifest)
      throws IOException {
    return new BackupComparison(site, directory.readMetadata(manifest));
  }

  /** Throws if a join would take each side's writes as removed by the other. */
  void checkMergeable() throws IOException {
    if (compareBranches() == Relation.FORKED) {
      throw createForkError();
    }
  }

  /** Throws if the site lacks writes of the backup, although it has epochs with their numbers. */
  void checkContained() throws IOException {
    if (compareBranches() != Relation.CONTAINED) {
      throw createForkError();
    }
  }

  Relation compareBranches() throws IOException {
    Set<Relation> relations = ConcurrentHashMap.newKeySet();
    Parallel.runForRange(
        partitions.size(),
        BackupDirectory.THREAD_COUNT,
        partition -> relations.add(comparePartition(partition)));
    return Collections.max(relations);
  }

  private Relation comparePartition(int partition) throws IOException {
    PartitionMetadata backup = Objects.requireNonNull(partitions.get(partition));
    if (spansRejoin(partition, backup.getSequences())) {
      return Relation.FORKED;
    }
    VersionVector sharedSequences = VersionVector.EMPTY;
    for (BranchTip tip : readTips(partition, backup.getSequences())) {
      if (!backup.containsTip(tip)) {
        return Relation.FORKED;
      }
      sharedSequences = sharedSequences.with(tip.actor(), tip.sequence());
    }
    return sharedSequences.covers(backup.getSequences()) ? Relation.CONTAINED : Relation.AHEAD;
  }

  /**
   * Returns whether one side has writes to which a rejoin in the other gave new dots. The epochs
   * may not show that, because a salvage brings other incarnations' writes without theirs.
   */
  private boolean spansRejoin(int partition, VersionVector backupSequences) throws IOException {
    VersionVector limits = VersionVector.EMPTY;
    for (int index = 0; index < backupSequences.size(); index++) {
      int actor = backupSequences.getActor(index);
      for (int related : List.of(Actor.getOriginalActor(actor), Actor.getSalvageActor(actor))) {
        limits = limits.with(related, backupSequences.get(related) + 1);
      }
    }
    VersionVector siteSequences = VersionVector.EMPTY;
    for (BranchTip tip : readTips(partition, limits)) {
      siteSequences = siteSequences.with(tip.actor(), tip.sequence());
    }
    return Actor.isAheadOfRejoin(backupSequences, siteSequences)
        || Actor.isAheadOfRejoin(siteSequences, backupSequences);
  }

  /** Returns the site's last delta of each actor, up to {@code limits}. */
  private List<BranchTip> readTips(int partition, VersionVector limits) throws IOException {
    Map<String, ?> arguments =
        Map.of("partition", partition, "sequences", AdminArguments.encode(limits::encode));
    JsonNode response = site.send(ApiRequest.administer(AdminOperation.BACKUP_COMPARE, arguments));
    return AdminArguments.openEncoded(response.path("tips").asText())
        .readList(BranchTipCodec::decode);
  }

  private static IOException createForkError() {
    return new IOException(
        "the backup holds another branch of a rolled-back site, or writes that a rejoin has renamed; merge them with `curie site rejoin --id`, or copy them with `curie backup restore-table`");
  }
}

package io.curie.cli.backup;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.Actor;
import io.curie.crdt.Version4HistoryDiff;
import io.curie.crdt.VersionVector;
import io.curie.partition.history.HistoryGap;
import io.curie.partition.history.HistoryGapCodec;
import io.curie.partition.history.JobSet;
import io.curie.partition.history.JobSetCodec;
import io.curie.protocol.ByteReader;
import io.curie.protocol.FormatVersion;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a backup's {@code manifest.json}. Vectors are encoded by {@link AdminArguments}.
 *
 * @param parent the backup that this one is relative to, or null if it is a full backup
 * @param cluster a fingerprint of the cluster's secret and partition count
 * @param vector the epochs of all sites that the backup holds
 * @param salvage set if the site was damaged, so that {@code vector} does not describe the rows and
 *     they must be renamed before they are joined with a site's
 * @param actor the incarnation that was backed up; null in a salvage, and before format version 3
 * @param closedActors the incarnations that the site had retired; null like {@code actor}
 * @param terms the coordinator terms of the epochs, which identify their branch; null like {@code
 *     actor}
 * @param siteNames those of all sites, by index; null in a salvage, and before format version 6
 * @param files one per partition, except those that a salvage could not read
 */
public record Manifest(
    int formatVersion,
    String id,
    @Nullable String parent,
    String site,
    String cluster,
    String vector,
    @Nullable Salvage salvage,
    int partitionCount,
    List<PartitionFile> files,
    @Nullable Integer actor,
    @Nullable List<Integer> closedActors,
    @Nullable String terms,
    @Nullable List<String> siteNames) {
  /** Version 1 has the same fields, but its readers would misread the records. */
  static final int FORMAT_VERSION = FormatVersion.CURRENT;

  /**
   * The damaged incarnation.
   *
   * @param committedSequences per partition, the last delta of {@code actor} that the salvaged
   *     replica knew to be committed; null in a salvage of version 0.1.0
   * @param isEstimate whether the records only estimate the writes after a gap in a log, and so can
   *     be copied but not merged
   */
  public record Salvage(int actor, @Nullable List<Long> committedSequences, boolean isEstimate) {
    long getCommittedSequence(int partition) {
      return committedSequences == null ? Long.MAX_VALUE : committedSequences.get(partition);
    }
  }

  /**
   * The description of one partition's rows.
   *
   * @param sequences the causal context of the records
   * @param digest the sum of {@link BackupPage#computeDigest} over the records, as the site had
   *     them
   * @param feedPosition of the partition's change feed; null in a salvage, if the file omits staged
   *     history rows, and before version 4
   * @param isSparse whether a key without a row keeps the parent's record; otherwise it is empty
   * @param missingHistory the ranges whose history the site lacked, and then their jobs; null
   *     before version 5
   */
  public record PartitionFile(
      int partition,
      String sequences,
      long rowCount,
      long digest,
      long sizeBytes,
      String sha256,
      @Nullable String feedPosition,
      boolean isSparse,
      @Nullable String missingHistory) {
    List<HistoryGap> decodeMissingHistory() {
      return missingHistory == null
          ? List.of()
          : AdminArguments.openEncoded(missingHistory).readList(HistoryGapCodec::decode);
    }

    JobSet decodeMissingJobs() {
      if (missingHistory == null) {
        return JobSet.ALL;
      }
      ByteReader reader = AdminArguments.openEncoded(missingHistory);
      var _ = reader.readList(HistoryGapCodec::decode);
      return JobSetCodec.decode(reader);
    }

    VersionVector decodeSequences() {
      return VersionVector.decode(AdminArguments.openEncoded(sequences));
    }
  }

  /**
   * Returns the number of rows, which includes erased keys and the catalog's, and omits the
   * unchanged keys of sparse files.
   */
  public long countRows() {
    return files.stream().mapToLong(PartitionFile::rowCount).sum();
  }

  public long countBytes() {
    return files.stream().mapToLong(PartitionFile::sizeBytes).sum();
  }

  /** Returns whether only its digests tell if {@link Version4HistoryDiff} finds the right dots. */
  public boolean mayHaveAmbiguousDots() {
    return formatVersion == 4
        && parent != null
        && Actor.selectSalvageActors(decodeVector()).size() > 0;
  }

  public boolean holdsEstimates() {
    return salvage != null && salvage.isEstimate();
  }

  Manifest withId(String newId) {
    return new Manifest(
        formatVersion,
        newId,
        parent,
        site,
        cluster,
        vector,
        salvage,
        partitionCount,
        files,
        actor,
        closedActors,
        terms,
        siteNames);
  }

  /** Returns this backup as a salvage of {@code siteActor}, all of whose writes are committed. */
  Manifest toSalvage(int siteActor) {
    return new Manifest(
        formatVersion,
        id,
        parent,
        site,
        cluster,
        vector,
        new Salvage(siteActor, null, false),
        partitionCount,
        files,
        actor,
        closedActors,
        terms,
        siteNames);
  }

  /** Returns the incarnations of which the backup has writes. */
  Set<Integer> listWriters() {
    return files.stream()
        .map(PartitionFile::decodeSequences)
        .flatMap(vector -> IntStream.range(0, vector.size()).mapToObj(vector::getActor))
        .map(Actor::getOriginalActor)
        .collect(Collectors.toSet());
  }

  /** Returns {@link #siteNames}, or as many as an earlier format tells. */
  List<String> listSiteNames() {
    if (siteNames != null) {
      return siteNames;
    }
    Integer ownActor = salvage == null ? actor : Integer.valueOf(salvage.actor());
    int ownSite = ownActor == null ? -1 : Actor.getSite(ownActor);
    return IntStream.rangeClosed(0, ownSite)
        .mapToObj(index -> index == ownSite ? site : "#" + index)
        .toList();
  }

  List<Integer> listClosedActors() {
    return closedActors == null ? List.of() : closedActors;
  }

  VersionVector decodeVector() {
    return VersionVector.decode(AdminArguments.openEncoded(vector));
  }

  PartitionFile getFile(int partition) {
    return files.stream().filter(file -> file.partition() == partition).findFirst().orElseThrow();
  }
}

package io.curie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.backup.Manifest.PartitionFile;
import io.curie.control.api.AdminArguments;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupChanges;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.history.HistoryGap;
import io.curie.partition.history.HistoryGapCodec;
import io.curie.partition.history.JobSet;
import io.curie.partition.history.JobSetCodec;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.MalformedDataException;
import io.curie.storage.FileSync;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Copies partitions from a site into the files that {@code paths} names. Thread-safe. */
record PartitionWriter(ApiClient site, IntFunction<Path> paths, LongConsumer rowCounter) {
  /** Bounds the memory for one partition's changed keys. */
  private static final int MAX_CHANGED_KEY_BYTES = 16 << 20;

  private static final int KEY_OVERHEAD_BYTES = 96;

  /** Listing a change costs less than a tenth of reading a record. */
  private static final int MAX_CHANGES_PER_RECORD = 8;

  /** The {@code keys} are null if all records must be read. */
  private record Changes(@Nullable String feedPosition, @Nullable NavigableSet<RecordKey> keys) {}

  /**
   * Writes a partition at the pin {@code pinId}.
   *
   * @param ancestors the chain of the parent backup, which is empty for a full backup
   * @param allowsSparse whether to read only the records that the change feed names, if possible
   */
  PartitionFile writeBackup(
      int partition, long pinId, List<Manifest> ancestors, boolean allowsSparse)
      throws IOException {
    Map<String, ?> arguments = Map.of("id", pinId, "partition", partition);
    PartitionFile parent = ancestors.isEmpty() ? null : ancestors.getLast().getFile(partition);
    long recordCount =
        ancestors.stream()
            .mapToLong(manifest -> manifest.getFile(partition).rowCount())
            .max()
            .orElse(0);
    ApiClient node = site.selectNode(partition);
    Changes changes =
        listChanges(
            node,
            ApiRequest.administer(AdminOperation.BACKUP_LIST_CHANGES, arguments),
            parent != null && allowsSparse ? parent.feedPosition() : null,
            recordCount);
    VersionVector knownSequences = parent == null ? VersionVector.EMPTY : parent.decodeSequences();
    ApiRequest request =
        ApiRequest.administer(AdminOperation.BACKUP_READ, arguments)
            .withParameter("known_sequences", AdminArguments.encode(knownSequences::encode));
    return writePages(node, partition, request, changes);
  }

  /** Writes the pages of {@code request}, which is that of a salvaged partition's first page. */
  PartitionFile writeSalvage(int partition, ApiRequest request) throws IOException {
    return writePages(site, partition, request, new Changes(null, null));
  }

  private static Changes listChanges(
      ApiClient node, ApiRequest request, @Nullable String start, long recordCount)
      throws IOException {
    NavigableSet<RecordKey> keys = new TreeSet<>();
    long keyBytes = 0;
    String position = start;
    for (long changeCount = 0; ; changeCount += BackupChanges.MAX_CHANGE_COUNT) {
      JsonNode page = node.send(request.withParameter("after", position));
      String end = page.path("end").textValue();
      position = page.path("next").textValue();
      if (position == null
          || keyBytes > MAX_CHANGED_KEY_BYTES
          || changeCount > MAX_CHANGES_PER_RECORD * recordCount) {
        return new Changes(end, null);
      }
      for (RecordKey key :
          AdminArguments.openEncoded(page.path("keys").asText()).readList(RecordKey::decode)) {
        keyBytes += keys.add(key) ? key.toBytes().length + KEY_OVERHEAD_BYTES : 0;
      }
      if (position.equals(end)) {
        return new Changes(end, keys);
      }
    }
  }

  private PartitionFile writePages(
      ApiClient node, int partition, ApiRequest request, Changes changes) throws IOException {
    Path path = paths.apply(partition);
    Files.deleteIfExists(path);
    Files.createFile(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    long rowCount = 0;
    long digest = 0;
    boolean hasHiddenRows = false;
    BackupPage page = null;
    var file = new HashingOutputStream(Hashing.sha256(), Files.newOutputStream(path));
    try (var output = new DataOutputStream(new ZstdOutputStream(file, /* level= */ 1))) {
      do {
        page =
            decodePage(
                node.download(
                    selectRows(
                        request.withParameter("keeps_missing_history", true),
                        page == null ? null : page.lastKey(),
                        changes.keys())));
        output.writeInt(page.rows().length);
        output.write(page.rows());
        rowCount += page.rowCount();
        digest += page.digest();
        hasHiddenRows |= page.hasHiddenRows();
        rowCounter.accept(page.rowCount());
      } while (page.lastKey() != null);
      output.writeInt(0);
    }
    FileSync.syncPath(path);
    List<HistoryGap> missingHistory = page.missingHistory();
    JobSet missingJobs = page.missingJobs();
    return new PartitionFile(
        partition,
        AdminArguments.encode(page.sequences()::encode),
        rowCount,
        digest,
        Files.size(path),
        file.hash().toString(),
        // A hidden row becomes visible without a feed entry, so the next backup must read all.
        hasHiddenRows ? null : changes.feedPosition(),
        changes.keys() != null,
        AdminArguments.encode(
            writer ->
                JobSetCodec.encode(
                    missingJobs, writer.writeList(missingHistory, HistoryGapCodec::encode))));
  }

  private static BackupPage decodePage(byte[] bytes) throws IOException {
    try {
      return BackupPage.fromBytes(bytes);
    } catch (MalformedDataException e) {
      throw new IOException(
          "a node sent rows in another format; if the site runs a release before 0.3.1, use the curie command of that release",
          e);
    }
  }

  /** A page of {@link BackupPage#MAX_ROW_COUNT} keys is never reported as the last one. */
  private static ApiRequest selectRows(
      ApiRequest request, @Nullable RecordKey after, @Nullable NavigableSet<RecordKey> keys) {
    if (keys == null) {
      return request.withParameter(
          "after", after == null ? null : AdminArguments.encode(after::encode));
    }
    List<RecordKey> nextKeys =
        ImmutableList.copyOf(
            Iterables.limit(
                after == null ? keys : keys.tailSet(after, false), BackupPage.MAX_ROW_COUNT));
    return request.withParameter(
        "keys", AdminArguments.encode(writer -> writer.writeList(nextKeys, RecordKey::encode)));
  }
}

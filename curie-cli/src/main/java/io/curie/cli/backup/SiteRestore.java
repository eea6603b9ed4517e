package io.curie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.transfer.Progress;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.RestoreChunks;
import io.curie.partition.catchup.Row;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.ScanSegment;
import io.curie.records.KeyedRecord;
import io.curie.shard.catalog.Credential;
import io.curie.shard.catalog.Credentials;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pushes a backup into a site as a full sync. That is a join, so it never undoes a change that the
 * site has seen, and the other sites' later changes apply on top of it.
 *
 * @param part the partitions that this process sends; the restore ends once all are sent
 */
public record SiteRestore(
    ApiClient site, BackupDirectory directory, ScanSegment part, Progress progress) {
  private static final int SUSPENSION_BATCH_SIZE = 100;
  private static final int PART_BYTES = 2 << 20;
  private static final int MAX_UPLOAD_RESTART_COUNT = 10;
  private static final Duration UPLOAD_WAIT_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration EXCLUSION_TIMEOUT = Duration.ofMinutes(2);

  public SiteRestore(ApiClient site, BackupDirectory directory) {
    this(site, directory, ScanSegment.WHOLE_TABLE, Progress.createSilent());
  }

  /** Sends the rows of all partitions to the restore {@code restoreId}. */
  @FunctionalInterface
  interface Transfer {
    void run(long restoreId) throws IOException;
  }

  /** Returns the arguments of {@code backup.check} and {@code backup.restore}. */
  private static Map<String, Object> createArguments(Manifest manifest) {
    Map<String, Object> arguments = new HashMap<>();
    arguments.put("cluster", manifest.cluster());
    arguments.put("vector", manifest.vector());
    arguments.put("closed_actors", manifest.listClosedActors());
    if (manifest.terms() != null) {
      arguments.put("terms", manifest.terms());
    }
    return arguments;
  }

  /**
   * Returns once the backup is applied: true, or false if the site had seen all of it.
   *
   * @param isForced whether to go on if a {@link RestoreCheck} is incomplete
   */
  public boolean restoreBackup(
      Manifest manifest,
      Map<String, ApiClient> otherSites,
      boolean isForced,
      Consumer<String> warnings)
      throws IOException {
    if (manifest.salvage() != null) {
      throw new IllegalArgumentException(manifest.id() + " is a salvage; see `curie site rejoin`");
    }
    var comparison = BackupComparison.read(site, directory, manifest);
    comparison.checkMergeable();
    checkOwnToken(manifest);
    Map<String, Object> arguments = createArguments(manifest);
    new RestoreCheck(comparison, arguments).checkSites(otherSites, isForced, warnings);
    boolean hasChanged =
        restore(
            arguments,
            restoreId -> {
              suspendTokens(manifest);
              var lastChunk = new AtomicReference<RowChunk>();
              List<Manifest.PartitionFile> files =
                  manifest.files().stream()
                      .filter(file -> part.containsPartition(file.partition()))
                      .toList();
              Runnable rowCounter = createRowCounter(manifest, files);
              directory.forEachPartition(
                  manifest,
                  files,
                  reader ->
                      sendChunk(lastChunk.getAndSet(pushPartition(restoreId, reader, rowCounter))));
              // Another site may have brought another branch before the restore was listed.
              comparison.checkMergeable();
              // A site that the backup has retired may have returned.
              site.send(ApiRequest.administer(AdminOperation.BACKUP_RESTORE, arguments));
              sendChunk(lastChunk.get());
            });
    comparison.checkContained();
    return hasChanged;
  }

  /** A sparse file lists only changed keys, so the chain's largest count is the best estimate. */
  private Runnable createRowCounter(Manifest manifest, List<Manifest.PartitionFile> files)
      throws IOException {
    long expectedCount =
        directory.readChain(manifest).stream()
            .mapToLong(
                backup ->
                    files.stream()
                        .mapToLong(file -> backup.getFile(file.partition()).rowCount())
                        .sum())
            .max()
            .orElseThrow();
    var sentCount = new AtomicLong();
    return () ->
        progress.addRows(1, Math.min(1, (double) sentCount.incrementAndGet() / expectedCount));
  }

  /** The restore suspends the successor of a token that it expires, so neither could repeat it. */
  private void checkOwnToken(Manifest manifest) throws IOException {
    Credentials credentials = BackupCatalog.readCatalog(directory, manifest).getCredentials();
    String hash = site.getTokenHash();
    if (credentials.isReplaced(hash)
        && credentials.getExpiryMillis(hash) <= System.currentTimeMillis()) {
      throw new IllegalArgumentException(
          "backup %s holds a rotation that ends this command's token; create an admin token with another name, and restore with that"
              .formatted(manifest.id()));
    }
  }

  /**
   * A token in the backup may have been revoked since, so it must not be valid on admission. A
   * salvage's successor of a valid token is exempt, because the merge also expires that token.
   */
  void suspendTokens(Manifest manifest) throws IOException {
    Credentials credentials = BackupCatalog.readCatalog(directory, manifest).getCredentials();
    Map<List<String>, List<String>> hashesByPredecessors = new HashMap<>();
    for (Credential credential : credentials.getAll()) {
      List<String> predecessors =
          manifest.salvage() == null
              ? List.of()
              : credentials.listPredecessors(credential.tokenHash());
      hashesByPredecessors
          .computeIfAbsent(predecessors, _ -> new ArrayList<>())
          .add(credential.tokenHash());
    }
    for (var group : hashesByPredecessors.entrySet()) {
      for (List<String> hashes : Lists.partition(group.getValue(), SUSPENSION_BATCH_SIZE)) {
        Map<String, Object> arguments =
            new HashMap<>(Map.of("vector", manifest.vector(), "token_hashes", hashes));
        if (!group.getKey().isEmpty()) {
          arguments.put("predecessors", group.getKey());
        }
        site.send(ApiRequest.administer(AdminOperation.CREDENTIAL_SUSPEND, arguments));
      }
    }
  }

  /** Runs {@code backup.restore} with {@code arguments}; returns false if it has nothing to do. */
  boolean restore(Map<String, ?> arguments, Transfer transfer) throws IOException {
    ApiRequest request = ApiRequest.administer(AdminOperation.BACKUP_RESTORE, arguments);
    try (var lease = new Lease(site, request)) {
      JsonNode restore = lease.awaitStateOtherThan("waiting", "applying");
      if (restore.path("state").asText().equals("done")) {
        return false;
      }
      long id = restore.path("id").asLong();
      if (restore.has("pending_sites")) {
        Polling.waitUntil(
            "all other sites confirm that they run no rejoin; run one at a time",
            EXCLUSION_TIMEOUT,
            () -> !site.send(request).has("pending_sites"));
      }
      transfer.run(id);
      Polling.waitUntil(
          "the site admits the backup",
          part.equals(ScanSegment.WHOLE_TABLE) ? Duration.ofMinutes(10) : Duration.ofHours(12),
          () -> site.send(request).path("id").asLong() != id);
      if (!lease.awaitStateOtherThan("applying").path("state").asText().equals("done")) {
        throw new IOException("the site aborted the restore; it is safe to repeat");
      }
      return true;
    }
  }

  void sendChunk(@Nullable RowChunk chunk) throws IOException {
    if (chunk == null) {
      return;
    }
    var encoded = new ByteWriter(chunk.rows().length + 256);
    chunk.encode(encoded);
    if (encoded.size() <= PART_BYTES) {
      site.send(ApiRequest.upload(AdminOperation.BACKUP_WRITE, encoded.toByteArray()));
    } else {
      uploadParts(chunk.partition(), encoded);
    }
  }

  /** A new leader of {@code partition} has none of the parts, and asks for the first again. */
  private void uploadParts(int partition, ByteWriter chunk) throws IOException {
    long uploadId = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    int restartCount = 0;
    int offset = 0;
    while (offset < chunk.size()) {
      int length = Math.min(PART_BYTES, chunk.size() - offset);
      var payload = new ByteWriter(length + 32).writeVarInt(partition).writeVarLong(uploadId);
      payload.writeVarInt(chunk.size()).writeVarInt(offset);
      payload.writeVarInt(length).writeRaw(chunk.array(), offset, length);
      int nextOffset = uploadPart(payload.toByteArray());
      if (nextOffset <= offset && ++restartCount > MAX_UPLOAD_RESTART_COUNT) {
        throw new IOException(
            "partition " + partition + " keeps changing its leader; the command is safe to repeat");
      }
      offset = nextOffset;
    }
  }

  /** Returns the next offset. A node that is assembling other chunks refuses a first part. */
  private int uploadPart(byte[] payload) throws IOException {
    long deadlineNanos = System.nanoTime() + UPLOAD_WAIT_TIMEOUT.toNanos();
    while (true) {
      try {
        return site.send(ApiRequest.upload(AdminOperation.BACKUP_WRITE_PART, payload))
            .path("next_offset")
            .asInt();
      } catch (ApiException e) {
        if (e.getStatus() != ErrorCode.OVERLOADED.getHttpStatus()
            || System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
      }
    }
  }

  /**
   * Returns the last chunk unsent. It follows the digest check, so a damaged backup is never
   * admitted.
   */
  private RowChunk pushPartition(long restoreId, PartitionReader reader, Runnable rowCounter)
      throws IOException {
    var sender = new SiteRestore(site.selectNode(reader.getPartition()), directory);
    var chunks =
        new RestoreChunks(
            reader.getPartition(),
            restoreId,
            reader.getSequences(),
            /* isFullSync= */ true,
            reader.getHistoryCoverage());
    for (KeyedRecord next = reader.readRecord(); next != null; next = reader.readRecord()) {
      sender.sendChunk(chunks.add(new Row(next.key(), next.record().diff(VersionVector.EMPTY))));
      rowCounter.run();
    }
    return chunks.finish();
  }
}

package io.curie.shard.admin;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.SiteDirectory;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupPageCodec;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.RestoreChunks;
import io.curie.partition.catchup.Row;
import io.curie.partition.stream.BranchTipCodec;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.Limits;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The administrative operations that move the rows of backups and report on erasures. */
public record MaintenanceService(SiteClient siteClient, SiteDirectory directory) {
  private static final Duration PURGE_CHECK_TIMEOUT = Duration.ofSeconds(2);

  public void execute(
      AdminOperation operation, AdminArguments arguments, Consumer<Response> callback) {
    switch (operation) {
      case BACKUP_READ -> readBackupPage(arguments, callback);
      case BACKUP_COMPARE -> readTips(arguments, callback);
      case BACKUP_WRITE -> {
        if (arguments.contains("part")) {
          uploadChunkPart(arguments, callback);
        } else {
          stageRestoredChunk(arguments, callback);
        }
      }
      case SALVAGE_IDENTIFY ->
          respond(
              Map.of(
                  "actor",
                  directory.getLayout().actor(),
                  "layout_version",
                  directory.getLayout().version()),
              callback);
      case SALVAGE_STOP -> new SalvageService(siteClient, directory).stopSite(callback);
      case SALVAGE_READ -> new SalvageService(siteClient, directory).readPage(arguments, callback);
      case ERASURE_FILTER ->
          findErasedKeys(
              resolveKeys(arguments.getString("table"), arguments.getStrings("keys")),
              callback,
              keys -> respond(Map.of("keys", keys), callback));
      case ERASURE_STATUS -> describeErasure(arguments, callback);
      default -> throw new IllegalArgumentException("another service has operation=" + operation);
    }
  }

  private void readBackupPage(AdminArguments arguments, Consumer<Response> callback) {
    int partition = getPartition(arguments);
    var request =
        new ReplicaRequest.ReadBackupPage(
            partition,
            arguments.getLong("id", 1, Long.MAX_VALUE),
            arguments.decode("known_sequences", VersionVector::decode),
            arguments.contains("after") ? arguments.decode("after", RecordKey::decode) : null);
    Scatter.start(
        siteClient,
        partition,
        ReplicaReply.BackedUp.class,
        request,
        reply ->
            respond(
                Map.of(
                    "page",
                    AdminArguments.encode(writer -> BackupPageCodec.encode(reply.page(), writer))),
                callback),
        callback);
  }

  private void stageRestoredChunk(AdminArguments arguments, Consumer<Response> callback) {
    RowChunk chunk =
        arguments.decode("chunk", reader -> ChunkUploads.decodeChunk(reader, getPartitionCount()));
    Scatter.start(
        siteClient,
        chunk.partition(),
        ReplicaReply.Confirmed.class,
        new ReplicaRequest.StageRestoredChunk(chunk),
        _ -> respond(Map.of("keys", encodeKeys(Row.decodeKeys(chunk.rows()))), callback),
        callback);
  }

  /**
   * The audit log takes a restore's keys from the responses, since a request may hold a part of a
   * row.
   */
  private static String encodeKeys(List<RecordKey> keys) {
    return AdminArguments.encode(writer -> writer.writeList(keys, RecordKey::encode));
  }

  private void uploadChunkPart(AdminArguments arguments, Consumer<Response> callback) {
    int totalBytes = (int) arguments.getLong("total_bytes", 1, RestoreChunks.MAX_CHUNK_BYTES);
    byte[] bytes = arguments.decode("part", reader -> reader.readRaw(reader.remaining()));
    var request =
        new ReplicaRequest.UploadChunkPart(
            getPartition(arguments),
            arguments.getLong("upload_id", 0, Long.MAX_VALUE),
            totalBytes,
            (int) arguments.getLong("offset", 0, totalBytes - bytes.length),
            bytes);
    Scatter.start(
        siteClient,
        request.partition(),
        ReplicaReply.PartReceived.class,
        request,
        reply ->
            respond(
                Map.of("next_offset", reply.nextOffset(), "keys", encodeKeys(reply.stagedKeys())),
                callback),
        callback);
  }

  private void readTips(AdminArguments arguments, Consumer<Response> callback) {
    var request =
        new ReplicaRequest.ReadTips(
            getPartition(arguments), arguments.decode("sequences", VersionVector::decode));
    Scatter.start(
        siteClient,
        request.partition(),
        ReplicaReply.Tips.class,
        request,
        reply ->
            respond(
                Map.of(
                    "tips",
                    AdminArguments.encode(
                        writer -> writer.writeList(reply.tips(), BranchTipCodec::encode))),
                callback),
        callback);
  }

  private int getPartition(AdminArguments arguments) {
    return (int) arguments.getLong("partition", 0, getPartitionCount() - 1);
  }

  private void describeErasure(AdminArguments arguments, Consumer<Response> callback) {
    List<PartitionKey> keys =
        resolveKeys(arguments.getString("table"), List.of(arguments.getString("key")));
    findErasedKeys(
        keys,
        callback,
        erasedKeys -> {
          if (erasedKeys.isEmpty()) {
            respond(Map.of("state", "not_erased", "pending_nodes", List.of()), callback);
          } else {
            checkPurge(keys.getFirst(), callback);
          }
        });
  }

  /** Asks every node, because one that has no replica now may have had one. */
  private void checkPurge(PartitionKey key, Consumer<Response> callback) {
    int shardIndex = siteClient.environment().cluster().getShardIndex(key.partition());
    siteClient.broadcast(
        _ -> new ReplicaRequest.CheckPurge(key),
        PURGE_CHECK_TIMEOUT,
        replies -> {
          Set<Integer> pendingNodeIds = new TreeSet<>();
          directory.getLayout().nodes().forEach(node -> pendingNodeIds.add(node.id()));
          replies.forEach(
              (shard, reply) -> {
                if (shard.shard() == shardIndex && reply instanceof ReplicaReply.Confirmed) {
                  pendingNodeIds.remove(shard.node());
                }
              });
          String state = pendingNodeIds.isEmpty() ? "purged" : "purging";
          respond(Map.of("state", state, "pending_nodes", pendingNodeIds), callback);
        });
  }

  private void findErasedKeys(
      List<PartitionKey> keys, Consumer<Response> onFailure, Consumer<List<String>> onSuccess) {
    Scatter.start(
        siteClient,
        /* reservation= */ null,
        RecordExecutor.getPartitions(keys),
        ReplicaReply.ErasedKeys.class,
        partitions ->
            new ReplicaRequest.FindErasedKeys(
                keys.stream().filter(key -> partitions.get(key.partition())).toList()),
        parts ->
            onSuccess.accept(
                parts.stream()
                    .flatMap(part -> part.reply().keys().stream())
                    .map(RecordKey::getKey)
                    .toList()),
        onFailure);
  }

  private List<PartitionKey> resolveKeys(String table, List<String> keys) {
    Limits.checkName("table", table);
    Limits.checkItemCount("keys", keys.size());
    keys.forEach(Limits::checkKey);
    return keys.stream().map(key -> siteClient.getPartitionKey(table, key)).toList();
  }

  private int getPartitionCount() {
    return siteClient.environment().cluster().partitionCount();
  }

  private static void respond(Map<String, ?> result, Consumer<Response> callback) {
    callback.accept(new Response.Admin(Value.from(result)));
  }
}

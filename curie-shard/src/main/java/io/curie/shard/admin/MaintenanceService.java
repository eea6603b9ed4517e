package io.curie.shard.admin;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupChanges;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.catchup.BackupSelection;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.RestoreChunks;
import io.curie.partition.catchup.Row;
import io.curie.partition.stream.BranchTipCodec;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ByteReader;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.CopyMark;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The administrative operations that move the rows of backups and report on erasures. */
public record MaintenanceService(
    SiteClient siteClient, SiteDirectory directory, EpochService epochs, CatalogCache catalogs) {
  private static final Duration PURGE_CHECK_TIMEOUT = Duration.ofSeconds(2);
  private static final String NOT_ERASED = "not_erased";

  public void execute(
      AdminOperation operation,
      AdminArguments arguments,
      byte[] payload,
      Consumer<Response> callback) {
    switch (operation) {
      case BACKUP_READ -> readBackupPage(arguments, callback);
      case BACKUP_COMPARE -> readTips(arguments, callback);
      case BACKUP_LIST_CHANGES -> listBackupChanges(arguments, callback);
      case BACKUP_WRITE -> stageRestoredChunk(payload, callback);
      case BACKUP_WRITE_PART -> uploadChunkPart(payload, callback);
      case SALVAGE_IDENTIFY ->
          respond(
              Map.of(
                  "actor",
                  directory.getLayout().actor(),
                  "node",
                  siteClient.environment().address().node(),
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
    boolean keepsMissingHistory = arguments.getFlag("keeps_missing_history");
    var request =
        new ReplicaRequest.ReadBackupPage(
            partition,
            arguments.getLong("id", 1, Long.MAX_VALUE),
            new BackupSelection(
                arguments.decode("known_sequences", VersionVector::decode),
                arguments.contains("after") ? arguments.decode("after", RecordKey::decode) : null,
                arguments.contains("keys")
                    ? arguments.decode("keys", reader -> reader.readList(RecordKey::decode))
                    : null));
    Scatter.start(
        siteClient,
        partition,
        ReplicaReply.BackedUp.class,
        request,
        reply -> callback.accept(encodePage(reply.page(), partition, keepsMissingHistory)),
        callback);
  }

  /** Refuses an incomplete history unless the command records that, which those of 0.3.0 do not. */
  static Response encodePage(BackupPage page, int partition, boolean keepsMissingHistory) {
    return keepsMissingHistory || (page.missingHistory().isEmpty() && !page.hasHiddenRows())
        ? new Response.Binary(page.toBytes())
        : new Response.Failure(
            ErrorCode.INVALID_REQUEST,
            "this command cannot record that the history of partition=%d is incomplete; use the command of 0.3.1 or later"
                .formatted(partition));
  }

  /** The argument {@code after} and the positions in the result are opaque to the caller. */
  private void listBackupChanges(AdminArguments arguments, Consumer<Response> callback) {
    BackupChanges.Position start =
        arguments.contains("after")
            ? arguments.decode(
                "after",
                reader -> new BackupChanges.Position(reader.readVarLong(), reader.readLong()))
            : new BackupChanges.Position(0, 0);
    var request =
        new ReplicaRequest.ListBackupChanges(
            getPartition(arguments),
            arguments.getLong("id", 1, Long.MAX_VALUE),
            start.sequence(),
            start.branchId());
    Scatter.start(
        siteClient,
        request.partition(),
        ReplicaReply.ChangedKeys.class,
        request,
        reply -> {
          BackupChanges changes = reply.changes();
          respond(
              Map.of(
                  "end",
                  encodePosition(changes.pinPosition()),
                  "next",
                  encodePosition(changes.nextPosition()),
                  "keys",
                  encodeKeys(changes.keys())),
              callback);
        },
        callback);
  }

  private static Value encodePosition(BackupChanges.@Nullable Position position) {
    return position == null
        ? Value.NULL
        : Value.of(
            AdminArguments.encode(
                writer -> writer.writeVarLong(position.sequence()).writeLong(position.branchId())));
  }

  private void stageRestoredChunk(byte[] payload, Consumer<Response> callback) {
    RowChunk chunk =
        decodePayload(payload, reader -> ChunkUploads.decodeChunk(reader, getPartitionCount()));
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

  private static <T> T decodePayload(byte[] payload, Function<ByteReader, T> decoder) {
    try {
      return decoder.apply(new ByteReader(payload));
    } catch (RuntimeException _) {
      throw CurieException.invalidRequest("chunk is malformed");
    }
  }

  /**
   * A part is {@code varint(partition) varlong(upload id) varint(total bytes) varint(offset)
   * bytes}.
   */
  private ReplicaRequest.UploadChunkPart decodePart(ByteReader reader) {
    var part =
        new ReplicaRequest.UploadChunkPart(
            reader.readVarInt(),
            reader.readVarLong(),
            reader.readVarInt(),
            reader.readVarInt(),
            reader.readBytes());
    Objects.checkIndex(part.partition(), getPartitionCount());
    Objects.checkIndex(part.totalBytes() - 1, RestoreChunks.MAX_CHUNK_BYTES);
    Objects.checkFromIndexSize(part.offset(), part.bytes().length, part.totalBytes());
    return part;
  }

  private void uploadChunkPart(byte[] payload, Consumer<Response> callback) {
    ReplicaRequest.UploadChunkPart request = decodePayload(payload, this::decodePart);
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
    PartitionKey key = keys.getFirst();
    String source = arguments.contains("source") ? arguments.getString("source") : null;
    List<PartitionKey> sourceKeys =
        source == null ? List.of() : resolveKeys(source, List.of(key.key().getKey()));
    List<VersionVector> after = decodePositions(arguments);
    findErasedKeys(
        keys,
        callback,
        erasedKeys -> {
          if (!erasedKeys.isEmpty()) {
            checkPurge(key, new ReplicaRequest.CheckPurge(key), after, callback);
          } else if (source == null) {
            respondNotErased(key, callback);
          } else {
            findErasedKeys(
                sourceKeys,
                callback,
                erasedInSource -> {
                  if (erasedInSource.isEmpty()) {
                    respondNotErased(key, callback);
                  } else {
                    catalogs.refresh(
                        isCurrent -> purgeFormerValues(key, source, isCurrent, after, callback));
                  }
                });
          }
        });
  }

  /** Decodes the argument {@code after}, which has the {@code position}s of earlier responses. */
  private static List<VersionVector> decodePositions(AdminArguments arguments) {
    if (!arguments.contains("after")) {
      return List.of();
    }
    try {
      return arguments.getStrings("after").stream()
          .map(position -> VersionVector.decode(AdminArguments.openEncoded(position)))
          .toList();
    } catch (RuntimeException _) {
      throw CurieException.invalidRequest("after must be an array of positions");
    }
  }

  /** Purges what the table of {@code key} has copied from {@code source}, if it holds no more. */
  private void purgeFormerValues(
      PartitionKey key,
      String source,
      boolean isCatalogCurrent,
      List<VersionVector> after,
      Consumer<Response> callback) {
    if (!isCatalogCurrent) {
      callback.accept(Scatter.createNoQuorumFailure(Partitioner.SYSTEM_PARTITION));
      return;
    }
    Catalog catalog = catalogs.get();
    String table = key.key().getTable();
    CopyMark.State state = catalog.findCopyState(table, source);
    boolean isReused = state == CopyMark.State.FORMER;
    // A running copy may have checked the key before its erasure, and write it later.
    if (state == null || (state == CopyMark.State.RUNNING && catalog.findTable(table) != null)) {
      respondNotErased(key, callback);
    } else {
      checkPurge(
          key,
          new ReplicaRequest.PurgeFormerValues(
              key,
              isReused
                  ? catalog.getCopiedWrites(table, source).getSequences(key.partition())
                  : null),
          after,
          callback);
    }
  }

  /**
   * Reports {@code purged} only if the site has applied the deltas up to {@code after}, because one
   * that is still in transit may bring values of {@code key} into the logs. A site makes no delta
   * of a key after its erasure, so the {@code position}s of all sites cover every such delta.
   */
  private void checkPurge(
      PartitionKey key,
      ReplicaRequest request,
      List<VersionVector> after,
      Consumer<Response> callback) {
    Scatter.start(
        siteClient,
        key.partition(),
        ReplicaReply.Sequences.class,
        new ReplicaRequest.ReadSequences(RecordExecutor.getPartitions(List.of(key))),
        reply -> {
          VersionVector applied =
              Objects.requireNonNull(reply.sequencesByPartition().get(key.partition()));
          // A site that was rolled back or retired merges in neither direction.
          boolean isMerging = !directory.getLayout().isRolledBack();
          boolean awaitsWrites =
              isMerging && !after.stream().map(this::omitClosedActors).allMatch(applied::covers);
          VersionVector position = isMerging ? applied : VersionVector.EMPTY;
          listPendingNodes(
              key,
              request,
              nodeIds -> {
                String state = nodeIds.isEmpty() && !awaitsWrites ? "purged" : "purging";
                Map<String, Object> status = createStatus(state, nodeIds, key);
                status.put("awaits_writes", awaitsWrites);
                status.put("position", AdminArguments.encode(position::encode));
                respond(status, callback);
              },
              () -> respondNotErased(key, callback));
        },
        callback);
  }

  private VersionVector omitClosedActors(VersionVector sequences) {
    Epoch epoch = epochs.getLatestEpoch();
    VersionVector result = sequences;
    for (int actor : epoch == null ? List.<Integer>of() : epoch.closedActors()) {
      result = result.with(actor, 0);
    }
    return result;
  }

  /** Asks every node, because one that has no replica now may have had one. */
  private void listPendingNodes(
      PartitionKey key,
      ReplicaRequest request,
      Consumer<Set<Integer>> onListed,
      Runnable onValuesHeld) {
    int shardIndex = siteClient.environment().cluster().getShardIndex(key.partition());
    siteClient.broadcast(
        _ -> request,
        PURGE_CHECK_TIMEOUT,
        replies -> {
          if (replies.containsValue(new ReplicaReply.ValuesHeld())) {
            onValuesHeld.run();
            return;
          }
          Set<Integer> pendingNodeIds = new TreeSet<>();
          directory.getLayout().nodes().forEach(node -> pendingNodeIds.add(node.id()));
          replies.forEach(
              (shard, reply) -> {
                if (shard.shard() == shardIndex && reply instanceof ReplicaReply.Confirmed) {
                  pendingNodeIds.remove(shard.node());
                }
              });
          onListed.accept(pendingNodeIds);
        });
  }

  private void respondNotErased(PartitionKey key, Consumer<Response> callback) {
    respond(createStatus(NOT_ERASED, Set.of(), key), callback);
  }

  private Map<String, Object> createStatus(
      String state, Set<Integer> pendingNodeIds, PartitionKey key) {
    String table = key.key().getTable();
    return new HashMap<>(
        Map.of(
            "state",
            state,
            "pending_nodes",
            pendingNodeIds,
            "copies",
            catalogs.get().listCopies(table),
            "possible_copies",
            catalogs.get().listPossibleCopies(table)));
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

package io.curie.shard.admin;

import io.curie.partition.Maintenance;
import io.curie.partition.Partition;
import io.curie.partition.Partitions;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.RestoreChunks;
import io.curie.partition.catchup.Row;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.runtime.Environment;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest.UploadChunkPart;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Assembles the chunks of a restore that exceed one request, as a merged record can. The parts may
 * pass through different gateways, so the partition's leader collects them, one chunk at a time. A
 * chunk reserves its whole size with its first part, so every started one can be completed.
 */
public final class ChunkUploads {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  private static final ReplicaReply OVERLOADED =
      new ReplicaReply.Failed(ErrorCode.OVERLOADED, "the node is receiving other large records");

  private record Upload(long id, int totalBytes, ByteWriter buffer) {}

  private final Environment environment;
  private final Partitions partitions;
  private final Maintenance replicas;
  private final Map<Integer, Upload> uploadsByPartition = new HashMap<>();

  public ChunkUploads(Environment environment, Partitions partitions, Maintenance replicas) {
    this.environment = environment;
    this.partitions = partitions;
    this.replicas = replicas;
  }

  /** Adds {@code part} if it is the next one, and stages the chunk once that is complete. */
  public void addPart(UploadChunkPart part, Consumer<ReplicaReply> callback) {
    if (!isLeader(part.partition())) {
      callback.accept(MaintenanceExecutor.createRefusal(part.partition()));
      return;
    }
    Upload upload = uploadsByPartition.get(part.partition());
    if (upload == null
        || upload.id() != part.uploadId()
        || upload.totalBytes() != part.totalBytes()) {
      uploadsByPartition.remove(part.partition());
      ReplicaReply refusal = findRefusal(part);
      if (refusal != null) {
        callback.accept(refusal);
        return;
      }
      upload = new Upload(part.uploadId(), part.totalBytes(), new ByteWriter(part.totalBytes()));
      uploadsByPartition.put(part.partition(), upload);
    }
    ByteWriter buffer = upload.buffer();
    if (part.offset() == buffer.size()) {
      buffer.writeRaw(part.bytes());
    }
    int nextOffset = buffer.size();
    int partition = part.partition();
    long uploadId = part.uploadId();
    environment
        .scheduler()
        .schedule(IDLE_TIMEOUT, () -> dropUpload(partition, uploadId, nextOffset));
    if (nextOffset < part.totalBytes()) {
      callback.accept(new ReplicaReply.PartReceived(nextOffset, List.of()));
    } else {
      stageChunk(part, buffer, callback);
    }
  }

  /** Returns null if {@code part} may start an upload. */
  private @Nullable ReplicaReply findRefusal(UploadChunkPart part) {
    MemoryBudget memory = environment.tuning().getMemory();
    if (part.totalBytes() > memory.getMaxRestoredChunkBytes()) {
      return new ReplicaReply.Failed(
          ErrorCode.TOO_LARGE,
          "a record of the backup needs %d bytes, but this node's heap allows %d; restart the nodes with more heap"
              .formatted(part.totalBytes(), memory.getMaxRestoredChunkBytes()));
    }
    if (part.offset() > 0) {
      return new ReplicaReply.PartReceived(0, List.of());
    }
    uploadsByPartition.keySet().removeIf(partition -> !isLeader(partition));
    long reservedBytes = uploadsByPartition.values().stream().mapToLong(Upload::totalBytes).sum();
    return reservedBytes > 0 && reservedBytes + part.totalBytes() > memory.getRestoreUploadBytes()
        ? OVERLOADED
        : null;
  }

  private boolean isLeader(int partition) {
    Partition replica = partitions.get(partition);
    return replica != null && replica.isLeader();
  }

  private void stageChunk(
      UploadChunkPart lastPart, ByteWriter buffer, Consumer<ReplicaReply> callback) {
    RowChunk chunk;
    try {
      chunk =
          decodeChunk(
              new ByteReader(buffer.array(), 0, buffer.size()),
              environment.cluster().partitionCount());
    } catch (RuntimeException _) {
      uploadsByPartition.remove(lastPart.partition());
      callback.accept(
          new ReplicaReply.Failed(
              new Response.Failure(ErrorCode.INVALID_REQUEST, "chunk is malformed")));
      return;
    }
    replicas.stageRestoredChunk(
        chunk,
        isStaged -> {
          if (isStaged) {
            dropUpload(lastPart.partition(), lastPart.uploadId(), lastPart.totalBytes());
            callback.accept(
                new ReplicaReply.PartReceived(lastPart.totalBytes(), Row.decodeKeys(chunk.rows())));
          } else {
            callback.accept(MaintenanceExecutor.createRefusal(lastPart.partition()));
          }
        });
  }

  /** Drops the upload {@code uploadId}, unless it has advanced beyond {@code offset}. */
  private void dropUpload(int partition, long uploadId, int offset) {
    Upload upload = uploadsByPartition.get(partition);
    if (upload != null && upload.id() == uploadId && upload.buffer().size() == offset) {
      uploadsByPartition.remove(partition);
    }
  }

  static RowChunk decodeChunk(ByteReader reader, int partitionCount) {
    var chunk = RowChunk.decode(reader);
    RestoreChunks.checkChunk(chunk, partitionCount);
    return chunk;
  }
}

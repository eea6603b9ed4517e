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
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest.UploadChunkPart;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Assembles the chunks of a restore that exceed one request, as a merged record can. The parts may
 * pass through different gateways, so the partition's leader collects them, one chunk at a time.
 */
public final class ChunkUploads {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  private record Upload(long id, ByteWriter buffer) {}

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
    Partition replica = partitions.get(part.partition());
    if (replica == null || !replica.isLeader()) {
      callback.accept(MaintenanceExecutor.createRefusal(part.partition()));
      return;
    }
    Upload upload = uploadsByPartition.get(part.partition());
    if (upload == null || upload.id() != part.uploadId()) {
      upload = new Upload(part.uploadId(), new ByteWriter());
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

  private void stageChunk(
      UploadChunkPart lastPart, ByteWriter buffer, Consumer<ReplicaReply> callback) {
    RowChunk chunk;
    try {
      chunk =
          decodeChunk(
              new ByteReader(buffer.array(), 0, buffer.size()),
              environment.cluster().partitionCount());
    } catch (RuntimeException _) {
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

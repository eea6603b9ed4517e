package io.curie.shard.admin;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RecordedWrite;
import io.curie.crdt.VersionVector;
import io.curie.partition.Maintenance;
import io.curie.partition.Partition;
import io.curie.partition.Partitions;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.Row;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Response;
import io.curie.records.HistoryRows;
import io.curie.runtime.Environment;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest.UploadChunkPart;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** A row that cannot be joined would stop every replica, so each one is joined here first. */
  static RowChunk decodeChunk(ByteReader reader, int partitionCount) {
    var chunk = RowChunk.decode(reader);
    RecordKey lastKey = chunk.afterKey();
    boolean isValid =
        chunk.partition() >= 0
            && chunk.partition() < partitionCount
            && (lastKey == null) == (chunk.pinSequences() != null);
    for (Row row : Row.decodeAll(chunk.rows())) {
      RecordKey key = HistoryRows.getRecordKey(row.key());
      CrdtRecord record =
          CrdtRecord.EMPTY.join(VersionVector.EMPTY, row.diff(), VersionVector.EMPTY);
      if (HistoryRows.isRowKey(row.key()) && !record.isEmpty()) {
        RecordedWrite.fromRow(record).checkEffect();
      }
      isValid &=
          (lastKey == null || lastKey.compareTo(row.key()) < 0)
              && Partitioner.getPartition(key.getTable(), key.getKey(), partitionCount)
                  == chunk.partition()
              && !(record.isEmpty() && chunk.end().isFullSync());
      lastKey = row.key();
    }
    if (!isValid || !Objects.equals(lastKey, chunk.end().lastKey())) {
      throw new MalformedDataException("chunk is not part of a catch-up of its partition");
    }
    return chunk;
  }
}

package io.curie.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.runtime.Environment;
import io.curie.runtime.Tuning;
import io.curie.shard.admin.ChunkUploads;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest.UploadChunkPart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The memory of a restore's large chunks, on a shard with 256 MiB that leads all partitions. */
final class ChunkUploadsTest {
  private static final int CHUNK_BYTES = 4 << 20;
  private static final int PART_BYTES = CHUNK_BYTES / 2;

  private final FakeSite site = new FakeSite(3, 1, 8, 1);
  private final Tuning tuning = Tuning.forHeap(256 << 20, Duration.ofDays(1), Duration.ofDays(1));
  private final ChunkUploads uploads =
      new ChunkUploads(
          new Environment(null, site.cluster, tuning, site, site.scheduler, null, null),
          partition -> site.groups.get(partition).new Replica(partition % 3),
          /* replicas= */ null);

  @Test
  void chunkWaitsUntilAnotherHasEnded() {
    assertAccepted(sendPart(0, CHUNK_BYTES, 0));
    assertAccepted(sendPart(1, CHUNK_BYTES, 0));
    assertFailure(sendPart(2, CHUNK_BYTES, 0), ErrorCode.OVERLOADED);

    assertFailure(sendPart(0, CHUNK_BYTES, PART_BYTES), ErrorCode.INVALID_REQUEST);

    assertAccepted(sendPart(2, CHUNK_BYTES, 0));
  }

  @Test
  void abandonedChunkReleasesItsMemory() {
    assertAccepted(sendPart(0, 50 << 20, 0));
    assertFailure(sendPart(1, CHUNK_BYTES, 0), ErrorCode.OVERLOADED);

    site.runFor(Duration.ofSeconds(61));

    assertAccepted(sendPart(1, CHUNK_BYTES, 0));
  }

  @Test
  void chunkOfALostLeadershipReleasesItsMemory() {
    assertAccepted(sendPart(0, 50 << 20, 0));

    site.stoppedNodes.add(0);

    assertAccepted(sendPart(1, CHUNK_BYTES, 0));
  }

  @Test
  void chunkBeyondTheHeapIsRefused() {
    assertFailure(sendPart(0, 100 << 20, 0), ErrorCode.TOO_LARGE);
  }

  private ReplicaReply sendPart(int partition, int totalBytes, int offset) {
    List<ReplicaReply> replies = new ArrayList<>();
    uploads.addPart(
        new UploadChunkPart(partition, 1, totalBytes, offset, new byte[PART_BYTES]), replies::add);
    return replies.getFirst();
  }

  private static void assertAccepted(ReplicaReply reply) {
    assertThat(reply).isEqualTo(new ReplicaReply.PartReceived(PART_BYTES, List.of()));
  }

  private static void assertFailure(ReplicaReply reply, ErrorCode code) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            ReplicaReply.Failed.class,
            failed -> assertThat(failed.failure().code()).isEqualTo(code));
  }
}

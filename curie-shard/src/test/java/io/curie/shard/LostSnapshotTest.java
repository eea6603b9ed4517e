package io.curie.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.shard.rpc.ReplicaReply;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The error of a read whose replicas either lack its snapshot or time out. */
final class LostSnapshotTest {
  private final FakeSite site = new FakeSite(5, 1, 10, 1);

  @ParameterizedTest
  @CsvSource({"1, OVERLOADED", "2, SNAPSHOT_EXPIRED", "3, SNAPSHOT_EXPIRED"})
  void snapshotExpiresOnceTwoReplicasLackIt(int missingCount, ErrorCode expected) {
    site.update("case", Update.builder().set("status", "open"));
    int partition = site.getPartition("case");
    var partitions = new BitSet();
    partitions.set(partition);
    List<Integer> replicas = site.groups.get(partition).nodes;
    for (int index = 0; index < replicas.size(); index++) {
      site.getRepliesByNode.put(
          replicas.get(index),
          index < missingCount
              ? new ReplicaReply.SnapshotMissing(partitions)
              : new ReplicaReply.TimedOut(partitions));
    }
    int gateway = (replicas.getLast() + 1) % 5;

    Response response = site.execute(gateway, new Request.Get(FakeSite.TABLE, "case", null));

    assertThat(((Response.Failure) response).code()).isEqualTo(expected);
  }
}

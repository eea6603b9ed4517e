package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Update;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The attempts of an opening with one idempotency key share a snapshot. */
final class RepeatedOpeningTest {
  private static final Request OPENING = new Request.Keyed("key", new SnapshotRequest.Open(600));

  private final ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(2, 3, 12, 1, ScriptedCluster.SMALL_BOUNDS));

  private Response.SnapshotInfo openSnapshot(Request request) {
    return (Response.SnapshotInfo) sites.call(0, request);
  }

  private Response readRecord(Response.SnapshotInfo info) {
    return sites.call(
        0, new SnapshotRequest.Read(info.snapshot(), new Request.Get(TABLE, "k", null)));
  }

  private byte[] writeRecord() {
    var write = new Request.UpdateRecord(TABLE, "k", Update.builder().set("a", 1).build(), null);
    return ((Response.Written) sites.call(0, write)).version();
  }

  @Test
  void retriesGetTheFirstSnapshotWithItsTimes() {
    Response.SnapshotInfo first = openSnapshot(OPENING);

    for (int count = 0; count < 10; count++) {
      sites.runSeconds(1);
      assertThat(openSnapshot(OPENING)).usingRecursiveComparison().isEqualTo(first);
    }
    assertThat(openSnapshot(new SnapshotRequest.Open(600)).asOfMillis())
        .isNotEqualTo(first.asOfMillis());
  }

  @Test
  void keyOfAClosedSnapshotOpensANewOne() {
    sites.call(0, new SnapshotRequest.Close(openSnapshot(OPENING).snapshot()));
    writeRecord();

    assertThat(readRecord(openSnapshot(OPENING))).isInstanceOf(Response.Found.class);
  }

  @Test
  void keyWithAnotherVersionOpensASnapshotThatHasIt() {
    Response.SnapshotInfo first = openSnapshot(OPENING);

    Response.SnapshotInfo second = openSnapshot(new Request.After(List.of(writeRecord()), OPENING));

    assertThat(readRecord(second)).isInstanceOf(Response.Found.class);
    assertThat(((Response.Failure) readRecord(first)).code()).isEqualTo(ErrorCode.NOT_FOUND);
  }
}

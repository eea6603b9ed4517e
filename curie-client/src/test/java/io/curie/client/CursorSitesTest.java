package io.curie.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.HistoryPage;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SnapshotRequest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class CursorSitesTest {
  @Test
  void historyContinuesInItsSite() {
    var sites = new CursorSites();
    byte[] cursor = {1};
    sites.recordResponse(0, new HistoryPage(List.of(), cursor, List.of(), Map.of()));

    assertThat(sites.findSite(new ReadHistory("cases", "a", 1, cursor), 1)).isZero();
  }

  @Test
  void cursorsDisplaceNoSnapshot() {
    var sites = new CursorSites();
    byte[] snapshot = {1};
    sites.recordResponse(0, new Response.SnapshotInfo(snapshot, 300, Map.of()));
    var random = new Random(1);
    for (int count = 0; count < 50_000; count++) {
      byte[] cursor = ByteBuffer.allocate(Long.BYTES).putLong(random.nextLong()).array();
      sites.recordResponse(0, new Response.RecordPage(List.of(), cursor));
    }

    var read = new SnapshotRequest.Read(snapshot, new Request.Get("cases", "a", null));
    assertThat(sites.findSite(read, 1)).isZero();
    assertThat(sites.findSite(new SnapshotRequest.Close(snapshot), 1)).isZero();
  }
}

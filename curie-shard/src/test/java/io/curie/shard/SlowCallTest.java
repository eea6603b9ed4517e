package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SlowCallTest {
  /** A heartbeat per call would be most of the messages of an overloaded site. */
  @Test
  void slowCallsOfOneClientShareTheirHeartbeat() {
    var site = new FakeSite(6, 1, 12, 1);
    site.isSystemPartitionStalled = true;
    List<List<Response>> responses =
        IntStream.range(0, 600)
            .mapToObj(index -> site.submit(index % 6, new Request.Scan(TABLE, 10, null, null)))
            .toList();

    site.runFor(Duration.ofSeconds(1));

    assertThat(responses).allMatch(List::isEmpty);
    assertThat(site.heartbeatCount).isBetween(8, 100);
  }
}

package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.VersionVector;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ResentWriteTest {
  private final FakeSite site = new FakeSite(5, 1, 12, 1);

  /** The leader's refusal of the old definitions shows that the site has its majorities. */
  @Test
  void writeThatIsSentAgainTooLateGetsOverloaded() {
    int gateway = (site.groups.get(site.getPartition("k")).getLeaderNode() + 1) % 5;
    site.execute(gateway, new Request.Get(TABLE, "k", null));
    int proposalCount = site.proposalCount;
    Update update = Update.builder().set("status", "open").build();

    List<Response> responses =
        site.submit(gateway, new Request.UpdateRecord(TABLE, "k", update, null));
    site.admitCatalogChange(VersionVector.EMPTY.with(FakeSite.ACTOR + 1, 1));
    site.runUntil(() -> site.proposalCount > proposalCount);
    site.pauseFor(Duration.ofMillis(6100));
    site.runUntil(() -> !responses.isEmpty());

    assertThat(((Response.Failure) responses.getFirst()).code()).isEqualTo(ErrorCode.OVERLOADED);
  }
}

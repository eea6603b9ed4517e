package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.ContextAuthenticator;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class EntityTagTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 3, Tuning.DEFAULT);

  /** Only site 0 has a link to both others, so it alone prunes the tombstone. */
  @Test
  void convergedSitesGiveARecreatedKeyTheSameEntityTag() {
    sites.update(1, "k", Update.builder().set("status", "open"));
    sites.awaitQuiescence();
    sites.cluster.getNetwork().cut((from, to) -> from.site() * to.site() == 2);
    sites.delete(1, "k");
    sites.runSeconds(10);
    sites.update(0, "k", Update.builder().set("status", "reopened"));
    sites.runSeconds(3);
    sites.heal();
    sites.awaitQuiescence();

    assertThat(readStateTag(1)).isEqualTo(readStateTag(0));
  }

  @Test
  @ExpectedToFail(
      value = "a removal entry counts only beside an entry that its write has observed",
      withExceptions = AssertionError.class)
  void concurrentAdditionAndRemovalChangeTheEntityTag() {
    sites.update(0, "k", Update.builder().set("status", "open"));
    sites.awaitQuiescence();
    sites.isolate(0);
    sites.delete(0, "k");
    sites.update(0, "k", Update.builder().set("status", "reopened"));
    byte[] tag = readStateTag(0);
    sites.update(1, "k", Update.builder().add("holds", "legal"));
    sites.update(1, "k", Update.builder().remove("holds", "legal"));
    sites.heal();
    sites.awaitQuiescence();

    assertThat(readStateTag(0)).isNotEqualTo(tag);
  }

  private byte[] readStateTag(int site) {
    var found = (Response.Found) sites.call(site, new Request.Get(Schema.TABLE, "k", null));
    return ContextAuthenticator.getStateTag(found.record().context());
  }
}

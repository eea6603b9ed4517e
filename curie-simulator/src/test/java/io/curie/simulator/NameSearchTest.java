package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Condition;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A function's terms follow the merged name, which a field that clients compute cannot. */
final class NameSearchTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);

  @Test
  void concurrentRenamesAreFoundByTheDisplayedNameInBothSites() {
    sites.call(
        0,
        new Request.PutIndex(
            ScriptedCluster.TABLE,
            "by_name",
            FieldPath.parseAll(List.of("family.$phonetic1", "family.$fold1"))));
    sites.update(0, "k", Update.builder().set("family", "Smith"));
    sites.awaitConvergence();
    sites.isolate(0);
    sites.update(0, "k", Update.builder().set("family", "Jones"));
    sites.runSeconds(5);
    sites.update(1, "k", Update.builder().set("family", "Smýth"));
    sites.heal();
    sites.awaitQuiescence();

    for (int site = 0; site < 2; site++) {
      Where smith = Where.equal("family.$phonetic1", "SMITH");
      assertThat(findKeys(site, smith.and("family.$fold1", new Condition.Similar("Symth", 1))))
          .containsExactly("k");
      assertThat(findKeys(site, smith.and("family.$fold1", new Condition.Prefix("SMI")))).isEmpty();
      assertThat(findKeys(site, Where.equal("family.$phonetic1", "Jones"))).isEmpty();
      assertThat(findKeys(site, Where.equal("family.$phonetic1", "Jones").includeConflicts()))
          .containsExactly("k");
    }
  }

  private List<String> findKeys(int site, Where where) {
    var query =
        new Request.Query(ScriptedCluster.TABLE, "by_name", where, Order.ANY, 10, null, null);
    return ((Response.QueryPage) sites.call(site, query)).keys();
  }
}

package io.curie.simulator;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A rebuilt site must not wait for a site that was retired before its rebuild. */
final class RetiredSiteKeepTest extends RejoinTestBase {
  RetiredSiteKeepTest() {
    super(4);
  }

  @Test
  void siteFilledByARestoredSiteAcceptsAKeepAfterTheHeal() {
    markRecord();
    cluster.getNodes(3).forEach(SimulatedNode::crash);
    sites.runSeconds(5);
    retireSite(3, List.of(0, 1, 2));
    sites.runSeconds(20);
    Backups.Image backup = backups.createBackup(1);
    sites.isolate(0);
    for (int site : List.of(1, 2)) {
      cluster.wipeSite(site);
      cluster.getNodes(site).forEach(SimulatedNode::start);
    }
    backups.restore(1, backup);
    sites.runSeconds(20);
    assertKeepIsRefused();

    sites.heal();
    sites.runSeconds(30);

    keepRecord();
  }
}

package io.curie.control.coordinator;

import io.curie.control.api.Epoch;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.SiteAvailability;
import java.util.List;

/** The precondition of {@code site.drain}: some other site can take over the clients. */
final class DrainCheck {
  /** About 3 s under load, which is how long a site waits for a client's version. */
  private static final int MAX_BACKLOG_EPOCH_COUNT = 30;

  private DrainCheck() {}

  static void checkOtherSiteIsCurrent(Epoch epoch, List<SiteLink> links) {
    if (links.isEmpty()) {
      throw CurieException.invalidRequest("the cluster has no other site");
    }
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      if (update != null
          && update.summary().health().availability() == SiteAvailability.READY
          && epoch.number() - update.vector().get(epoch.actor()) <= MAX_BACKLOG_EPOCH_COUNT) {
        return;
      }
    }
    throw new CurieException(
        ErrorCode.PRECONDITION_FAILED, "no other site is ready and has this site's recent writes");
  }
}

package io.curie.control.coordinator;

import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Grants and releases the pins of a catch-up source. A pin's id is the request's id plus the pinned
 * epoch, so a request that is granted twice never gives two states the same id.
 */
final class PinPlanner {
  private static final Duration RECEIVER_TIMEOUT = Duration.ofMinutes(3);

  private PinPlanner() {}

  /** Returns the pins that the epoch after {@code current} should list. */
  static List<Pin> planPins(Epoch current, List<SiteLink> links) {
    List<Pin> pins = new ArrayList<>();
    for (SiteLink link : links) {
      if (link.hasStoppedEpochsFor(RECEIVER_TIMEOUT)) {
        // It can admit nothing, and its pin would delay this site's purges.
        continue;
      }
      Pin pin = findPin(current, link.getSite());
      PeerUpdate update = link.findLiveUpdate();
      if (pin != null && isInUse(pin, link)) {
        pins.add(pin);
      } else if (update != null && update.catchUp().pinRequestId() != 0) {
        pins.add(grantPin(current, update.catchUp().pinRequestId(), link.getSite()));
      }
    }
    return pins;
  }

  static Pin grantPin(Epoch current, long requestId, int receiverSite) {
    return new Pin(requestId + current.number(), receiverSite, current.number(), current.vector());
  }

  static @Nullable Pin findPin(Epoch epoch, int receiverSite) {
    return epoch.pins().stream()
        .filter(pin -> pin.receiverSite() == receiverSite)
        .findFirst()
        .orElse(null);
  }

  static boolean answersRequest(Pin pin, long requestId) {
    return requestId != 0 && pin.catchUpId() == requestId + pin.epoch();
  }

  private static boolean isInUse(Pin pin, SiteLink receiver) {
    PeerUpdate update = receiver.findLastUpdate();
    if (receiver.isDisconnectedFor(RECEIVER_TIMEOUT)) {
      return false;
    }
    // A request for the next round replaces the pin of the current one.
    return update == null
        || (update.catchUp().pinRequestId() == 0
            ? update.catchUp().heldPinId() == pin.catchUpId()
            : answersRequest(pin, update.catchUp().pinRequestId()));
  }
}

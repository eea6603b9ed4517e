package io.curie.simulator;

import io.curie.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import java.util.HashMap;
import java.util.Map;

/**
 * Derives from the announcements when each shard holds a grant. That is early by the announcement's
 * delay, which does not change the part of the time with a grant.
 */
final class GrantObserver implements SimulatedNetwork.Observer {
  private record Grant(long epoch, long endNanos) {}

  private static final Grant NONE = new Grant(0, 0);

  private final EventQueue events;
  private final Map<Address, Grant> grantsByShard = new HashMap<>();

  GrantObserver(EventQueue events) {
    this.events = events;
  }

  /** The network shows no message of the coordinator's shard to itself, so that one is unknown. */
  boolean isKnown(Address shard) {
    return grantsByShard.containsKey(shard);
  }

  boolean holdsGrant(Address shard) {
    return events.getNowNanos() < grantsByShard.getOrDefault(shard, NONE).endNanos();
  }

  @Override
  public void observeMessage(Address source, Address destination, Message message) {
    if (message instanceof Announcement announcement
        && announcement.epoch().number() > grantsByShard.getOrDefault(destination, NONE).epoch()) {
      grantsByShard.remove(source);
      long endNanos = events.getNowNanos() + 1_000_000 * announcement.grantMillis();
      grantsByShard.put(destination, new Grant(announcement.epoch().number(), endNanos));
    }
  }
}

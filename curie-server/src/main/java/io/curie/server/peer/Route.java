package io.curie.server.peer;

import io.curie.runtime.Address;

/** The two ends of a {@link Link}, and its class of traffic. */
record Route(Address local, Address remote, boolean isBulk) {
  boolean isWithinSite() {
    return local.site() == remote.site();
  }
}

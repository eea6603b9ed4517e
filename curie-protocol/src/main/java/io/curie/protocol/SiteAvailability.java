package io.curie.protocol;

import java.util.Locale;

/** Whether clients that have a choice of sites should use this one. The ordinals are encoded. */
public enum SiteAvailability {
  READY,
  /** The site serves, but still lacks what other sites wrote during its outage. */
  CATCHING_UP,
  /** The site serves, but an operator is about to stop it. */
  DRAINED,
  /** The site refuses some or all writes, or cannot replicate them. */
  UNAVAILABLE,
  /** The answering node has lost its coordinator. Other nodes may still have one. */
  NO_COORDINATOR;

  /** Returns the name in JSON, such as {@code catching_up}. */
  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether every partition accepts requests. */
  public boolean isServing() {
    return this == READY || this == CATCHING_UP || this == DRAINED;
  }
}

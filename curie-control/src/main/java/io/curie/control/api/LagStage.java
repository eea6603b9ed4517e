package io.curie.control.api;

import java.util.Locale;

/** The steps of an epoch on its way to another site. It has passed one once all partitions have. */
public enum LagStage {
  /** The origin has started the next epoch. */
  ENDED,
  /** The receiving leaders know that their sources have sealed it. */
  SEALED,
  /** They have received its deltas. */
  SENT,
  /** The deltas are durable in the receiving site. */
  STAGED,
  /** An epoch of the receiving site has made them visible. */
  ADMITTED,
  /** The receiving leaders have merged them into the records and indexes. */
  MERGED;

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}

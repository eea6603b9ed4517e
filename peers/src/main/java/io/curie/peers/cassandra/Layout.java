package io.curie.peers.cassandra;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The schemas that the comparison tries. */
enum Layout {
  /** Serves no pages or counts. A lower bound on the cost of writes in any layout. */
  UNINDEXED,
  SAI,
  VIEWS,
  /** Lookup tables; a count scans a partition of one. */
  TABLES,
  /** Lookup tables for pages, and counters for counts. */
  COUNTERS;

  @Nullable Indexing createIndexing() {
    return switch (this) {
      case UNINDEXED -> null;
      case SAI, VIEWS -> new ServerIndexing(this == VIEWS);
      case TABLES, COUNTERS -> new ClientIndexing(this == COUNTERS);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

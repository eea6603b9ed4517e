package io.curie.cli.transfer;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the digests of {@code --fields} in an export of version 0.1.0. The digests of values are
 * keyed by record, so two records share only those of the selection. One thread may add rows while
 * others read.
 */
final class SelectionDigests {
  private final RowBaseline.Origin origin;
  private final Set<Long> digests = ConcurrentHashMap.newKeySet();
  private @Nullable RowBaseline previousBaseline;
  private String previousKey = "";

  SelectionDigests(RowBaseline.Origin origin) {
    this.origin = origin;
  }

  void addRow(KeyedContent row) {
    RowBaseline baseline = row.baseline();
    // A row that was copied to another key shares the digests of its values too.
    if (baseline == null
        || baseline.getVersion().length > 0
        || !baseline.hasSelection()
        || baseline.findAncestor(origin, row.key()) == null) {
      return;
    }
    if (previousBaseline != null && !previousKey.equals(row.key())) {
      digests.addAll(baseline.listSharedDigests(previousBaseline));
    }
    previousBaseline = baseline;
    previousKey = row.key();
  }

  /** Is empty until the rows of two records have been added. */
  Set<Long> getDigests() {
    return digests;
  }
}

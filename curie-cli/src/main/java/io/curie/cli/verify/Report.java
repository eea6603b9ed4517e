package io.curie.cli.verify;

import java.util.List;

/**
 * The result of a verification.
 *
 * @param recordCount the number of keys that at least one site holds
 * @param warnings the checks that were impossible
 */
public record Report(
    int siteCount,
    int tableCount,
    int indexCount,
    long recordCount,
    List<Difference> differences,
    List<String> warnings) {
  public boolean isConsistent() {
    return differences.isEmpty();
  }

  /** Returns a summary of one line. */
  public String summarize() {
    return "%s (sites: %d, tables: %d, indexes: %d, records: %d)"
        .formatted(
            isConsistent()
                ? "Records and indexes are identical and match a full scan"
                : "Differences found: " + differences.size(),
            siteCount,
            tableCount,
            indexCount,
            recordCount);
  }
}

package io.curie.cli.transfer;

import io.curie.protocol.Response;
import java.util.Base64;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The versions of the writes that no later write has followed. A site's state is causally closed,
 * so a site that has these writes has all earlier ones too. Thread-safe.
 */
final class LastWrites {
  private final NavigableMap<Long, List<String>> versionsByBulkNumber = new TreeMap<>();
  private long finishedBulkCount;

  /** Returns the argument of {@link #finishBulk} for a bulk that is about to be sent. */
  synchronized long startBulk() {
    return finishedBulkCount;
  }

  synchronized void finishBulk(long precedingBulkCount, List<Response.WriteResult> results) {
    List<String> versions =
        results.stream()
            .filter(Response.Written.class::isInstance)
            .map(
                result -> Base64.getEncoder().encodeToString(((Response.Written) result).version()))
            .distinct()
            .toList();
    if (!versions.isEmpty()) {
      versionsByBulkNumber.headMap(precedingBulkCount, true).clear();
      versionsByBulkNumber.put(++finishedBulkCount, versions);
    }
  }

  /** Returns the versions in Base64. */
  synchronized List<String> listVersions() {
    return versionsByBulkNumber.values().stream().flatMap(List::stream).toList();
  }
}

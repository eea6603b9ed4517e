package io.curie.client;

import io.curie.protocol.RecordData;
import io.curie.protocol.Response;
import io.curie.protocol.RevertPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The newest version that the client saw in each site, that of its last write there, and the sites
 * that may still lack them. The newest covers the write's, unless a rollback has lost that write.
 */
final class CausalHistory {
  private record Origin(int siteIndex, boolean isLastWrite) {}

  private final List<byte[]> newestVersions = new ArrayList<>();

  /** For each target site, the versions that it has not confirmed, by their origin. */
  private final List<Map<Origin, byte[]>> unconfirmedVersions = new ArrayList<>();

  CausalHistory(int siteCount) {
    for (int siteIndex = 0; siteIndex < siteCount; siteIndex++) {
      newestVersions.add(new byte[0]);
      unconfirmedVersions.add(new LinkedHashMap<>());
    }
  }

  /** Returns the versions that a request to the site must wait for. */
  List<byte[]> getUnconfirmedVersions(int siteIndex) {
    Map<Origin, byte[]> versions = unconfirmedVersions.get(siteIndex);
    return versions.isEmpty() ? List.of() : versions.values().stream().distinct().toList();
  }

  /** Returns those of the site's unconfirmed versions that are from {@code originIndex}. */
  List<byte[]> getUnconfirmedVersions(int siteIndex, int originIndex) {
    return unconfirmedVersions.get(siteIndex).entrySet().stream()
        .filter(entry -> entry.getKey().siteIndex() == originIndex)
        .map(Map.Entry::getValue)
        .distinct()
        .toList();
  }

  /** Records a successful {@code response} to a request that waited for {@code awaitedVersions}. */
  void recordResponse(int siteIndex, List<byte[]> awaitedVersions, Response response) {
    if (newestVersions.size() > 1) {
      stopAwaiting(siteIndex, awaitedVersions);
      recordVersions(siteIndex, response);
    }
  }

  /** Lets requests to the site run without {@code versions}; returns whether any was awaited. */
  boolean stopAwaiting(int siteIndex, List<byte[]> versions) {
    // Arrays compare by identity, so a version that advanced meanwhile stays unconfirmed.
    return unconfirmedVersions.get(siteIndex).values().removeAll(versions);
  }

  private void recordVersions(int siteIndex, Response response) {
    if (response instanceof Response.Written written) {
      recordVersion(siteIndex, written.version(), /* isWrite= */ true);
    } else if (response instanceof RevertPage page && page.version() != null) {
      recordVersion(siteIndex, page.version(), /* isWrite= */ true);
    } else if (response instanceof Response.Found found) {
      recordRecord(siteIndex, found.record());
    } else if (response instanceof Response.BulkResults bulk) {
      bulk.results().forEach(result -> recordVersions(siteIndex, result));
    } else if (response instanceof Response.Records records) {
      records.records().forEach(record -> recordRecord(siteIndex, record));
    } else if (response instanceof Response.RecordPage page) {
      page.records().forEach(record -> recordRecord(siteIndex, record));
    } else if (response instanceof Response.ChangePage page) {
      page.changes().forEach(change -> recordRecord(siteIndex, change.record()));
    } else if (response instanceof Response.QueryPage page && page.records() != null) {
      page.records().forEach(record -> recordRecord(siteIndex, record));
    }
  }

  private void recordRecord(int siteIndex, @Nullable RecordData record) {
    if (record != null) {
      recordVersion(siteIndex, record.version(), /* isWrite= */ false);
    }
  }

  private void recordVersion(int originIndex, byte[] version, boolean isWrite) {
    boolean isNewest = Arrays.compareUnsigned(version, newestVersions.get(originIndex)) > 0;
    if (!isNewest && !isWrite) {
      return;
    }
    byte[] copy = version.clone();
    if (isNewest) {
      newestVersions.set(originIndex, copy);
      markUnconfirmed(new Origin(originIndex, /* isLastWrite= */ false), copy);
    }
    if (isWrite) {
      markUnconfirmed(new Origin(originIndex, /* isLastWrite= */ true), copy);
    }
  }

  private void markUnconfirmed(Origin origin, byte[] version) {
    for (int targetIndex = 0; targetIndex < unconfirmedVersions.size(); targetIndex++) {
      if (targetIndex != origin.siteIndex()) {
        unconfirmedVersions.get(targetIndex).put(origin, version);
      }
    }
  }
}

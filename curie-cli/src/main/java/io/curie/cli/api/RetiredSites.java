package io.curie.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the sites that a command over all sites skips: those that are unreachable, and that another
 * site lists as retired. A reachable site is never skipped, because it may have been rebuilt.
 */
public final class RetiredSites {
  private final Set<String> retiredNames = new HashSet<>();
  private final Set<String> unreachableNames = new HashSet<>();

  RetiredSites() {}

  /** Reads the status of each of {@code clientsByName}, and returns the names to skip. */
  public static Set<String> findSkippedNames(Map<String, ApiClient> clientsByName)
      throws IOException {
    var sites = new RetiredSites();
    for (Map.Entry<String, ApiClient> site : clientsByName.entrySet()) {
      try {
        sites.readStatus(site.getValue());
      } catch (ApiException e) {
        sites.recordFailure(site.getKey(), e);
      }
    }
    return sites.getSkippedNames();
  }

  /** Records the peers that the site of {@code client} lists as retired. */
  void readStatus(ApiClient client) throws IOException {
    for (JsonNode peer : client.send(ApiRequest.getStatus()).path("peers")) {
      if (peer.path("link").asText().equals("retired")) {
        retiredNames.add(peer.path("site").asText());
      }
    }
  }

  /** Records {@code siteName} as unreachable, or throws {@code failure} if it has another cause. */
  void recordFailure(String siteName, ApiException failure) throws ApiException {
    if (failure.getStatus() != ApiException.UNREACHABLE && !failure.isTransient()) {
      throw failure;
    }
    unreachableNames.add(siteName);
  }

  Set<String> getSkippedNames() {
    var names = new TreeSet<>(unreachableNames);
    names.retainAll(retiredNames);
    return names;
  }
}

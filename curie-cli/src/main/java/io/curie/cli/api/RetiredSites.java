package io.curie.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the sites that a command over all sites skips: those that are unreachable, and that every
 * reachable site lists as retired. Any other may have been rebuilt.
 */
public final class RetiredSites {
  private final Set<String> retiredNames = new HashSet<>();
  private final Set<String> activeNames = new HashSet<>();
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
    recordStatus(client.send(ApiRequest.getStatus()));
  }

  void recordStatus(JsonNode status) {
    for (JsonNode peer : status.path("peers")) {
      boolean isRetired = peer.path("link").asText().equals("retired");
      (isRetired ? retiredNames : activeNames).add(peer.path("site").asText());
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
    names.removeAll(activeNames);
    return names;
  }
}

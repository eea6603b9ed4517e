package io.curie.cli.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.verify.Verifier.Site;
import java.io.IOException;
import java.util.Collection;

/**
 * Makes a site compare its own replicas, because scans and queries read only one of each partition.
 *
 * @param differences receives the faults
 * @param warnings receives what could not be checked
 */
record ReplicaVerifier(Collection<Difference> differences, Collection<String> warnings) {
  void verifySite(Site site) throws IOException {
    JsonNode result;
    try {
      result = site.client().send(ApiRequest.verifyReplicas());
    } catch (ApiException e) {
      if (!e.getCode().equals("forbidden")) {
        throw e;
      }
      warnings.add("comparing the replicas of " + site.name() + " needs an admin token");
      return;
    }
    for (JsonNode partition : result.path("diverged_partitions")) {
      String description =
          "the replicas of partition %s differ in %s".formatted(partition, site.name());
      differences.add(new Difference(null, null, description));
    }
    for (JsonNode mismatch : result.path("index_mismatches")) {
      String table = mismatch.path("table").asText();
      String description =
          "index %s on node %s of %s disagrees with the node's records"
              .formatted(mismatch.path("index").asText(), mismatch.path("node"), site.name());
      differences.add(new Difference(table, null, description));
      mismatch
          .path("keys")
          .forEach(key -> differences.add(new Difference(table, key.asText(), description)));
    }
    int unverifiedCount = result.path("unverified_partitions").size();
    if (unverifiedCount > 0) {
      warnings.add(
          "%d partitions of %s have a replica that is down or behind, and was not compared"
              .formatted(unverifiedCount, site.name()));
    }
  }
}

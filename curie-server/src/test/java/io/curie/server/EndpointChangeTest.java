package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;

import io.curie.runtime.ClusterConfig;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EndpointChangeTest {
  @TempDir private Path directory;

  @Test
  void siteFollowsNewEndpointsOfAllItsNodes() throws Exception {
    List<ClusterConfig.Site> sites = TestSupport.createSites(2, 3);
    ClusterInitializer.Result cluster =
        ClusterInitializer.initialize(directory, sites.subList(0, 1), 2, 1, false);
    for (ClusterConfig.Site site : sites) {
      runUntilStatusLists(cluster, site.nodes());
    }
  }

  private static void runUntilStatusLists(
      ClusterInitializer.Result cluster, List<ClusterConfig.Node> nodes) throws Exception {
    List<ClusterConfig.Site> sites = List.of(new ClusterConfig.Site("site0", nodes));
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://" + nodes.getFirst().clientEndpoint() + "/v1/status"))
            .header("Authorization", "Bearer " + cluster.adminToken())
            .build();
    List<Server> servers = new ArrayList<>();
    try (HttpClient client = HttpClient.newHttpClient()) {
      for (ClusterConfig.Node node : nodes) {
        NodeConfig config = cluster.nodes().get(node.id()).config();
        servers.add(
            Server.start(
                config
                    .withNode(0, node, config.dataDirectory())
                    .withCluster(new ClusterConfig(sites, 2, 1, config.cluster().secrets()))));
      }
      waitUntil(
          "the site is healthy and lists " + nodes,
          () -> {
            String status = client.send(request, HttpResponse.BodyHandlers.ofString()).body();
            return status.contains("\"healthy\"")
                && nodes.stream().allMatch(node -> status.contains(node.clientEndpoint()));
          });
    } finally {
      servers.parallelStream().forEach(Server::close);
    }
  }
}

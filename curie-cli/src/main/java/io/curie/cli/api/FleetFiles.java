package io.curie.cli.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The lists of a cluster's nodes that Prometheus and Ansible read. They hold no secret. */
public final class FleetFiles {
  private FleetFiles() {}

  public static void writeFiles(ClusterFile cluster, Path directory) throws IOException {
    List<ObjectNode> targetGroups = new ArrayList<>();
    ObjectNode inventory = Json.createObject();
    ObjectNode hosts = inventory.putObject("curie").putObject("hosts");
    for (ClusterFile.Site site : cluster.sites()) {
      ObjectNode group = Json.createObject();
      group.putObject("labels").put("site", site.name());
      for (ClusterFile.Node node : site.nodes()) {
        String endpoint = URI.create(node.http()).getAuthority();
        group.withArrayProperty("targets").add(endpoint);
        hosts
            .putObject(site.name() + "-node" + node.id())
            .put("ansible_host", HostAndPort.fromString(endpoint).getHost())
            .put("curie_site", site.name())
            .put("curie_node_id", node.id())
            .put("curie_url", node.http());
      }
      targetGroups.add(group);
    }
    Json.writeFile(directory.resolve("targets.json"), targetGroups);
    Json.writeFile(directory.resolve("inventory.json"), inventory);
  }
}

package io.curie.cli.bench;

import io.curie.bench.check.ManagedCluster;
import io.curie.bench.driver.Endpoints;
import io.curie.bench.run.FaultInjector;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.NodeId;
import java.io.IOException;
import java.util.List;

/** Presents a cluster of {@code curie dev} to the history check. */
public final class ManagedDevCluster implements ManagedCluster {
  private final DevCluster cluster;

  public ManagedDevCluster(DevCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public FaultInjector getFaultInjector() {
    return new DevFaultInjector(cluster);
  }

  @Override
  public Endpoints getEndpoints() throws IOException {
    return Testbeds.toEndpoints(cluster.describe());
  }

  @Override
  public List<Integer> listNodes(int site) throws IOException {
    return cluster.listNodes(site).stream().map(NodeId::node).toList();
  }

  @Override
  public boolean isRunning(int site, int node) throws IOException {
    return cluster.describe().sites().get(site).nodes().stream()
        .anyMatch(candidate -> candidate.id() == node && Boolean.TRUE.equals(candidate.running()));
  }

  @Override
  public void addNode(int site) throws IOException {
    cluster.addNode(cluster.findUnusedNodeId(site));
  }

  @Override
  public void removeNode(int site, int node) throws IOException {
    cluster.removeNode(new NodeId(site, node));
  }
}

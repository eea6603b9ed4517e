package io.curie.cli.bench;

import io.curie.bench.check.ManagedCluster;
import io.curie.bench.driver.Endpoints;
import io.curie.bench.run.FaultInjector;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.SiteRetirement;
import io.curie.cli.backup.BackupDirectory;
import io.curie.cli.backup.BackupWriter;
import io.curie.cli.backup.SiteRejoin;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.NodeId;
import io.curie.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Presents a cluster of {@code curie dev} to the history check. */
public final class ManagedDevCluster implements ManagedCluster {
  private static final String IMAGE_NAME = "data-image";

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

  @Override
  public void restartInTurn(int site) throws IOException {
    cluster.restartInTurn(cluster.listNodes(site));
  }

  @Override
  public void addSite() throws IOException {
    cluster.addSite();
  }

  @Override
  public void retireSite(int site) throws IOException {
    ClusterFile file = cluster.describe();
    Map<String, ApiClient> clients = new LinkedHashMap<>();
    for (int index = 0; index < file.sites().size(); index++) {
      clients.put(file.sites().get(index).name(), cluster.connectToSite(index));
    }
    SiteRetirement.plan(clients, file.sites().get(site).name(), _ -> {}).commit();
  }

  @Override
  public void salvageAndRejoin(int site) throws IOException {
    var directory = new BackupDirectory(cluster.getDirectory().resolve("salvage"));
    BackupWriter.createSalvages(List.of(cluster.connectToSite(site)), directory, _ -> {});
    cluster.kill(cluster.listNodes(site));
    cluster.wipe(cluster.listNodes(site));
    cluster.heal();
    cluster.restart(cluster.listNodes(site));
    new SiteRejoin(cluster.connectToSite(site), directory, /* isForced= */ false).run(_ -> {});
    FileTrees.deleteTree(directory.root());
  }

  @Override
  public void saveDisks(int site) throws IOException {
    for (Path data : listDataDirectories(site)) {
      FileTrees.copyTree(data, data.resolveSibling(IMAGE_NAME));
    }
  }

  @Override
  public void restoreDisks(int site) throws IOException {
    for (Path data : listDataDirectories(site)) {
      FileTrees.deleteTree(data);
      Files.move(data.resolveSibling(IMAGE_NAME), data);
    }
  }

  private List<Path> listDataDirectories(int site) throws IOException {
    return cluster.describe().sites().get(site).nodes().stream()
        .map(node -> Path.of(Objects.requireNonNull(node.dataDirectory())))
        .toList();
  }
}

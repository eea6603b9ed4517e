package io.curie.cli.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.curie.server.ClusterInitializer;
import io.curie.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}: what a tool needs to reach every node of a cluster.
 *
 * @param caCertificate the path of the authority's certificate, if the nodes use TLS
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ClusterFile(String token, @Nullable String caCertificate, List<Site> sites) {
  private static final String FILE_NAME = "cluster.json";

  /** A site; its position in the list is its index. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Site(String name, List<Node> nodes, @Nullable List<Integer> removedNodeIds) {
    public Site(String name, List<Node> nodes) {
      this(name, nodes, null);
    }

    /** Returns a new set with the ids of the present and the removed nodes. */
    public Set<Integer> listUsedNodeIds() {
      Set<Integer> ids = new TreeSet<>(Objects.requireNonNullElse(removedNodeIds, List.of()));
      nodes.forEach(node -> ids.add(node.id()));
      return ids;
    }
  }

  /**
   * A node and the base URL of its API. The other components describe a local process: {@code pid}
   * is the last one started, and {@code running} is its state at the last command.
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Node(
      int id,
      String http,
      @Nullable Long pid,
      @Nullable Boolean running,
      @Nullable String dataDirectory,
      @Nullable String logFile) {}

  public static ClusterFile read(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new NoSuchFileException(
          file.toString(), null, "not found; `curie dev up` or `curie init` creates it");
    }
    ClusterFile cluster = Json.readFile(file, ClusterFile.class);
    if (cluster.caCertificate == null || Files.exists(Path.of(cluster.caCertificate))) {
      return cluster;
    }
    // The path is absolute, so it is outdated in a directory that was moved or restored.
    Path moved = directory.toAbsolutePath().resolve(Path.of(cluster.caCertificate).getFileName());
    return Files.exists(moved)
        ? new ClusterFile(cluster.token, moved.toString(), cluster.sites)
        : cluster;
  }

  public void write(Path directory) throws IOException {
    Json.writeFile(directory.resolve(FILE_NAME), this);
    FleetFiles.writeFiles(this, directory);
  }

  /** Returns a copy that also lists the node of {@code config}. */
  public ClusterFile withNode(NodeConfig config) {
    var node = new Node(config.node().id(), config.getClientUrl(), null, null, null, null);
    return withEditedNodes(config.site(), nodes -> nodes.add(node));
  }

  /** Returns a copy that also lists a site without nodes. */
  public ClusterFile withSite(String name) {
    List<Site> extendedSites = new ArrayList<>(sites);
    extendedSites.add(new Site(name, List.of()));
    return new ClusterFile(token, caCertificate, extendedSites);
  }

  public ClusterFile withoutNode(int siteIndex, int nodeId) {
    return withEditedNodes(siteIndex, nodes -> nodes.removeIf(node -> node.id() == nodeId));
  }

  private ClusterFile withEditedNodes(int siteIndex, Consumer<List<Node>> edit) {
    List<Node> nodes = new ArrayList<>(sites.get(siteIndex).nodes());
    edit.accept(nodes);
    Set<Integer> removedIds = sites.get(siteIndex).listUsedNodeIds();
    nodes.forEach(node -> removedIds.remove(node.id()));
    List<Site> editedSites = new ArrayList<>(sites);
    editedSites.set(
        siteIndex,
        new Site(
            sites.get(siteIndex).name(),
            nodes,
            removedIds.isEmpty() ? null : List.copyOf(removedIds)));
    return new ClusterFile(token, caCertificate, editedSites);
  }

  /** Returns a client for {@code urls} with this cluster's token and authority. */
  public ApiClient connect(List<String> urls, Duration timeout) throws IOException {
    return new ApiClient(
        urls, token, caCertificate == null ? null : Path.of(caCertificate), timeout);
  }

  /** Returns a client for all nodes of a site. */
  public ApiClient connectToSite(int siteIndex, Duration timeout) throws IOException {
    return connect(sites.get(siteIndex).nodes().stream().map(Node::http).toList(), timeout);
  }

  /** Returns the index of the site that has the given name or index; null selects site 0. */
  public int findSite(@Nullable String nameOrIndex) {
    if (nameOrIndex == null) {
      return 0;
    }
    List<String> names = sites.stream().map(Site::name).toList();
    int index =
        !names.contains(nameOrIndex) && nameOrIndex.matches("[0-9]{1,9}")
            ? Integer.parseInt(nameOrIndex)
            : names.indexOf(nameOrIndex);
    if (index < 0 || index >= sites.size()) {
      throw new IllegalArgumentException(
          "site is %s, but the sites are 0 to %d: %s"
              .formatted(nameOrIndex, sites.size() - 1, names));
    }
    return index;
  }

  /** Returns the configuration file of every node, in the cluster's {@code directory}. */
  public List<Path> listConfigFiles(Path directory) {
    return sites.stream()
        .flatMap(
            site ->
                site.nodes().stream()
                    .map(
                        node ->
                            ClusterInitializer.getConfigFile(directory, site.name(), node.id())))
        .toList();
  }
}

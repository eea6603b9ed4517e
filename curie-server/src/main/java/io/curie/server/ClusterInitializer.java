package io.curie.server;

import io.curie.runtime.ClusterConfig;
import io.curie.server.net.Endpoint;
import io.curie.server.oidc.ProviderSettings;
import io.curie.shard.catalog.Credential;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Generates the files of a new cluster. Each node's directory is self-contained and can be copied
 * to its machine.
 *
 * <pre>
 * admin-token
 * ca.pem, ca-key.pem                                (with TLS)
 * SITE/nodeID/curie.yaml
 * SITE/nodeID/ca.pem, node.pem, node-key.pem        (with TLS)
 * SITE/nodeID/data/                                 (created by the node)
 * </pre>
 */
public final class ClusterInitializer {
  private static final String TOKEN_FILE = "admin-token";
  private static final int SECRET_BYTES = 32;

  /** A node's configuration and the file that holds it. */
  public record NodeFile(Path file, NodeConfig config) {}

  /** The bootstrap token, the authority's certificate (with TLS), and all nodes in site order. */
  public record Result(String adminToken, @Nullable Path caCertificate, List<NodeFile> nodes) {}

  private ClusterInitializer() {}

  /**
   * Writes a new cluster's secret, first token, configurations and certificates.
   *
   * @throws FileAlreadyExistsException if {@code directory} already holds a cluster
   */
  public static Result initialize(
      Path directory,
      List<ClusterConfig.Site> sites,
      int partitionCount,
      int shardCount,
      boolean useTls)
      throws IOException {
    Path tokenFile = directory.resolve(TOKEN_FILE);
    if (Files.exists(tokenFile)) {
      throw new FileAlreadyExistsException(
          tokenFile.toString(), null, "the directory already holds a cluster");
    }
    String token = generateToken();
    var cluster = new ClusterConfig(sites, partitionCount, shardCount, generateSecret());
    var template =
        new NodeConfig(
            0,
            sites.getFirst().nodes().getFirst(),
            directory,
            cluster,
            Credential.hashToken(token),
            null,
            null,
            null,
            NodeConfig.DEFAULT_CACHE_MEBIBYTES,
            NodeConfig.DEFAULT_AUDIT_MEBIBYTES,
            NodeConfig.DEFAULT_SCRUB_PERIOD_MINUTES,
            NodeConfig.DEFAULT_CHANGE_FEED_HOURS,
            NodeConfig.DEFAULT_BACKLOG_TIMEOUT_SECONDS,
            StartUnconfirmed.DEFAULT,
            List.of());
    CertificateAuthority authority = useTls ? CertificateAuthority.create(directory) : null;
    List<NodeFile> nodes = new ArrayList<>();
    for (int site = 0; site < sites.size(); site++) {
      for (ClusterConfig.Node node : sites.get(site).nodes()) {
        nodes.add(writeNode(directory, template, site, node, authority));
      }
    }
    PrivateFiles.write(tokenFile, token + "\n");
    return new Result(
        token,
        useTls ? directory.resolve(CertificateAuthority.CERTIFICATE_FILE) : null,
        List.copyOf(nodes));
  }

  /**
   * Writes the files of a further node. Its other settings are those of {@code template}, which is
   * any node of the cluster in {@code directory}.
   */
  public static NodeFile addNode(
      Path directory, NodeConfig template, int site, ClusterConfig.Node node) throws IOException {
    CertificateAuthority authority =
        template.tls() == null ? null : CertificateAuthority.load(directory);
    return writeNode(directory, template, site, node, authority);
  }

  /**
   * Writes the files of the nodes of {@code site}, and appends it to the sites in each of {@code
   * existingFiles}, which are the configurations of the cluster's other nodes.
   */
  public static List<NodeFile> addSite(
      Path directory, List<Path> existingFiles, ClusterConfig.Site site) throws IOException {
    NodeConfig template = NodeConfig.read(existingFiles.getFirst());
    ClusterConfig after = appendSite(template.cluster(), site);
    // Writing the new nodes validates the site before any existing file changes.
    List<NodeFile> nodes = new ArrayList<>();
    for (ClusterConfig.Node node : site.nodes()) {
      nodes.add(addNode(directory, template.withCluster(after), after.sites().size() - 1, node));
    }
    for (Path file : existingFiles) {
      NodeConfig config = NodeConfig.read(file);
      config.withCluster(appendSite(config.cluster(), site)).write(file);
    }
    return nodes;
  }

  private static ClusterConfig appendSite(ClusterConfig cluster, ClusterConfig.Site site) {
    List<ClusterConfig.Site> sites = new ArrayList<>(cluster.sites());
    if (sites.getLast().name().equals(site.name())) {
      sites.removeLast(); // An interrupted attempt has already rewritten the file.
    }
    sites.add(site);
    return cluster.withSites(sites);
  }

  /**
   * Makes the nodes of {@code files}, which are all of one site's present nodes, the ones that
   * create that site when they all start with empty disks.
   */
  public static void setFounders(List<Path> files) throws IOException {
    setFounders(files, files);
  }

  /**
   * Also lists the other sites' nodes from {@code clusterFiles}, which include {@code files}. Empty
   * disks have forgotten those sites' node changes too.
   */
  public static void setFounders(List<Path> files, List<Path> clusterFiles) throws IOException {
    Map<Integer, List<ClusterConfig.Node>> nodesBySite = new TreeMap<>();
    for (Path file : clusterFiles) {
      if (files.contains(file) || Files.exists(file)) {
        NodeConfig config = NodeConfig.read(file);
        nodesBySite.computeIfAbsent(config.site(), _ -> new ArrayList<>()).add(config.node());
      }
    }
    for (Path file : files) {
      NodeConfig config = NodeConfig.read(file);
      List<ClusterConfig.Site> sites = new ArrayList<>();
      for (ClusterConfig.Site site : config.cluster().sites()) {
        sites.add(
            new ClusterConfig.Site(
                site.name(), nodesBySite.getOrDefault(sites.size(), site.nodes())));
      }
      config.withCluster(config.cluster().withSites(sites)).write(file);
    }
  }

  /**
   * Replaces a node's key and certificate, which then also names {@code extraHosts}, and those of
   * the previous one unless {@code dropsEarlierHosts}.
   */
  public static NodeConfig.Tls renewCertificate(
      Path directory,
      String siteName,
      int nodeId,
      List<String> extraHosts,
      boolean dropsEarlierHosts)
      throws IOException {
    Path file = getConfigFile(directory, siteName, nodeId);
    List<String> hosts = new ArrayList<>(extraHosts);
    if (!dropsEarlierHosts) {
      hosts.addAll(CertificateAuthority.listHosts(PrivateFiles.getDirectory(file)));
    }
    return issueCertificate(
        CertificateAuthority.load(directory), NodeConfig.read(file), file, hosts);
  }

  /** Returns a new random bearer token. */
  public static String generateToken() {
    return "curie_" + Base64.getUrlEncoder().withoutPadding().encodeToString(generateSecret());
  }

  /** Returns the path of a node's configuration file under {@code directory}. */
  public static Path getConfigFile(Path directory, String siteName, int nodeId) {
    return directory
        .toAbsolutePath()
        .resolve(siteName)
        .resolve("node" + nodeId)
        .resolve("curie.yaml");
  }

  private static NodeFile writeNode(
      Path directory,
      NodeConfig template,
      int site,
      ClusterConfig.Node node,
      @Nullable CertificateAuthority authority)
      throws IOException {
    String siteName = template.cluster().sites().get(site).name();
    Path file = getConfigFile(directory, siteName, node.id());
    NodeConfig config = template.withNewNode(site, node, file.resolveSibling("data"));
    if (authority != null) {
      config = config.withTls(issueCertificate(authority, config, file, List.of()));
    }
    ProviderSettings provider = template.oidc();
    if (provider != null && provider.caCertificate() != null) {
      config =
          config.withOidc(
              provider.withCertificate(copyProviderCertificate(provider.caCertificate(), file)));
    }
    config.write(file);
    // Reading the file back validates the caller's names, endpoints and counts.
    return new NodeFile(file, NodeConfig.read(file));
  }

  /** Keeps the directory of {@code configFile} self-contained, and returns the copy. */
  public static Path copyProviderCertificate(Path certificate, Path configFile) throws IOException {
    Path copy =
        PrivateFiles.createDirectories(PrivateFiles.getDirectory(configFile))
            .resolve("provider-ca.pem");
    PrivateFiles.write(copy, Files.readString(certificate));
    return copy;
  }

  private static NodeConfig.Tls issueCertificate(
      CertificateAuthority authority, NodeConfig config, Path configFile, List<String> extraHosts)
      throws IOException {
    var hosts = new TreeSet<>(List.of("localhost", "127.0.0.1"));
    hosts.add(Endpoint.parse(config.node().peerEndpoint()).host());
    hosts.add(Endpoint.parse(config.node().clientEndpoint()).host());
    hosts.addAll(extraHosts);
    String nodeName =
        config.cluster().sites().get(config.site()).name() + " node " + config.node().id();
    return authority.issueCertificate(nodeName, hosts, PrivateFiles.getDirectory(configFile));
  }

  static byte[] generateSecret() {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return secret;
  }
}

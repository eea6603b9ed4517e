package io.curie.server;

import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Tuning;
import io.curie.server.net.Endpoint;
import io.curie.server.oidc.ProviderSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one node; docs/configuration.md describes its file.
 *
 * @param site the index of this node's site in {@code cluster}
 * @param node this node; one that is absent from {@code cluster} joins a running site
 * @param adminTokenSha256 the hexadecimal hash of the bootstrap token, or null to disable it
 * @param listenHost the address to bind, or null for the hosts of the node's own endpoints
 * @param tls null for plain text, which is allowed on loopback only
 * @param oidc null if the node accepts no JWTs
 * @param cacheMebibytes native memory for the storage engine and for records, shared by the shards
 * @param auditMebibytes disk space for the audit log; 0 disables it
 * @param scrubPeriodMinutes the time between two passes of the background scrub
 * @param changeFeedHours the time for which the change feed retains each change
 * @param backlogTimeoutSeconds see {@link Tuning#backlogTimeout}
 */
public record NodeConfig(
    int site,
    ClusterConfig.Node node,
    Path dataDirectory,
    ClusterConfig cluster,
    @Nullable String adminTokenSha256,
    @Nullable String listenHost,
    @Nullable Tls tls,
    @Nullable ProviderSettings oidc,
    int cacheMebibytes,
    int auditMebibytes,
    int scrubPeriodMinutes,
    int changeFeedHours,
    int backlogTimeoutSeconds,
    StartUnconfirmed startUnconfirmed,
    List<DialOverride> dialOverrides) {
  public static final int DEFAULT_CACHE_MEBIBYTES = 256;
  public static final int DEFAULT_AUDIT_MEBIBYTES = 1024;
  public static final int DEFAULT_SCRUB_PERIOD_MINUTES =
      (int) Tuning.DEFAULT.scrubPeriod().toMinutes();
  public static final int DEFAULT_CHANGE_FEED_HOURS =
      (int) Tuning.DEFAULT.feedRetention().toHours();
  public static final int DEFAULT_BACKLOG_TIMEOUT_SECONDS =
      (int) Tuning.DEFAULT.backlogTimeout().toSeconds();
  public static final int MIN_BACKLOG_TIMEOUT_SECONDS =
      (int) Tuning.MIN_BACKLOG_TIMEOUT.toSeconds();

  /** The PEM files that secure both listeners and all outgoing connections. */
  public record Tls(Path caCertificate, Path certificate, Path privateKey) {}

  /** Makes this node dial {@code endpoint}, such as a proxy, to reach the given node. */
  public record DialOverride(int site, int node, String endpoint) {}

  /**
   * Reads and validates a YAML or JSON file. Relative paths start at the file's directory.
   *
   * @throws ConfigurationException if the file is unreadable or a setting is invalid
   */
  public static NodeConfig read(Path file) {
    return NodeConfigFile.read(file);
  }

  /** Writes a YAML file that only its owner can read, because it holds the cluster secret. */
  public void write(Path file) throws IOException {
    NodeConfigFile.write(this, file);
  }

  /** Returns the same configuration for another node of the cluster. */
  public NodeConfig withNode(int newSite, ClusterConfig.Node newNode, Path newDataDirectory) {
    return copyWith(
        copy -> {
          copy.site = newSite;
          copy.node = newNode;
          copy.dataDirectory = newDataDirectory;
        });
  }

  /** Like {@link #withNode}, but drops the addresses that suit only this node's machine or site. */
  NodeConfig withNewNode(int newSite, ClusterConfig.Node newNode, Path newDataDirectory) {
    String host = Endpoint.parse(node.peerEndpoint()).host();
    boolean keepsListenHost =
        listenHost == null
            || new Endpoint(listenHost, 0).isWildcard()
            || host.equals(Endpoint.parse(newNode.peerEndpoint()).host());
    return withNode(newSite, newNode, newDataDirectory)
        .copyWith(
            copy -> {
              copy.listenHost = keepsListenHost ? listenHost : null;
              copy.dialOverrides = newSite == site ? dialOverrides : List.of();
            });
  }

  public NodeConfig withCluster(ClusterConfig newCluster) {
    return copyWith(copy -> copy.cluster = newCluster);
  }

  public NodeConfig withTls(@Nullable Tls newTls) {
    return copyWith(copy -> copy.tls = newTls);
  }

  public NodeConfig withOidc(@Nullable ProviderSettings newOidc) {
    return copyWith(copy -> copy.oidc = newOidc);
  }

  long getCacheBytes() {
    return (long) cacheMebibytes << 20;
  }

  public NodeConfig withBudgets(int newCacheMebibytes, int newAuditMebibytes) {
    return copyWith(
        copy -> {
          copy.cacheMebibytes = newCacheMebibytes;
          copy.auditMebibytes = newAuditMebibytes;
        });
  }

  public NodeConfig withBacklogTimeoutSeconds(int seconds) {
    return copyWith(copy -> copy.backlogTimeoutSeconds = seconds);
  }

  public NodeConfig withDialOverrides(List<DialOverride> newOverrides) {
    return copyWith(copy -> copy.dialOverrides = List.copyOf(newOverrides));
  }

  /** Returns the base URL of this node's HTTP API. */
  public String getClientUrl() {
    return (tls == null ? "http://" : "https://") + node.clientEndpoint();
  }

  /**
   * Returns the address to bind for one of this node's own endpoints.
   *
   * @throws ConfigurationException if it would accept plain text from another machine
   */
  Endpoint getListenEndpoint(String setting, String ownEndpoint) {
    Endpoint advertised = Endpoint.parse(ownEndpoint);
    Endpoint bound = listenHost == null ? advertised : new Endpoint(listenHost, advertised.port());
    if (tls == null && !bound.isLoopback()) {
      throw new ConfigurationException(
          "tls: is required, because %s is %s, which is not a loopback address"
              .formatted(listenHost == null ? setting : "listen_host", bound.host()));
    }
    return bound;
  }

  private NodeConfig copyWith(Consumer<Copy> edit) {
    var copy = new Copy();
    edit.accept(copy);
    return new NodeConfig(
        copy.site,
        copy.node,
        copy.dataDirectory,
        copy.cluster,
        adminTokenSha256,
        copy.listenHost,
        copy.tls,
        copy.oidc,
        copy.cacheMebibytes,
        copy.auditMebibytes,
        scrubPeriodMinutes,
        changeFeedHours,
        copy.backlogTimeoutSeconds,
        startUnconfirmed,
        copy.dialOverrides);
  }

  /** The members that a copy may change. */
  private final class Copy {
    int site = site();
    ClusterConfig.Node node = node();
    Path dataDirectory = dataDirectory();
    ClusterConfig cluster = cluster();
    @Nullable String listenHost = listenHost();
    @Nullable Tls tls = tls();
    @Nullable ProviderSettings oidc = oidc();
    int cacheMebibytes = cacheMebibytes();
    int auditMebibytes = auditMebibytes();
    int backlogTimeoutSeconds = backlogTimeoutSeconds();
    List<DialOverride> dialOverrides = dialOverrides();
  }
}

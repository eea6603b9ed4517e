package io.curie.server;

import io.curie.runtime.ClusterConfig;
import io.curie.runtime.ClusterSecrets;
import io.curie.server.NodeConfig.DialOverride;
import io.curie.server.NodeConfig.Tls;
import io.curie.server.net.Endpoint;
import io.curie.server.oidc.ProviderSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;

/** The file format of {@link NodeConfig}: YAML 1.2, which includes JSON. */
final class NodeConfigFile {
  private static final int MAX_SITE_COUNT = 16;
  private static final int MAX_NODE_ID = 65_535;
  private static final int MAX_PARTITION_COUNT = 16_384;
  private static final int MAX_SHARD_COUNT = 256;
  private static final int MIN_CACHE_MEBIBYTES = 8;

  private NodeConfigFile() {}

  static NodeConfig read(Path file) {
    Path directory = PrivateFiles.getDirectory(file);
    try {
      Object tree = new Load(LoadSettings.builder().build()).loadFromString(Files.readString(file));
      return ConfigSection.parse("", tree, section -> readNodeConfig(section, directory));
    } catch (IOException e) {
      throw new ConfigurationException(
          file + ": cannot be read (" + e.getClass().getSimpleName() + ")", e);
    } catch (MarkedYamlEngineException e) {
      // The exception's own message quotes the file, which holds the cluster secret.
      int line = e.getProblemMark().map(mark -> mark.getLine() + 1).orElse(0);
      throw new ConfigurationException(file + ": line " + line + ": " + e.getProblem());
    } catch (YamlEngineException | ConfigurationException e) {
      throw new ConfigurationException(file + ": " + e.getMessage(), e);
    }
  }

  private static NodeConfig readNodeConfig(ConfigSection section, Path directory) {
    ClusterConfig cluster = section.readSection("cluster", NodeConfigFile::readCluster);
    return new NodeConfig(
        readSiteIndex(section, cluster),
        section.readSection("node", NodeConfigFile::readNode),
        section.readString(
            "data_directory", text -> directory.resolve(PathConverter.parsePath(text))),
        cluster,
        section.has("admin_token_sha256")
            ? HexFormat.of().formatHex(read256Bits(section, "admin_token_sha256"))
            : null,
        section.has("listen_host") ? section.readString("listen_host") : null,
        section.has("tls") ? section.readSection("tls", tls -> readTls(tls, directory)) : null,
        section.has("oidc") ? section.readSection("oidc", oidc -> readOidc(oidc, directory)) : null,
        section.has("cache_mebibytes")
            ? section.readInt("cache_mebibytes", MIN_CACHE_MEBIBYTES, Integer.MAX_VALUE)
            : NodeConfig.DEFAULT_CACHE_MEBIBYTES,
        section.has("audit_mebibytes")
            ? section.readInt("audit_mebibytes", 0, Integer.MAX_VALUE)
            : NodeConfig.DEFAULT_AUDIT_MEBIBYTES,
        section.has("scrub_period_minutes")
            ? section.readInt("scrub_period_minutes", 1, 1_000_000)
            : NodeConfig.DEFAULT_SCRUB_PERIOD_MINUTES,
        section.has("change_feed_hours")
            ? section.readInt("change_feed_hours", 1, 168)
            : NodeConfig.DEFAULT_CHANGE_FEED_HOURS,
        section.has("backlog_timeout_seconds")
            ? section.readInt(
                "backlog_timeout_seconds", NodeConfig.MIN_BACKLOG_TIMEOUT_SECONDS, 3600)
            : NodeConfig.DEFAULT_BACKLOG_TIMEOUT_SECONDS,
        section.has("start_unconfirmed")
            ? section.readString("start_unconfirmed", StartUnconfirmed::parse)
            : StartUnconfirmed.DEFAULT,
        section.has("dial_overrides")
            ? section.readSections("dial_overrides", item -> readDialOverride(item, cluster))
            : List.of());
  }

  private static ClusterConfig readCluster(ConfigSection section) {
    List<ClusterConfig.Site> sites = section.readSections("sites", NodeConfigFile::readSite);
    if (sites.size() > MAX_SITE_COUNT) {
      throw section.createError("sites", "must have at most " + MAX_SITE_COUNT + " sites");
    }
    if (sites.stream().map(ClusterConfig.Site::name).distinct().count() < sites.size()) {
      throw section.createError("sites", "has a duplicate name");
    }
    int partitionCount = section.readInt("partition_count", 1, MAX_PARTITION_COUNT);
    int shardCount = section.readInt("shard_count", 1, Math.min(partitionCount, MAX_SHARD_COUNT));
    return new ClusterConfig(sites, partitionCount, shardCount, readSecrets(section));
  }

  private static ClusterSecrets readSecrets(ConfigSection section) {
    if (section.has("next_secret") && section.has("previous_secret")) {
      throw section.createError("next_secret", "cannot be combined with previous_secret");
    }
    byte[] current = read256Bits(section, "secret");
    return new ClusterSecrets(
        current,
        section.has("next_secret") ? read256Bits(section, "next_secret") : null,
        section.has("previous_secret") ? read256Bits(section, "previous_secret") : null,
        section.has("founding_secret") ? read256Bits(section, "founding_secret") : current);
  }

  private static @Nullable String formatSecret(byte @Nullable [] secret) {
    return secret == null ? null : HexFormat.of().formatHex(secret);
  }

  private static ClusterConfig.Site readSite(ConfigSection section) {
    List<ClusterConfig.Node> nodes = section.readSections("nodes", NodeConfigFile::readNode);
    if (nodes.stream().map(ClusterConfig.Node::id).distinct().count() < nodes.size()) {
      throw section.createError("nodes", "has a duplicate id");
    }
    return new ClusterConfig.Site(section.readString("name"), nodes);
  }

  private static ClusterConfig.Node readNode(ConfigSection section) {
    return new ClusterConfig.Node(
        section.readInt("id", 0, MAX_NODE_ID),
        section.readString("zone"),
        readEndpoint(section, "peer_endpoint"),
        readEndpoint(section, "client_endpoint"));
  }

  private static Tls readTls(ConfigSection section, Path directory) {
    return new Tls(
        section.readString("ca_certificate", directory::resolve),
        section.readString("certificate", directory::resolve),
        section.readString("private_key", directory::resolve));
  }

  private static ProviderSettings readOidc(ConfigSection section, Path directory) {
    return new ProviderSettings(
        section.readString("issuer", ProviderSettings::parseUrl),
        section.readString("audience"),
        section.has("user_claim")
            ? section.readString("user_claim")
            : ProviderSettings.DEFAULT_USER_CLAIM,
        section.has("groups_claim")
            ? section.readString("groups_claim")
            : ProviderSettings.DEFAULT_GROUPS_CLAIM,
        section.has("ca_certificate")
            ? section.readString("ca_certificate", directory::resolve)
            : null);
  }

  private static DialOverride readDialOverride(ConfigSection section, ClusterConfig cluster) {
    return new DialOverride(
        readSiteIndex(section, cluster),
        section.readInt("node", 0, MAX_NODE_ID),
        readEndpoint(section, "endpoint"));
  }

  private static int readSiteIndex(ConfigSection section, ClusterConfig cluster) {
    List<String> names = cluster.sites().stream().map(ClusterConfig.Site::name).toList();
    int site = names.indexOf(section.readString("site"));
    if (site < 0) {
      throw section.createError("site", "must be one of " + names);
    }
    return site;
  }

  private static String readEndpoint(ConfigSection section, String name) {
    return section.readString(name, Endpoint::parse).toString();
  }

  private static byte[] read256Bits(ConfigSection section, String name) {
    String text = section.readString(name);
    if (!text.matches("[0-9a-fA-F]{64}")) {
      throw section.createError(name, "must have 64 hexadecimal digits");
    }
    return HexFormat.of().parseHex(text);
  }

  static void write(NodeConfig config, Path file) throws IOException {
    Path directory = PrivateFiles.getDirectory(file);
    List<ClusterConfig.Site> sites = config.cluster().sites();
    Map<String, Object> tree = new LinkedHashMap<>();
    tree.put("site", sites.get(config.site()).name());
    tree.put("node", formatNode(config.node()));
    tree.put("data_directory", formatPath(config.dataDirectory(), directory));
    tree.put("listen_host", config.listenHost());
    tree.put("cache_mebibytes", config.cacheMebibytes());
    tree.put("audit_mebibytes", config.auditMebibytes());
    tree.put("scrub_period_minutes", config.scrubPeriodMinutes());
    tree.put("change_feed_hours", config.changeFeedHours());
    // Release 0.3.1 refuses the setting, and may still read this file during an upgrade.
    if (config.backlogTimeoutSeconds() != NodeConfig.DEFAULT_BACKLOG_TIMEOUT_SECONDS) {
      tree.put("backlog_timeout_seconds", config.backlogTimeoutSeconds());
    }
    tree.put("start_unconfirmed", config.startUnconfirmed().toString());
    tree.put("admin_token_sha256", config.adminTokenSha256());
    Tls tls = config.tls();
    if (tls != null) {
      tree.put(
          "tls",
          createMapping(
              "ca_certificate", formatPath(tls.caCertificate(), directory),
              "certificate", formatPath(tls.certificate(), directory),
              "private_key", formatPath(tls.privateKey(), directory)));
    }
    ProviderSettings oidc = config.oidc();
    if (oidc != null) {
      Path certificate = oidc.caCertificate();
      tree.put(
          "oidc",
          createMapping(
              "issuer", oidc.issuer().toString(),
              "audience", oidc.audience(),
              "user_claim", oidc.userClaim(),
              "groups_claim", oidc.groupsClaim(),
              "ca_certificate", certificate == null ? null : formatPath(certificate, directory)));
    }
    ClusterSecrets secrets = config.cluster().secrets();
    boolean isReplaced = !Arrays.equals(secrets.current(), secrets.founding());
    tree.put(
        "cluster",
        createMapping(
            "secret", formatSecret(secrets.current()),
            "next_secret", formatSecret(secrets.next()),
            "previous_secret", formatSecret(secrets.previous()),
            "founding_secret", isReplaced ? formatSecret(secrets.founding()) : null,
            "partition_count", config.cluster().partitionCount(),
            "shard_count", config.cluster().shardCount(),
            "sites", sites.stream().map(NodeConfigFile::formatSite).toList()));
    if (!config.dialOverrides().isEmpty()) {
      tree.put(
          "dial_overrides",
          config.dialOverrides().stream()
              .map(
                  item ->
                      createMapping(
                          "site",
                          sites.get(item.site()).name(),
                          "node",
                          item.node(),
                          "endpoint",
                          item.endpoint()))
              .toList());
    }
    tree.values().removeIf(value -> value == null);
    var settings = DumpSettings.builder().setDefaultFlowStyle(FlowStyle.BLOCK).build();
    PrivateFiles.write(file, new Dump(settings).dumpToString(tree));
  }

  private static Map<String, Object> formatSite(ClusterConfig.Site site) {
    return createMapping(
        "name",
        site.name(),
        "nodes",
        site.nodes().stream().map(NodeConfigFile::formatNode).toList());
  }

  private static Map<String, Object> formatNode(ClusterConfig.Node node) {
    return createMapping(
        "id",
        node.id(),
        "zone",
        node.zone(),
        "peer_endpoint",
        node.peerEndpoint(),
        "client_endpoint",
        node.clientEndpoint());
  }

  /** Paths under {@code directory} become relative, so that the directory can be moved. */
  private static String formatPath(Path path, Path directory) {
    Path absolute = path.toAbsolutePath();
    boolean isInside = absolute.startsWith(directory) && !absolute.equals(directory);
    return (isInside ? directory.relativize(absolute) : absolute).toString();
  }

  private static Map<String, Object> createMapping(@Nullable Object... namesAndValues) {
    Map<String, Object> mapping = new LinkedHashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      if (namesAndValues[i + 1] != null) {
        mapping.put((String) namesAndValues[i], namesAndValues[i + 1]);
      }
    }
    return mapping;
  }
}

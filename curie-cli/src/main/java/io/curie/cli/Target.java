package io.curie.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.ClusterFile;
import io.curie.client.CurieClient;
import io.curie.client.CurieClientBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that locate a cluster. No option takes the token itself: arguments are public. */
final class Target {
  private static final String TOKEN_VARIABLE = "CURIE_TOKEN";

  @Option(
      names = {"-d", "--directory"},
      paramLabel = "D",
      defaultValue = "${env:CURIE_DIRECTORY}",
      description = "Directory with cluster.json (default: CURIE_DIRECTORY).")
  private @Nullable Path directory;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description = "Base URLs of nodes (default: CURIE_URL); overrides those of the directory.")
  private @Nullable List<String> urls;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "File with the token (default: CURIE_TOKEN, then the directory's token).")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:CURIE_CA_FILE}",
      description = "Certificate of the cluster's authority (default: CURIE_CA_FILE).")
  private @Nullable Path caFile;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "30",
      description = "Stop retrying a request after this time (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds;

  @Nullable Path getDirectory() {
    return directory;
  }

  Duration getTimeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }

  /** Returns the URLs that were given instead of the directory's; possibly none. */
  List<String> getUrls() {
    String variable = System.getenv("CURIE_URL");
    if (urls == null && directory == null && variable != null) {
      return List.of(variable.split(","));
    }
    return urls == null ? List.of() : urls;
  }

  /** Returns the directory's description, if any, with the token and authority of the options. */
  ClusterFile describeCluster() throws IOException {
    String token = tokenFile == null ? System.getenv(TOKEN_VARIABLE) : Files.readString(tokenFile);
    if (directory != null) {
      ClusterFile cluster = ClusterFile.read(directory);
      return new ClusterFile(
          token == null ? cluster.token() : token.strip(),
          caFile == null ? cluster.caCertificate() : caFile.toString(),
          cluster.sites());
    }
    if (getUrls().isEmpty()) {
      throw new IllegalArgumentException("set --directory or --url");
    }
    if (token == null) {
      throw new IllegalArgumentException("--url needs --token-file or " + TOKEN_VARIABLE);
    }
    return new ClusterFile(token.strip(), Objects.toString(caFile, null), List.of());
  }

  /** Returns a client for each site of the directory by name, or for each of the given URLs. */
  Map<String, ApiClient> connectToAllSites() throws IOException {
    Map<String, ApiClient> clients = new LinkedHashMap<>();
    if (!getUrls().isEmpty()) {
      return connectToSitesOfUrls();
    }
    for (ClusterFile.Site site : describeCluster().sites()) {
      clients.put(site.name(), connectToSite(site.name()));
    }
    return clients;
  }

  /** An unreachable URL that no site lists among its nodes counts as a site of its own. */
  private Map<String, ApiClient> connectToSitesOfUrls() throws IOException {
    ClusterFile cluster = describeCluster();
    Map<String, String> sitesByEndpoint = new HashMap<>();
    for (String url : getUrls()) {
      try {
        if (!sitesByEndpoint.containsKey(getEndpoint(url))) {
          JsonNode status =
              cluster.connect(List.of(url), getTimeout()).send(ApiRequest.getStatus());
          String site = status.path("site").asText();
          sitesByEndpoint.put(getEndpoint(url), site);
          status
              .path("nodes")
              .forEach(node -> sitesByEndpoint.putIfAbsent(node.path("endpoint").asText(), site));
        }
      } catch (ApiException e) {
        if (!e.isTransient() || (sitesByEndpoint.isEmpty() && url.equals(getUrls().getLast()))) {
          throw e;
        }
      }
    }
    Map<String, List<String>> urlsBySite =
        getUrls().stream()
            .collect(
                Collectors.groupingBy(
                    url -> sitesByEndpoint.getOrDefault(getEndpoint(url), url),
                    LinkedHashMap::new,
                    Collectors.toList()));
    Map<String, ApiClient> clients = new LinkedHashMap<>();
    for (Map.Entry<String, List<String>> site : urlsBySite.entrySet()) {
      clients.put(site.getKey(), cluster.connect(site.getValue(), getTimeout()));
    }
    return clients;
  }

  /**
   * Refuses URLs of two sites, since an earlier command may have used another URL than this one
   * will. The site of an unreachable URL is unknown, unless another node lists it as an endpoint.
   */
  void checkUrlsHaveOneSite() throws IOException {
    if (getUrls().size() < 2) {
      return;
    }
    Map<String, String> sitesByUrl = new LinkedHashMap<>();
    Set<String> nodeEndpoints = new HashSet<>();
    for (String url : getUrls()) {
      try {
        if (!nodeEndpoints.contains(getEndpoint(url))) {
          JsonNode status =
              describeCluster().connect(List.of(url), Duration.ZERO).send(ApiRequest.getStatus());
          sitesByUrl.put(url, status.path("site").asText());
          nodeEndpoints.addAll(status.path("nodes").findValuesAsText("endpoint"));
        }
      } catch (IOException _) {
        // The write reports the failure if it needs this URL.
      }
    }
    getUrls().stream()
        .filter(url -> !nodeEndpoints.contains(getEndpoint(url)))
        .forEach(url -> sitesByUrl.putIfAbsent(url, "unknown"));
    if (Set.copyOf(sitesByUrl.values()).size() > 1) {
      throw new IllegalArgumentException(
          "--idempotency-key holds in one site, but the sites of the URLs are %s; give only reachable URLs of the first attempt's site"
              .formatted(sitesByUrl));
    }
  }

  private static String getEndpoint(String url) {
    return url.replaceAll("^https?://|/$", "");
  }

  ApiClient connectToSite(@Nullable String site) throws IOException {
    ClusterFile cluster = describeCluster();
    ApiClient client = cluster.connect(listSiteUrls(cluster, site), getTimeout());
    if (!getUrls().isEmpty()) {
      client.enableSiteCheck();
    }
    return client;
  }

  /** Returns one client for each node of {@code site}. */
  List<ApiClient> connectToNodes(@Nullable String site) throws IOException {
    ClusterFile cluster = describeCluster();
    List<ApiClient> clients = new ArrayList<>();
    for (String url : listSiteUrls(cluster, site)) {
      clients.add(cluster.connect(List.of(url), getTimeout()));
    }
    return clients;
  }

  /** Opens a client of the binary protocol, which the caller must close. */
  CurieClient openClient(@Nullable String site) throws IOException {
    ClusterFile cluster = describeCluster();
    CurieClientBuilder builder =
        CurieClient.builder(listSiteUrls(cluster, site))
            .token(cluster.token())
            .requestTimeout(getTimeout());
    if (cluster.caCertificate() != null) {
      builder.trustedCertificates(Path.of(cluster.caCertificate()));
    }
    return builder.build();
  }

  private List<String> listSiteUrls(ClusterFile cluster, @Nullable String site) {
    if (getUrls().isEmpty()) {
      return cluster.sites().get(cluster.findSite(site)).nodes().stream()
          .map(ClusterFile.Node::http)
          .toList();
    }
    if (site != null) {
      throw new IllegalArgumentException("--site cannot be combined with --url");
    }
    return getUrls();
  }
}

package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.curie.shard.catalog.Credential;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Disables the bootstrap token on a site of three nodes, as docs/security.md describes. */
@Timeout(300)
final class BootstrapTokenTest {
  private static final String OPERATOR_TOKEN = "operator";
  private static final String LIST_PATH = "/v1/admin/credential.list";

  private final Map<Integer, Server> servers = new HashMap<>();
  private final HttpClient client = HttpClient.newHttpClient();
  @TempDir private Path directory;
  private ClusterInitializer.Result cluster;

  @AfterEach
  void stopServers() {
    client.close();
    servers.values().parallelStream().forEach(Server::close);
  }

  @Test
  void oldConfigurationOnAnEmptyDiskDoesNotEnableTheTokenAgain() throws Exception {
    cluster = ClusterInitializer.initialize(directory, TestSupport.createSites(1, 3), 2, 1, false);
    for (int node = 0; node < 3; node++) {
      startNode(node, true);
    }
    String credential =
        "{\"name\": \"operator\", \"role\": \"admin\", \"token_hash\": \"%s\"}"
            .formatted(Credential.hashToken(OPERATOR_TOKEN));
    waitForStatus(200, 0, cluster.adminToken());
    waitUntil(
        "the operator has a token",
        () ->
            postRequest(0, OPERATOR_TOKEN, LIST_PATH, "{}") == 200
                || postRequest(0, cluster.adminToken(), "/v1/admin/credential.create", credential)
                    == 200);
    restartWithoutToken(0);
    waitForStatus(200, 2, cluster.adminToken());
    restartWithoutToken(1);
    waitForStatus(401, 2, cluster.adminToken());

    servers.remove(2).close();
    MoreFiles.deleteRecursively(getConfig(2).dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    startNode(2, true);
    waitUntil(
        "the empty node refuses the token",
        () -> {
          int status = postRequest(2, cluster.adminToken(), LIST_PATH, "{}");
          assertThat(status).isNotEqualTo(200);
          return status == 401;
        });

    servers.remove(0).close();
    Files.delete(getConfig(0).dataDirectory().resolve("bootstrap-token-disabled"));
    startNode(0, true);
    waitForStatus(200, 0, cluster.adminToken());
  }

  @Test
  void emptyNodeOfASiteWithoutAMajorityStartsASalvage() throws Exception {
    cluster = ClusterInitializer.initialize(directory, TestSupport.createSites(1, 3), 2, 1, false);
    for (int node = 0; node < 3; node++) {
      startNode(node, true);
    }
    for (int node = 0; node < 3; node++) {
      waitForStatus(200, node, cluster.adminToken());
    }
    for (int node = 1; node < 3; node++) {
      servers.remove(node).close();
      MoreFiles.deleteRecursively(
          getConfig(node).dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    startNode(1, true);

    waitUntil(
        "the empty node stops the site",
        () -> postRequest(1, cluster.adminToken(), "/v1/admin/salvage.stop", "{}") == 200);
  }

  private NodeConfig getConfig(int node) {
    return cluster.nodes().get(node).config();
  }

  private void startNode(int node, boolean hasToken) throws IOException {
    Path file = directory.resolve("node.yaml");
    getConfig(node).write(file);
    if (!hasToken) {
      Files.writeString(file, Files.readString(file).replaceFirst("admin_token_sha256.*", ""));
    }
    servers.put(node, Server.start(hasToken ? getConfig(node) : NodeConfig.read(file)));
  }

  private void restartWithoutToken(int node) throws Exception {
    servers.remove(node).close();
    startNode(node, false);
    waitForStatus(200, node, OPERATOR_TOKEN);
  }

  private void waitForStatus(int expectedStatus, int node, String token) throws Exception {
    waitUntil(
        "node %d answers with %d".formatted(node, expectedStatus),
        () -> postRequest(node, token, LIST_PATH, "{}") == expectedStatus);
  }

  private int postRequest(int node, String token, String path, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(getConfig(node).getClientUrl() + path))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + token)
            .build();
    return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}

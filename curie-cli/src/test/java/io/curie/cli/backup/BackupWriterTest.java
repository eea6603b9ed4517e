package io.curie.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupWriterTest {
  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void eachIncarnationIsSalvagedThroughItsNewestLayout(@TempDir Path root) throws IOException {
    var directory = new BackupDirectory(root);

    BackupWriter.createSalvages(
        List.of(startNode(2, 1), startNode(2, 7), startNode(2, 3), startNode(4, 1)),
        directory,
        _ -> {});

    assertThat(directory.listSalvages())
        .map(Manifest::site)
        .containsExactlyInAnyOrder("actor2-layout7", "actor4-layout1");
  }

  @Test
  void damagedSourceIsReported(@TempDir Path root) throws IOException {
    List<String> warnings = new ArrayList<>();

    BackupWriter.createSalvages(List.of(startNode(2, 1)), new BackupDirectory(root), warnings::add);

    assertThat(warnings).singleElement().asString().contains("The nodes [1] have lost data");
  }

  /** Starts a mock node of the incarnation {@code actor}, which holds no replica. */
  private ApiClient startNode(int actor, int layoutVersion) throws IOException {
    Map<String, ?> response =
        Map.of(
            "actor",
            actor,
            "layout_version",
            layoutVersion,
            "site",
            "actor%d-layout%d".formatted(actor, layoutVersion),
            "damaged_nodes",
            List.of(1),
            "source_nodes",
            List.of(-1));
    byte[] body = Json.toTree(response).toString().getBytes(UTF_8);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    servers.add(server);
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    return new ApiClient(List.of(url), "token", null, ApiClient.DEFAULT_TIMEOUT);
  }
}

package io.curie.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.curie.cli.api.ApiClient;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

final class BackupCatalogTest {
  @Test
  void forgottenTableWithRecordsIsDeclaredWithItsIndexes() throws IOException {
    List<String> requests = new CopyOnWriteArrayList<>();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath());
          boolean isDrop = exchange.getRequestMethod().equals("POST");
          byte[] body =
              (isDrop
                      ? "{\"error\": {\"code\": \"precondition_failed\"}}"
                      : "{\"tables\": [{\"name\": \"cases\"}]}")
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(isDrop ? 412 : 200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      Map<String, ?> definitions =
          Map.of(
              "table/cases",
              List.of(true),
              "table/labs",
              List.of(true),
              "index/labs/by_result",
              List.of("result"));
      BackupCatalog.declareForgottenTables(
          new Catalog(Value.from(definitions)),
          new ApiClient(List.of(url), "token", null, ApiClient.DEFAULT_TIMEOUT));
    } finally {
      server.stop(0);
    }

    assertThat(requests)
        .containsExactly(
            "GET /v1/tables",
            "PUT /v1/tables/labs",
            "PUT /v1/tables/labs/indexes/by_result",
            "POST /v1/admin/table.drop");
  }
}

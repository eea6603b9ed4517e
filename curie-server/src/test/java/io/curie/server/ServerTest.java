package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Frames;
import io.curie.protocol.Hello;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.server.audit.AuditLogTest;
import io.curie.server.net.Endpoint;
import io.curie.server.oidc.ProviderSettings;
import io.curie.shard.catalog.Credential;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs two sites of three nodes with two shards each, over TLS, in this process. */
final class ServerTest {
  private static final int REMOTE_NODE = 3;
  private static final List<Server> SERVERS = new ArrayList<>();

  @TempDir private static Path directory;
  private static ClusterInitializer.Result cluster;
  private static HttpClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = ClusterInitializer.initialize(directory, TestSupport.createSites(2, 3), 4, 2, true);
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(cluster.caCertificate().toFile())
                .build();
    client = HttpClient.newBuilder().sslContext(tls.context()).build();
    // A node exports the provider's metric only if it has one. This node serves no keys.
    var provider =
        new ProviderSettings(
            URI.create(getConfig(0).getClientUrl()),
            "curie",
            "sub",
            "groups",
            cluster.caCertificate());
    for (ClusterInitializer.NodeFile node : cluster.nodes()) {
      SERVERS.add(Server.start(node.config().withOidc(provider)));
    }
    for (int node = 0; node < SERVERS.size(); node++) {
      waitForStatus(200, node, cluster.adminToken(), "GET", "/readyz", "");
    }
    for (String path : List.of("/v1/tables/cases", "/v1/tables/staff")) {
      waitForStatus(200, 0, cluster.adminToken(), "PUT", path, "{}");
    }
    requestJson(0, "PUT", "/v1/tables/cases/indexes/by_status", "{\"fields\": [\"status\"]}");
    waitUntil(
        "the index is ready",
        () ->
            requestJson(0, "GET", "/v1/tables/cases/indexes/by_status", "")
                .get("state")
                .asText()
                .equals("ready"));
    requestJson(
        0, "PATCH", "/v1/tables/cases/records/case-1", "{\"set\": {\"status\": \"confidential\"}}");
    for (String role : List.of("count", "read", "write", "admin")) {
      createCredential(role, role);
    }
  }

  @AfterAll
  static void stopCluster() {
    SERVERS.parallelStream().forEach(Server::close);
  }

  private static NodeConfig getConfig(int node) {
    return cluster.nodes().get(node).config();
  }

  private static HttpResponse<String> send(
      int node, String token, String method, String path, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(getConfig(node).getClientUrl() + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + token)
            .build();
    return client.send(request, HttpResponse.BodyHandlers.ofString());
  }

  private static JsonNode requestJson(int node, String method, String path, String body)
      throws Exception {
    HttpResponse<String> response = send(node, cluster.adminToken(), method, path, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return new ObjectMapper().readTree(response.body());
  }

  private static void waitForStatus(
      int expectedStatus, int node, String token, String method, String path, String body)
      throws Exception {
    waitUntil(
        path + " returns " + expectedStatus,
        () -> send(node, token, method, path, body).statusCode() == expectedStatus);
  }

  /** Creates a credential for table {@code cases} whose token is its name. */
  private static void createCredential(String name, String role) throws Exception {
    requestJson(
        0,
        "POST",
        "/v1/admin/credential.create",
        "{\"name\": \"%s\", \"role\": \"%s\", \"tables\": [\"cases\"], \"token_hash\": \"%s\"}"
            .formatted(name, role, Credential.hashToken(name)));
  }

  @Test
  void replicatesAWriteToTheOtherSite() throws Exception {
    waitForStatus(
        200, REMOTE_NODE, cluster.adminToken(), "GET", "/v1/tables/cases/records/case-1", "");

    assertThat(
            requestJson(REMOTE_NODE + 1, "GET", "/v1/tables/cases/records/case-1", "")
                .at("/fields/status")
                .asText())
        .isEqualTo("confidential");
  }

  @ParameterizedTest(name = "{0}: {1} {2}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      count | POST  | /v1/tables/cases/indexes/by_status/count | 200
      count | POST  | /v1/tables/cases/indexes/by_status/query | 403
      count | GET   | /v1/tables/cases/records/case-1          | 403
      count | GET   | /v1/status                               | 200
      read  | GET   | /v1/tables/cases/changes                 | 200
      read  | GET   | /v1/tables/staff/records                 | 403
      read  | PATCH | /v1/tables/cases/records/case-2          | 403
      write | PATCH | /v1/tables/cases/records/case-2          | 200
      write | POST  | /v1/tables/cases/records/case-3/erase    | 403
      write | PUT   | /v1/tables/cases                         | 403
      admin | POST  | /v1/tables/cases/records/case-3/erase    | 200
      admin | POST  | /v1/admin/credential.list                | 403
      other | GET   | /v1/status                               | 401
      """)
  void limitsATokenToItsRoleAndTables(String token, String method, String path, int expectedStatus)
      throws Exception {
    HttpResponse<String> response =
        send(1, token, method, path, method.equals("PATCH") ? "{\"set\": {\"a\": 1}}" : "");

    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({"write, 403", "admin, 200"})
  void bulkErasureNeedsRoleAdmin(String token, int expectedStatus) throws Exception {
    String bulk = "{\"operations\": [{\"key\": \"case-3\", \"erase\": true}]}";

    assertThat(send(1, token, "POST", "/v1/tables/cases/bulk", bulk).statusCode())
        .isEqualTo(expectedStatus);
  }

  @Test
  void countTokenListsOnlyCommonValuesAndItsOwnFields() throws Exception {
    String table = "/v1/tables/cases";
    requestJson(0, "PUT", table + "/indexes/by_ward", "{\"fields\": [\"ward\", \"patient\"]}");
    for (int id = 0; id < 5; id++) {
      String update = "{\"set\": {\"ward\": \"north\", \"patient\": \"patient-%d\"}}".formatted(id);
      requestJson(0, "PATCH", table + "/records/ward-" + id, update);
    }
    rotateCountToken("count-patients", "\"patient\"");
    rotateCountToken("count-both", "\"ward\", \"patient\"");
    String path = table + "/indexes/by_ward/count";
    Map<String, Integer> expectedStatuses =
        Map.of(
            "{'group_by': 'ward'}",
            200,
            "{'group_by': 'patient', 'include_conflicts': true}",
            200,
            "{'filter': {'patient': 'patient-3'}}",
            403,
            "{'where': {'ward': {'in': ['north']}, 'patient': {'lt': 'patient-3'}}}",
            403,
            "{'where': {'ward': {'gte': '2026-01-01'}}}",
            403,
            "{'where': {'ward': 'north'}}",
            200,
            "{'where': {'ward': 'north', 'patient': 'patient-3'}}",
            403,
            "{'where': {'ward': 'north', 'patient': 'absent'}}",
            403,
            "{'where': {'ward': 'north'}, 'group_by': 'patient'}",
            200,
            "{'where': {'ward': 'north', 'patient': {'lt': 'patient-3'}}}",
            403);

    for (Map.Entry<String, Integer> entry : expectedStatuses.entrySet()) {
      String body = entry.getKey().replace('\'', '"');
      waitForStatus(200, 0, "count-both", "POST", path, body);
      // A range or list of wards, or one ward with a count below 5.
      boolean listsWards = body.contains("\"ward\": {") || body.contains("\"north\", ");
      waitForStatus(listsWards ? 403 : 200, 0, "count-patients", "POST", path, body);
      HttpResponse<String> response = send(0, "count", "POST", path, body);
      assertThat(response.statusCode()).as(body).isEqualTo(entry.getValue());
      assertThat(response.body()).doesNotContain("patient-");
    }
    String guess =
        "{\"where\": {\"ward\": \"north\", \"patient\": \"%s\"}, \"group_by\": \"patient\"}";
    assertThat(send(0, "count", "POST", path, guess.formatted("patient-3")).body())
        .isEqualTo(send(0, "count", "POST", path, guess.formatted("absent")).body());
    // Small groups of two fields need a token with both.
    for (String fields : List.of("\"ward\", \"patient\"", "\"patient\", \"ward\"")) {
      String body = "{\"group_by\": [" + fields + "]}";
      assertThat(send(0, "count-patients", "POST", path, body).body())
          .startsWith("{\"count\":5,\"suppressed\":true,\"groups\":[]");
      assertThat(send(0, "read", "POST", path, body).body())
          .contains("patient-3")
          .doesNotContain("suppressed");
    }
    for (String body :
        List.of(
            "{\"aggregate\": \"patient\"}",
            "{\"group_by\": {\"field\": \"patient\", \"bounds\": [1]}}")) {
      assertThat(send(0, "count", "POST", path, body).statusCode()).isEqualTo(403);
      assertThat(send(0, "count-patients", "POST", path, body).statusCode()).isEqualTo(200);
    }
  }

  private static void rotateCountToken(String token, String fields) throws Exception {
    requestJson(
        0,
        "POST",
        "/v1/admin/credential.rotate",
        "{\"name\": \"count\", \"fields\": [%s], \"grace_s\": 3600, \"token_hash\": \"%s\"}"
            .formatted(fields, Credential.hashToken(token)));
  }

  @Test
  void listsOnlyTheTablesOfTheToken() throws Exception {
    assertThat(send(0, "read", "GET", "/v1/tables", "").body())
        .contains("cases")
        .doesNotContain("staff");
  }

  @Test
  void revokesATokenOnOpenConnectionsOfEverySite() throws Exception {
    createCredential("temporary", "read");
    assertThat(send(1, "temporary", "GET", "/v1/status", "").statusCode()).isEqualTo(200);
    waitForStatus(200, REMOTE_NODE, "temporary", "GET", "/v1/status", "");

    requestJson(0, "POST", "/v1/admin/credential.revoke", "{\"name\": \"temporary\"}");

    waitForStatus(401, 1, "temporary", "GET", "/v1/status", "");
    waitForStatus(401, REMOTE_NODE, "temporary", "GET", "/v1/status", "");
  }

  @Test
  void revokesATokenOnAnOpenBinaryConnection() throws Exception {
    createCredential("binary", "read");
    Endpoint endpoint = Endpoint.parse(getConfig(1).node().clientEndpoint());
    try (Socket socket =
        client.sslContext().getSocketFactory().createSocket(endpoint.host(), endpoint.port())) {
      socket.setSoTimeout(60_000);
      var hello = new ByteWriter();
      new Hello("binary", 0).encode(hello);
      var get = new ByteWriter();
      Frames.writeRequest(1, new Request.Get("cases", "case-1", null), get);
      assertThat(exchangeFrame(socket, hello)).isInstanceOf(Response.Done.class);
      waitUntil("the record is read", () -> exchangeFrame(socket, get) instanceof Response.Found);

      requestJson(0, "POST", "/v1/admin/credential.revoke", "{\"name\": \"binary\"}");

      waitUntil(
          "the token is refused",
          () ->
              exchangeFrame(socket, get) instanceof Response.Failure failure
                  && failure.code() == ErrorCode.UNAUTHENTICATED);
    }
  }

  private static Response exchangeFrame(Socket socket, ByteWriter frame) throws IOException {
    socket.getOutputStream().write(frame.toByteArray());
    var input = new DataInputStream(socket.getInputStream());
    var reply = new ByteReader(input.readNBytes(input.readInt()));
    reply.skip(Long.BYTES);
    return Response.decode(reply);
  }

  @Test
  void auditsTheKeysOfAQueryButNoValue() throws Exception {
    send(
        0,
        "read",
        "POST",
        "/v1/tables/cases/indexes/by_status/query",
        "{\"where\": {\"status\": \"confidential\"}}");
    Path auditDirectory = getConfig(0).dataDirectory().resolve("audit");
    waitUntil(
        "the query is audited",
        () -> AuditLogTest.readLines(auditDirectory).toString().contains("\"query\""));

    assertThat(AuditLogTest.readLines(auditDirectory))
        .anyMatch(
            line ->
                line.endsWith(
                    """
            "credential":"read","client":"127.0.0.1","operation":"query","table":"cases","target":"by_status","result":"ok","keys":["case-1"]}"""))
        .noneMatch(line -> line.contains("confidential"));
  }

  @Test
  void auditsInvalidOperationsOfABulk() throws Exception {
    send(
        0,
        "write",
        "POST",
        "/v1/tables/cases/bulk",
        "{\"operations\": [{\"key\": \"invalid-1\", \"set\": 1}, 7]}");
    Path auditDirectory = getConfig(0).dataDirectory().resolve("audit");
    waitUntil(
        "the bulk is audited",
        () ->
            AuditLogTest.readLines(auditDirectory)
                .toString()
                .contains("\"result\":\"partial\",\"keys\":[\"invalid-1\"]"));
  }

  @Test
  void auditsUnroutedAndOversizedRequests() throws Exception {
    send(0, "write", "PUT", "/v1/tables/cases/records/case-1", "{}");
    send(0, "write", "GET", "/v1/tables/cases/records/case/1", "");
    send(0, "write", "PATCH", "/v1/tables/cases/records/case-1", " ".repeat(17 << 20));
    Path auditDirectory = getConfig(0).dataDirectory().resolve("audit");
    for (String result : List.of("invalid_request", "not_found", "too_large")) {
      String event =
          "\"write\",\"client\":\"127.0.0.1\",\"operation\":\"unparsed\",\"result\":\"" + result;
      waitUntil(
          result + " is audited",
          () -> AuditLogTest.readLines(auditDirectory).toString().contains(event));
    }
  }

  @Test
  void exportsEveryMetricThatTheAlertsAndTheDashboardUse() throws Exception {
    waitUntil(
        "the lag is known",
        () ->
            send(0, "", "GET", "/metrics", "")
                .body()
                .contains("curie_replication_lag_seconds{peer_site=\"site1\"}"));
    String metrics = send(0, "", "GET", "/metrics", "").body();
    String queries =
        Files.readString(Path.of("../ops/alerts.yaml"))
            + Files.readString(Path.of("../ops/dashboard.json"));

    assertThat(
            Pattern.compile("\\b(curie|process|jvm)_[a-z_]+")
                .matcher(queries)
                .results()
                .map(MatchResult::group))
        .isNotEmpty()
        .allMatch(
            name ->
                metrics.contains("\n" + name) || name.equals("curie_replication_catch_up_ratio"));
  }

  @Test
  void refillsAShardWhoseStoreIsCorrupt() throws Exception {
    int node = SERVERS.size() - 1;
    Path dataDirectory = getConfig(node).dataDirectory();
    SERVERS.get(node).close();
    Files.writeString(dataDirectory.resolve("shard0/store/CURRENT"), "damaged");

    SERVERS.set(node, Server.start(getConfig(node)));

    waitForStatus(200, node, cluster.adminToken(), "GET", "/readyz", "");
    waitForStatus(200, node, cluster.adminToken(), "GET", "/v1/tables/cases/records/case-1", "");
    try (Stream<Path> entries = Files.list(dataDirectory)) {
      assertThat(entries)
          .anyMatch(entry -> entry.getFileName().toString().startsWith("corrupt-shard0-"));
    }
  }

  @Test
  void namesTheSettingOfAPortInUse() {
    NodeConfig config = getConfig(0).withNode(0, getConfig(0).node(), directory.resolve("second"));

    assertThatThrownBy(() -> Server.start(config))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageStartingWith("node.peer_endpoint: cannot listen on");
  }
}

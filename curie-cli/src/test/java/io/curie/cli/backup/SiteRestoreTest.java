package io.curie.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.Json;
import io.curie.control.api.AdminArguments;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.partition.state.PartitionMetadata;
import io.curie.partition.stream.BranchTip;
import io.curie.partition.stream.BranchTipCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore concludes from the answers of a mock site named west. */
final class SiteRestoreTest {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void failedHandshakeStopsOnlyTheRestoreOfASiteThatIsCutOff() throws Exception {
    String url = startNodeWithoutCertificate();

    checkOtherSite("up", url);

    assertThat(warnings).singleElement().asString().contains("TLS handshake failed");
    assertThatIOException()
        .isThrownBy(() -> checkOtherSite("down", url))
        .withMessageContaining("--url");
  }

  @Test
  void nextNodeIsAskedAfterAFailedHandshake() throws Exception {
    checkOtherSite("down", startNodeWithoutCertificate(), startNode("{'is_rolled_back': true}"));

    assertThat(warnings).isEmpty();
  }

  @Test
  void siteWithWritesFromBeforeTheBackupsRejoinStopsTheRestore() {
    assertThatIOException()
        .isThrownBy(() -> checkOtherSite("down", startNode("{'lacks_rejoin': true}")))
        .withMessageContaining("from after and before a rejoin");
  }

  @ParameterizedTest(name = "isBackupRejoined={0}")
  @ValueSource(booleans = {false, true})
  void writesUnderTheirOldAndNewDotsAreAFork(boolean isBackupRejoined) throws IOException {
    int actor = 2;
    int salvageActor = Actor.getSalvageActor(actor);
    var tip = new BranchTip(isBackupRejoined ? actor : salvageActor, 1, BranchTip.UNKNOWN_BRANCH);
    ApiClient site =
        connect(
            startNode(
                request -> {
                  VersionVector limits =
                      VersionVector.decode(
                          AdminArguments.openEncoded(
                              Json.parse(request).path("sequences").asText()));
                  List<BranchTip> tips = limits.get(tip.actor()) > 0 ? List.of(tip) : List.of();
                  return "{'tips': '%s'}"
                      .formatted(
                          AdminArguments.encode(
                              writer -> writer.writeList(tips, BranchTipCodec::encode)));
                }));
    var backup =
        new PartitionMetadata(
            0, 1, VersionVector.EMPTY.with(isBackupRejoined ? salvageActor : actor, 1));

    assertThat(new BackupComparison(site, Map.of(0, backup)).compareBranches())
        .isEqualTo(BackupComparison.Relation.FORKED);
  }

  private void checkOtherSite(String link, String... urls) throws IOException {
    ApiClient site = connect(startNode("{'peers': [{'site': 'west', 'link': '" + link + "'}]}"));
    new SiteRestore(site, new BackupDirectory(Path.of("unused")))
        .checkOtherSites(
            new Manifest(
                Manifest.FORMAT_VERSION,
                "id",
                null,
                "east",
                "",
                "",
                null,
                0,
                List.of(),
                null,
                null,
                null),
            new BackupComparison(site, Map.of()),
            Map.of("west", connect(urls)),
            warnings::add);
  }

  private static ApiClient connect(String... urls) throws IOException {
    return new ApiClient(List.of(urls), "token", null, ApiClient.DEFAULT_TIMEOUT);
  }

  private String startNodeWithoutCertificate() throws Exception {
    var server = HttpsServer.create(ADDRESS, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(SSLContext.getDefault()));
    return startServer("https", server);
  }

  private String startNode(String response) throws IOException {
    return startNode(_ -> response);
  }

  private String startNode(Function<byte[], String> responder) throws IOException {
    var server = HttpServer.create(ADDRESS, 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body =
              responder
                  .apply(exchange.getRequestBody().readAllBytes())
                  .replace('\'', '"')
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    return startServer("http", server);
  }

  private String startServer(String scheme, HttpServer server) {
    server.start();
    servers.add(server);
    return scheme + "://127.0.0.1:" + server.getAddress().getPort();
  }
}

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
import io.curie.partition.recovery.PartitionMetadata;
import io.curie.partition.stream.BranchTip;
import io.curie.partition.stream.BranchTipCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore concludes from the answers of a mock site named west. */
final class SiteRestoreTest {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final String CUT_OFF = "{'site': 'east', 'unchecked_sites': ['west']}";

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private boolean isForced;

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void failedHandshakeStopsOnlyTheRestoreOfASiteThatIsCutOff() throws Exception {
    String url = startNodeWithoutCertificate();

    checkOtherSite("{'unchecked_sites': []}", url);

    assertThat(warnings).singleElement().asString().contains("TLS handshake failed");
    assertThatIOException()
        .isThrownBy(() -> checkOtherSite(CUT_OFF, url))
        .withMessageContainingAll("[west]", "--force");
  }

  @Test
  void nextNodeIsAskedAfterAFailedHandshake() throws Exception {
    checkOtherSite(CUT_OFF, startNodeWithoutCertificate(), startNode("{'is_rolled_back': true}"));

    assertThat(warnings).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "lacks_rejoin, from after and before a rejoin",
    "has_retired_writes, west has retired",
    "continues_closed_actor, west has later writes",
    "has_other_branch, different branches"
  })
  void conflictStopsEvenAForcedRestore(String member, String expectedMessage) {
    isForced = true;

    assertThatIOException()
        .isThrownBy(() -> checkOtherSite(CUT_OFF, startEmptyNode("'" + member + "': true")))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void onlyAMergeableSiteAnswersForAThirdOne() throws IOException {
    String report = "{'unchecked_sites': ['north', 'west']}";

    checkOtherSite(report, startEmptyNode("'unchecked_sites': ['east']"));

    for (String member : List.of("'unchecked_sites': ['north']", "'is_rolled_back': true")) {
      assertThatIOException()
          .isThrownBy(() -> checkOtherSite(report, startEmptyNode(member)))
          .withMessageContaining("the sites [north] were not compared");
    }
  }

  @Test
  void unknownBranchNeedsForceUnlessTheRestoreChangesNothing() throws IOException {
    String url = startEmptyNode("'has_unknown_branch': true");

    assertThatIOException()
        .isThrownBy(() -> checkOtherSite(CUT_OFF, url))
        .withMessageContainingAll("0.1.0", "--force");
    checkOtherSite("{'has_all_epochs': true}", url);
    isForced = true;
    checkOtherSite(CUT_OFF, url);

    assertThat(warnings).singleElement().asString().contains("without a complete check");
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

  private void checkOtherSite(String targetReport, String... urls) throws IOException {
    var comparison =
        new BackupComparison(
            connect(startNode(targetReport)),
            Map.of(0, new PartitionMetadata(0, 1, VersionVector.EMPTY)));
    new RestoreCheck(comparison, Map.of())
        .checkSites(Map.of("west", connect(urls)), isForced, warnings::add);
  }

  private String startEmptyNode(String reportMembers) throws IOException {
    String tips =
        AdminArguments.encode(writer -> writer.writeList(List.of(), BranchTipCodec::encode));
    return startNode("{'tips': '%s', %s}".formatted(tips, reportMembers));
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

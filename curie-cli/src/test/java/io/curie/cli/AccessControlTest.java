package io.curie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdInputStream;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.curie.cli.api.Json;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import io.curie.client.CurieClient;
import io.curie.client.Table;
import io.curie.server.NodeConfig;
import io.curie.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restricted tokens and JWTs through the command line and the Java client, on one node. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class AccessControlTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static DevCluster cluster;
  private static MockProvider provider;

  @BeforeAll
  static void startCluster(@TempDir Path providerDirectory) throws Exception {
    provider = new MockProvider(providerDirectory);
    cluster = DevCluster.create(directory, ClusterShape.of(1, 1));
    execute(
            "provider "
                + provider.issuer
                + " --audience curie --provider-ca-file "
                + provider.caCertificate)
        .assertSuccess();
    cluster.start(RunOptions.SMALL);
    for (String command :
        List.of(
            "table create cases",
            "table create staff",
            "update cases north --set region=north --set hiv=positive",
            "update cases south --set region=south",
            "update cases west --set region=west",
            "token create nurses --group nurses --role write --table cases --hide hiv -w region:={\"claim\":\"work.regions\"}",
            "token create south --group south --role read --table cases -w region=south",
            "token create west --group west --role read --table cases -w region=west",
            "token create personnel --group personnel --role write --table staff")) {
      execute(command).assertSuccess();
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    provider.close();
    cluster.close();
  }

  private static CommandResult execute(String commandLine) {
    return CommandResult.execute(commandLine + " --directory " + directory);
  }

  private static CommandResult execute(String token, String commandLine) throws IOException {
    return execute(
        commandLine + " --token-file " + Files.writeString(directory.resolve("token"), token));
  }

  private static String signNurse(String region) throws Exception {
    return provider.signClaims(
        provider
            .createClaims("user-" + region, "nurses")
            .claim("work", Map.of("regions", List.of(region))));
  }

  private static List<String> scanKeys(String token) throws IOException {
    return execute(token, "scan cases").getLines().stream()
        .map(line -> Json.parse(line).path("key").asText())
        .toList();
  }

  @Test
  void rotatedTokenExportsAndImportsOnlyItsRegion() throws IOException {
    execute("token create clinic --role write -w region=south").assertSuccess();
    String token = execute("token rotate clinic").assertSuccess().output();
    Path file = directory.resolve("south.csv");

    execute(token, "export cases " + file).assertSuccess();

    assertThat(Files.readAllLines(file)).hasSize(2).last().asString().contains("south");
    execute(token, "import cases " + file).assertSuccess();
    Path foreign = Files.writeString(directory.resolve("west.csv"), "key,region\nadded,west\n");
    assertThat(execute(token, "import cases " + foreign).errors())
        .contains("outside the token's where");
    Files.writeString(foreign, "key,region\nnorth,south\n");
    CommandResult dryRun = execute(token, "import cases --dry-run " + foreign);
    assertThat(dryRun.output() + dryRun.errors())
        .contains("outside the token's where")
        .doesNotContain("positive");
    execute("get cases added").assertFailure(3, "not_found");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      create a --role admin -w region=north           | need role count, read or write
      create a --role read --hide patient.name        | top-level
      create a --role read --hide region -w region=x  | must not be hidden
      create a --role read -w region:={"in":[]}       | non-empty in
      create a --role read -w region:={"gte":"a"}     | must be a scalar
      create a --role read -w region:={"claim":"r"}   | needs group
      rotate nurses                                   | has no token
      """)
  void refusesAnInvalidRestriction(String command, String expectedMessage) {
    assertThat(execute("token " + command).errors()).contains(expectedMessage);
  }

  @Test
  void claimsAndGroupsChooseTheRecords() throws Exception {
    assertThat(execute(signNurse("north"), "get cases north").parseJson().path("fields"))
        .hasToString("{\"region\":\"north\"}");
    assertThat(scanKeys(provider.signClaims(provider.createClaims("unassigned", "nurses"))))
        .isEmpty();
    String token =
        provider.signClaims(provider.createClaims("manager", "south", "west", "personnel"));
    assertThat(scanKeys(token)).containsExactlyInAnyOrder("south", "west");
    assertThat(execute(token, "table list").getLines()).hasSize(2);
    assertThat(execute(signNurse("north"), "table list").getLines()).hasSize(1);
    execute(token, "update staff k --set a=b").assertSuccess();
    execute(token, "update cases south --set a=b").assertFailure(1, "forbidden");
    Polling.waitUntil(
        "the audit log names the user",
        Duration.ofSeconds(30),
        () -> readAuditLog().contains("\"credential\":\"south+west\",\"user\":\"manager\""));
  }

  @Test
  void joiningAWritingGroupKeepsWhatAReadingGroupPermits() throws Exception {
    execute("token create analysts --group analysts --role read --table cases").assertSuccess();
    String token =
        provider.signClaims(
            provider
                .createClaims("u", "analysts", "nurses")
                .claim("work", Map.of("regions", "north")));

    assertThat(scanKeys(token)).contains("north", "south", "west");
    execute(token, "update cases north --require exists").assertSuccess();
    execute(token, "update cases south --require exists").assertFailure(1, "forbidden");
    assertThat(scanKeys(provider.signClaims(provider.createClaims("u", "south", "nurses"))))
        .containsExactly("south");
  }

  @Test
  void nationalGroupsLeaveARegionalWritersRequestsWorking() throws Exception {
    for (String command :
        List.of(
            "table create visits",
            "index create visits by_region region",
            "update visits north --set region=north --set hiv=positive",
            "update visits south --set region=south --set hiv=positive",
            "token create clerks --group clerks --role write --table visits -w region=north",
            "token create auditors --group auditors --role read --table visits --hide hiv",
            "token create charts --group charts --role count --table visits")) {
      execute(command).assertSuccess();
    }
    String auditor = provider.signClaims(provider.createClaims("u", "clerks", "auditors"));
    String viewer = provider.signClaims(provider.createClaims("u", "clerks", "charts"));
    Polling.waitUntil(
        "the index is ready",
        Duration.ofSeconds(60),
        () -> execute("index list visits").output().contains("ready"));

    assertThat(execute(viewer, "count visits by_region -w region=north").assertSuccess().output())
        .contains("1");
    execute(viewer, "count visits by_region -w region:={\"in\":[\"north\",\"south\"]}")
        .assertFailure(1, "forbidden");
    assertThat(execute(auditor, "get visits south").parseJson().path("fields"))
        .hasToString("{\"region\":\"south\"}");
    JsonNode own = execute(auditor, "get visits north").parseJson();
    assertThat(own.at("/fields/hiv").asText()).isEqualTo("positive");
    execute(auditor, "delete visits north --context " + own.path("context").asText())
        .assertSuccess();
  }

  @Test
  void groupThatPermitsTheFieldAppliesAmongThoseWithTheSameRecords() throws Exception {
    execute("token create first --group first --role read --table cases --hide hiv")
        .assertSuccess();
    execute("token create second --group second --role read --table cases --hide notes")
        .assertSuccess();

    execute(
            provider.signClaims(provider.createClaims("u", "first", "second")),
            "conflicts cases --field hiv")
        .assertSuccess();
  }

  @Test
  void groupsAddUpBeyondTheLimitOfARequestsList() throws Exception {
    String[] groups =
        IntStream.range(0, 6).mapToObj(index -> "district" + index).toArray(String[]::new);
    for (int index = 0; index < groups.length; index++) {
      String regions =
          IntStream.range(2000 * index, 2000 * (index + 1))
              .mapToObj(Integer::toString)
              .collect(Collectors.joining(","));
      execute(
              "token create %1$s --group %1$s --role read -w region:={\"in\":[%2$s,\"west\"]}"
                  .formatted(groups[index], regions))
          .assertSuccess();
    }

    assertThat(scanKeys(provider.signClaims(provider.createClaims("u", groups))))
        .containsExactly("west");
  }

  private static String readAuditLog() throws IOException {
    Path configFile = cluster.describe().listConfigFiles(directory).getFirst();
    var text = new StringBuilder();
    try (var files =
        Files.newDirectoryStream(NodeConfig.read(configFile).dataDirectory().resolve("audit"))) {
      for (Path file : files) {
        try (var input = new ZstdInputStream(Files.newInputStream(file)).setContinuous(true)) {
          text.append(new String(input.readAllBytes(), UTF_8));
        }
      }
    }
    return text.toString();
  }

  @Test
  void refusesAnInvalidJwt() throws Exception {
    long nowSeconds = Instant.now().getEpochSecond();
    String[] valid = signNurse("north").split("\\.", -1);
    var symmetric =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.HS256), provider.createClaims("u", "south").build());
    symmetric.sign(new MACSigner(new byte[32]));

    for (String token :
        List.of(
            provider.signClaims(provider.createClaims("u", "south").audience("other")),
            provider.signClaims(provider.createClaims("u", "south").issuer(provider.issuer + "2")),
            provider.signClaims(provider.createClaims("u", "south").claim("exp", nowSeconds - 100)),
            provider.signClaims(provider.createClaims("u", "south").claim("exp", null)),
            provider.signClaims(provider.createClaims("u", "south").claim("nbf", nowSeconds + 500)),
            provider.signClaims(provider.createClaims(null, "south")),
            provider.signClaims(provider.createClaims("u", "unknown")),
            valid[0] + "." + signNurse("south").split("\\.", -1)[1] + "." + valid[2],
            new PlainJWT(provider.createClaims("u", "south").build()).serialize(),
            symmetric.serialize(),
            "a.b.c")) {
      execute(token, "get cases south").assertFailure(1, "unauthenticated");
    }
  }

  @Test
  void javaClientFollowsItsTokenAndARevocation() throws Exception {
    execute("token create visitors --group visitors --role read").assertSuccess();
    var token = new AtomicReference<>(signNurse("north"));
    String url = cluster.describe().sites().getFirst().nodes().getFirst().http();
    try (CurieClient client = CurieClient.builder(url).tokenSupplier(token::get).build()) {
      Table cases = client.getTable("cases");
      assertThat(cases.get("south")).isEmpty();

      token.set(
          provider.signClaims(provider.createClaims("visitor", "visitors", "g".repeat(8000))));
      assertThat(cases.get("south")).isPresent();

      execute("token revoke visitors").assertSuccess();
      assertThatThrownBy(() -> cases.get("south")).hasMessageContaining("no group of the JWT");
    }
  }

  @Test
  @Order(Integer.MAX_VALUE) // It stops the provider.
  void followsAKeyRotationAndRestartsWithoutTheProvider() throws Exception {
    String oldToken = signNurse("north");
    assertThat(scanKeys(oldToken)).containsExactly("north");
    provider.replaceKey("second");
    assertThat(scanKeys(signNurse("north"))).containsExactly("north");
    execute(oldToken, "get cases north").assertFailure(1, "unauthenticated");

    provider.close();
    cluster.kill(cluster.listNodes(0));
    cluster.restart(cluster.listNodes(0));

    assertThat(scanKeys(signNurse("west"))).containsExactly("west");
  }
}

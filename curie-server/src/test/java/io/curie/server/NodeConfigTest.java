package io.curie.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.runtime.ClusterConfig;
import io.curie.server.oidc.ProviderSettings;
import io.curie.shard.catalog.Credential;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeConfigTest {
  private static final String SECRET = "5e".repeat(32);
  private static final String VALID_FILE =
      """
      site: east
      node: {id: 0, zone: a, peer_endpoint: "127.0.0.1:1", client_endpoint: "127.0.0.1:2"}
      data_directory: data
      cluster:
        secret: "%s"
        partition_count: 8
        shard_count: 2
        sites:
        - name: east
          nodes: [{id: 1, zone: a, peer_endpoint: "[::1]:3", client_endpoint: "localhost:4"}]
      """
          .formatted(SECRET);

  @TempDir private Path directory;

  private NodeConfig readConfig(String text) throws IOException {
    return NodeConfig.read(Files.writeString(directory.resolve("curie.yaml"), text));
  }

  @Test
  void interruptedSiteAdditionCanBeRepeated() throws IOException {
    List<ClusterConfig.Site> sites = TestSupport.createSites(2, 3);
    List<Path> files =
        ClusterInitializer.initialize(directory, sites.subList(0, 1), 2, 1, false).nodes().stream()
            .map(ClusterInitializer.NodeFile::file)
            .toList();
    ClusterInitializer.addSite(directory, files.subList(0, 1), sites.getLast());

    assertThat(ClusterInitializer.addSite(directory, files, sites.getLast()))
        .allMatch(node -> node.config().site() == 1);
    assertThat(files).allMatch(file -> NodeConfig.read(file).cluster().sites().equals(sites));
  }

  @Test
  void siteAdditionKeepsTheFoundersOfARebuiltSite() throws IOException {
    List<ClusterConfig.Site> sites = TestSupport.createSites(3, 4);
    List<Path> files =
        ClusterInitializer.initialize(directory, sites.subList(0, 2), 2, 1, false).nodes().stream()
            .map(ClusterInitializer.NodeFile::file)
            .toList();
    ClusterInitializer.setFounders(files.subList(4, 7));

    ClusterInitializer.addSite(directory, files.subList(0, 7), sites.getLast());

    assertThat(NodeConfig.read(files.get(4)).cluster().sites().get(1).nodes()).hasSize(3);
  }

  @Test
  void rebuiltSiteListsThePresentNodesOfOtherSites() throws IOException {
    List<ClusterConfig.Site> sites = TestSupport.createSites(2, 4);
    List<Path> files =
        ClusterInitializer.initialize(directory, sites, 2, 1, false).nodes().stream()
            .map(ClusterInitializer.NodeFile::file)
            .toList();

    ClusterInitializer.setFounders(files.subList(0, 4), files.subList(0, 7));

    assertThat(NodeConfig.read(files.getFirst()).cluster().sites().get(1).nodes())
        .isEqualTo(sites.get(1).nodes().subList(0, 3));
  }

  @Test
  void writesAPrivateFileThatReadsBackEqual() throws IOException {
    NodeConfig config =
        readConfig(VALID_FILE)
            .withDialOverrides(List.of(new NodeConfig.DialOverride(0, 7, "127.0.0.1:9")));
    Path copy = directory.resolve("other/copy.yaml");
    config.write(copy);

    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(NodeConfig.read(copy)).usingRecursiveComparison().isEqualTo(config);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(copy)))
        .isEqualTo("rw-------");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      site: east           | site: west           | site: must be one of [east]
      data_directory: data | data_dir: data       | data_directory: is required
      zone: a,             | zone: a, rack: b,    | cluster.sites[0].nodes[0].rack: is not a known setting
      shard_count: 2       | shard_count: 9       | cluster.shard_count: must be an integer in [1, 8]
      localhost:4          | localhost            | cluster.sites[0].nodes[0].client_endpoint: must be host:port
      "5e                  | "                    | cluster.secret: must have 64 hexadecimal digits
      secret:              | secret: x:           | line 5:
      """)
  void namesTheFaultySettingButNotTheSecret(String original, String replacement, String expected) {
    assertThatThrownBy(() -> readConfig(VALID_FILE.replace(original, replacement)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expected)
        .hasMessageNotContaining("5e5e");
  }

  @Test
  void refusesPlainTextBeyondLoopback() throws IOException {
    NodeConfig config = readConfig(VALID_FILE + "listen_host: 0.0.0.0\n");

    assertThatThrownBy(() -> config.getListenEndpoint("node.peer_endpoint", "127.0.0.1:1"))
        .hasMessageStartingWith("tls: is required, because listen_host is 0.0.0.0");
    assertThatThrownBy(
            () -> readConfig(VALID_FILE).getListenEndpoint("node.peer_endpoint", "db.invalid:1"))
        .hasMessageStartingWith("tls: is required, because node.peer_endpoint is db.invalid");
  }

  @Test
  void dataDirectoryAdmitsOnlyItsOwnNodeOnce() throws IOException {
    NodeConfig config = readConfig(VALID_FILE);
    try (DataDirectory _ = DataDirectory.open(config)) {
      assertThatThrownBy(() -> DataDirectory.open(config)).hasMessageContaining("already using");
    }
    NodeConfig otherNode = readConfig(VALID_FILE.replace("id: 0", "id: 5"));
    assertThatThrownBy(() -> DataDirectory.open(otherNode))
        .hasMessageContaining("has node.id=0, but this node has node.id=5");
    DataDirectory.open(config).close();
  }

  @Test
  void initializerStoresOnlyTheTokenHashAndNeverOverwrites() throws IOException {
    List<ClusterConfig.Site> sites = TestSupport.createSites(2, 1);
    ClusterInitializer.Result result = ClusterInitializer.initialize(directory, sites, 4, 1, true);
    ClusterInitializer.NodeFile first = result.nodes().getFirst();
    var joiningNode = new ClusterConfig.Node(1, "zone1", "127.0.0.1:5", "127.0.0.1:6");
    NodeConfig added =
        ClusterInitializer.addNode(directory, first.config(), 1, joiningNode).config();

    assertThat(first.file())
        .content()
        .contains(Credential.hashToken(result.adminToken()))
        .doesNotContain(result.adminToken());
    assertThat(added.cluster().secrets().current())
        .isEqualTo(first.config().cluster().secrets().current());
    assertThat(added.tls().caCertificate()).hasSameTextualContentAs(result.caCertificate());
    assertThatThrownBy(() -> ClusterInitializer.initialize(directory, sites, 4, 1, true))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  @Test
  void addedNodeHasItsOwnCopyOfTheProvidersCertificate() throws IOException {
    ClusterInitializer.Result result =
        ClusterInitializer.initialize(directory, TestSupport.createSites(1, 1), 4, 1, true);
    var provider =
        new ProviderSettings(
            URI.create("https://provider.invalid"),
            "curie",
            "sub",
            "groups",
            result.caCertificate());
    NodeConfig template = result.nodes().getFirst().config().withOidc(provider);

    ClusterInitializer.NodeFile added =
        ClusterInitializer.addNode(
            directory,
            template,
            0,
            new ClusterConfig.Node(1, "zone1", "127.0.0.1:5", "127.0.0.1:6"));

    assertThat(added.file().resolveSibling("provider-ca.pem"))
        .hasSameTextualContentAs(result.caCertificate());
    assertThat(added.file()).content().doesNotContain(directory.toString());
  }

  @Test
  void renewsACertificateWithFurtherHosts() throws Exception {
    ClusterInitializer.Result result =
        ClusterInitializer.initialize(directory, TestSupport.createSites(1, 1), 4, 1, true);

    NodeConfig.Tls files =
        ClusterInitializer.renewCertificate(
            directory, "site0", 0, List.of("registry.invalid"), false);

    X509Certificate certificate = readCertificate(files.certificate());
    certificate.verify(readCertificate(result.caCertificate()).getPublicKey());
    assertThat(certificate.getSubjectAlternativeNames().toString())
        .contains("registry.invalid", "127.0.0.1");
    assertThat(files).isEqualTo(result.nodes().getFirst().config().tls());
  }

  @Test
  void renewalKeepsEarlierHostsUnlessTheyAreDropped() throws Exception {
    ClusterInitializer.initialize(directory, TestSupport.createSites(1, 1), 4, 1, true);
    renewHosts(List.of("registry.invalid", "192.0.2.7"), false);

    assertThat(renewHosts(List.of(), false)).contains("registry.invalid", "192.0.2.7");
    assertThat(renewHosts(List.of(), true)).doesNotContain("registry.invalid", "192.0.2.7");
  }

  private String renewHosts(List<String> hosts, boolean dropsEarlierHosts) throws Exception {
    NodeConfig.Tls files =
        ClusterInitializer.renewCertificate(directory, "site0", 0, hosts, dropsEarlierHosts);
    return readCertificate(files.certificate()).getSubjectAlternativeNames().toString();
  }

  private static X509Certificate readCertificate(Path file) throws Exception {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(Files.readAllBytes(file)));
  }
}

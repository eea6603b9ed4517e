package io.curie.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterFileTest {
  @Test
  void movedDirectoryFindsItsCertificate(@TempDir Path directory) throws IOException {
    new ClusterFile("token", directory.resolve("former/ca.pem").toString(), List.of())
        .write(directory);
    Path certificate = Files.createFile(directory.resolve("ca.pem"));

    assertThat(ClusterFile.read(directory).caCertificate()).isEqualTo(certificate.toString());
  }

  @Test
  void numericNameTakesPrecedenceOverAnIndex() {
    var cluster = new ClusterFile("token", null, List.of()).withSite("1").withSite("2");

    assertThat(Stream.of("1", "2", "0").map(cluster::findSite)).containsExactly(0, 1, 0);
  }
}

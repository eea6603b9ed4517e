package io.curie.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ShardDirectoryTest {
  @Test
  void fileIdentitySurvivesARenameButNotACopy(@TempDir Path root) throws IOException {
    var original = new ShardDirectory(root.resolve("original"), List.of(), 0);
    original.writeOwner();
    String identity = original.readFileIdentity();
    var copy = new ShardDirectory(root.resolve("copy"), List.of(), 0);
    Files.copy(
        original.getLogPath().resolve("owner"),
        Files.createDirectories(copy.getLogPath()).resolve("owner"));
    Files.move(root.resolve("original"), root.resolve("renamed"));

    assertThat(copy.readFileIdentity()).isNotEqualTo(identity);
    assertThat(new ShardDirectory(root.resolve("renamed"), List.of(), 0).readFileIdentity())
        .isEqualTo(identity);
  }
}

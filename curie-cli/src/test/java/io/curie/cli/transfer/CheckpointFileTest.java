package io.curie.cli.transfer;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CheckpointFileTest {
  @Test
  void refusesOtherFormatVersion(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("checkpoint"), "{\"format_version\": 1}");
    assertThatIllegalArgumentException()
        .isThrownBy(new CheckpointFile<>(file, ImportCheckpoints.Checkpoint.class)::read)
        .withMessageContaining("unsupported format_version 1");
  }
}

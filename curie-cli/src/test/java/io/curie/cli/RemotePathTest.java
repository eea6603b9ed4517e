package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.server.PathConverter;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A location that looks remote is refused while the arguments are parsed, before any request. */
final class RemotePathTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "backup create %s",
        "backup list %s",
        "backup restore %s",
        "export cases %s/cases.csv",
        "import cases %s/cases.csv",
        "import cases cases.csv --rejects %s",
        "import cases cases.csv --checkpoint %s",
        "init --directory %s",
        "dev up --directory %s",
        "status --directory %s",
        "status --token-file %s",
        "status --ca-file %s"
      })
  void commandRefusesUrl(String commandLine) {
    CommandResult result = CommandResult.execute(commandLine.formatted("s3://user:secret@bucket"));

    result.assertFailure(2, "looks like a URL");
    assertThat(result.errors()).doesNotContain("secret@");
    assertThat(Path.of("s3:")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "S3://bucket",
        "s3:/bucket",
        "s3:bucket/backups",
        "file:///backups",
        "/home/ann/gs://bucket",
        "archive:/backups",
        "ann@archive:backups"
      })
  void refusesRemoteLocation(String location) {
    CommandResult.execute("backup list " + location).assertFailure(2, "looks like a URL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"-", "backups", "/mnt/s3/a:/b", "./s3:/bucket", "2026-03-04T10:00", "nightly:mon"})
  void acceptsLocalPath(String text) {
    assertThat(PathConverter.parsePath(text)).isEqualTo(Path.of(text));
  }
}

package io.curie.server;

import static io.curie.server.StartUnconfirmed.AFTER_COPY;
import static io.curie.server.StartUnconfirmed.AFTER_REBOOT;
import static io.curie.server.StartUnconfirmed.ALWAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class StartUnconfirmedTest {
  @TempDir private Path root;

  @ParameterizedTest
  @EnumSource
  void settingDecidesWhichStartsChangeTheFileIdentity(StartUnconfirmed setting) throws IOException {
    new ShardDirectory(root, List.of(), 0, "").writeOwner();
    String identity = readFileIdentity(setting, "first");

    assertThat(identity).doesNotContain("\n");
    assertThat(readFileIdentity(setting, "first").equals(identity)).isEqualTo(setting != ALWAYS);
    assertThat(readFileIdentity(setting, "second").equals(identity))
        .isEqualTo(setting == AFTER_COPY);
  }

  @Test
  void missingBootIdStopsTheStart() {
    assertThatThrownBy(() -> AFTER_REBOOT.readIdentitySuffix(root.resolve("missing")))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("start_unconfirmed: after_reboot needs", "use always");
  }

  @Test
  void unknownValueIsRefused() {
    assertThat(StartUnconfirmed.parse("after_reboot")).isEqualTo(AFTER_REBOOT);
    assertThatThrownBy(() -> StartUnconfirmed.parse("never"))
        .hasMessage("must be one of [after_copy, after_reboot, always]");
  }

  private String readFileIdentity(StartUnconfirmed setting, String bootId) throws IOException {
    String suffix =
        setting.readIdentitySuffix(Files.writeString(root.resolve("id"), bootId + "\n"));
    return new ShardDirectory(root, List.of(), 0, suffix).readFileIdentity();
  }
}

package io.curie.server.peer;

import static io.curie.protocol.FormatVersion.V5;
import static io.curie.protocol.FormatVersion.V6;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig;
import io.curie.server.peer.Handshake.RefusedException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HandshakeTest {
  private static final int MIN_VERSION_OFFSET = 4;
  private static final int MAX_VERSION_OFFSET = 5;

  private final Handshake handshake =
      new Handshake(
          new ClusterConfig(
              List.of(
                  new ClusterConfig.Site("east", List.of()),
                  new ClusterConfig.Site("west", List.of())),
              4,
              1,
              new byte[32]));

  @Test
  void selectsTheHighestCommonVersion() throws RefusedException {
    assertThat(negotiateVersion(1, V5, V5)).isEqualTo(V5);
    assertThat(negotiateVersion(1, V5, V6)).isEqualTo(V6);
    assertThat(negotiateVersion(1, V6, V6 + 1)).isEqualTo(V6);
    assertRefused(1, 4);
  }

  @Test
  void refusesVersion5OnlyFromASiteThatHasSwitched() throws RefusedException {
    handshake.raiseMinVersion(0, V6);

    assertRefused(0, V5);
    assertThat(negotiateVersion(1, V5, V5)).isEqualTo(V5);
    assertThat(createHello(1)[MIN_VERSION_OFFSET]).isEqualTo((byte) V6);
  }

  private void assertRefused(int dialerSite, int version) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> negotiateVersion(dialerSite, version, version))
        .matches(RefusedException::isVersionMismatch);
  }

  private int negotiateVersion(int dialerSite, int minVersion, int maxVersion)
      throws RefusedException {
    byte[] hello = createHello(dialerSite);
    hello[MIN_VERSION_OFFSET] = (byte) minVersion;
    hello[MAX_VERSION_OFFSET] = (byte) maxVersion;
    Handshake.Acceptance acceptance = handshake.acceptHello(hello, 0, 0, 1);
    assertThat(handshake.answerChallenge(hello, acceptance.challenge()).version())
        .isEqualTo(acceptance.version());
    return acceptance.version();
  }

  private byte[] createHello(int dialerSite) {
    return handshake.createHello(
        new Handshake.Hello(new Address(dialerSite, 1, 0), new Address(0, 0, 0), false, "a:1", 2));
  }
}

package io.curie.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ClusterFileTest {
  @Test
  void numericNameTakesPrecedenceOverAnIndex() {
    var cluster = new ClusterFile("token", null, List.of()).withSite("1").withSite("2");

    assertThat(Stream.of("1", "2", "0").map(cluster::findSite)).containsExactly(0, 1, 0);
  }
}

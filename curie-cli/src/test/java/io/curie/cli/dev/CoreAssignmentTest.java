package io.curie.cli.dev;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CoreAssignmentTest {
  @Test
  void dividesReservedCoresAmongTheNodes() {
    CoreAssignment cores = CoreAssignment.parse("\t0-2,8,10-11", "0-31\n");

    assertThat(cores.getCommandPrefix(0, 3, 1)).endsWith("0,1");
    assertThat(cores.getCommandPrefix(1, 3, 2)).endsWith("2,8");
    assertThat(cores.getCommandPrefix(5, 6, 1)).endsWith("11");
  }

  @Test
  void pinsNothingWithoutAReservation() {
    assertThat(CoreAssignment.parse("0-5", "0-5").getCommandPrefix(0, 3, 1)).isEmpty();
  }

  @Test
  void pinsNothingIfCoresWouldBeUnusedOrSharedByShards() {
    CoreAssignment cores = CoreAssignment.parse("0-5", "0-31");

    assertThat(cores.getCommandPrefix(0, 4, 1)).isEmpty();
    assertThat(cores.getCommandPrefix(0, 3, 4)).isEmpty();
    assertThat(cores.getCommandPrefix(0, 15, 1)).isEmpty();
  }
}

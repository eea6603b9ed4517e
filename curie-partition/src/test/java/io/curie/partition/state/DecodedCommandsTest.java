package io.curie.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.VersionVector;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DecodedCommandsTest {
  private static byte[] encodeCommand(int owner) {
    return new Command.PruneFloors(owner, VersionVector.EMPTY, 0, List.of()).toBytes();
  }

  @Test
  void reusesTheDecodingOfTheSameEntryAndDropsEarlierOnes() {
    var commands = new DecodedCommands();
    byte[] truncatedBytes = encodeCommand(1);
    byte[] appliedBytes = encodeCommand(2);
    Command truncated = commands.decodeAhead(truncatedBytes);
    Command applied = commands.decodeAhead(appliedBytes);

    assertThat(commands.takeCommand(encodeCommand(3))).isNotIn(truncated, applied);
    assertThat(commands.takeCommand(appliedBytes)).isSameAs(applied);
    assertThat(commands.takeCommand(truncatedBytes)).isEqualTo(truncated).isNotSameAs(truncated);
  }
}

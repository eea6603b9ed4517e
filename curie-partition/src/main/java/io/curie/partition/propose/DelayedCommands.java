package io.curie.partition.propose;

import io.curie.partition.state.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The small commands of a leader that wait to share one Raft append. An append costs several times
 * as much as staging the few deltas that a partition receives per site and epoch.
 */
public final class DelayedCommands {
  private final int maxBytes;
  private final BooleanSupplier mayDelay;
  private final Consumer<Command> proposer;
  private final List<Command> commands = new ArrayList<>();
  private long byteCount;

  public DelayedCommands(int maxBytes, BooleanSupplier mayDelay, Consumer<Command> proposer) {
    this.maxBytes = maxBytes;
    this.mayDelay = mayDelay;
    this.proposer = proposer;
  }

  /** Proposes {@code command} after all earlier ones, now or at {@link #proposeAll}. */
  public void addCommand(Command command, int sizeBytes) {
    commands.add(command);
    byteCount += sizeBytes;
    if (byteCount > maxBytes || !mayDelay.getAsBoolean()) {
      proposeAll();
    }
  }

  public void proposeAll() {
    commands.forEach(proposer);
    commands.clear();
    byteCount = 0;
  }

  public boolean hasDeltas() {
    return byteCount > 0;
  }
}

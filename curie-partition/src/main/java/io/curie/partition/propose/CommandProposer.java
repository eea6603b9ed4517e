package io.curie.partition.propose;

import io.curie.multiraft.Group;
import io.curie.multiraft.ProposalListener;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.Command;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Appends one leadership's commands other than writes to the log. Once closed, it proposes nothing.
 */
public final class CommandProposer {
  private final Group<Optional<ApplyResult>> group;
  private boolean isClosed;

  public CommandProposer(Group<Optional<ApplyResult>> group) {
    this.group = group;
  }

  public void close() {
    isClosed = true;
  }

  public boolean isClosed() {
    return isClosed;
  }

  public void propose(Command command) {
    if (!isClosed) {
      group.propose(command.toBytes(), null);
    }
  }

  public void propose(byte[] entry, Consumer<Optional<ApplyResult>> onApplied, Runnable onUnknown) {
    if (isClosed) {
      return;
    }
    group.propose(
        entry,
        new ProposalListener<>() {
          @Override
          public void onApplied(Optional<ApplyResult> result) {
            onApplied.accept(result);
          }

          @Override
          public void onUnknown() {
            onUnknown.run();
          }
        });
  }
}

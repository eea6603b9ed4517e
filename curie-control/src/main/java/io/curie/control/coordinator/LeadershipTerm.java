package io.curie.control.coordinator;

import io.curie.multiraft.ProposalListener;

/**
 * The lifetime of one {@link Coordinator}. Its timers and callbacks do nothing once it has ended.
 */
final class LeadershipTerm {
  private boolean hasEnded;

  boolean hasEnded() {
    return hasEnded;
  }

  void end() {
    hasEnded = true;
  }

  /** Returns a listener that runs {@code task} if the command commits while this term lasts. */
  ProposalListener<Boolean> createListener(Runnable task) {
    return new ProposalListener<>() {
      @Override
      public void onApplied(Boolean result) {
        if (!hasEnded) {
          task.run();
        }
      }

      @Override
      public void onUnknown() {
        // Leadership has ended, and the next coordinator starts from the committed state.
      }
    };
  }
}

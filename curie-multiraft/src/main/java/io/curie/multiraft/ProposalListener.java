package io.curie.multiraft;

/** Receives exactly one outcome of {@link Group#propose}, never during that call. */
public interface ProposalListener<R> {
  /** The command is durable on a majority, and has just been applied here. */
  void onApplied(R result);

  /** Leadership ended first. The command may still commit. */
  void onUnknown();
}

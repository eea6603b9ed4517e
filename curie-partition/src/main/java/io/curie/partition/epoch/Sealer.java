package io.curie.partition.epoch;

import io.curie.control.api.Epoch;
import io.curie.multiraft.BarrierListener;
import io.curie.multiraft.Group;
import io.curie.partition.state.PartitionView;
import org.jspecify.annotations.Nullable;

/**
 * Seals a leader's epochs, without a log entry. The epochs before {@code e} are sealed when this
 * leader has learned {@code e}, so that it stamps no more writes with them; the entries that it had
 * proposed by then are applied; and it has confirmed its leadership afterward, so that any later
 * leader reads an epoch of at least {@code e}.
 *
 * <p>An advance counts as applied from its first step on. It has admitted a catch-up only after its
 * last, so the seal waits for that too.
 */
public final class Sealer implements BarrierListener {
  private final Group<?> group;
  private final PartitionView state;
  private final Runnable onConfirmed;
  private @Nullable Epoch candidate;
  private long candidateIndex;
  private boolean isConfirmed;
  private long sealedNumber;

  /** Creates a sealer that runs {@code onConfirmed} when {@link #poll} may have a result. */
  public Sealer(Group<?> group, PartitionView state, Runnable onConfirmed) {
    this.group = group;
    this.state = state;
    this.onConfirmed = onConfirmed;
  }

  /**
   * Returns an epoch whose predecessors have just become sealed, or null, and continues toward
   * {@code latest}. Any advance that {@code latest} needs must already be proposed.
   */
  public @Nullable Epoch poll(Epoch latest) {
    Epoch sealed = null;
    if (candidate != null && isConfirmed && isLogApplied()) {
      sealed = candidate;
      sealedNumber = candidate.number();
      candidate = null;
    }
    if (candidate == null && latest.number() > sealedNumber) {
      candidate = latest;
      candidateIndex = group.getLastIndex();
      isConfirmed = false;
      group.awaitReadBarrier(this);
    }
    return sealed;
  }

  private boolean isLogApplied() {
    return group.getAppliedIndex() >= candidateIndex && !state.isBetweenEpochs();
  }

  /** Returns an epoch that the first read of any later leader is certain to reach, or 0. */
  public long getConfirmedEpoch() {
    return sealedNumber;
  }

  /** Returns whether a seal waits only for entries to be applied. */
  public boolean isWaitingForLog() {
    return candidate != null && isConfirmed;
  }

  @Override
  public void onReady(long readTag) {
    isConfirmed = true;
    onConfirmed.run();
  }

  @Override
  public void onFailed() {
    candidate = null;
  }
}

package io.curie.bench.oracle;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** When and where an update or a delete ran, and its outcome. Thread-safe. */
public final class Write {
  private static final long NEVER = Long.MAX_VALUE;

  private final View view;

  /** {@link #NEVER} while the write may still be applied later. */
  private volatile long acknowledgedNanos = NEVER;

  private volatile boolean rejected;

  /** Published by the store to {@link #acknowledgedNanos}; see {@link Visibility}. */
  private long @Nullable [] unreachableSinceNanos;

  /** Creates a write that replaces at least what {@code view} includes. */
  Write(View view) {
    this.view = view;
  }

  int getSite() {
    return view.site();
  }

  long getAcknowledgedNanos() {
    return acknowledgedNanos;
  }

  boolean isAcknowledgedBefore(long nanos) {
    return acknowledgedNanos < nanos;
  }

  boolean isRejected() {
    return rejected;
  }

  void acknowledge(long nowNanos, long[] unreachableSinceNanos) {
    this.unreachableSinceNanos = unreachableSinceNanos;
    acknowledgedNanos = nowNanos;
  }

  void reject() {
    rejected = true;
  }

  /** Makes the outcome unknown again. */
  void revokeAcknowledgment() {
    acknowledgedNanos = NEVER;
  }

  boolean certainlyObserved(Write other) {
    return view.includes(other);
  }

  /** Returns false if {@code other} started after this write ended, or was cut off until then. */
  boolean possiblyObserved(Write other) {
    long endNanos = acknowledgedNanos;
    long otherStartNanos = other.view.startNanos();
    if (rejected || endNanos < otherStartNanos) {
      return false;
    }
    return endNanos == NEVER
        || Objects.requireNonNull(unreachableSinceNanos)[other.getSite()] >= otherStartNanos;
  }
}

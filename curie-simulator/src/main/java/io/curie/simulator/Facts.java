package io.curie.simulator;

import java.util.BitSet;

/**
 * What is known to be visible somewhere: that a write is applied, or that a delete removed it.
 * Facts only accumulate, and they pass from a cause to its effects.
 */
final class Facts {
  private final BitSet applied = new BitSet();
  private final BitSet deleted = new BitSet();

  Facts copy() {
    var copy = new Facts();
    copy.addAll(this);
    return copy;
  }

  void addAll(Facts other) {
    applied.or(other.applied);
    deleted.or(other.deleted);
  }

  /** Adds that {@code write} and its causes are applied. */
  void addApplied(Write write) {
    if (!isApplied(write)) {
      applied.set(write.id);
      addAll(write.causes);
    }
  }

  void addDeleted(Write write) {
    deleted.set(write.id);
  }

  boolean isApplied(Write write) {
    return applied.get(write.id);
  }

  boolean isDurable(Write write) {
    return isApplied(write) && !write.mayBeLost;
  }

  boolean isDeleted(Write write) {
    return deleted.get(write.id);
  }
}

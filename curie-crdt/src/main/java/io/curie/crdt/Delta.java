package io.curie.crdt;

/** The effect of one mutation. */
@SuppressWarnings("DoNotCallSuggester")
public final class Delta {
  public Dot getDot() {
    throw new UnsupportedOperationException();
  }

  public long getTimestampMillis() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether the delta changes no record, as when an absent record is deleted. */
  public boolean isEmpty() {
    throw new UnsupportedOperationException();
  }

  public boolean isErasure() {
    throw new UnsupportedOperationException();
  }

  public byte[] toBytes() {
    throw new UnsupportedOperationException();
  }

  public static Delta fromBytes(byte[] bytes) {
    throw new UnsupportedOperationException();
  }
}

package io.curie.crdt;

/** A record's state relative to what a receiver has seen. */
@SuppressWarnings("DoNotCallSuggester")
public final class RecordDiff {
  /** The diff of an empty record. */
  public static final RecordDiff EMPTY = new RecordDiff();

  public byte[] toBytes() {
    throw new UnsupportedOperationException();
  }

  public static RecordDiff fromBytes(byte[] bytes) {
    throw new UnsupportedOperationException();
  }
}

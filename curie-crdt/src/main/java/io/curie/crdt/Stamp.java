package io.curie.crdt;

/**
 * The write that created an entry. Of concurrent values, the one with the highest stamp is
 * displayed; the timestamp decides nothing else.
 */
record Stamp(Dot dot, long timestampMillis) implements Comparable<Stamp> {
  @Override
  public int compareTo(Stamp other) {
    int order = Long.compare(timestampMillis, other.timestampMillis);
    return order != 0 ? order : dot.compareTo(other.dot);
  }
}

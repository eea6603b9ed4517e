package io.curie.crdt;

/**
 * The write that created an entry. Of concurrent values, the one with the highest stamp is
 * displayed; the timestamp removes none.
 *
 * @param timestampMillis a wall time, or an event time with {@link #EVENT_TIME_BIT}
 */
record Stamp(Dot dot, long timestampMillis) implements Comparable<Stamp> {
  /** No wall time before the year 6429 has it. */
  static final long EVENT_TIME_BIT = 1L << 47;

  long getTimeMillis() {
    return timestampMillis & ~EVENT_TIME_BIT;
  }

  boolean hasEventTime() {
    return (timestampMillis & EVENT_TIME_BIT) != 0;
  }

  @Override
  public int compareTo(Stamp other) {
    int order = Long.compare(getTimeMillis(), other.getTimeMillis());
    return order != 0 ? order : dot.compareTo(other.dot);
  }
}

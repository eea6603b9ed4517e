package io.curie.crdt;

/**
 * The write that created an entry. Of concurrent values, the one with the highest stamp is
 * displayed; the timestamp removes none.
 *
 * @param timestampMillis a wall time, or an event time with {@link #EVENT_TIME_BIT}. Either may
 *     have {@link #ORDERS_TYPES_BIT}.
 */
record Stamp(Dot dot, long timestampMillis) implements Comparable<Stamp> {
  static final long EVENT_TIME_BIT = 1L << 47;

  /**
   * Makes a conflict of types display its latest value; see {@link Field#listKinds}. No entry of
   * format version 4 has it, so the logs and indexes of that version stay valid.
   */
  static final long ORDERS_TYPES_BIT = 1L << 46;

  /** The bits of the time itself, which reaches the year 4199. */
  static final long TIME_MASK = ORDERS_TYPES_BIT - 1;

  long getTimeMillis() {
    return timestampMillis & TIME_MASK;
  }

  /** Returns a stamp with the same dot and flags. */
  Stamp withTimeMillis(long timeMillis) {
    return new Stamp(dot, (timestampMillis & ~TIME_MASK) | timeMillis);
  }

  boolean ordersTypes() {
    return (timestampMillis & ORDERS_TYPES_BIT) != 0;
  }

  /** Returns whether this stamp has an event time, and {@code other} has none or an earlier one. */
  boolean hasLaterEventThan(Stamp other) {
    return hasEventTime() && (!other.hasEventTime() || getTimeMillis() > other.getTimeMillis());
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

package io.curie.crdt;

/** Reads the times of a record's values. */
public final class ValueTimes {
  private ValueTimes() {}

  /** Returns the earliest time of a register's value, or 0 if {@code record} has none. */
  public static long findEarliestMillis(CrdtRecord record) {
    return record.openReader().listAll().stream()
        .filter(entry -> entry.pathLength() > 0 && entry.getKind() == EntryKey.REGISTER)
        .mapToLong(entry -> entry.stamp().getTimeMillis())
        .min()
        .orElse(0);
  }
}

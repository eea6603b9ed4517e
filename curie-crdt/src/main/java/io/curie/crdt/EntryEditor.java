package io.curie.crdt;

/** Sorted entries that deltas change in place, with the results of {@link Delta#applyTo}. */
abstract sealed class EntryEditor permits SlotTable, FragmentListEdit {
  /** Removes what {@code delta} clears under one prefix; returns whether there was any. */
  abstract boolean clearPrefix(Delta delta, int prefixIndex);

  /**
   * Adds an entry of {@code delta}; returns false if a counter entry with its key supersedes it.
   */
  abstract boolean mergeEntry(Delta delta, int ordinal);

  /**
   * Returns whether the entries must be encoded before the next delta. An empty record forgets its
   * frontier, and insertions into an oversized table would be slow.
   */
  abstract boolean needsEncoding();

  /** Invalidates the editor and its {@link Entry}s. */
  abstract void releaseTables(SlotTablePool pool);

  /** Returns whether {@code delta} has changed the entries. */
  final boolean applyDelta(Delta delta) {
    boolean isChanged = false;
    int prefixIndex = 0;
    // In key order, so that each search can start where the last one has ended.
    for (int ordinal = 0;
        ordinal < delta.getEntryCount() || prefixIndex < delta.getPrefixCount(); ) {
      boolean isPrefixNext =
          ordinal == delta.getEntryCount()
              || (prefixIndex < delta.getPrefixCount() && !isBelow(delta, ordinal, prefixIndex));
      isChanged |= isPrefixNext ? clearPrefix(delta, prefixIndex++) : mergeEntry(delta, ordinal++);
    }
    return isChanged;
  }

  private static boolean isBelow(Delta delta, int ordinal, int prefixIndex) {
    return EntryKey.compare(
            delta.getBytes(),
            delta.getKeyOffset(ordinal),
            delta.getKeyLength(ordinal),
            delta.getBytes(),
            delta.getPrefixOffset(prefixIndex),
            delta.getPrefixLength(prefixIndex))
        < 0;
  }
}

package io.curie.crdt;

import java.util.List;

/** Sorted entries that deltas change in place, with the results of {@link Delta#applyTo}. */
sealed interface EntryEditor permits SlotTable, SegmentListEdit {
  /** Removes what {@code delta} clears under {@code prefix}; returns whether there was any. */
  boolean clearPrefix(byte[] prefix, Delta delta);

  /** Adds {@code entry}; returns false if a counter entry with its key supersedes it. */
  boolean mergeEntry(Entry entry);

  /**
   * Returns whether the entries must be encoded before the next delta. An empty record forgets its
   * frontier, and insertions into an oversized table would be slow.
   */
  boolean needsEncoding();

  /** Returns whether {@code delta} has changed the entries. */
  default boolean applyDelta(Delta delta) {
    List<byte[]> prefixes = delta.getClearedPrefixes();
    List<Entry> entries = delta.getEntries();
    boolean isChanged = false;
    int prefixIndex = 0;
    // In key order, so that each search can start where the last one has ended.
    for (int ordinal = 0; ordinal < entries.size() || prefixIndex < prefixes.size(); ) {
      boolean isPrefixNext =
          ordinal == entries.size()
              || (prefixIndex < prefixes.size()
                  && entries.get(ordinal).compareKey(prefixes.get(prefixIndex)) >= 0);
      isChanged |=
          isPrefixNext
              ? clearPrefix(prefixes.get(prefixIndex++), delta)
              : mergeEntry(entries.get(ordinal++));
    }
    return isChanged;
  }
}

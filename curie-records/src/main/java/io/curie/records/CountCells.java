package io.curie.records;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.NumberSummary;
import io.curie.crdt.TermGroups;
import io.curie.protocol.ByteWriter;
import io.curie.storage.StoreKeys;
import java.util.Arrays;

/**
 * Reduces a term to its cell, which is all that a count needs of it: its group, and then the value
 * of the aggregated field.
 *
 * @param aggregatedIndex the position of that field in the index, or -1
 */
record CountCells(TermGroups groups, int aggregatedIndex) {
  boolean isEmpty() {
    return groups.getDimensions().isEmpty() && aggregatedIndex < 0;
  }

  byte[] getCell(byte[] term) {
    byte[] group = groups.getGroup(term);
    return aggregatedIndex < 0
        ? group
        : StoreKeys.concatenate(group, IndexTerms.getGroup(term, aggregatedIndex));
  }

  boolean isAggregated() {
    return aggregatedIndex >= 0;
  }

  byte[] getGroup(byte[] cell) {
    return isAggregated() ? Arrays.copyOf(cell, getGroupLength(cell)) : cell;
  }

  /** Summarizes the aggregated field of {@code recordCount} records with {@code cell}. */
  NumberSummary getNumbers(byte[] cell, long recordCount) {
    int groupLength = isAggregated() ? getGroupLength(cell) : cell.length;
    return groupLength < cell.length
        ? NumberSummary.ofTerm(cell, groupLength, recordCount)
        : NumberSummary.EMPTY;
  }

  private int getGroupLength(byte[] cell) {
    return IndexTerms.getPrefixLength(cell, groups.getDimensions().size());
  }

  /** Returns a key up to which the terms that follow {@code term} have its cell. */
  byte[] getRunEnd(byte[] term) {
    if (isEmpty()) {
      return IndexTerms.OVERFLOW_TERM;
    }
    int length =
        Math.max(
            groups.getPrefixLength(term), IndexTerms.getPrefixLength(term, aggregatedIndex + 1));
    return requireNonNull(StoreKeys.getPrefixEnd(Arrays.copyOf(term, length)));
  }

  /**
   * Returns whether a group can have many runs if the first {@code fixedFieldCount} fields are
   * fixed.
   */
  boolean hasScatteredCells(int fixedFieldCount) {
    int fieldMask = (1 << fixedFieldCount) - 1;
    for (TermGroups.Dimension dimension : groups.getDimensions()) {
      if (!dimension.grouping().isByValue()) {
        return true;
      }
      fieldMask |= 1 << dimension.fieldIndex();
    }
    boolean skipsField = Integer.bitCount(fieldMask + 1) > 1;
    return skipsField || (isAggregated() && (fieldMask & (1 << aggregatedIndex)) == 0);
  }

  /** Identifies the mapping among those of one index. */
  HashCode computeDigest() {
    ByteWriter writer = new ByteWriter().writeInt(aggregatedIndex);
    groups.getDimensions().forEach(dimension -> dimension.grouping().encode(writer));
    return Hashing.sha256().hashBytes(writer.toByteArray());
  }
}

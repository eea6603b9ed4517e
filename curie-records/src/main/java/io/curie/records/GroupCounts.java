package io.curie.records;

import io.curie.crdt.IndexTerms;
import io.curie.crdt.NumberSummary;
import io.curie.protocol.CurieException;
import io.curie.protocol.Limits;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Record counts by {@linkplain IndexTerms#decodeGroup group}, of a shard or of a whole site. */
public final class GroupCounts {

  private final SortedMap<byte[], Long> counts = new TreeMap<>(Arrays::compareUnsigned);
  private final Map<byte[], NumberSummary> summaries = new TreeMap<>(Arrays::compareUnsigned);
  private long sizeBytes;

  /**
   * Adds {@code recordCount} to {@code group}. A negative one that cancels the count removes the
   * group.
   *
   * @throws CurieException if there are more than {@link Limits#MAX_GROUP_COUNT} groups
   */
  public void add(byte[] group, long recordCount) {
    int groupCount = counts.size();
    counts.merge(group, recordCount, (count, added) -> count + added == 0 ? null : count + added);
    if (counts.size() > Limits.MAX_GROUP_COUNT) {
      throw CurieException.tooLarge(
          "group_by yields more than " + Limits.MAX_GROUP_COUNT + " groups");
    }
    if (counts.size() > groupCount) {
      sizeBytes += IndexTask.ENTRY_OVERHEAD_BYTES + group.length;
    }
  }

  /** Adds the numbers of records that {@link #add} has counted in {@code group}. */
  public void addNumbers(byte[] group, NumberSummary numbers) {
    if (numbers.count() > 0) {
      long oldBytes = getNumbers(group).getSizeBytes();
      sizeBytes += summaries.merge(group, numbers, NumberSummary::add).getSizeBytes() - oldBytes;
    }
  }

  public NumberSummary getNumbers(byte[] group) {
    return summaries.getOrDefault(group, NumberSummary.EMPTY);
  }

  public SortedMap<byte[], Long> asMap() {
    return counts;
  }

  /** Estimates the heap that the groups take. */
  public long getSizeBytes() {
    return sizeBytes;
  }
}

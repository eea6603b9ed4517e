package io.curie.protocol;

/**
 * One of {@code count} disjoint parts of a table, which can be scanned concurrently. The parts have
 * about equal sizes unless {@code count} approaches the number of partitions.
 */
@Encoded
public record ScanSegment(int index, int count) {
  public static final ScanSegment WHOLE_TABLE = new ScanSegment(0, 1);

  public ScanSegment {
    if (index < 0 || index >= count) {
      throw CurieException.invalidRequest(
          "segment is %d, but must be at least 0 and below segment_count=%d"
              .formatted(index, count));
    }
  }

  public boolean containsPartition(int partition) {
    return partition % count == index;
  }
}

package io.curie.crdt;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Maps the terms of one index to the groups of a count. A group is one encoded scalar per {@link
 * Grouping}; groups are equal and ordered by their bytes. Thread-safe.
 */
public final class TermGroups {
  /** A {@link Grouping} by the index's field at {@code fieldIndex}. */
  public record Dimension(int fieldIndex, Grouping grouping) {}

  /** One for each of {@link #dimensions}. */
  private final List<GroupLabels> labelers = new ArrayList<>();

  private final List<Dimension> dimensions = new ArrayList<>();

  /**
   * Resolves {@code groupings}, which may be empty.
   *
   * @throws CurieException if one of their fields is not in {@code indexFields}
   */
  public TermGroups(List<FieldPath> indexFields, List<Grouping> groupings) {
    for (Grouping grouping : groupings) {
      int fieldIndex = indexFields.indexOf(grouping.field());
      if (fieldIndex < 0) {
        throw CurieException.invalidRequest(
            "group_by must be one of the index's fields " + indexFields);
      }
      dimensions.add(new Dimension(fieldIndex, grouping));
      labelers.add(new GroupLabels(grouping.bucket(), grouping.bounds()));
    }
  }

  public List<Dimension> getDimensions() {
    return dimensions;
  }

  public byte[] getGroup(byte[] term) {
    byte[] group = {};
    for (int index = 0; index < dimensions.size(); index++) {
      byte[] value = IndexTerms.getGroup(term, dimensions.get(index).fieldIndex);
      byte[] label = labelers.get(index).getLabel(value);
      group = index == 0 ? label : EntryKey.concatenate(group, label);
    }
    return group;
  }

  /** Returns the length of a prefix of {@code term} that determines its group. */
  public int getPrefixLength(byte[] term) {
    int length = 0;
    for (Dimension dimension : dimensions) {
      length = Math.max(length, IndexTerms.getPrefixLength(term, dimension.fieldIndex + 1));
    }
    return length;
  }

  /**
   * Returns the distinct groups of one record in ascending order.
   *
   * @param valuesByField the result of {@link TermQuery#listValues}
   * @throws CurieException if the groups are too many or too large
   */
  public List<byte[]> listGroups(List<List<byte[]>> valuesByField) {
    if (dimensions.isEmpty() || valuesByField.isEmpty()) {
      return List.of();
    }
    List<List<byte[]>> factors = new ArrayList<>();
    long groupCount = 1;
    long groupBytes = 0;
    for (Dimension dimension : dimensions) {
      SortedSet<byte[]> labels = new TreeSet<>(Arrays::compareUnsigned);
      for (byte[] value : valuesByField.get(dimension.fieldIndex)) {
        labels.add(labelers.get(factors.size()).getLabel(IndexTerms.getGroup(value, 0)));
      }
      long labelBytes = labels.stream().mapToLong(label -> label.length).sum();
      groupBytes = groupBytes * labels.size() + groupCount * labelBytes;
      groupCount *= labels.size();
      factors.add(List.copyOf(labels));
    }
    if (groupCount > Limits.MAX_GROUP_COUNT || groupBytes > Limits.MAX_RECORD_GROUP_BYTES) {
      throw CurieException.tooLarge(
          "group_by yields more than %d groups or %d bytes for one record"
              .formatted(Limits.MAX_GROUP_COUNT, Limits.MAX_RECORD_GROUP_BYTES));
    }
    return Lists.transform(
        Lists.cartesianProduct(factors), labels -> Bytes.concat(labels.toArray(byte[][]::new)));
  }
}

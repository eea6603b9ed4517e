package io.curie.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The records that an index query selects. The {@code and} methods take dotted names and values for
 * {@link Value#from}, and return a new instance.
 *
 * @param conditions on a prefix of the index's fields; all but the last are {@linkplain
 *     Condition#isEnumerable enumerable}
 * @param filter conditions on any fields, which are tested on each record that the index yields
 * @param includesConflicts whether a field in conflict matches by any of its values, and not only
 *     by the displayed one
 */
public record Where(
    Map<FieldPath, Condition> conditions,
    Map<FieldPath, Condition> filter,
    boolean includesConflicts) {
  /** Matches every record in the index. */
  public static final Where ALL = new Where(Map.of());

  // The first byte has the number of conditions below these flags.
  private static final int FILTER_FLAG = 16;
  private static final int CONFLICTS_FLAG = 32;

  public Where {
    conditions = copyConditions("where", conditions);
    filter = copyConditions("filter", filter);
  }

  public Where(Map<FieldPath, Condition> conditions) {
    this(conditions, Map.of(), false);
  }

  public static Where equal(String path, @Nullable Object value) {
    return ALL.andEqual(path, value);
  }

  public Where andEqual(String path, @Nullable Object value) {
    return and(FieldPath.parse(path), new Condition.Equal(Value.from(value)));
  }

  public Where andIn(String path, List<?> values) {
    return and(FieldPath.parse(path), new Condition.In(Value.from(values).asList()));
  }

  /**
   * Adds the range from {@code lower}, inclusive, to {@code upper}, exclusive; null is unbounded.
   */
  public Where andRange(String path, @Nullable Object lower, @Nullable Object upper) {
    return and(
        FieldPath.parse(path),
        new Condition.Range(
            lower == null ? null : new Condition.Bound(Value.from(lower), true),
            upper == null ? null : new Condition.Bound(Value.from(upper), false)));
  }

  /** Adds any {@code condition}, such as {@code new Condition.Prefix("smi")}. */
  public Where and(String path, Condition condition) {
    return and(FieldPath.parse(path), condition);
  }

  public Where and(FieldPath path, Condition condition) {
    return new Where(merge(conditions, Map.of(path, condition)), filter, includesConflicts);
  }

  /**
   * Adds all conditions of {@code other} to the {@link #filter}. Its {@link #includeConflicts}
   * applies to the whole result.
   */
  public Where andFilter(Where other) {
    return new Where(
        conditions,
        merge(merge(filter, other.conditions), other.filter),
        includesConflicts || other.includesConflicts);
  }

  /** Also selects the records that match by a conflicting value that is not displayed. */
  public Where includeConflicts() {
    return new Where(conditions, filter, true);
  }

  /**
   * Returns the conditions in the order of {@code indexFields}. All but the last are enumerable.
   *
   * @throws CurieException if the index cannot serve them, or they have too many combinations
   */
  public List<Condition> resolve(List<FieldPath> indexFields) {
    List<Condition> resolved = new ArrayList<>(conditions.size());
    long combinationCount = 1;
    for (int index = 0; index < conditions.size(); index++) {
      Condition condition =
          index < indexFields.size() ? conditions.get(indexFields.get(index)) : null;
      if (condition == null) {
        throw CurieException.invalidRequest(
            "where must name a prefix of the index's fields "
                + indexFields
                + "; filter takes any field");
      }
      if (index < conditions.size() - 1 && !condition.isEnumerable()) {
        throw CurieException.invalidRequest(
            "only the last field of where may have a range, prefix, similar, ne, group or exists: true; move the later fields to filter");
      }
      if (index == 0 && condition instanceof Condition.Exists exists && !exists.isExpected()) {
        throw CurieException.invalidRequest(
            "exists: false cannot test the first field of an index, which omits the records without it");
      }
      if (condition.isEnumerable() && !(condition instanceof Condition.Equal)) {
        // exists: false has two values, absent and null.
        combinationCount *= condition instanceof Condition.In in ? in.values().size() : 2;
        Limits.checkItemCount("product of the value counts of in", combinationCount);
      }
      resolved.add(condition);
    }
    return resolved;
  }

  /** Returns whether any number of index entries may be tested for each match. */
  public boolean hasFilter() {
    for (Condition condition : conditions.values()) {
      if (condition.needsValueTest()) {
        return true;
      }
    }
    return !filter.isEmpty();
  }

  /** Returns the number of leading {@code indexFields} that are restricted to one value. */
  public int countFixedFields(List<FieldPath> indexFields) {
    int fieldCount = 0;
    while (fieldCount < indexFields.size()
        && conditions.get(indexFields.get(fieldCount)) instanceof Condition.Equal) {
      fieldCount++;
    }
    return fieldCount;
  }

  public void encode(ByteWriter writer) {
    writer.writeByte(
        conditions.size()
            | (filter.isEmpty() ? 0 : FILTER_FLAG)
            | (includesConflicts ? CONFLICTS_FLAG : 0));
    writeConditions(conditions, writer);
    if (!filter.isEmpty()) {
      writeConditions(filter, writer.writeByte(filter.size()));
    }
  }

  public static Where decode(ByteReader reader) {
    int header = reader.readByte();
    Where where = readConditions(header & ~(FILTER_FLAG | CONFLICTS_FLAG), reader);
    if ((header & FILTER_FLAG) != 0) {
      where = where.andFilter(readConditions(reader.readByte(), reader));
    }
    return (header & CONFLICTS_FLAG) != 0 ? where.includeConflicts() : where;
  }

  private static void writeConditions(Map<FieldPath, Condition> conditions, ByteWriter writer) {
    conditions.forEach(
        (path, condition) -> {
          FieldPathCodec.encode(path, writer);
          ConditionCodec.encode(condition, writer);
        });
  }

  private static Where readConditions(int conditionCount, ByteReader reader) {
    Map<FieldPath, Condition> conditions = new TreeMap<>();
    for (int index = 0; index < conditionCount; index++) {
      if (conditions.put(FieldPathCodec.decode(reader), ConditionCodec.decode(reader)) != null) {
        throw createRepeatedFieldError();
      }
    }
    return new Where(conditions);
  }

  private static CurieException createRepeatedFieldError() {
    return CurieException.invalidRequest("where names the same field twice");
  }

  private static Map<FieldPath, Condition> copyConditions(
      String parameter, Map<FieldPath, Condition> conditions) {
    if (conditions.size() > Limits.MAX_INDEX_FIELD_COUNT) {
      throw CurieException.invalidRequest(
          parameter + " has more than " + Limits.MAX_INDEX_FIELD_COUNT + " fields");
    }
    conditions.forEach(Where::checkFunction);
    return conditions.isEmpty() ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(conditions));
  }

  private static void checkFunction(FieldPath field, Condition condition) {
    TextFunction.checkVersion(field);
    if (TextFunction.find(field) == TextFunction.PHONETIC_1
        && !(condition instanceof Condition.Equal || condition instanceof Condition.In)) {
      throw CurieException.invalidRequest("the condition of a phonetic code must be a name, or in");
    }
  }

  private static Map<FieldPath, Condition> merge(
      Map<FieldPath, Condition> first, Map<FieldPath, Condition> second) {
    Map<FieldPath, Condition> merged = new TreeMap<>(first);
    merged.putAll(second);
    if (merged.size() < first.size() + second.size()) {
      throw createRepeatedFieldError();
    }
    return merged;
  }
}

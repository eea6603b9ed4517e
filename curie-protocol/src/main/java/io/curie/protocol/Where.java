package io.curie.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The filter of an index query: equality on a prefix of the index's fields, the last of which may
 * instead have a range or a list. The {@code and} methods take dotted names and values for {@link
 * Value#from}, and return a new filter.
 */
public record Where(Map<FieldPath, Condition> conditions) {
  /** Matches every record in the index. */
  public static final Where ALL = new Where(Map.of());

  public Where {
    conditions = Collections.unmodifiableMap(new TreeMap<>(conditions));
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

  public Where and(FieldPath path, Condition condition) {
    if (conditions.size() >= Limits.MAX_INDEX_FIELD_COUNT) {
      throw CurieException.invalidRequest(
          "where has more than " + Limits.MAX_INDEX_FIELD_COUNT + " fields");
    }
    Map<FieldPath, Condition> extended = new TreeMap<>(conditions);
    if (extended.put(path, condition) != null) {
      throw CurieException.invalidRequest("where names the same field twice");
    }
    return new Where(extended);
  }

  /**
   * Returns the conditions in the order of {@code indexFields}. All but the last are {@link
   * Condition.Equal}.
   *
   * @throws CurieException if the index cannot serve this filter
   */
  public List<Condition> resolve(List<FieldPath> indexFields) {
    List<Condition> resolved = new ArrayList<>(conditions.size());
    for (int index = 0; index < conditions.size(); index++) {
      Condition condition =
          index < indexFields.size() ? conditions.get(indexFields.get(index)) : null;
      if (condition == null) {
        throw CurieException.invalidRequest(
            "where must name a prefix of the index's fields " + indexFields);
      }
      if (index < conditions.size() - 1 && !(condition instanceof Condition.Equal)) {
        throw CurieException.invalidRequest("only the last field of where may have a range or in");
      }
      resolved.add(condition);
    }
    return resolved;
  }

  /** Returns the number of leading fields that this filter restricts to one value. */
  public int countFixedFields() {
    int fieldCount = 0;
    for (Condition condition : conditions.values()) {
      fieldCount += condition instanceof Condition.Equal ? 1 : 0;
    }
    return fieldCount;
  }

  public void encode(ByteWriter writer) {
    writer.writeVarInt(conditions.size());
    conditions.forEach(
        (path, condition) -> {
          path.encode(writer);
          condition.encode(writer);
        });
  }

  public static Where decode(ByteReader reader) {
    Where where = ALL;
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      where = where.and(FieldPath.decode(reader), Condition.decode(reader));
    }
    return where;
  }
}
